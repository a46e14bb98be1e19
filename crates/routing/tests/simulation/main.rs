//! Forwarded transactions on simulated clusters.

mod dead_origins;
mod forwarded_reads;
mod ledger;
