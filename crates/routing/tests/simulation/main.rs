//! Forwarded transactions on simulated clusters.

mod crowds;
mod dead_origins;
mod forwarded_reads;
mod ledger;
