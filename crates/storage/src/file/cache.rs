//! This member's maps of the files that it uses.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use conclave_types::HashMap;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, RwLock, RwLockReadGuard};

use crate::metadata::map::{FileId, FileMap, Kind, Sequence};
use crate::protocol::FileState;

#[derive(Default)]
pub(crate) struct MapCache(Mutex<Maps>);

#[derive(Default)]
struct Maps {
    files: HashMap<FileId, Arc<CachedFile>>,
    /// The latest news that some file has shrunk or moved. An older map of a file that is not cached might
    /// be from before that, and nobody would tell this member again to drop it.
    latest_remap: Sequence,
}

pub(super) struct CachedFile {
    pub id: FileId,
    pub name: String,
    pub kind: Kind,
    /// `None` once the file has been deleted.
    map: Mutex<Option<Arc<FileMap>>>,
    /// I/O shares one of these from before it looks at the map until it has ended. Passing through
    /// both alone therefore waits for all I/O by older maps, while new I/O takes the other.
    gates: [RwLock<()>; 2],
    open_gate: AtomicUsize,
    /// The checksums of a plain file, once they have been needed.
    pub sums: OnceCell<Arc<CachedFile>>,
}

impl CachedFile {
    fn new(id: FileId, map: Option<Arc<FileMap>>) -> Arc<Self> {
        let name = map.as_ref().map_or_else(|| format!("file {id}"), |map| map.name.clone());
        let kind = map.as_ref().map_or(Kind::Plain, |map| map.options.kind);
        let (gates, open_gate, sums) = Default::default();
        Arc::new(Self { id, name, kind, map: Mutex::new(map), gates, open_gate, sums })
    }

    pub async fn enter(&self) -> RwLockReadGuard<'_, ()> {
        self.gates[self.open_gate.load(Ordering::Relaxed)].read().await
    }

    /// Waits for all I/O that has looked at the map before, and holds up none.
    async fn outlast_io(&self) {
        for (index, gate) in self.gates.iter().enumerate() {
            self.open_gate.store(1 - index, Ordering::Relaxed);
            drop(gate.write().await);
        }
    }

    pub fn map(&self) -> Option<Arc<FileMap>> {
        self.map.lock().clone()
    }

    /// News may arrive late and in any order. The newest wins, and a deletion is final.
    fn update(&self, news: &FileState) {
        let mut map = self.map.lock();
        if map.as_ref().is_some_and(|known| known.generation < news.as_of) {
            map.clone_from(&news.map);
        }
    }
}

impl MapCache {
    /// Caches a file. Returns `None` if the news is too old to trust.
    pub(super) fn insert(&self, news: &FileState) -> Option<Arc<CachedFile>> {
        let mut maps = self.0.lock();
        if let Some(file) = maps.files.get(&news.id) {
            file.update(news);
            return Some(file.clone());
        }
        if news.as_of < maps.latest_remap {
            return None;
        }
        let file = CachedFile::new(news.id, news.map.clone());
        if news.map.is_some() {
            maps.files.insert(news.id, file.clone());
        }
        Some(file)
    }

    /// Takes in news of a file, if it is cached.
    pub fn update(&self, news: &FileState) {
        if let Some(file) = self.0.lock().files.get(&news.id) {
            file.update(news);
        }
    }

    /// Returns once this member does no more I/O to the file by an older map.
    pub async fn remap(&self, news: &FileState) {
        let cached = {
            let mut maps = self.0.lock();
            maps.latest_remap = maps.latest_remap.max(news.as_of);
            maps.files.get(&news.id).cloned()
        };
        let Some(file) = cached else { return };
        file.update(news);
        file.outlast_io().await;
        // Not before: the next control node may ask again, and must find the gate to wait at.
        if news.map.is_none() {
            self.0.lock().files.remove(&news.id);
        }
    }
}
