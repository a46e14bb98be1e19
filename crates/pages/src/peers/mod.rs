//! The other instances: who they are (`roster`), and what they say (`message`, `report`).

pub(crate) mod meeting;
pub(crate) mod message;
pub(crate) mod report;
pub(crate) mod roster;
