//! The page cache on whole simulated clusters.

#[path = "../common/mod.rs"]
mod common;
mod damage;
mod faults;
mod rig;
mod scenarios;
mod standbys;
