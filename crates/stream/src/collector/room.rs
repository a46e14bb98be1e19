//! Keeping segments for the readers, but never at the database's expense (invariant 5).

use std::convert::Infallible;
use std::time::Duration;

use conclave_storage::Purpose;

use super::{Collector, Live};
use crate::{Break, Result, for_now};

const PERIOD: Duration = Duration::from_millis(500);

/// In so many periods the readers' progress is saved once, for the next control node to show.
const PERIODS_PER_SAVE: u32 = 20;

const FILE_BYTES_MAX: u64 = 31 << 20;

/// The disks are short of room when less than an eighth of them is free beside the headroom, and less than this.
const AMPLE_BYTES: u64 = 16 << 30;

/// A reader that keeps up needs no more files of full size than these.
const FILES_WHEN_SHORT: usize = 3;

pub(super) struct SpoolSpace {
    /// Of the spool, in one copy.
    limit_bytes: u64,
    pub file_bytes: u64,
    pub is_short: bool,
}

impl SpoolSpace {
    /// A file of the spool must leave the last space to payments. Otherwise it must not queue behind those of
    /// compactions, since the rings wrap meanwhile.
    pub fn purpose(&self) -> Purpose {
        if self.is_short { Purpose::Tidying } else { Purpose::Growth }
    }
}

impl Collector {
    pub(super) async fn measure_room(&self) -> Result<SpoolSpace> {
        let disks = self.group().status().await.map_err(for_now)?;
        let eighth = disks.capacity_bytes() / 8;
        let limit_bytes = eighth.min(self.settings.spool_bytes);
        let is_short = disks.free_bytes() < disks.headroom_bytes() + eighth.min(AMPLE_BYTES);
        Ok(SpoolSpace { limit_bytes, file_bytes: (limit_bytes / 64).min(FILE_BYTES_MAX), is_short })
    }

    pub(super) async fn keep_making_room(&self, spool: u64) -> Result<Infallible> {
        loop {
            for _ in 0..PERIODS_PER_SAVE {
                self.runtime().sleep(PERIOD).await;
                self.make_room(spool).await?;
            }
            self.change(|_| ()).await?;
        }
    }

    async fn make_room(&self, spool: u64) -> Result<()> {
        let Some(released) = self.state.read(|state| state.register.released()) else {
            return Ok(());
        };
        self.with_live(|live| live.tip.attached.retain(|_, number| *number > released));
        let take_needless = |Live { files, .. }: &mut Live| {
            let is_needless = files.get(1).is_some_and(|next| next.first <= released + 1);
            files.pop_front_if(|_| is_needless)
        };
        while let Some(file) = self.with_live(take_needless) {
            self.runtime().probe("stream: a file of the spool was deleted");
            file.delete(self.group()).await?;
        }
        let sizes = self.with_live(|live| Vec::from_iter(live.files.iter().map(|file| file.size)));
        if sizes.len() <= FILES_WHEN_SHORT {
            return Ok(());
        }
        let bytes: u64 = sizes.iter().sum();
        let why = match self.measure_room().await? {
            room if bytes > room.limit_bytes => Break::TooFarBehind,
            room if room.is_short && bytes > FILES_WHEN_SHORT as u64 * room.file_bytes => {
                Break::NoRoom
            }
            _ => return Ok(()),
        };
        self.break_readers(Some(spool), why, |_, reader| reader.link.number <= released).await
    }
}
