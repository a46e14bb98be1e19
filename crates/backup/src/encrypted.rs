//! A store whose files are encrypted and authenticated, by STREAM (Hoang, Reyhanitabar, Rogaway and
//! Vizár, 2015) over AES-256-GCM. The `aead-stream` crate makes the nonces and marks the last chunk.
//!
//! ```text
//! file: salt:32 length:u64 chunk...
//! chunk: up to 16 KiB of the contents, and a tag of 16 bytes. There is at least one.
//! ```
//!
//! As in Tink's streaming AEAD, each writing of a file has a key of its own, derived by HKDF-SHA-256 from the
//! backup's key and a random salt, with the length and the file's name as its context. Any part can
//! be read by itself. Names and lengths are not hidden.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use aead_stream::{NewStream, StreamBE32, StreamPrimitive};
use aes_gcm::Aes256Gcm;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::rand::{SecureRandom, SystemRandom};

use crate::manifest::MANIFEST;
use crate::series::number_of_earlier;
use crate::{Error, Result, Store};

/// Random bytes, which whoever restores must have.
pub type Key = [u8; 32];

/// This file says that the others are encrypted, and shows whether a key is theirs.
const MARKER: &str = "encrypted";
const SCHEME: &[u8] = b"conclave backup, STREAM of AES-256-GCM, 2";

const SALT_BYTES: usize = 32;
const HEADER_BYTES: u64 = SALT_BYTES as u64 + 8;
const CHUNK_BYTES: u64 = 16 << 10;
const TAG_BYTES: u64 = 16;
const SEALED_BYTES: u64 = CHUNK_BYTES + TAG_BYTES;

/// The way into `store` for whoever has `key`, or has none. A store is encrypted from its start, or never.
pub async fn unlock(store: Arc<dyn Store>, key: Option<Key>) -> Result<Arc<dyn Store>> {
    let is_encrypted = store.list().await?.contains_key(MARKER);
    let store = match (key, is_encrypted) {
        (None, false) => return Ok(store),
        (None, true) => return Err(Error::NeedsKey),
        (Some(_), false) => return Err(Error::NotEncrypted),
        (Some(key), true) => Encrypted { store, key },
    };
    match store.read(MARKER.into(), 0..SCHEME.len() as u64).await {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Err(Error::WrongKey),
        Err(error) => Err(error.into()),
        Ok(_) => Ok(Arc::new(store)),
    }
}

/// Makes `store` an encrypted one, if it is empty.
pub async fn encrypt_if_empty(store: Arc<dyn Store>, key: Key) -> Result<()> {
    if store.list().await?.keys().all(|name| name.strip_suffix(".new") == Some(MARKER))
        && store.list_in(crate::archive::FOLDER).await?.is_empty()
    {
        Encrypted { store, key }.put_if_absent(MARKER.into(), SCHEME.into()).await?;
    }
    Ok(())
}

struct Encrypted {
    store: Arc<dyn Store>,
    key: Key,
}

fn last_chunk(length: u64) -> u64 {
    length.saturating_sub(1) / CHUNK_BYTES
}

fn length_of_contents(file_bytes: u64) -> u64 {
    let sealed = file_bytes.saturating_sub(HEADER_BYTES);
    sealed.saturating_sub(sealed.div_ceil(SEALED_BYTES) * TAG_BYTES)
}

impl Encrypted {
    fn stream_of(&self, name: &str, header: &[u8]) -> StreamBE32<Aes256Gcm> {
        let (salt, length) = header.split_at(SALT_BYTES);
        let (info, mut key) = ([SCHEME, length, name.as_bytes()], Key::default());
        let secret = Salt::new(HKDF_SHA256, salt).extract(&self.key);
        secret.expand(&info, HKDF_SHA256).and_then(|it| it.fill(&mut key)).expect("a key is short");
        // No other stream has this key, so the nonces need no prefix.
        StreamBE32::new(&key.into(), &Default::default())
    }

    fn seal(&self, name: &str, contents: &[u8]) -> io::Result<Bytes> {
        let (length, mut file) = (contents.len() as u64, vec![0; SALT_BYTES]);
        SystemRandom::new().fill(&mut file).map_err(|_| io::Error::other("no random bytes"))?;
        file.extend(length.to_le_bytes());
        let last = u32::try_from(last_chunk(length)).map_err(io::Error::other)?;
        file.reserve_exact(contents.len() + (last as usize + 1) * TAG_BYTES as usize);
        let (stream, mut chunks) =
            (self.stream_of(name, &file), contents.chunks(CHUNK_BYTES as usize));
        for number in 0..=last {
            let sealed = stream.encrypt(number, number == last, chunks.next().unwrap_or_default());
            file.extend(sealed.expect("a chunk is short"));
        }
        Ok(file.into())
    }

    /// It was written under the name `sealed_as`.
    async fn open(&self, (name, sealed_as): (&str, &str), range: Range<u64>) -> io::Result<Bytes> {
        let damaged =
            || io::Error::new(io::ErrorKind::InvalidData, format!("{name} fails its checksum"));
        let read = async |range| match self.store.read(name.to_owned(), range).await {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(damaged()),
            outcome => outcome,
        };
        let header = read(0..HEADER_BYTES).await?;
        let length = u64::from_le_bytes(header[SALT_BYTES..].try_into().expect("eight bytes"));
        let last = u32::try_from(last_chunk(length)).map_err(|_| damaged())?;
        if range.end > length {
            return Err(damaged());
        }
        // Even a read of nothing opens a chunk, which proves the length.
        let first = last_chunk(length).min(range.start / CHUNK_BYTES);
        let chunks = first..range.end.div_ceil(CHUNK_BYTES).max(first + 1);
        let end = length.min(chunks.end * CHUNK_BYTES) + chunks.end * TAG_BYTES;
        let sealed = read(HEADER_BYTES + first * SEALED_BYTES..HEADER_BYTES + end).await?;
        let (stream, mut contents) =
            (self.stream_of(sealed_as, &header), Vec::with_capacity(sealed.len()));
        for (number, chunk) in (first as u32..=last).zip(sealed.chunks(SEALED_BYTES as usize)) {
            contents.extend(stream.decrypt(number, number == last, chunk).map_err(|_| damaged())?);
        }
        let skipped = (range.start - first * CHUNK_BYTES) as usize;
        Ok(Bytes::from(contents).slice(skipped..skipped + (range.end - range.start) as usize))
    }
}

impl Store for Encrypted {
    fn list_in(&self, folder: &'static str) -> BoxFuture<'_, io::Result<BTreeMap<String, u64>>> {
        let list = async move {
            let mut files = self.store.list_in(folder).await?;
            files.remove(MARKER);
            files.values_mut().for_each(|length| *length = length_of_contents(*length));
            Ok(files)
        };
        list.boxed()
    }

    fn put(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        let put = async move {
            let file = self.seal(&name, &contents)?;
            drop(contents);
            self.store.put(name, file).await
        };
        put.boxed()
    }

    fn put_if_absent(&self, name: String, contents: Bytes) -> BoxFuture<'_, io::Result<()>> {
        async move { self.store.put_if_absent(name.clone(), self.seal(&name, &contents)?).await }
            .boxed()
    }

    fn has_readers(&self) -> BoxFuture<'_, io::Result<bool>> {
        self.store.has_readers()
    }

    fn read(&self, name: String, range: Range<u64>) -> BoxFuture<'_, io::Result<Bytes>> {
        Box::pin(async move {
            match self.open((&name, &name), range.clone()).await {
                // A manifest that could not be read for a while has been set aside unread.
                Err(error)
                    if error.kind() == io::ErrorKind::InvalidData
                        && number_of_earlier(&name).is_some() =>
                {
                    self.open((&name, MANIFEST), range).await
                }
                outcome => outcome,
            }
        })
    }

    fn remove(&self, name: String) -> BoxFuture<'_, io::Result<()>> {
        self.store.remove(name)
    }

    fn set_aside(&self, name: String, _: u64, other: String) -> BoxFuture<'_, io::Result<()>> {
        let set_aside = async move {
            let length = *self.store.list().await?.get(&name).ok_or(io::ErrorKind::NotFound)?;
            self.store.set_aside(name, length, other).await
        };
        set_aside.boxed()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    fn now<T>(work: impl Future<Output = T>) -> T {
        work.now_or_never().expect("a store in memory never waits")
    }

    fn encrypted() -> (Arc<MemoryStore>, Arc<dyn Store>) {
        let raw = Arc::new(MemoryStore::default());
        now(encrypt_if_empty(raw.clone(), [1; 32])).unwrap();
        (raw.clone(), now(unlock(raw, Some([1; 32]))).unwrap())
    }

    #[test]
    fn any_part_of_a_file_reads_as_it_was_written() {
        let (raw, store) = encrypted();
        let edges = [0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 3 * CHUNK_BYTES];
        for length in edges {
            let contents = Bytes::from_iter((0..length).map(|index| (index % 251) as u8));
            now(store.put("file".into(), contents.clone())).unwrap();
            assert_eq!(now(store.list()).unwrap(), [("file".to_owned(), length)].into());
            for (start, end) in edges.iter().flat_map(|&start| edges.map(|end| (start, end))) {
                if start <= end && end <= length {
                    let read = now(store.read("file".into(), start..end)).unwrap();
                    assert_eq!(read, contents.slice(start as usize..end as usize));
                }
            }
        }
        assert!(!raw.files.lock()["file"].windows(8).any(|it| it == [1, 2, 3, 4, 5, 6, 7, 8]));
    }

    #[test]
    fn a_manifest_that_was_set_aside_can_still_be_read() {
        let (_, store) = encrypted();
        now(store.put(MANIFEST.into(), "the books".into())).unwrap();
        now(store.set_aside(MANIFEST.into(), 9, "manifest-2".into())).unwrap();
        assert_eq!(now(store.read("manifest-2".into(), 0..9)).unwrap(), "the books");
    }

    #[test]
    fn fuzz_encrypted_files() {
        let ((raw, store), contents) = (encrypted(), Bytes::from_static(b"the books"));
        now(store.put("file".into(), contents.clone())).unwrap();
        let sound = raw.files.lock()["file"].to_vec();
        conclave_simulator::fuzz("encrypted files", &[&sound], |input| {
            raw.files.lock().insert("file".into(), input.to_vec().into());
            let length = now(store.list()).unwrap()["file"];
            assert!(contents.starts_with(&now(store.read("file".into(), 0..length)).ok()?));
            Some(input.to_vec())
        });
    }

    #[test]
    fn no_change_of_a_file_and_no_other_key_passes() {
        let ((raw, store), length) = (encrypted(), 2 * CHUNK_BYTES);
        now(store.put("file".into(), vec![7; length as usize].into())).unwrap();
        let sound = raw.files.lock()["file"].to_vec();
        let (header, chunks) = sound.split_at(HEADER_BYTES as usize);
        let (first, second) = chunks.split_at(SEALED_BYTES as usize);
        let flip = |at: usize| [&sound[..at], &[!sound[at]], &sound[at + 1..]].concat();
        let flipped =
            [0, SALT_BYTES, SALT_BYTES + 7, 99, sound.len() - 1].map(|at| ("file", flip(at)));
        let moved =
            [("file", [header, second, first].concat()), ("file", [header, first].concat())];
        for (name, file) in flipped.into_iter().chain(moved).chain([("other", sound.clone())]) {
            raw.files.lock().insert(name.into(), file.into());
            let error = now(store.read(name.into(), 0..length)).unwrap_err();
            assert!(matches!(error.into(), Error::Damaged(_)));
        }
        assert!(matches!(now(unlock(raw.clone(), Some([2; 32]))), Err(Error::WrongKey)));
        assert!(matches!(now(unlock(raw.clone(), None)), Err(Error::NeedsKey)));
        raw.files.lock().remove(MARKER);
        assert!(matches!(now(unlock(raw, Some([1; 32]))), Err(Error::NotEncrypted)));
    }
}
