//! Sends the same messages to a cluster and to a real PostgreSQL 15, and compares all that comes
//! back. Conclave must give the same answer or 0A000, and never a different one.
//!
//! `POSTGRES_BIN` names the directory of PostgreSQL's programs, if it is not Debian's.
//! `CONCLAVE_SEED` and `CONCLAVE_ROUNDS` vary and multiply the generated cases.

mod catalog;
mod clients;
mod conversations;
mod databases;
mod definitions;
mod expressions;
mod feed;
mod hostile;
mod immutability;
mod import;
mod oracle;
mod patterns;
mod peer;
mod pipelines;
mod promises;
mod protocol;
mod queries;
mod random;
mod reports;
mod routines;
mod security;
mod serial;
mod statement_log;
mod strangers;
mod times;
mod written;

use conclave_testbed::{Options, Testbed};

use oracle::Oracle;
use peer::{Peer, Transcript};

fn start_cluster(tls: bool) -> Testbed {
    Testbed::start(
        env!("CARGO_BIN_EXE_conclave"),
        Options { instances: 2, disks: 3, tls, ..Options::default() },
    )
}

/// A connection to each, and the differences so far. Dropping it fails the test if there are any.
struct Comparison {
    ours: Peer,
    theirs: Peer,
    same: usize,
    refused: usize,
    differences: Vec<String>,
    cluster: Testbed,
    _oracle: Oracle,
}

impl Comparison {
    fn start() -> Self {
        let (cluster, oracle) = (start_cluster(false), Oracle::start());
        Self {
            ours: Peer::log_in(&cluster, 1),
            theirs: oracle.connect(),
            same: 0,
            refused: 0,
            differences: Vec::new(),
            cluster,
            _oracle: oracle,
        }
    }

    /// Does the same on both connections, and returns PostgreSQL's transcript. A refusal is a
    /// difference too.
    fn exactly(&mut self, what: &str, converse: impl Fn(&mut Peer) -> Transcript) -> Transcript {
        let (ours, theirs) = (converse(&mut self.ours), converse(&mut self.theirs));
        self.judge(what, ours, theirs)
    }

    /// The same, but Conclave may refuse.
    fn unless_refused(
        &mut self,
        what: &str,
        converse: impl Fn(&mut Peer) -> Transcript,
    ) -> Transcript {
        let ours = converse(&mut self.ours);
        if ours.is_refusal() {
            self.refused += 1;
            return ours;
        }
        let theirs = converse(&mut self.theirs);
        self.judge(what, ours, theirs)
    }

    fn judge(&mut self, what: &str, ours: Transcript, theirs: Transcript) -> Transcript {
        if ours.lines == theirs.lines {
            self.same += 1;
        } else {
            self.cluster.assert_no_crash();
            let agreed = ours.lines.iter().zip(&theirs.lines).take_while(|(a, b)| a == b).count();
            self.differences.push(format!(
                "{what}\n  ours:   {}\n  theirs: {}",
                ours.shown_from(agreed),
                theirs.shown_from(agreed)
            ));
        }
        theirs
    }

    fn statement(&mut self, sql: &str) -> Transcript {
        self.exactly(sql, |peer| peer.query(sql))
    }

    /// For one of the differences that docs/differences.md lists. Conclave's answer must have the line `ours`.
    fn differs_in(&mut self, ours: &str, converse: impl Fn(&mut Peer) -> Transcript) {
        let (answer, theirs) = (converse(&mut self.ours), converse(&mut self.theirs));
        if !answer.has(ours) || answer.lines == theirs.lines {
            self.differences
                .push(format!("not {ours} here alone\n  ours:   {answer}\n  theirs: {theirs}"));
        }
    }

    fn differs(&mut self, sql: &str, ours: &str) {
        self.differs_in(ours, |peer| peer.query(sql));
    }
}

impl Drop for Comparison {
    fn drop(&mut self) {
        self.differences.iter().for_each(|difference| eprintln!("{difference}"));
        eprintln!(
            "{} the same, {} refused, {} different",
            self.same,
            self.refused,
            self.differences.len()
        );
        if !std::thread::panicking() {
            assert!(self.differences.is_empty(), "some answers differ from PostgreSQL's");
            assert!(
                self.refused * 4 <= self.same,
                "too much was refused for the test to mean anything"
            );
        }
    }
}
