//! What a node concludes about itself.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_runtime::Bug;

use super::Agent;

/// Ends the incarnation when dropped, so that no caller is left waiting if its tasks are cancelled.
pub(super) struct EndOnDrop(pub Arc<Agent>);

impl Drop for EndOnDrop {
    fn drop(&mut self) {
        self.0.end("it was shut down");
    }
}

impl EndOnDrop {
    pub async fn watch(self) {
        let agent = &self.0;
        let settings = agent.settings();
        // Counted in this task's own steps, so that a pause of the whole process is not a hang.
        let mut idle_for = Duration::ZERO;
        let mut last_progress = *agent.progress_at.lock();
        loop {
            agent.runtime.sleep(settings.beat_period).await;
            let usage = agent.runtime.thread_usage();
            let detours = agent.know(|knowledge| {
                knowledge.note_threads(usage);
                knowledge.forget();
                knowledge.review_lateness();
                knowledge.detours()
            });
            agent.detours.set(detours);
            agent.quicker_members.set(agent.know(|knowledge| knowledge.quicker_members()));
            let progress = *agent.progress_at.lock();
            let is_idle = progress == std::mem::replace(&mut last_progress, progress);
            idle_for = if is_idle { idle_for + settings.beat_period } else { Duration::ZERO };
            if idle_for >= 2 * settings.beat_period {
                agent.know(|knowledge| knowledge.note_overload());
            }
            if idle_for >= settings.hang_timeout {
                agent.runtime.probe("cluster: a hung node resigns");
                return agent.end("its tasks have stopped making progress");
            }
            let (impasse, is_idle) = agent.know(|it| (it.impasse, it.is_idle()));
            let stuck_for = agent.jobs.review(settings.beat_period, is_idle);
            // For an impasse the others would have evicted it by now, if there were any that are well.
            if impasse.max(stuck_for) >= settings.hang_timeout + settings.node_timeout {
                agent.runtime.probe("cluster: a node at an impasse resigns");
                return agent.end("its tasks wait for each other");
            }
            if agent.admission.get().is_some() {
                agent.review_contact();
            }
        }
    }
}

impl Agent {
    fn review_contact(&self) {
        let settings = self.settings();
        let beats_unanswered =
            self.know(|knowledge| match self.runtime.planted(Bug("BlankVoteDisksCount")) {
                true => knowledge.vote_silence(),
                false => knowledge.confirmation_silence(),
            });
        if beats_unanswered >= settings.suspicion {
            // Heartbeats may be late while the disks still confirm.
            self.rounds.request();
        }
        let silence = beats_unanswered.min(self.runtime.now() - *self.rounds.confirmed_at.lock());
        let has_answers = silence < settings.contact_timeout;
        self.has_answers.store(has_answers, Ordering::Relaxed);
        let in_contact = has_answers
            || silence < settings.late_limit + settings.suspicion
                && self.know(|knowledge| knowledge.shares_its_vote_silence());
        if self.in_contact.swap(in_contact, Ordering::Relaxed) != in_contact {
            tracing::warn!(in_contact, "contact with a majority of the vote disks has changed");
        }
        // While every member is heard, none can have evicted this one unannounced. It waits.
        if silence >= settings.cut_timeout && self.know(|knowledge| knowledge.may_be_outside()) {
            self.runtime.probe("cluster: an isolated node resigns");
            self.end("it is cut from the vote disks and from other members");
        }
    }
}
