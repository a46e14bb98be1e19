//! Copies of pages for readers that need no lock.

use std::sync::Arc;

use conclave_cluster::View;
use conclave_types::{Epoch, HashMap, Member};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::cache::image;
use crate::error::Error;
use crate::event::Event;
use crate::locks::{Job, Locks};
use crate::page::{BLANK, Mode, PageCopy, PageId, Version};
use crate::peers::message::{Loan, Message, ToDirectory};

/// How often a borrower asks before it takes the page's lock instead, which also waits for recovery
/// and repairs a damaged copy.
const ATTEMPTS: usize = 2;

/// The loans that are being waited for. Dropping one makes its borrower try again.
#[derive(Default)]
pub(super) struct Loans(Mutex<(u64, HashMap<u64, OpenLoan>)>);

struct OpenLoan {
    page: PageId,
    borrower: oneshot::Sender<PageCopy>,
}

impl Loans {
    fn issue(&self, page: PageId) -> (u64, oneshot::Receiver<PageCopy>) {
        let (borrower, copy) = oneshot::channel();
        let (last_number, open) = &mut *self.0.lock();
        *last_number += 1;
        open.insert(*last_number, OpenLoan { page, borrower });
        (*last_number, copy)
    }

    pub fn cancel_all(&self) {
        self.0.lock().1.clear();
    }
}

/// A copy on its way to a borrower that has not gone through the directory.
#[derive(Serialize, Deserialize)]
pub struct Offer {
    epoch: Epoch,
    page: PageId,
    version: Version,
    body: Vec<u8>,
}

impl Offer {
    /// Like a loan it is void after a change of membership: an evicted lender goes on with old copies.
    pub(crate) fn into_copy(self, view: &View) -> Option<PageCopy> {
        let body = self.body[..].try_into().ok().filter(|_| self.epoch == view.epoch)?;
        Some(PageCopy::new(self.page, self.version, body))
    }
}

impl Locks {
    pub async fn offer(&self, page: PageId) -> Option<Offer> {
        let epoch = self.context.membership.view().epoch;
        let (copy, logged_at) = self.cache.copy(page)?;
        self.context
            .unless_blocked(async { Ok(self.redo.durable(logged_at).await?) })
            .await
            .ok()?;
        let (version, durable) = (copy.version, self.redo.durable_position());
        self.context.observe(|| Event::Left { page, version, durable });
        Some(Offer { epoch, page, version, body: copy.body().to_vec() })
    }

    pub async fn borrow(self: &Arc<Self>, page: PageId) -> Result<PageCopy, Error> {
        self.context.unless_blocked(self.borrow_patiently(page)).await
    }

    pub fn copy_at_hand(&self, page: PageId) -> Option<PageCopy> {
        let (copy, logged_at) = self.cache.copy(page)?;
        (logged_at <= self.redo.durable_position()).then_some(copy)
    }

    async fn borrow_patiently(self: &Arc<Self>, page: PageId) -> Result<PageCopy, Error> {
        let mut claim = None;
        for attempt in 0.. {
            if let Some((copy, logged_at)) = self.cache.copy(page) {
                drop(claim);
                self.redo.durable(logged_at).await?;
                return Ok(copy);
            }
            if attempt >= ATTEMPTS {
                self.context.runtime.probe("pages: a borrower took the lock");
                let claim = claim.get_or_insert_with(|| self.claim(self.age_now()));
                claim.acquire(&[(page, Mode::Shared)]).await?;
                continue;
            }
            // The number comes first, so that a new generation either cancels it or is asked.
            let (number, copy) = self.loans.issue(page);
            if self.claims.pins.is_closed() {
                return Err(Error::Evicted);
            }
            let roster = self.holder(page).roster().clone();
            self.post.send_to_directory(&roster, page, ToDirectory::Borrow { number });
            if let Ok(copy) = copy.await {
                self.context.counters.borrowed_pages.add(1);
                return Ok(copy);
            }
        }
        unreachable!("time runs out first")
    }

    pub(super) fn lend(self: &Arc<Self>, generation: Epoch, to: Member, number: u64, page: PageId) {
        let Some((copy, logged_at)) = self.cache.copy(page) else {
            let refusal = Message::ToBorrower(number, Loan::Refused);
            return self.post.send_to(generation, to, refusal, None);
        };
        let send = move |locks: &Self| {
            let (version, durable) = (copy.version, locks.redo.durable_position());
            assert!(logged_at <= durable, "pages invariant 2: page {page} is lent before its redo");
            locks.context.observe(|| Event::Left { page, version, durable });
            let loan = Message::ToBorrower(number, Loan::Copy(version));
            locks.post.send_to(generation, to, loan, Some(copy.body()));
        };
        if logged_at <= self.redo.durable_position() {
            return send(self);
        }
        let locks = self.clone();
        self.context.spawn(async move {
            locks.redo.durable(logged_at).await?;
            send(&locks);
            Ok(())
        });
    }

    pub fn receive_loan(&self, number: u64, loan: Loan, image: &[u8]) {
        let Some(OpenLoan { page, borrower }) = self.loans.0.lock().1.remove(&number) else {
            return;
        };
        match loan {
            Loan::Copy(version) => {
                let mut copy = PageCopy::new(page, version, &BLANK);
                image::unpack(image, &mut copy.body);
                // The borrower may have given up.
                drop(borrower.send(copy));
            }
            // The disk was current then. A newer version found there was current at some time since.
            Loan::OnDisk => self.disk_work.load(page, Job::Borrow(borrower)),
            Loan::Refused => {}
        }
    }
}
