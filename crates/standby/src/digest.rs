//! A cluster's part in a comparison: hashing ranges of rows, and on a standby noting which are written meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use conclave_runtime::{Instant, Runtime};
use conclave_transaction::{
    Cursor, Database, Direction, Intent, KeyRange, RowAge, TreeId, tree_kept_by,
};
use conclave_types::KeyBuffer;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::follower::{is_local_row, masters_tree};
use crate::{Result, TreeNames, for_now};

/// A watch is lost after so long, or with so many keys, or if so many others are begun.
const WATCH_LIFE: Duration = Duration::from_secs(120);
const WATCHED_KEYS_MAX: usize = 4 << 20;
const WATCHES_MAX: usize = 16;

/// No answer has many more rows.
const ROWS_MAX: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tree {
    pub id: TreeId,
    pub horizon: Option<RowAge>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Trees {
    /// Each with its name.
    pub kept: Vec<(Tree, String)>,
    pub masters: Option<TreeId>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Question {
    pub tree: Tree,
    pub range: KeyRange,
    /// The answer may end once it has so many.
    pub rows: usize,
    pub lists: bool,
    /// The rows that keep these trees do not count.
    pub ignored: Vec<TreeId>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Digest {
    /// It is of the keys below this one.
    pub end: KeyBuffer,
    pub count: usize,
    pub sum: u64,
    /// If they were asked for: each row's key and hash.
    pub rows: Vec<(Vec<u8>, u64)>,
}

pub(crate) async fn trees(database: &Database, names: &TreeNames) -> Result<Trees> {
    let shared =
        database.kept_trees().await.map_err(for_now)?.into_iter().filter(|it| !it.0.is_local());
    let mut names = names();
    let named = |(id, horizon)| {
        (Tree { id, horizon }, names.remove(&id).unwrap_or_else(|| format!("tree {id}")))
    };
    let catalog = (Tree { id: TreeId::ROOT, horizon: None }, "the catalog".to_owned());
    let kept = [catalog].into_iter().chain(shared.map(named)).collect();
    Ok(Trees { kept, masters: masters_tree(database).await? })
}

/// Each row is as it was at some instant during the call. Those that have expired are left out.
pub(crate) async fn answer(database: &Database, question: Question) -> Result<Option<Digest>> {
    let Question { tree: Tree { id, horizon }, range, rows, lists, ignored } = question;
    if id != TreeId::ROOT && !database.is_kept(id).await.map_err(for_now)? {
        return Ok(None);
    }
    // An ingested run changes rows without touching a leaf.
    database.read_manifest(id).await.map_err(for_now)?;
    let is_ignored = |key: &[u8]| {
        id == TreeId::ROOT
            && (is_local_row(key) || tree_kept_by(key).is_some_and(|it| ignored.contains(&it)))
    };
    let mut digest = Digest { end: range.high.clone(), ..Digest::default() };
    let mut cursor = Cursor::over(id, range, Direction::Forward, Intent::Read);
    while let batch = database.scan_still_stored(&mut cursor, horizon).await.map_err(for_now)?
        && !batch.is_empty()
    {
        for (key, value) in batch.iter().filter(|(key, _)| !is_ignored(key)) {
            if digest.count == rows.clamp(1, ROWS_MAX) {
                return Ok(Some(Digest { end: key.into(), ..digest }));
            }
            let hash = xxh3_64_with_seed(value, xxh3_64(key));
            (digest.count, digest.sum) = (digest.count + 1, digest.sum.wrapping_add(hash));
            digest.rows.extend(lists.then(|| (key.to_vec(), hash)));
        }
        database.runtime().yield_now().await;
    }
    Ok(Some(digest))
}

/// By their tokens.
#[derive(Default)]
pub(crate) struct Watches(BTreeMap<u64, Watch>);

struct Watch {
    tree: TreeId,
    range: KeyRange,
    since: Instant,
    /// Hashes of keys.
    written: BTreeSet<u64>,
}

impl Watches {
    pub fn begin(&mut self, runtime: &Runtime, tree: TreeId, range: KeyRange) -> u64 {
        if self.0.len() == WATCHES_MAX {
            let oldest =
                self.0.iter().min_by_key(|(_, watch)| watch.since).map(|(&token, _)| token);
            self.0.retain(|&token, _| Some(token) != oldest);
        }
        let token = runtime.random();
        self.0.insert(token, Watch { tree, range, since: runtime.now(), written: BTreeSet::new() });
        token
    }

    #[inline]
    pub fn note(&mut self, tree: TreeId, key: &[u8]) {
        if !self.0.is_empty() {
            self.0.retain(|_, watch| {
                watch.written.extend(
                    (watch.tree == tree && watch.range.contains(key)).then(|| xxh3_64(key)),
                );
                watch.written.len() < WATCHED_KEYS_MAX
            });
        }
    }

    pub fn expire(&mut self, now: Instant) {
        self.0.retain(|_, watch| now < watch.since + WATCH_LIFE);
    }

    pub fn end(&mut self, token: u64, mut keys: Vec<Vec<u8>>) -> Option<Vec<Vec<u8>>> {
        let Watch { written, .. } = self.0.remove(&token)?;
        keys.retain(|key| !written.contains(&xxh3_64(key)));
        Some(keys)
    }
}
