//! Sends a transaction to the instance that has its hot pages, and runs those that others send.
//!
//! The origin sends only the statements that run, by their fingerprints, with their arguments
//! decoded. It prepares and describes them itself. Both sides go by the same schema version, which
//! the hub reads as part of the transaction; if it finds another, it declines. The hub also
//! declines whatever needs the session or takes long, and then nothing has happened and the origin
//! runs the transaction itself. An interactive transaction is sent together with the digest of the
//! answers that it has to give again: at its commit, or as soon as it meets a hot row (`remote`).

mod batch;
mod doubt;
mod forwarding;
mod hub;
mod links;
pub(super) mod message;
mod origin;
mod queueing;
mod reply;
mod stage;
mod worker;

pub(super) use self::batch::{send_batch, send_catalog_change};
pub(super) use self::doubt::{CANCEL_LAG, keeping_locks};
pub(super) use self::forwarding::{Forwarding, Halt};
pub(super) use self::hub::ForwardedRequest;
pub(super) use self::message::farewell;
pub(super) use self::origin::{REQUEST_BYTES_MAX, hub_or_heir, time_left_for_hub};
pub(crate) use self::worker::HubWorker;
