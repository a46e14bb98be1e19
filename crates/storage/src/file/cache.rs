//! This member's maps of the files that it uses.

use std::sync::Arc;

use conclave_types::HashMap;
use parking_lot::Mutex;
use tokio::sync::RwLock;

use crate::metadata::layout::{METADATA_FILE, Root};
use crate::metadata::map::{FileId, FileMap, Kind, Sequence};
use crate::protocol::FileState;

pub(crate) struct MapCache(Mutex<Maps>);

struct Maps {
    files: HashMap<FileId, Arc<CachedFile>>,
    /// The latest news that some file has shrunk. An older map of a file that is not cached might
    /// be from before that, and nobody would tell this member again to drop it.
    latest_shrink: Sequence,
}

pub(super) struct CachedFile {
    pub id: FileId,
    pub name: String,
    pub kind: Kind,
    /// `None` once the file has been deleted.
    map: Mutex<Option<Arc<FileMap>>>,
    /// I/O shares this from before it looks at the map until it has ended. Passing through it alone
    /// therefore waits for all I/O by older maps.
    pub gate: RwLock<()>,
}

impl CachedFile {
    fn new(id: FileId, map: Option<Arc<FileMap>>) -> Arc<Self> {
        let name = map.as_ref().map_or_else(|| format!("file {id}"), |map| map.name.clone());
        let kind = map.as_ref().map_or(Kind::Plain, |map| map.options.kind);
        Arc::new(Self { id, name, kind, map: Mutex::new(map), gate: RwLock::new(()) })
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
    pub fn new(root: &Root) -> Self {
        let metadata = CachedFile::new(METADATA_FILE, Some(Arc::new(root.metadata_file())));
        let files = HashMap::from_iter([(METADATA_FILE, metadata)]);
        Self(Mutex::new(Maps { files, latest_shrink: Sequence(0) }))
    }

    pub(super) fn metadata_file(&self) -> Arc<CachedFile> {
        self.0.lock().files[&METADATA_FILE].clone()
    }

    /// Caches a file. Returns `None` if the news is too old to trust.
    pub(super) fn insert(&self, news: &FileState) -> Option<Arc<CachedFile>> {
        let mut maps = self.0.lock();
        if let Some(file) = maps.files.get(&news.id) {
            file.update(news);
            return Some(file.clone());
        }
        if news.as_of < maps.latest_shrink {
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

    /// Returns once this member can no longer reach what the file has lost.
    pub async fn shrink(&self, news: &FileState) {
        let cached = {
            let mut maps = self.0.lock();
            maps.latest_shrink = maps.latest_shrink.max(news.as_of);
            maps.files.get(&news.id).cloned()
        };
        let Some(file) = cached else { return };
        file.update(news);
        drop(file.gate.write().await);
        // Not before: the next control node may ask again, and must find the gate to wait at.
        if news.map.is_none() {
            self.0.lock().files.remove(&news.id);
        }
    }
}
