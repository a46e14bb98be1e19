//! The stream as one slot reads it: segments, the positions of their commits, and spilled change logs.

use std::ops::Range;

use bytes::Bytes;
use conclave_plan::stop::error;
use conclave_stream::{
    Break, Commit, Delivery, Flaw, Kind, Link, NO_TREE, Order, Place, Request, Segment, Slice, Time,
};
use conclave_transaction::{ChangePart, RunMeta, era_of};
use conclave_types::codec;
use conclave_value::{Lsn, Result, SqlError};
use serde::{Deserialize, Serialize};

use crate::tenure::Tenure;

/// The place between two segments.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Boundary {
    pub link: Link,
    pub position: Lsn,
}

pub(crate) struct Source<'t> {
    pub tenure: &'t Tenure,
    /// Before the segment that is being read.
    pub boundary: Boundary,
    /// No commit after the boundary has this time, or an earlier one.
    pub closed: Time,
    delivered: Bytes,
    place: Option<Place>,
}

/// A segment's commits, unpacked.
#[derive(Clone)]
pub(crate) struct Contents {
    segment: Segment,
    body: Bytes,
}

impl Contents {
    pub fn number(&self) -> u64 {
        self.segment.link().number
    }

    /// How many positions this history has left out before it.
    pub fn leap(&self) -> u64 {
        self.segment.leap()
    }
}

/// A commit, with the positions that it takes.
pub(crate) type Placed<'a> = (Range<Lsn>, Commit<'a>);

impl<'t> Source<'t> {
    pub fn new(tenure: &'t Tenure, boundary: Boundary) -> Self {
        Self { tenure, boundary, closed: Time(0), delivered: Bytes::new(), place: None }
    }

    /// Another that reads on from the same place.
    pub fn fork(&self) -> Self {
        Self { delivered: self.delivered.clone(), ..*self }
    }

    /// Adds to an error where it was met.
    fn locate(&self, error: SqlError) -> SqlError {
        let Boundary { link, position } = self.boundary;
        match error.detail {
            Some(_) => error,
            None => error.with_detail(format!(
                "It needs segment {} of stream {:016x}, which begins at {position}.",
                link.number + 1,
                link.stream
            )),
        }
    }

    pub fn damaged(&self, flaw: impl std::fmt::Display) -> SqlError {
        self.locate(error!(
            DATA_CORRUPTED,
            "replication slot \"{}\" has come to a part of the change stream that {flaw}",
            self.tenure.name
        ))
    }

    async fn ask(&self, request: impl FnOnce(String) -> Request) -> Result<Bytes> {
        let Tenure { feed, name, .. } = self.tenure;
        feed.ask(name, request(Kind::Slot.reader(name))).await.map_err(|error| self.locate(error))
    }

    /// Has the slot count as lost, and fails.
    pub async fn lose(&self, why: Break) -> Result<()> {
        let Tenure { feed, name, .. } = self.tenure;
        feed.order::<()>(name, Order::Break { reader: Some(Kind::Slot.reader(name)), why }).await?;
        Err(crate::lost(name, why))
    }

    /// The segment after the boundary, if there is one yet. [`Self::pass`] must follow it.
    pub async fn next(&mut self) -> Result<Option<Contents>> {
        if self.delivered.is_empty() {
            let answer = self
                .ask(|reader| Request::Read {
                    reader,
                    after: self.boundary.link,
                    place: self.place,
                })
                .await?;
            let Delivery { segments, place, closed } =
                codec::decode(&answer).expect("this member has encoded it");
            (self.delivered, self.place) = (segments, place);
            if self.delivered.is_empty() {
                self.closed = closed.unwrap_or(self.closed);
                return Ok(None);
            }
        }
        let contents = Segment::take(&mut self.delivered).and_then(|segment| {
            segment.link_after(self.boundary.link)?;
            Ok(Contents { body: segment.unpack()?.into(), segment })
        });
        contents.map(Some).map_err(|flaw| self.damaged(flaw))
    }

    /// The commits of that segment in the order of the feed, but for a bulk transaction.
    ///
    /// A commit may be logged just after an unrelated one from beyond a snapshot's cut. Sorting them makes nearly
    /// every snapshot a position (see [`Commit::header`]).
    pub fn commits<'c>(&self, contents: &'c Contents) -> Result<Vec<Placed<'c>>> {
        let unplaced = Commit::all_of(&contents.body).map(|commit| Ok((Range::default(), commit?)));
        let mut commits =
            unplaced.collect::<Result<Vec<Placed>, Flaw>>().map_err(|flaw| self.damaged(flaw))?;
        commits.sort_by_key(|(_, it)| {
            (it.header.position.generation, era_of(it.header.position), it.time())
        });
        let mut end = self.leap_before(contents).end;
        for (positions, commit) in &mut commits {
            *positions = end..Lsn(end.0 + commit.span());
            end = positions.end;
        }
        Ok(commits)
    }

    /// The positions that this history has left out there.
    fn leap_before(&self, contents: &Contents) -> Range<Lsn> {
        self.boundary.position..Lsn(self.boundary.position.0 + contents.segment.leap())
    }

    pub fn pass(&mut self, contents @ Contents { segment, .. }: &Contents, commits: &[Placed]) {
        let position = commits.last().map_or(self.leap_before(contents).end, |it| it.0.end);
        (self.boundary, self.closed) =
            (Boundary { link: segment.link(), position }, segment.closed());
    }

    /// Appends some of a spilled change log, and returns the key from which its run goes on, if it does.
    pub async fn read_spill(
        &self,
        run: &RunMeta,
        from: Vec<u8>,
        log: &mut Vec<u8>,
    ) -> Result<Option<Vec<u8>>> {
        let bytes = self
            .ask(|reader| Request::Slice {
                reader,
                attached: (NO_TREE, run.clone()),
                from: from.clone(),
            })
            .await?;
        let read = Slice::open(&bytes, run.id, &from).and_then(|slice| {
            for row in conclave_tree::rows(&slice.unpack()?).ok_or(Flaw::Malformed)? {
                log.extend_from_slice(ChangePart::chunk_in(row.value));
            }
            Ok(slice.next)
        });
        read.map_err(|flaw| self.damaged(flaw))
    }
}
