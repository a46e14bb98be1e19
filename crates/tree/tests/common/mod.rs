//! What the tests of whole trees share.

use conclave_pages::testing::{self, Cluster, Setup, Shape};
use conclave_pages::{Mode, Pages};
use conclave_simulator::World;
use conclave_tree::{Direction, Error, Forest, Settings, Side, TreeId, Want};

pub type Rows = Vec<(Vec<u8>, Vec<u8>)>;
pub type Batch = Vec<(Vec<u8>, Option<Vec<u8>>)>;

pub async fn start(world: &World, nodes: u16, setup: Setup, settings: Settings) -> Cluster<Forest> {
    let open = move |pages: Pages| Forest::open(pages, settings.clone());
    testing::start_with(world, Shape::new(nodes, 3), setup, conclave_tree::apply, open).await
}

pub async fn get(forest: &Forest, tree: TreeId, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
    let mut wants = [Want::new(tree, key, Side::At, Mode::Shared)];
    let mut claim = forest.pages().claim(forest.pages().age_now());
    loop {
        match forest.read(wants[0], |leaf| leaf.get(key).map(<[u8]>::to_vec)) {
            Some(value) => return Ok(value),
            None => forest.acquire(&mut claim, &mut wants).await?,
        }
    }
}

/// Returns when `batch` is durable.
pub async fn write(forest: &Forest, tree: TreeId, batch: &Batch) -> Result<(), Error> {
    let rows: Vec<_> = batch.iter().map(|(key, value)| (&key[..], value.as_deref())).collect();
    let position = forest.write(tree, &rows).await?;
    Ok(forest.pages().durable(position).await?)
}

pub async fn assert_sound(forest: &Forest) {
    assert_eq!(forest.check_all().await.unwrap().problems, Vec::<String>::new());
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
