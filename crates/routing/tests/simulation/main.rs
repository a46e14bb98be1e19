//! Forwarded transactions on simulated clusters.

mod forwarded_reads;
mod ledger;
