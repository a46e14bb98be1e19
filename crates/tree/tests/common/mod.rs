//! What the tests of whole trees share.

use conclave_pages::testing::{self, Setup, Shape};
use conclave_simulator::World;
use conclave_tree::{Direction, Forest, Settings, TreeId};

pub type Rows = Vec<(Vec<u8>, Vec<u8>)>;

pub async fn open(world: &World, settings: Settings) -> Forest {
    let (shape, setup) = (Shape::new(1, 3), Setup::small(4096));
    let pages =
        testing::start(world, shape, setup, conclave_tree::apply).await.life(1).unwrap().layers;
    let (runtime, me) = (pages.runtime().clone(), pages.membership().me());
    Forest::open(runtime, pages, me, settings).await.unwrap()
}

/// The rows from `low` up to `high`, in the order of `direction`.
pub async fn scan(
    forest: &Forest,
    tree: TreeId,
    low: &[u8],
    high: Option<&[u8]>,
    direction: Direction,
) -> conclave_tree::Result<Rows> {
    let (mut low, mut high, mut rows) = (low.to_vec(), high.map(<[u8]>::to_vec), Rows::new());
    while high.as_ref().is_none_or(|high| low < *high) {
        for copy in forest.borrow_leaves(tree, &low, high.as_deref(), direction, 5).await? {
            let leaf = copy.leaf();
            let found = leaf.range(&low, high.as_deref());
            let found = found.map(|(key, value)| (key.to_vec(), value.to_vec()));
            if direction == Direction::Backward {
                rows.extend(found.rev());
                high = Some(leaf.low().to_vec());
            } else {
                rows.extend(found);
                let Some(next) = leaf.high() else { return Ok(rows) };
                low = next.to_vec();
            }
        }
    }
    Ok(rows)
}
