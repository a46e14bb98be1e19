//! Answering other members, as one of them and, when the time comes, as the control node.

use std::sync::Arc;

use bytes::Bytes;
use conclave_cluster::View;
use conclave_mesh::Channel;
use conclave_runtime::Watched;
use conclave_types::{Member, codec};
use futures::TryFutureExt;
use serde::Serialize;

use crate::Error;
use crate::control::Control;
use crate::node::Node;
use crate::protocol::{ControlRequest, MemberRequest, Request};

struct Service {
    node: Arc<Node>,
    /// The outcome of this member's takeover, once there has been one.
    control: Watched<Option<Result<Arc<Control>, Error>>>,
}

/// Answers requests until this member is evicted.
pub(crate) fn start(node: &Arc<Node>) {
    let service = Arc::new(Service { node: node.clone(), control: Watched::default() });
    let handler = service.clone();
    node.membership
        .mesh()
        .serve_calls(Channel::Storage, move |from, request| answer(handler.clone(), from, request));
    node.runtime.spawn(async move {
        let node = &service.node;
        let takeover = async {
            let me = node.membership.me();
            node.disks
                .view_when(|view| view.control == me && !view.storage_root.is_empty())
                .await?;
            Control::take_over(node).await
        };
        service.control.set(Some(takeover.await));
    });
}

async fn answer(service: Arc<Service>, from: Member, request: Bytes) -> Vec<u8> {
    match codec::decode(&request).expect("members speak one protocol") {
        Request::ToMember(request) => answer_as_member(&service.node, from, request).await,
        Request::ToControl(request) => match service.control_for(from).await {
            Ok(control) => answer_as_control(&control, from, request).await,
            Err(error) => reply::<()>(Err(error)),
        },
    }
}

impl Service {
    /// Waits for the takeover, and until `asker` is among those whom the control node tells of
    /// changes: it must not give a map to a member that it would not ask to drop it.
    async fn control_for(&self, asker: Member) -> Result<Arc<Control>, Error> {
        let view = self.node.disks.catch_up().await?;
        // Either the mesh is one view ahead, or the asker has been evicted since it asked.
        let settled = |later: &View| later.contains(asker) || later.epoch > view.epoch;
        if !self.node.disks.view_when(settled).await?.contains(asker) {
            return Err(Error::Evicted);
        }
        self.control.wait_for(Option::clone).await
    }
}

async fn answer_as_member(node: &Arc<Node>, from: Member, request: MemberRequest) -> Vec<u8> {
    match request {
        MemberRequest::Adopted(epoch) => node.disks.note_adoption(from, epoch),
        MemberRequest::HandOver { disk, handover } => {
            node.disks.handovers.receive(from, disk, handover)
        }
        MemberRequest::VoteSlotMayMove => return reply(Ok(node.may_a_vote_slot_move().await)),
        MemberRequest::Grown(state) => node.maps.update(&state),
        MemberRequest::Remapped(state) => node.maps.remap(&state).await,
        MemberRequest::Changes { disk, since } => {
            let changes =
                node.end_errands(disk, from).and_then(|()| node.disks.changes(disk, since));
            return reply(changes.await);
        }
        MemberRequest::Copy(errand) => return reply(node.run_errand(from, errand).await),
        MemberRequest::Fill(mandate, slices) => {
            return reply(node.fill_as_errand(mandate, slices).await);
        }
        MemberRequest::Vouch(mandate, indexes) => {
            return reply(node.vouch_as_errand(mandate, indexes).await);
        }
        MemberRequest::Watch { disk, watch, chunks, hold } => {
            if let Some(tracker) = node.disks.tracker_unless_removed(disk) {
                tracker.watch(&node.runtime, watch, chunks, node.runtime.now() + hold).await;
            }
        }
        MemberRequest::Unwatch { disk, watch } => {
            let tracker = node.disks.tracker_unless_removed(disk);
            return reply(Ok(tracker.and_then(|tracker| tracker.unwatch(watch))));
        }
    }
    reply(Ok(()))
}

async fn answer_as_control(
    control: &Arc<Control>,
    from: Member,
    request: ControlRequest,
) -> Vec<u8> {
    match request {
        // These answers rest on the log, not on this node's still being in control.
        ControlRequest::BeginWrite(intent) => reply(control.begin_write(intent).await),
        ControlRequest::EndWrite(request) => reply(control.end_write(request).await),
        ControlRequest::Leave(estate) => reply(control.leave_estate(estate).await),
        ControlRequest::Miss(absence, blocks) => reply(control.note_miss(absence, blocks).await),
        ControlRequest::Attest(file, news) => reply(control.attest(from, file, news).await),
        ControlRequest::SlowDisks(disks) => {
            control.note_slow(disks);
            reply(Ok(()))
        }
        _ if let Err(error) = control.settle().await => reply::<()>(Err(error)),
        ControlRequest::Attested(file, blocks) => reply(Ok(control.attested(file, blocks))),
        ControlRequest::Change { request, name, change } => {
            reply(control.change(request, &name, change).await)
        }
        ControlRequest::Label(file, blocks) => reply(control.label(file, blocks).await),
        ControlRequest::Reformat { file, from, to } => {
            reply(control.reformat(file, from, to).await)
        }
        ControlRequest::FindName(name) => reply(control.find_name(&name)),
        ControlRequest::FindId(file) => reply(Ok(control.find_id(file))),
        ControlRequest::Reshape(request) => reply(control.reshape(from, request).await),
        ControlRequest::Names { prefix, after } => reply(Ok(control.names(&prefix, &after))),
        ControlRequest::List { after } => reply(Ok(control.list_after(&after))),
        ControlRequest::Status => reply(control.status()),
        ControlRequest::Check { repair } => reply(control.check(repair).await),
    }
}

fn reply<T: Serialize>(answer: Result<T, Error>) -> Vec<u8> {
    codec::encode(&answer)
}
