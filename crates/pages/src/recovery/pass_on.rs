//! Passing inherited pages on to the member that has taken over their work.
//!
//! Without a warm spare, and after a cold start, the lost pages are rebuilt all over the cluster, while one member
//! needs them. A miss costs that member several times what a page of a wave does. So whoever sees one home take
//! its busiest pages offers it the rest, the busiest first, as a draining member would.
//!
//! The receiver fetches them like any others, so nothing here is needed for safety.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_types::Member;
use futures::StreamExt;

use crate::page::PageId;
use crate::peers::message::Call;
use crate::recovery::Recovery;
use crate::window::Window;

/// So many of the busiest pages show who wants them, once so many of those are in use.
const SAMPLE_PAGES: usize = 2048;
const USED_PAGES_MIN: usize = 16;

/// For how long a taker is looked for. After a cold start the clients may be late. A warm spare
/// is as a rule the heir itself, and is shown at once if it is not.
const WATCH_MAX: Duration = Duration::from_secs(60);
const WATCH_OF_A_WARM_SPARE_MAX: Duration = Duration::from_secs(2);

const OFFER_PAGES: usize = 64;

impl Recovery {
    /// The `pages` come with their weights.
    pub(super) async fn pass_on(
        self: Arc<Self>,
        mut pages: Vec<(PageId, usize)>,
        has_stood_in: bool,
    ) {
        let (runtime, busiest) = (&self.context.runtime, |it: &(_, usize)| (Reverse(it.1), it.0));
        let count = pages.len().min(SAMPLE_PAGES);
        pages.select_nth_unstable_by_key(count - 1, busiest);
        let patience = if has_stood_in { WATCH_OF_A_WARM_SPARE_MAX } else { WATCH_MAX };
        let Some(heir) = self.await_taker(&pages[..count], patience).await else { return };
        if runtime.planted(Bug("LostPagesStayPut")) {
            return;
        }
        pages.sort_unstable_by_key(busiest);
        let (started, locks) = (runtime.now(), self.locks.clone());
        // Those that the traffic has fetched meanwhile are passed over.
        let mut left = pages.into_iter().map(|it| it.0).filter(move |&it| locks.is_unused(it));
        let batches = std::iter::from_fn(move || {
            let batch = Vec::from_iter(left.by_ref().take(OFFER_PAGES));
            (!batch.is_empty()).then_some((batch.len(), batch))
        });
        let post = self.post.clone();
        let offer = move |(batch, in_flight): (Vec<PageId>, _)| {
            let post = post.clone();
            async move {
                let (count, _in_flight) = (batch.len(), in_flight);
                (post.call(heir, &Call::Offer(batch)).await == Some(true)).then_some(count)
            }
        };
        let admitted = Window::for_pages(runtime, OFFER_PAGES).admit_all(batches).boxed();
        let (mut offers, mut taken) = (admitted.map(offer).buffer_unordered(usize::MAX), 0);
        // It refuses once it is full, or has gone.
        while let Some(Some(count)) = offers.next().await {
            runtime.probe("pages: inherited pages were passed on");
            taken += count;
        }
        let elapsed = runtime.now() - started;
        tracing::info!(pages = taken, %heir, ?elapsed, "passed the lost pages on");
    }

    async fn await_taker(&self, sample: &[(PageId, usize)], patience: Duration) -> Option<Member> {
        let (runtime, started) = (&self.context.runtime, self.context.runtime.now());
        loop {
            let waited = runtime.now() - started;
            runtime.sleep(self.context.settings.follow_interval + waited / 64).await;
            if let Some(taker) = self.taker_of(sample).filter(|&it| it != self.context.me) {
                return Some(taker);
            }
            if waited >= patience || !sample.iter().any(|it| self.locks.is_unused(it.0)) {
                return None;
            }
        }
    }

    /// The home that has most of those that are in use. Any member takes some, until it has begun to forward its work.
    fn taker_of(&self, sample: &[(PageId, usize)]) -> Option<Member> {
        let mut counts = BTreeMap::<_, usize>::new();
        for user in sample.iter().filter_map(|it| self.locks.user_of(it.0)) {
            *counts.entry(user).or_default() += 1;
        }
        let used: usize = counts.values().sum();
        let (node, count) = counts.into_iter().max_by_key(|&(_, count)| count)?;
        let is_home = self.homes.lock().contains(&node);
        let is_clear = is_home && count >= USED_PAGES_MIN.min(sample.len() / 4) && 2 * count > used
            || self.context.runtime.buggify("pages: pass inherited pages on for little reason");
        self.context.membership.view().member_on(node).filter(|_| is_clear)
    }
}
