//! The page cache on whole simulated clusters.

mod budget;
mod bulk_moves;
mod churn;
#[path = "../common/mod.rs"]
mod common;
mod damage;
mod faults;
mod last_copy;
mod naming;
mod one_bad_disk;
mod reading;
mod rig;
mod scenarios;
mod set_aside;
mod slow_disk;
mod slow_pair;
mod stranded;
mod tears;
mod warm_spares;
mod witness;
