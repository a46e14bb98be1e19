//! The cluster service and real disk servers, in the simulator.

mod disks;
mod harness;
mod nodes;
mod operations;
mod random;
