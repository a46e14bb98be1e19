//! Handing settled epochs to the mesh and the layers above.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use conclave_mesh::{Mesh, Peer, answer_probes};
use conclave_runtime::Listener;
use conclave_types::Epoch;

use super::Agent;
use crate::record::{MemberInfo, Record};
use crate::{Published, Stage, View};

impl Agent {
    /// Runs among the node's ordinary tasks, and so also shows that those are still being run.
    pub(super) async fn publish_views(self: Arc<Self>, mut listener: Option<Listener>) {
        let mut published = Epoch(0);
        loop {
            let newer = self.settled.wait_for(|it| it.clone().filter(|it| it.epoch() > published));
            let newer = self.answering_probes(listener.as_ref(), newer);
            if let Ok(record) = self.workers.timeout(self.settings().beat_period, newer).await {
                self.publish(&record, listener.take());
                published = record.epoch();
            }
            *self.progress_at.lock() = self.workers.now();
            self.know(|knowledge| knowledge.note_turn());
            if let Some((_, mesh)) = self.admission.get() {
                let (broken_links, stalls) = (mesh.broken_links(), mesh.stalls());
                self.know(|knowledge| {
                    knowledge.broken_links = broken_links;
                    knowledge.note_mesh_stalls(stalls);
                });
            }
        }
    }

    /// Until the mesh has the listener, this shows the members that they would reach it.
    async fn answering_probes<T>(
        &self,
        listener: Option<&Listener>,
        wait: impl Future<Output = T>,
    ) -> T {
        let Some(listener) = listener else { return wait.await };
        tokio::select! {
            biased;
            outcome = wait => outcome,
            never = answer_probes(&self.workers, &self.config.credentials, listener) => match never {},
        }
    }

    fn publish(&self, record: &Record, listener: Option<Listener>) {
        let me = record.member_with(self.token).expect("only our own epochs are published");
        if let Some(last) = self.standing.read(|standing| standing.view.clone()) {
            let has_returned = record.view.members.iter().any(|&it| last.has_evicted(it));
            assert!(!has_returned, "invariant 2: an evicted member is in epoch {}", record.epoch());
        }
        let (admitted, mesh) = self.admission.get_or_init(|| {
            let (credentials, settings) = (&self.config.credentials, &self.settings().mesh);
            (me, Mesh::new(self.workers.clone(), credentials.clone(), me, settings.clone()))
        });
        assert_eq!(*admitted, me, "invariant 2: one attempt to join has one life");
        let peers: Vec<_> = record
            .member_infos
            .values()
            .map(|member_info| self.peer(&record.view, member_info))
            .collect();
        mesh.set_members(&peers);
        if let Some(listener) = listener {
            mesh.listen(listener);
            // The first round has connections to make, which takes long once answers are late.
            self.rounds.request();
        }

        let mut view = record.view.clone();
        for (&id, disk) in &mut view.disks {
            disk.address = self.endpoint(id, Some(&record.view)).address;
        }
        let view = Arc::new(view);
        for event in record.events() {
            tracing::info!(epoch = %view.epoch, "{event}");
        }
        self.takeover.reach(view.epoch, Stage::Fenced, self.runtime.now());
        self.workers.observe(|| Published { member: me, view: view.clone() });
        self.standing.update(|standing| {
            self.is_primary.store(record.view.demotion.is_none(), Ordering::SeqCst);
            self.epoch.store(view.epoch.0, Ordering::Release);
            self.view.store(Some(view.clone()));
            standing.view = Some(view);
        });
    }

    fn peer(&self, view: &View, member_info: &MemberInfo) -> Peer {
        let addresses =
            self.config.nodes.get(&member_info.member.node).or(member_info.addresses.as_ref());
        let address = addresses.map(|addresses| addresses.mesh.clone()).unwrap_or_default();
        Peer { member: member_info.member, address, present: view.contains(member_info.member) }
    }
}
