//! The cluster service and real disk servers, in the simulator.

mod disks;
mod harness;
mod histories;
mod lasting;
mod nodes;
mod operations;
mod random;
mod slow;
