//! The other instances: who they are (`roster`), what they say (`message`), and who here hears it (`inbox`).

pub(crate) mod inbox;
pub(crate) mod message;
pub(crate) mod roster;
