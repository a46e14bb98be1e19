//! Before-images in order of key, as they are read, merged and sent.

use std::fmt;

use conclave_types::compare_keys;
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Timestamp;

/// A reply ends at about so many bytes, so that it fits a message.
const PAGE_BYTES_MAX: usize = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct BeforeImage<'a> {
    pub key: &'a [u8],
    pub replaced_at: Timestamp,
    /// `None` if there was no such row.
    #[serde(borrow)]
    pub value: Option<&'a [u8]>,
}

/// Before-images of one tree, by key and then by time, in two allocations.
#[derive(Default)]
pub(super) struct Images {
    bytes: Vec<u8>,
    places: Vec<Place>,
}

struct Place {
    replaced_at: Timestamp,
    start: u32,
    key_end: u32,
    value_end: Option<u32>,
}

impl Images {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + self.places.len() * size_of::<Place>()
    }

    #[inline]
    pub fn push(&mut self, image: BeforeImage) {
        let start = self.bytes.len() as u32;
        let mut append = |bytes: &[u8]| {
            self.bytes.extend_from_slice(bytes);
            u32::try_from(self.bytes.len()).expect("a batch is far smaller than 4 GiB")
        };
        let (key_end, value_end) = (append(image.key), image.value.map(append));
        self.places.push(Place { replaced_at: image.replaced_at, start, key_end, value_end });
    }

    #[inline]
    fn at(&self, place: &Place) -> BeforeImage<'_> {
        let part = |start: u32, end: u32| &self.bytes[start as usize..end as usize];
        BeforeImage {
            key: part(place.start, place.key_end),
            replaced_at: place.replaced_at,
            value: place.value_end.map(|end| part(place.key_end, end)),
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = BeforeImage<'_>> {
        self.places.iter().map(|place| self.at(place))
    }

    pub fn last_key(&self) -> Option<&[u8]> {
        self.iter().next_back().map(|image| image.key)
    }

    /// Those from `low` on, and below `high`.
    pub fn between(
        &self,
        low: &[u8],
        high: Option<&[u8]>,
    ) -> impl Iterator<Item = BeforeImage<'_>> + use<'_> {
        let below = |key| self.places.partition_point(|place| self.at(place).key < key);
        let (start, end) = (below(low), high.map_or(self.places.len(), below));
        self.places[start..end.max(start)].iter().map(|place| self.at(place))
    }

    pub fn of_key(&self, key: &[u8]) -> impl Iterator<Item = BeforeImage<'_>> {
        self.between(key, None).take_while(move |image| image.key == key)
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.of_key(key).next().is_some()
    }

    pub fn extend<'a>(&mut self, later: impl IntoIterator<Item = BeforeImage<'a>>) {
        later.into_iter().for_each(|image| self.push(image));
    }

    /// The earliest of each key, where each part has a key at most once.
    pub fn earliest_of(mut parts: Vec<Self>) -> Self {
        parts.retain(|part| !part.is_empty());
        match parts.len() {
            0 | 1 => parts.pop().unwrap_or_default(),
            _ => earliest(parts.iter().flat_map(Self::iter).collect()).collect(),
        }
    }
}

/// Puts stretches that are each in order into the order of [`Images`].
pub(super) fn merge(images: &mut [BeforeImage]) {
    images.sort_by(|a, b| compare_keys(a.key, b.key).then(a.replaced_at.cmp(&b.replaced_at)));
}

fn earliest(mut images: Vec<BeforeImage>) -> impl Iterator<Item = BeforeImage> {
    merge(&mut images);
    images.dedup_by(|later, earlier| compare_keys(later.key, earlier.key).is_eq());
    images.into_iter()
}

impl<'a> FromIterator<BeforeImage<'a>> for Images {
    fn from_iter<I: IntoIterator<Item = BeforeImage<'a>>>(source: I) -> Self {
        let mut images = Self::default();
        images.extend(source);
        images
    }
}

impl Serialize for Images {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de> Deserialize<'de> for Images {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self::default())
    }
}

impl<'de> Visitor<'de> for Images {
    type Value = Self;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("before-images")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut source: A) -> Result<Self, A::Error> {
        while let Some(image) = source.next_element()? {
            self.push(image);
        }
        Ok(self)
    }
}

/// The earliest old value of each of the first keys of a range.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Page {
    pub rows: Images,
    /// Whether the range may have others after the last of them.
    pub more: bool,
}

impl Page {
    /// Of stretches that are each in order, and together have all up to their last key.
    pub fn of(images: Vec<BeforeImage>, more: bool) -> Self {
        let (mut page, mut rest) = (Self { rows: Images::default(), more }, earliest(images));
        while page.rows.memory_bytes() < PAGE_BYTES_MAX {
            let Some(image) = rest.next() else { return page };
            page.rows.push(image);
        }
        Self { more: more || rest.next().is_some(), ..page }
    }

    /// The last key that it speaks of, unless it has the whole range.
    pub fn end(&self) -> Option<&[u8]> {
        self.rows.last_key().filter(|_| self.more)
    }

    /// What all say of the same range, as far as all go.
    pub fn merge(mut pages: Vec<Self>) -> Self {
        pages.retain(|page| !page.rows.is_empty());
        if pages.len() <= 1 {
            return pages.pop().unwrap_or_default();
        }
        let end = pages.iter().filter_map(Self::end).min();
        let is_known = |image: &BeforeImage| end.is_none_or(|end| image.key <= end);
        let images = pages.iter().flat_map(|page| page.rows.iter().take_while(is_known));
        Self::of(images.collect(), end.is_some())
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::codec;

    use super::*;

    #[test]
    fn a_page_is_sent_as_earlier_releases_read_it() {
        let rows = [(&b"a"[..], 300, None), (b"bc", 1, Some(&b"v"[..]))];
        let image = |(key, time, value)| BeforeImage { key, replaced_at: Timestamp(time), value };
        let page = Page::of(rows.map(image).to_vec(), true);
        let golden = b"\x02\x01a\xac\x02\x00\x02bc\x01\x01\x01v\x01";
        assert_eq!(codec::encode(&page), golden);
        assert!(codec::decode::<Page>(golden).unwrap().rows.iter().eq(rows.map(image)));
    }
}
