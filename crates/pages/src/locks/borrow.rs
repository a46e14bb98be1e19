//! Copies of pages for readers that need no lock.

use std::sync::Arc;

use conclave_redo::Lsn;
use conclave_types::{Epoch, HashMap, Member};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::cache::image;
use crate::disk::load::Job;
use crate::page::{BLANK, Mode, PageCopy, PageId};
use crate::peers::message::{Loan, Message, ToDirectory};
use crate::{Error, Event, Instance, Pages};

/// How often a borrower asks before it takes the page's lock instead, which also waits for recovery
/// and repairs a damaged copy.
const ATTEMPTS: usize = 2;

/// The loans that are being waited for. Dropping one makes its borrower try again.
#[derive(Default)]
pub(crate) struct Loans(Mutex<(u64, HashMap<u64, OpenLoan>)>);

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

impl Pages {
    /// A durable copy that was current at some instant during the call. As a rule it leaves the
    /// page's lock where it is, and takes no room in the cache.
    pub async fn borrow(&self, page: PageId) -> Result<PageCopy, Error> {
        self.0.unless_blocked(self.borrow_patiently(page)).await
    }

    async fn borrow_patiently(&self, page: PageId) -> Result<PageCopy, Error> {
        let instance = &self.0;
        let mut claim = None;
        for attempt in 0.. {
            if let Some((copy, logged_at)) = instance.copy(page) {
                drop(claim);
                instance.redo.durable(logged_at).await?;
                return Ok(copy);
            }
            if attempt >= ATTEMPTS {
                instance.runtime.probe("pages: a borrower took the lock");
                let claim = claim.get_or_insert_with(|| self.claim(self.age_now()));
                claim.acquire(&[(page, Mode::Shared)]).await?;
                continue;
            }
            // The number comes first, so that a new generation either cancels it or is asked.
            let (number, copy) = instance.loans.issue(page);
            if instance.pins.is_closed() {
                return Err(Error::Evicted);
            }
            let roster = instance.holder(page).roster().clone();
            instance.post.send_to_directory(&roster, page, ToDirectory::Borrow { number });
            if let Ok(copy) = copy.await {
                instance.counters.borrowed_pages.add(1);
                return Ok(copy);
            }
        }
        unreachable!("time runs out first")
    }
}

impl Instance {
    fn copy(&self, page: PageId) -> Option<(PageCopy, Lsn)> {
        let frame = self.cache.find(page)?;
        let contents = frame.read(page)?;
        frame.touch();
        Some((PageCopy::new(page, contents.version, contents.body()), contents.logged_at))
    }

    pub(crate) fn lend(self: &Arc<Self>, generation: Epoch, to: Member, number: u64, page: PageId) {
        let Some((copy, logged_at)) = self.copy(page) else {
            let refusal = Message::ToBorrower(number, Loan::Refused);
            return self.post.send_to(generation, to, refusal, None);
        };
        let send = move |instance: &Self| {
            let (version, durable) = (copy.version, instance.redo.durable_position());
            instance.observe(|| Event::Left { page, version, durable });
            let loan = Message::ToBorrower(number, Loan::Copy(version));
            instance.post.send_to(generation, to, loan, Some(copy.body()));
        };
        if logged_at <= self.redo.durable_position() {
            return send(self);
        }
        self.spawn(|instance| async move {
            instance.redo.durable(logged_at).await?;
            send(&instance);
            Ok(())
        });
    }

    pub(crate) fn receive_loan(&self, number: u64, loan: Loan, image: &[u8]) {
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
            Loan::OnDisk => self.loads.push((page, Job::Borrow(borrower))),
            Loan::Refused => {}
        }
    }
}
