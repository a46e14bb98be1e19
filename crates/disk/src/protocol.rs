//! The messages between a disk and its clients.
//!
//! A control connection starts with the [`DiskId`] that the client expects. A data connection
//! starts with an [`Opening`]; a session's is answered by a `Result<(), Error>`.
//! After that each request is a frame
//! of a [`RequestId`], the request and any payload; each answer is a frame of a [`Reply`] and any
//! payload. Answers come in any order.

use bytes::Bytes;
use conclave_transport::Outbox;
use conclave_types::codec::{self, Malformed};
use conclave_types::{DiskId, Epoch, Member, number_type};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Ballot, BootId, Error, FenceRecord, Priority, Stamp};

number_type! {
    /// Pairs an answer with its request.
    RequestId(u64)
}

number_type! {
    /// Drawn at random for each data client, so that a disk can tell it from its predecessors.
    ClientId(u64)
}

/// What a data connection is for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Opening {
    Session(Hello),
    /// To have frames echoed by this disk. It takes no membership, and touches no block.
    Probe(DiskId),
    /// To go on as a control connection, for a client whose own are late.
    Detour,
    /// Like a probe, but before each echo the device takes a write that means nothing. Only from level 7 on.
    Trial(DiskId),
}

/// Asks for a data session.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub disk: DiskId,
    pub boot: BootId,
    pub member: Member,
    pub client: ClientId,
    pub priority: Priority,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum DataRequest {
    Read {
        offset: u64,
        length: u64,
    },
    /// Of the payload, `times` over.
    Write {
        offset: u64,
        durable: bool,
        times: u16,
    },
    /// Of the [`crate::batch::Batch`] in the payload.
    WriteWhole,
    Zero {
        offset: u64,
        length: u64,
    },
    Flush,
    HoldsData {
        offset: u64,
        length: u64,
    },
    WrittenSince {
        offset: u64,
        length: u64,
        epoch: Epoch,
    },
    /// Only from level 6 on.
    ReadHeads {
        offset: u64,
        length: u64,
    },
}

/// Each is described at its method of [`crate::ControlClient`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ControlRequest {
    Memory(MemoryRequest),
    /// Has no effect on any other boot of the disk.
    Durable(BootId, DurableRequest),
}

/// Answered at once, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MemoryRequest {
    Header,
    Survey,
    Beat { member: Member, payload: Bytes, bytes_wanted: usize },
    Confirm { member: Member },
    // Only from level 6 on.
    TimeOfDay,
}

/// Answered once its effect would survive a power cut.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DurableRequest {
    Fence { record: FenceRecord, open: bool },
    Prepare { ballot: Ballot, base: Bytes },
    Accept { ballot: Ballot, value: Bytes },
    RaiseStamps { stamp: Stamp, recorded: Stamp },
    AdvanceStamp,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done(RequestId),
    Failed(RequestId, Error),
    /// The device is getting work done, though none of this connection's has finished yet.
    Working,
}

/// Queues a frame of `head` followed by `payload`.
pub(crate) fn send(outbox: &Outbox, head: &impl Serialize, payload: &[u8]) {
    outbox.push(|buffer| {
        codec::encode_into(head, buffer);
        buffer.extend_from_slice(payload);
    });
}

/// Queues the answer to a request.
pub(crate) fn answer(outbox: &Outbox, id: RequestId, outcome: Result<impl AsRef<[u8]>, Error>) {
    match outcome {
        Ok(payload) => send(outbox, &Reply::Done(id), payload.as_ref()),
        Err(error) => send(outbox, &Reply::Failed(id, error), &[]),
    }
}

/// Splits a frame into its head and its payload.
pub(crate) fn split<T: DeserializeOwned>(mut frame: Bytes) -> Result<(T, Bytes), Malformed> {
    let (head, rest) = codec::decode_prefix(&frame)?;
    let head_length = frame.len() - rest.len();
    Ok((head, frame.split_off(head_length)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_the_request_for_the_time() {
        assert_eq!(codec::encode(&ControlRequest::Memory(MemoryRequest::TimeOfDay)), [0, 4]);
    }

    #[test]
    fn golden_bytes_of_a_read_of_heads() {
        assert_eq!(codec::encode(&DataRequest::ReadHeads { offset: 1, length: 2 }), [7, 1, 2]);
    }

    #[test]
    fn golden_bytes_of_a_trial() {
        assert_eq!(codec::encode(&Opening::Trial(DiskId(5))), [3, 5]);
    }

    #[test]
    fn fuzz_requests() {
        conclave_simulator::fuzz_codec!(
            Opening,
            (RequestId, DataRequest),
            (RequestId, ControlRequest)
        );
    }

    #[test]
    fn fuzz_answers() {
        conclave_simulator::fuzz_codec!(
            Reply,
            crate::Survey,
            (crate::Slots, crate::Confirmation, crate::Vote)
        );
    }
}
