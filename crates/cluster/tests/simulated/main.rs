//! The cluster service and real disk servers, in the simulator.

mod age;
mod disks;
mod harness;
mod histories;
mod large;
mod lasting;
mod late;
mod links;
mod nodes;
mod operations;
mod random;
mod sick;
mod slow;
mod vote_slots;
