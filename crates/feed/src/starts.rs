//! The positions from which a slot's client may start (invariants 10 and 11). They are stored from level 6 on.
//!
//! A client sends only a number, so nothing in it tells which history it is from. But the client of a slot can have no
//! position of this history that it was not given here: by the slot itself, or as the place of a copy of the tables.
//! So both are stored before they are given, and any other position beyond its confirmed one is another history's.

use std::sync::Arc;

use conclave_plan::stop::{Flow, not_serving};
use conclave_runtime::Bug;
use conclave_stream::{Kind, Reach};
use conclave_transaction::Transaction;
use conclave_types::Level;
use conclave_value::{Lsn, Result};
use serde::{Deserialize, Serialize};

use crate::Feed;
use crate::send::OVERSHOOT_MAX;
use crate::slot::{Slot, encode, read, scan, slot_key, starts_key, write};
use crate::tenure::Tenure;

/// How far a ceiling is raised beyond need, so that sending seldom waits for a commit. Any leap is far longer.
const HEADROOM_BYTES: u64 = 64 << 20;

/// A slot without this row has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Starts {
    /// The slot has sent no position above this. Absent for a slot from before level 6, until it is next read.
    ceiling: Option<Lsn>,
    /// Where a copy of the tables has begun that may be for this slot. It is over once the slot has confirmed more.
    copy: Option<Lsn>,
}

impl Starts {
    async fn of(transaction: &mut Transaction, name: &str) -> Flow<Self> {
        Ok(read(transaction, &starts_key(name)).await?.unwrap_or_default())
    }

    async fn store(self, transaction: &mut Transaction, name: &str) -> Flow<()> {
        write(transaction, &starts_key(name), Some(encode(&self))).await
    }

    /// Part of the commit that gives a slot its `start`, or takes that away.
    pub async fn reset(transaction: &mut Transaction, name: &str, start: Option<Lsn>) -> Flow<()> {
        if transaction.level() < Level::V0_6 {
            return Ok(());
        }
        let starts = start.map(|it| encode(&Self { ceiling: Some(it), copy: None }));
        write(transaction, &starts_key(name), starts).await
    }

    /// Whether the slot's client can have been given this position.
    pub fn may_have_given(&self, position: Lsn) -> bool {
        self.ceiling.is_none_or(|it| position.0 <= it.0 + OVERSHOOT_MAX)
            || self.copy.is_some_and(|it| (it.0..=it.0 + OVERSHOOT_MAX).contains(&position.0))
    }
}

/// A sender's knowledge of its slot's ceiling.
#[derive(Clone, Copy)]
pub(crate) struct Ceiling {
    stored: Option<Lsn>,
    /// The end of the feed when the sender began. A slot without a ceiling may have sent all up to there.
    end_at_start: Lsn,
}

impl Ceiling {
    pub fn new(starts: Starts, end_at_start: Lsn) -> Self {
        Self { stored: starts.ceiling, end_at_start }
    }

    /// Must precede the sending of `position`.
    pub async fn cover(&mut self, tenure: &Tenure, position: Lsn) -> Result<()> {
        let Tenure { feed, name, user } = tenure;
        // A demoted cluster can store nothing, and loses its slots before it could serve them again.
        if self.stored.is_some_and(|it| position <= it)
            || feed.database.membership().view().level < Level::V0_6
            || !feed.database.is_primary()
        {
            return Ok(());
        }
        let needed = if self.stored.is_some() { position } else { position.max(self.end_at_start) };
        let (ceiling, user) = (Some(Lsn(needed.0 + HEADROOM_BYTES)), Some(*user));
        let raising = feed.transact(|transaction| {
            let name = name.clone();
            Box::pin(async move {
                transaction.expect_writes();
                let slot = read::<Slot>(transaction, &slot_key(&name)).await?;
                slot.filter(|it| it.user == user).ok_or_else(not_serving)?;
                let old = Starts::of(transaction, &name).await?;
                Starts { ceiling: ceiling.max(old.ceiling), ..old }.store(transaction, &name).await
            })
        });
        Box::pin(raising).await?;
        self.stored = ceiling;
        Ok(())
    }
}

impl Feed {
    pub(crate) async fn starts_of(&self, name: &str) -> Result<Starts> {
        if self.runtime().planted(Bug("SlotForgetsWhatItHasSent")) {
            return Ok(Starts::default());
        }
        self.transact(|transaction| {
            let name = name.to_owned();
            Box::pin(async move { Starts::of(transaction, &name).await })
        })
        .await
    }

    /// Where the earliest unfinished copy has begun, or else the present position. The client does not say which slot it
    /// will read, so each slot stores the answer. Another slot's copy can only make it earlier, which repeats changes.
    pub(crate) async fn place_copy(&self) -> Result<Lsn> {
        let survey = self.survey(Reach::Acknowledged).await?;
        let (present, readers) = (Lsn(survey.offset), Arc::new(survey.status.readers));
        let forgets = self.runtime().planted(Bug("CopyForgetsItsFirstAttempt"));
        self.transact(|transaction| {
            let readers = readers.clone();
            Box::pin(async move {
                transaction.expect_writes();
                let (mut beginnings, mut without_copy) = (Vec::new(), Vec::new());
                for (name, slot) in scan(transaction).await? {
                    let reader = readers.get(&Kind::Slot.reader(&name)).filter(|it| !it.is_broken);
                    let progress = slot.progress.filter(|_| slot.is_lasting);
                    let Some((reader, progress)) = reader.zip(progress) else { continue };
                    let starts = Starts::of(transaction, &name).await?;
                    if let Some(copy) =
                        starts.copy.filter(|it| *it >= progress.confirmed && !forgets)
                    {
                        beginnings.push(copy);
                        continue;
                    }
                    // The slot has exported its snapshot for a copy, and has never been read. A new control node may
                    // not know of a recent first read, which only repeats changes.
                    if !reader.has_base {
                        beginnings.push(progress.confirmed);
                    }
                    without_copy.push((name, starts, progress.confirmed));
                }
                let place = beginnings.into_iter().min().unwrap_or(present);
                if transaction.level() >= Level::V0_6 {
                    for (name, starts, confirmed) in without_copy {
                        let copy = Some(place.max(confirmed));
                        Starts { copy, ..starts }.store(transaction, &name).await?;
                    }
                }
                Ok(place)
            })
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_a_slots_starts() {
        let starts = Starts { ceiling: Some(Lsn(300)), copy: Some(Lsn(7)) };
        assert_eq!(starts_key("f"), b"\x0d\0sf");
        assert_eq!(encode(&starts), [1, 1, 0xac, 2, 1, 7]);
        assert_eq!(encode(&Starts::default()), [1, 0, 0]);
    }

    #[test]
    fn fuzz_starts() {
        conclave_simulator::fuzz_codec!(Starts);
    }
}
