//! A replica's warm spare copies, with a lock for each partition, and their size in all.

use std::ops::{Deref, DerefMut};

use parking_lot::{Mutex, MutexGuard};

use crate::peers::roster::Partition;
use crate::replay::{Size, WarmSpareCopies};

pub(super) struct Partitions {
    each: Box<[Mutex<WarmSpareCopies>]>,
    /// The sum of their sizes, each as it was when its lock was last free.
    size: Mutex<Size>,
}

impl Partitions {
    pub fn new() -> Self {
        Self { each: Partition::all().map(|_| Mutex::default()).collect(), size: Mutex::default() }
    }

    pub fn lock(&self, partition: Partition) -> Locked<'_> {
        let copies = self.each[partition.index()].lock();
        Locked { counted: copies.size(), copies, sum: &self.size }
    }

    pub fn size(&self) -> Size {
        *self.size.lock()
    }
}

/// One partition's copies. Whatever is done to them is counted when this is dropped.
pub(super) struct Locked<'a> {
    copies: MutexGuard<'a, WarmSpareCopies>,
    counted: Size,
    sum: &'a Mutex<Size>,
}

impl Deref for Locked<'_> {
    type Target = WarmSpareCopies;

    fn deref(&self) -> &WarmSpareCopies {
        &self.copies
    }
}

impl DerefMut for Locked<'_> {
    fn deref_mut(&mut self) -> &mut WarmSpareCopies {
        &mut self.copies
    }
}

impl Drop for Locked<'_> {
    fn drop(&mut self) {
        let size = self.copies.size();
        if size != self.counted {
            let mut sum = self.sum.lock();
            *sum = sum.replacing(self.counted, size);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::{BLANK, PageCopy, PageId, Version};

    #[test]
    fn the_size_follows_every_change_of_a_partition() {
        let (partitions, pages) = (Partitions::new(), [1, 70_000, 900_000].map(PageId));
        let of = |page| partitions.lock(Partition::of(page));
        for page in pages {
            of(page).seed(|_, _| {}, PageCopy::new(page, Version(1), &BLANK));
        }
        assert_eq!((partitions.size().pages, partitions.size().frames()), (3, 3));
        of(pages[0]).remove(pages[0]);
        assert_eq!(partitions.size().copies, 2);
        pages.into_iter().for_each(|page| drop(std::mem::take(&mut *of(page))));
        assert!(partitions.size() == Size::default());
    }
}
