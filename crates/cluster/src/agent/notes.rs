//! Keeping notes on every disk, by which one that lacks a write is found out.

use std::sync::Arc;

use conclave_disk::Notes;
use conclave_types::Member;
use futures::future::join_all;

use super::Agent;
use crate::fence::Target;
use crate::{Evicted, View};

impl Agent {
    /// See [`crate::Membership::raise_notes`].
    pub async fn raise_notes(self: &Arc<Self>, me: Member, notes: &Notes) -> Result<(), Evicted> {
        let raise_in = |view: Arc<View>| async move {
            let group = group_of(&view);
            let raise = |it: Target| {
                self.disk_client(it.disk, Some(&view)).raise_notes(it.boot, me, notes.clone())
            };
            self.insist(&group, raise, |done| done.len() == group.len()).await;
        };
        self.in_latest_view(raise_in).await
    }

    /// See [`crate::Membership::notes`].
    pub async fn notes(self: &Arc<Self>) -> Result<Notes, Evicted> {
        let read_in = |view: Arc<View>| async move {
            let reads = group_of(&view).into_iter().map(|it| self.notes_of(it, &view));
            let mut highest = Notes::default();
            join_all(reads).await.iter().for_each(|notes| highest.merge(notes));
            highest
        };
        self.in_latest_view(read_in).await
    }

    async fn notes_of(self: &Arc<Self>, target: Target, view: &View) -> Notes {
        loop {
            match self.disk_client(target.disk, Some(view)).notes().await {
                Ok((boot, notes)) if boot == target.boot => return notes,
                _ => self.runtime.sleep(self.settings().beat_period).await,
            }
        }
    }

    /// Begins `work` again with each new view, until it ends in one.
    async fn in_latest_view<F: Future>(
        &self,
        work: impl Fn(Arc<View>) -> F,
    ) -> Result<F::Output, Evicted> {
        let mut view = self.view_where(|_| true).await?;
        loop {
            let epoch = view.epoch;
            tokio::select! {
                biased;
                next = self.view_where(|view| view.epoch > epoch) => view = next?,
                outcome = work(view.clone()) => return Ok(outcome),
            }
        }
    }
}

fn group_of(view: &View) -> Vec<Target> {
    view.group().map(|(disk, entry)| Target { disk, boot: entry.boot, open: true }).collect()
}
