//! An old backup's pages, as format 4 of the trees has them and with a new root tree.
//!
//! Pages keep their numbers, so trees keep their names, and memory holds only the root tree. New pages
//! follow the old ones: first those for the entries that no longer fit beside a node's marks, and then
//! those of the root tree. So a backup of bd4fd95 is read three times.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;

use conclave_backup::{Conversion, Error, Manifest, PageStream, Rebuild, Result, Settings, Store};
use conclave_pages::{BODY_SIZE, Body, PageCopy, PageId, Version};
use conclave_transaction::RowMap;
use conclave_tree::Muster;
use conclave_types::codec;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::node::{Format, Node, Shape, spread};
use super::{changes, damaged};

const SPACE_PAGE: u64 = 0;
/// Format 2 lacks it. So there the root tree, and the nodes' ledgers that follow it, lie one page earlier.
const MANIFESTS_PAGE: u64 = 2;
const ROOT_PAGE: u64 = 3;
const FIRST_ALLOCATED_PAGE: u64 = 256;

const TRUNK_KIND: u8 = 4;
const TRUNK_PAGES: usize = 64;

/// A value of just this byte has become a tombstone. The last piece of a long value could be that.
const TOMBSTONE: u8 = 0xF7;
const PIECE_PREFIX: [u8; 2] = [0xFF, b'v'];

#[derive(Serialize, Deserialize)]
struct Space {
    kind: u8,
    format: u32,
    /// No page from here on has been handed out.
    frontier: u64,
    ledgers: BTreeSet<u16>,
    top_trunk: Option<u64>,
    freed: Vec<u64>,
}

impl Space {
    /// Returns what the page is to hold.
    fn free(&mut self, page: u64) -> Body {
        if self.freed.len() < TRUNK_PAGES {
            self.freed.push(page);
            return [0; BODY_SIZE];
        }
        body_of(&(TRUNK_KIND, self.top_trunk.replace(page), std::mem::take(&mut self.freed)))
    }
}

fn body_of(value: &impl Serialize) -> Body {
    let (bytes, mut body) = (codec::encode(value), [0; BODY_SIZE]);
    body[..bytes.len()].copy_from_slice(&bytes);
    body
}

struct OldPages {
    store: Arc<dyn Store>,
    manifest: Manifest,
    format: Format,
    settings: Settings,
}

impl OldPages {
    fn read(&self) -> PageStream<'_> {
        let apply = match self.format {
            Format::WithoutMarks => changes::apply,
            Format::WithMarks => conclave_tree::apply,
        };
        let rebuild = Rebuild::start_with(apply, (&self.store, &self.manifest), &self.settings);
        rebuild.map_ok(Rebuild::into_stream).try_flatten_stream().boxed()
    }

    fn new_number(&self, page: u64) -> u64 {
        let is_fixed = (MANIFESTS_PAGE..FIRST_ALLOCATED_PAGE).contains(&page);
        page + u64::from(is_fixed && self.format == Format::WithoutMarks)
    }

    /// Converts a page of any tree but the root tree. Any further pages that it needs, from `next_new`
    /// on, follow it.
    fn convert(&self, copy: PageCopy, next_new: &mut u64) -> Vec<PageCopy> {
        let is_old = self.format == Format::WithoutMarks;
        let Some(node) = is_old.then(|| Node::decode(copy.body(), self.format)).flatten() else {
            return vec![copy];
        };
        let mut entries = node.entries();
        for (key, value) in &mut entries {
            if node.shape.level == 0 && key.starts_with(&PIECE_PREFIX) && *value == [TOMBSTONE] {
                value.push(0);
            }
        }
        let nodes = spread(copy.page().0, node.shape, entries, &mut || take_next(next_new));
        nodes
            .iter()
            .map(|(page, node)| PageCopy::new(PageId(*page), copy.version(), &encode(node)))
            .collect()
    }
}

fn encode(node: &Node) -> Body {
    node.encode(Format::WithMarks).expect("it was made to fit")
}

fn take_next(next: &mut u64) -> u64 {
    std::mem::replace(next, *next + 1)
}

/// What a first reading of the pages has found.
pub struct Survey {
    old: OldPages,
    /// The pages before [`FIRST_ALLOCATED_PAGE`], and those of the root tree, by their new numbers.
    kept: BTreeMap<u64, PageCopy>,
    /// How many more pages the other trees need.
    overflow: u64,
}

impl Survey {
    /// Also returns the entries of the root tree.
    pub async fn take(
        store: Arc<dyn Store>,
        manifest: Manifest,
        format: Format,
    ) -> Result<(Self, RowMap)> {
        let old = OldPages { store, manifest, format, settings: Settings::default() };
        let (mut pages, mut entries) = (old.read(), RowMap::new());
        let (mut kept, mut overflow) = (BTreeMap::new(), 0);
        while let Some(copy) = pages.try_next().await? {
            let page = old.new_number(copy.page().0);
            let node = Node::decode(copy.body(), format);
            let of_root = node.filter(|node| old.new_number(node.shape.tree[0]) == ROOT_PAGE);
            if of_root.is_some() || page < FIRST_ALLOCATED_PAGE {
                kept.insert(page, PageCopy::new(PageId(page), copy.version(), copy.body()));
            }
            match of_root {
                Some(leaf) if leaf.shape.level == 0 => entries.extend(leaf.entries()),
                Some(_) => {}
                None => drop(old.convert(copy, &mut overflow)),
            }
        }
        drop(pages);
        Ok((Self { old, kept, overflow }, entries))
    }

    /// Makes the root tree anew, from these `entries` and in its old pages as far as they go.
    pub fn with_root_tree(self, entries: RowMap) -> Result<ConvertedPages> {
        let Self { old, mut kept, overflow } = self;
        let space = kept.get(&SPACE_PAGE).ok_or(Error::MissingPage(PageId(SPACE_PAGE)))?;
        let (mut space, _) = codec::decode_prefix::<Space>(space.body()).map_err(damaged)?;
        let old_frontier = space.frontier;
        (space.format, space.frontier) = (4, old_frontier + overflow);

        let mut spare = Vec::from_iter(kept.range(FIRST_ALLOCATED_PAGE..).rev().map(|it| *it.0));
        let mut new_page = || spare.pop().unwrap_or_else(|| take_next(&mut space.frontier));
        let root = |page| Shape { tree: [page, 0], ..Shape::default() };
        let mut nodes = spread(ROOT_PAGE, root(ROOT_PAGE), Vec::from_iter(entries), &mut new_page);
        if old.format == Format::WithoutMarks {
            nodes.push((MANIFESTS_PAGE, Node::new(root(MANIFESTS_PAGE), &[])));
        }
        let mut bodies = Vec::from_iter(nodes.iter().map(|(page, node)| (*page, encode(node))));
        bodies.extend(spare.into_iter().map(|page| (page, space.free(page))));
        bodies.push((SPACE_PAGE, body_of(&space)));
        let mut made = BTreeMap::new();
        for (page, body) in bodies {
            let version = kept.remove(&page).map_or(Version(1), |old| old.version());
            made.insert(page, PageCopy::new(PageId(page), version, &body));
        }
        Ok(ConvertedPages {
            old,
            first: kept,
            made,
            overflow: old_frontier..old_frontier + overflow,
            frontier: space.frontier,
        })
    }
}

pub struct ConvertedPages {
    old: OldPages,
    /// The other pages before [`FIRST_ALLOCATED_PAGE`], renumbered but not converted.
    first: BTreeMap<u64, PageCopy>,
    /// These take the place of old pages, or are new.
    made: BTreeMap<u64, PageCopy>,
    /// The new pages for what no longer fits the old.
    pub(super) overflow: std::ops::Range<u64>,
    frontier: u64,
}

impl ConvertedPages {
    /// Each page before the old frontier, followed by its overflow.
    fn with_overflow(&self) -> impl futures::Stream<Item = Result<Vec<PageCopy>>> + Send {
        let first =
            (0..FIRST_ALLOCATED_PAGE).filter_map(|it| self.made.get(&it).or(self.first.get(&it)));
        let first = stream::iter(Vec::from_iter(first.cloned().map(Ok)));
        let rest = self.old.read().try_filter(|copy| ready(copy.page().0 >= FIRST_ALLOCATED_PAGE));
        let mut next_new = self.overflow.start;
        first.chain(rest).map_ok(move |copy| match self.made.get(&copy.page().0) {
            Some(made) => vec![made.clone()],
            None => self.old.convert(copy, &mut next_new),
        })
    }
}

impl Conversion for ConvertedPages {
    fn page_count(&self) -> u64 {
        self.old.manifest.page_count.max(self.frontier)
    }

    fn pages(&self) -> PageStream<'_> {
        let old = self.with_overflow().map_ok(|mut pages| pages.swap_remove(0));
        let overflow = self.with_overflow().map_ok(|mut it| stream::iter(it.split_off(1)).map(Ok));
        let overflow = overflow.try_flatten().take(self.overflow.clone().count());
        let last = Vec::from_iter(self.made.range(self.overflow.end..).map(|it| Ok(it.1.clone())));
        mustered(old.chain(overflow).chain(stream::iter(last)).boxed())
    }
}

/// Fails where a page that the trees have used is missing.
fn mustered(pages: PageStream<'_>) -> PageStream<'_> {
    let checked =
        stream::try_unfold((pages, Muster::default()), async |(mut pages, mut muster)| {
            let next = pages.try_next().await?;
            match &next {
                Some(copy) => muster.count(copy),
                None => muster.finish(),
            }
            .map_err(Error::MissingPage)?;
            Ok(next.map(|copy| (copy, (pages, muster))))
        });
    checked.fuse().boxed()
}
