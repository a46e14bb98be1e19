//! The redo of lost pages, from when it is found until they are rebuilt.

use std::ops::Range;
use std::sync::Arc;

use conclave_types::HashMap;

use crate::cache::entry::{self, Change};
use crate::cache::image;
use crate::page::{Apply, PageCopy, PageId, Version};
use crate::replay::WarmSpareCopy;

const USUAL_ENTRY_BYTES: usize = 64;

/// Some lost pages of one partition.
pub(crate) type Lost = Vec<(PageId, LostRedo)>;

/// One partition's entries, left where they arrived: touching fresh memory is a recovery's main cost.
#[derive(Default)]
struct Found {
    runs: Vec<Vec<u8>>,
    /// The run and offset of each entry, grouped by page.
    places: Vec<(u32, u32)>,
}

/// All the entries that were found for one page, in no order.
#[derive(Clone, Default)]
pub(crate) struct LostRedo {
    found: Arc<Found>,
    places: Range<usize>,
    /// Stands for the entries in a part of one log that was not read.
    warm_spare_copy: Option<Arc<WarmSpareCopy>>,
    /// Whether it is known that no member has a copy, so that the heir may lock it exclusively.
    pub is_unshared: bool,
}

impl LostRedo {
    /// A counting sort of `runs` of entries.
    pub fn by_page(runs: Vec<Vec<u8>>) -> Vec<(PageId, Self)> {
        let narrow = |number: usize| u32::try_from(number).expect("runs are short and few");
        let mut ranges: HashMap<PageId, Range<usize>> = HashMap::default();
        let mut entries = Vec::new();
        for (number, run) in runs.iter().enumerate() {
            let mut offset = 0;
            for change in entry::changes(run) {
                ranges.entry(change.page).or_default().end += 1;
                entries.push((change.page, (narrow(number), narrow(offset))));
                offset += change.encoded.len();
            }
        }
        let mut total = 0;
        for range in ranges.values_mut() {
            let start = total;
            total += range.end;
            *range = start..start;
        }
        let mut places = vec![(0, 0); total];
        for (page, place) in entries {
            let range = ranges.get_mut(&page).expect("it was counted");
            places[range.end] = place;
            range.end += 1;
        }
        let (found, nothing) = (Arc::new(Found { runs, places }), Self::default());
        ranges
            .into_iter()
            .map(|(page, places)| (page, Self { found: found.clone(), places, ..nothing.clone() }))
            .collect()
    }

    #[must_use]
    pub fn with_warm_spare_copy(self, warm_spare_copy: Option<Arc<WarmSpareCopy>>) -> Self {
        Self { warm_spare_copy, ..self }
    }

    /// A version of the page that may spare a read of the disks.
    pub fn warm_spare_copy(&self) -> Option<&PageCopy> {
        self.warm_spare_copy.as_ref()?.copy.as_ref()
    }

    /// About how many entries there are. A page that has had many will be wanted soon.
    pub fn weight(&self) -> usize {
        let pending = self.warm_spare_copy.as_ref().map_or(0, |it| it.pending.len());
        self.places.len() + pending.div_ceil(USUAL_ENTRY_BYTES)
    }

    /// The page, if the warm spare copy leads to `floor` or beyond. Nothing else of this may be used then: a copy that
    /// nobody shares is moved out, which touches no fresh memory.
    pub fn take_rebuilt(&mut self, apply: Apply, floor: Version) -> Option<PageCopy> {
        let copy = self.warm_spare_copy()?;
        if copy.version >= floor && self.changes().next().is_none() {
            return Arc::unwrap_or_clone(self.warm_spare_copy.take()?).copy;
        }
        let mut copy = copy.clone();
        (self.replay(apply, &mut copy) && copy.version >= floor).then_some(copy)
    }

    fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        let pending = self
            .warm_spare_copy
            .iter()
            .flat_map(|warm_spare_copy| entry::changes(&warm_spare_copy.pending));
        pending.chain(self.found_changes())
    }

    fn found_changes(&self) -> impl Iterator<Item = Change<'_>> {
        let from = |&(run, offset): &(u32, u32)| &self.found.runs[run as usize][offset as usize..];
        let entries = self.found.places[self.places.clone()].iter().map(from);
        // Each is a miss of the processor's cache. Here those overlap, as they cannot while entries are parsed.
        std::hint::black_box(
            entries.clone().fold(0, |all, rest| all | rest[0] | rest[(rest.len() - 1).min(48)]),
        );
        entries.map(|rest| entry::changes(rest).next().expect("an entry begins there"))
    }

    /// All of it, as entries of redo.
    pub fn to_entries(&self) -> Vec<u8> {
        let mut entries = Vec::from_iter(self.changes().flat_map(|it| it.encoded).copied());
        if let Some(copy) = self.warm_spare_copy() {
            let mut bytes = Vec::new();
            image::append(&mut bytes, &copy.body);
            entry::append_image(&mut entries, copy.page, copy.version, &bytes);
        }
        entries
    }

    /// Of several lots of one page's entries, which may overlap.
    pub fn merged<'a>(lots: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut changes = Vec::from_iter(lots.flat_map(entry::changes));
        changes.sort_by_key(|it| (it.version, !it.is_image));
        changes.dedup_by_key(|it| it.version);
        let run = changes.iter().flat_map(|it| it.encoded).copied().collect();
        Self::by_page(vec![run]).pop().map(|(_, redo)| redo).unwrap_or_default()
    }

    pub fn last_version(&self) -> Version {
        let copy = self.warm_spare_copy();
        let versions = self.changes().map(|it| it.version).chain(copy.map(|it| it.version));
        versions.max().unwrap_or(Version(0))
    }

    /// Brings `copy` up to date. Returns false if a change that it lacks is missing.
    pub fn replay(&self, apply: Apply, copy: &mut PageCopy) -> bool {
        self.replay_up_to(Version(u64::MAX), apply, copy)
    }

    /// The same, but it leaves out what came after `last`.
    pub fn replay_up_to(&self, last: Version, apply: Apply, copy: &mut PageCopy) -> bool {
        if let Some(newer) =
            self.warm_spare_copy().filter(|it| it.version > copy.version && it.version <= last)
        {
            (copy.version, *copy.body) = (newer.version, *newer.body);
        }
        let mut changes = Vec::with_capacity(self.places.len());
        changes.extend(self.changes().filter(|it| it.version > copy.version && it.version <= last));
        let images = changes.iter().filter(|change| change.is_image);
        if let Some(newest) = images.max_by_key(|change| change.version) {
            image::unpack(newest.bytes, &mut copy.body);
            copy.version = newest.version;
            changes.retain(|change| change.version > copy.version);
        }
        changes.sort_unstable_by_key(|change| change.version);
        // A warm spare may have absorbed a part of a log that it does not cover.
        changes.dedup_by(|one, other| one.version == other.version && one.bytes == other.bytes);
        for Change { version, bytes, .. } in changes {
            assert_ne!(
                version, copy.version,
                "pages invariant 2: page {} has two versions {version}",
                copy.page
            );
            if version != copy.version.next() {
                return false;
            }
            apply(&mut copy.body, bytes);
            copy.version = version;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::BLANK;

    /// Each change adds its version to a list on the page. An image holds the list `[99]`.
    fn replayed(on_disk: u64, logged: &[u8], image_at: Option<u64>) -> Option<Vec<u8>> {
        let push: Apply = |body, change| {
            body[0] += 1;
            body[usize::from(body[0])] = change[0];
        };
        let run = |&version: &u8| {
            let mut run = Vec::new();
            entry::append_change(&mut run, PageId(2), Version(version.into()), &[0]);
            entry::append_change(&mut run, PageId(1), Version(version.into()), &[version]);
            run
        };
        let mut runs: Vec<_> = logged.iter().map(run).collect();
        if let Some(version) = image_at {
            let (mut body, mut bytes) = (BLANK, Vec::new());
            push(&mut body, &[99]);
            image::append(&mut bytes, &body);
            entry::append_image(&mut runs[0], PageId(1), Version(version), &bytes);
        }
        let all = LostRedo::by_page(runs);
        let (_, redo) = all.iter().find(|(page, _)| *page == PageId(1)).unwrap();
        let mut copy = PageCopy::new(PageId(1), Version(on_disk), &BLANK);
        redo.replay(push, &mut copy).then(|| copy.body[1..=usize::from(copy.body[0])].to_vec())
    }

    #[test]
    fn logs_merge_by_version_and_a_gap_is_never_skipped() {
        assert_eq!(replayed(2, &[5, 1, 3, 4], None), Some(vec![3, 4, 5]));
        assert_eq!(replayed(2, &[4, 3, 4], None), Some(vec![3, 4]));
        assert_eq!(replayed(9, &[5, 1], None), Some(vec![]));
        assert_eq!(replayed(2, &[3, 5], None), None);
        assert_eq!(replayed(2, &[4], None), None);
    }

    #[test]
    fn an_image_replaces_all_before_it_unless_the_disk_is_newer() {
        assert_eq!(replayed(2, &[8, 5, 7], Some(7)), Some(vec![99, 8]));
        assert_eq!(replayed(7, &[8, 5, 7], Some(5)), Some(vec![8]));
        assert_eq!(replayed(2, &[9], Some(7)), None);
    }
}
