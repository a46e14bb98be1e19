//! The page cache on whole simulated clusters.

#[path = "../common/mod.rs"]
mod common;
mod faults;
mod rig;
mod scenarios;
