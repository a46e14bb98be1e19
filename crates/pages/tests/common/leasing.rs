//! Work that comes with leased pages.

use std::collections::BTreeSet;

use conclave_mesh::Channel;
use conclave_pages::{Error, Mode, PageId, Pages, Tenancy};
use conclave_types::Member;

use super::Workload;

/// Fetches a few pages, and leases them to any member.
pub async fn lease_some(pages: &Pages, workload: &Workload) -> Result<(), Error> {
    let (random, view) = (|limit| pages.runtime().random_in(0..limit), pages.membership().view());
    let ids: BTreeSet<_> =
        (0..=random(3)).map(|_| workload.page(random(workload.page_count))).collect();
    let tenant = view.members[random(view.members.len() as u64) as usize];
    lease(pages, tenant, &Vec::from_iter(ids)).await
}

pub async fn lease(pages: &Pages, tenant: Member, ids: &[PageId]) -> Result<(), Error> {
    let mut claim = pages.claim(pages.age_now());
    claim.acquire(&Vec::from_iter(ids.iter().map(|&page| (page, Mode::Exclusive)))).await?;
    let parcel = pages.lease(tenant, ids);
    pages.membership().mesh().send(tenant, Channel::Forward, |buffer| buffer.extend(&parcel));
    Ok(())
}

/// Changes the leased pages, at times together with a busy one, or more than once.
pub async fn use_tenancy(pages: Pages, workload: Workload, tenancy: Tenancy) {
    let random = |limit| pages.runtime().random_in(0..limit);
    let busy = (random(4) == 0).then(|| workload.page(0));
    let ids = BTreeSet::from_iter(tenancy.pages().iter().copied().chain(busy));
    let wanted = Vec::from_iter(ids.into_iter().map(|page| (page, Mode::Exclusive)));
    for _ in (0..=random(2)).filter(|_| !tenancy.pages().is_empty()) {
        drop(workload.transact(&pages, &wanted).await);
    }
}
