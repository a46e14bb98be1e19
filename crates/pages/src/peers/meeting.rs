//! Waiting until the other members have said something.

use conclave_cluster::{Awaited, Job};
use conclave_runtime::Watched;

use crate::peers::roster::NodeSet;

/// Returns once nobody's word is `missing` from `inbox`. Until then `job` names them.
pub(crate) async fn await_members<Inbox>(
    job: &Job,
    inbox: &Watched<Inbox>,
    missing: impl Fn(&Inbox) -> NodeSet,
) {
    let mut waiting = None;
    let look = |inbox: &Inbox| {
        let missing = missing(inbox);
        if waiting.as_ref().is_none_or(|(named, _)| *named != missing) {
            waiting = Some((missing, job.wait(Awaited::Members(missing.iter().collect()))));
        }
        missing.is_empty().then_some(())
    };
    inbox.wait_for(look).await;
    job.advance(1);
}
