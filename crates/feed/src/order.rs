//! Puts a bulk transaction at its place in the serial order (invariant 1).
//!
//! The stream has a bulk transaction at its commit, but it precedes all that is beyond the cut of its last snapshot. So the bulk transaction
//! commits a table lock on the feed before that snapshot, and tells the cut in its own commit. From the one to the other is its *gap*.
//!
//! At the start of a gap a slot reads ahead until its end, and sends nothing. It then goes on up to the first transaction beyond the
//! cut. There it reads ahead again, and sends what the cut includes, and the bulk transaction. Those are passed over when their turn comes.
//! Every transaction reads the schema version, so it follows the start of each gap whose cut it is beyond.
//!
//! The order depends on the stream alone, so it is the same for every slot. A slot is stored only between segments where
//! **each bulk transaction whose gap has begun has been sent, and nothing else has been sent early.** So it needs to store nothing more.

use std::collections::BTreeSet;

use conclave_plan::catalog::feed_hold_with_key;
use conclave_plan::replication::{Record, SerialPlace};
use conclave_runtime::Bug;
use conclave_stream::{Commit, Reach};
use conclave_transaction::{ChangePart, TreeId};
use conclave_tree::Operation;
use conclave_value::{Lsn, Result};

use crate::decode::Decoder;
use crate::send::{POLL_PAUSE, require_outside_leap};
use crate::source::{Contents, Placed, Source};
use crate::starts::Ceiling;
use crate::tenure::Tenure;

/// The place of a bulk transaction, if this is the commit of one that has held the feed.
pub(crate) fn place_of(commit: &Commit) -> Option<SerialPlace> {
    match commit.change_log().next()?.ok()? {
        ChangePart::Inline(log) => Record::place_in(log),
        ChangePart::Spilled { .. } => None,
    }
}

/// The tokens of the table locks on the feed that a commit without a change log takes, and of those that it ends.
#[derive(Default)]
pub(crate) struct HoldChanges {
    pub taken: Vec<u64>,
    ended: Vec<u64>,
}

impl HoldChanges {
    pub fn of(source: &Source, commit: &Commit) -> Result<Self> {
        let mut changes = Self::default();
        if commit.change_log().next().is_none() {
            let rows = commit.rows().map_err(|flaw| source.damaged(flaw))?;
            for row in rows.iter().filter(|row| row.tree == TreeId::ROOT) {
                match row.operation {
                    Operation::Delete => changes.ended.extend(feed_hold_with_key(row.key)),
                    _ => changes.taken.extend(feed_hold_with_key(row.key)),
                }
            }
        }
        Ok(changes)
    }
}

/// Where the stream has a commit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Spot {
    segment: u64,
    index: usize,
}

/// A bulk transaction that has been found ahead.
struct BulkTransaction {
    place: SerialPlace,
    spot: Spot,
}

/// The commit that is being read.
#[derive(Clone, Copy)]
struct Here<'a> {
    source: &'a Source<'a>,
    contents: &'a Contents,
    spot: Spot,
}

/// Gives one slot's decoder the commits in the order of the feed, each with its positions.
pub(crate) struct Sequencer<'t> {
    tenure: &'t Tenure,
    pub decoder: Decoder,
    /// The decoder's relations are those at this position.
    restart: Lsn,
    /// The client says that it has all before this.
    claimed: Lsn,
    /// Absent if no client is sent anything.
    ceiling: Option<Ceiling>,
    /// That of the next commit.
    position: Lsn,
    /// Those whose gaps have begun, and that have yet to be sent.
    unsent: Vec<BulkTransaction>,
    /// The other commits ahead that have been sent.
    sent_early: BTreeSet<Spot>,
    /// The last segment whose leap has been made.
    leapt_through: u64,
    /// The last segment with a bulk transaction that has been sent, and has changed the relations.
    redefined_through: u64,
    /// The gaps that were open when the cluster was demoted.
    abandoned: Vec<u64>,
}

impl<'t> Sequencer<'t> {
    pub fn new(
        source: &Source<'t>,
        decoder: Decoder,
        restart: Lsn,
        claimed: Lsn,
        ceiling: Option<Ceiling>,
    ) -> Self {
        Self {
            tenure: source.tenure,
            decoder,
            restart,
            claimed,
            ceiling,
            position: source.boundary.position,
            unsent: Vec::new(),
            sent_early: BTreeSet::new(),
            leapt_through: 0,
            redefined_through: 0,
            abandoned: Vec::new(),
        }
    }

    /// Whether a new sequencer that began at the source's boundary would go on like this one.
    pub fn can_be_resumed(&self, source: &Source) -> bool {
        self.unsent.is_empty()
            && self.sent_early.is_empty()
            && self.abandoned.is_empty()
            && source.boundary.link.number >= self.leapt_through.max(self.redefined_through)
    }

    /// Takes the source's next segment, and moves the source past it.
    pub async fn take(&mut self, source: &mut Source<'_>, contents: &Contents) -> Result<()> {
        self.leap(contents)?;
        let (segment, mut commits) = (contents.number(), source.commits(contents)?);
        self.decoder.is_ahead_of_stream = segment <= self.redefined_through;
        for (index, placed) in commits.iter_mut().enumerate() {
            let here = Here { source, contents, spot: Spot { segment, index } };
            if self.sent_early.remove(&here.spot) {
                continue;
            } else if !placed.0.is_empty() && !self.unsent.is_empty() {
                Box::pin(self.send_bulk_transactions_before(here, &placed.1)).await?;
            }
            for token in HoldChanges::of(source, &placed.1)?.taken {
                Box::pin(self.find_end_of_gap(here, token)).await?;
            }
            if place_of(&placed.1).is_none_or(|it| self.abandoned.contains(&it.token)) {
                self.send(source, placed).await?;
            }
        }
        source.pass(contents, &commits);
        source.boundary.position = self.position;
        Ok(())
    }

    /// Must precede whatever tells the client of this position.
    pub async fn cover(&mut self, position: Lsn) -> Result<()> {
        match &mut self.ceiling {
            Some(ceiling) => ceiling.cover(self.tenure, position).await,
            None => Ok(()),
        }
    }

    fn leap(&mut self, contents: &Contents) -> Result<()> {
        if contents.leap() > 0 && contents.number() > self.leapt_through {
            let leap = self.position..Lsn(self.position.0 + contents.leap());
            (self.position, self.leapt_through) = (leap.end, contents.number());
            require_outside_leap(self.claimed, leap)?;
        }
        Ok(())
    }

    async fn send(&mut self, source: &Source<'_>, placed: &mut Placed<'_>) -> Result<()> {
        let start = self.position;
        self.position.0 += placed.0.end.0 - placed.0.start.0;
        placed.0 = start..self.position;
        self.cover(self.position).await?;
        match start >= self.restart {
            true => self.decoder.take_commit(source, placed).await,
            false => Ok(()),
        }
    }

    /// A cold start within the gap leaps here, since a lost history of these disks may have ended the gap otherwise.
    async fn find_end_of_gap(&mut self, here: Here<'_>, token: u64) -> Result<()> {
        let feed = &self.tenure.feed;
        self.cover(self.position).await?;
        self.decoder.reach(self.position);
        self.decoder.flush().await?;
        let (mut ahead, mut contents) = (here.source.fork(), here.contents.clone());
        let mut last_segment = None;
        loop {
            let (segment, commits) = (contents.number(), ahead.commits(&contents)?);
            for (index, (_, commit)) in commits.iter().enumerate() {
                if let Some(place) = place_of(commit).filter(|it| it.token == token) {
                    self.unsent.push(BulkTransaction { place, spot: Spot { segment, index } });
                    return Ok(());
                } else if HoldChanges::of(&ahead, commit)?.ended.contains(&token) {
                    feed.runtime().probe("feed: a gap ended in vain");
                    return Ok(());
                }
            }
            ahead.pass(&contents, &commits);
            drop(commits);
            feed.runtime().yield_now().await;
            contents = loop {
                if let Some(next) = ahead.next().await? {
                    break next;
                } else if last_segment.is_some_and(|last| segment >= last) {
                    self.abandoned.push(token);
                    return Ok(());
                } else if !feed.database.is_primary() {
                    // A demoted cluster commits nothing more, so the table lock will never end.
                    let tip = feed.survey(Reach::Positioned).await?.tip;
                    last_segment = tip.map(|it| it.number);
                }
                feed.runtime().sleep(POLL_PAUSE).await;
            };
            self.leap(&contents)?;
        }
    }

    /// Sends the bulk transactions whose cuts do not include this commit, in the order of those cuts.
    async fn send_bulk_transactions_before(
        &mut self,
        here: Here<'_>,
        commit: &Commit<'_>,
    ) -> Result<()> {
        let is_due = |it: &mut BulkTransaction| {
            !it.place.cut.includes(commit.member, commit.header.position)
        };
        let mut due = Vec::from_iter(self.unsent.extract_if(.., is_due));
        due.sort_by_key(|it| (it.place.cut.era(), it.spot));
        if due.len() > 1 {
            self.tenure.feed.runtime().probe("feed: several drafts came before one commit");
        }
        for bulk_transaction in due {
            self.send_bulk_transaction(here, bulk_transaction).await?;
        }
        Ok(())
    }

    /// A commit that its cut includes may have been logged after one that it does not, and goes first.
    async fn send_bulk_transaction(
        &mut self,
        here: Here<'_>,
        bulk_transaction: BulkTransaction,
    ) -> Result<()> {
        let runtime = self.tenure.feed.runtime();
        let (mut ahead, mut contents) = (here.source.fork(), here.contents.clone());
        loop {
            let (segment, mut commits) = (contents.number(), ahead.commits(&contents)?);
            for (index, placed) in commits.iter_mut().enumerate() {
                let (spot, (positions, commit)) = (Spot { segment, index }, &*placed);
                if spot == bulk_transaction.spot {
                    if spot != here.spot {
                        runtime.probe("feed: a draft was sent before its turn in the stream");
                    }
                    let relations = self.decoder.relations.clone();
                    self.send(&ahead, placed).await?;
                    if !std::sync::Arc::ptr_eq(&relations, &self.decoder.relations) {
                        self.redefined_through = self.redefined_through.max(segment);
                        self.decoder.is_ahead_of_stream = true;
                    }
                    return Ok(());
                } else if spot > here.spot
                    && !positions.is_empty()
                    && bulk_transaction.place.cut.includes(commit.member, commit.header.position)
                    && place_of(commit).is_none()
                    && !runtime.planted(Bug("DraftOvertakesItsCut"))
                    && self.sent_early.insert(spot)
                {
                    runtime.probe("feed: a commit within a cut had been logged late");
                    self.send(&ahead, placed).await?;
                }
            }
            ahead.pass(&contents, &commits);
            drop(commits);
            runtime.yield_now().await;
            contents = loop {
                match ahead.next().await? {
                    Some(next) => break next,
                    None => runtime.sleep(POLL_PAUSE).await,
                }
            };
        }
    }
}
