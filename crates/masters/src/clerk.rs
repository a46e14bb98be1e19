//! The one task of each member and service that reads and changes the stored masterships.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_cluster::View;
use conclave_runtime::Bug;
use conclave_transaction::{Database, Error, Result, Transaction};
use conclave_types::Member;

use crate::roll::Roll;
use crate::store::Store;
use crate::{Masters, Mastership, Service, Term};

/// How often it looks for domains that need another master, if no view has come.
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const DOMAINS_PER_COMMIT_MAX: usize = 2048;

/// What is to be done about a domain. Each also reads it. Of two, the greater is done.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Errand {
    Read,
    /// Delete its row, if that is void.
    Sweep,
    /// Make this member the master, if the master is dead.
    Rescue(Member),
    /// The same, and also if there is none.
    Fill(Member),
    /// End this term, which is this member's.
    Give {
        term: Term,
        heir: Option<Member>,
    },
}

type Errands<S> = [(<S as Service>::Domain, Errand)];
type News<S> = Vec<(<S as Service>::Domain, Mastership)>;

pub(crate) struct Clerk<S: Service> {
    database: Database,
    masters: Masters<S>,
    roll: Arc<Roll<S>>,
}

impl<S: Service> Clerk<S> {
    pub fn new(database: Database, roll: Arc<Roll<S>>) -> Self {
        Self { database, masters: roll.masters.clone(), roll }
    }

    pub async fn run(self) {
        tokio::select! {
            biased;
            () = self.database.evicted() => {}
            () = self.work() => {}
        }
    }

    async fn work(&self) {
        let (runtime, membership) = (self.database.runtime(), self.database.membership());
        self.roll.is_known.wait_until(|&is_known| is_known).await;
        while let Err(error) = self.load().await {
            self.pause_after(error).await;
        }
        self.masters.0.is_loaded.store(true, Ordering::Release);
        self.masters.wake_waiters();
        let (mut reviewed, mut review_at, mut old_term) = (None, runtime.now(), Term::default());
        loop {
            let view = membership.view();
            let is_new = reviewed.replace(view.duties_since) != Some(view.duties_since);
            if is_new || runtime.now() >= review_at {
                self.roll.forget_vacancies(old_term);
                old_term = self.review(&view, is_new);
                review_at = runtime.now() + REVIEW_INTERVAL;
            }
            let errands = self.take_errands();
            if errands.is_empty() {
                _ = runtime.timeout_at(review_at, self.masters.0.wake_clerk.notified()).await;
            } else {
                self.run_errands(&errands).await;
            }
        }
    }

    async fn pause_after(&self, error: Error) {
        tracing::debug!(%error, kind = ?S::KIND, "the masterships are out of reach");
        if matches!(error, Error::NoSpace | Error::Corrupt(_)) {
            self.masters.0.failures.update(|it| (it.count, it.last) = (it.count + 1, Some(error)));
        }
        self.database.runtime().sleep(RETRY_PAUSE).await;
    }

    fn begin(&self) -> Transaction {
        let mut transaction = self.database.begin_for_system();
        // A snapshot could be older than what has caused the read.
        transaction.expect_writes();
        transaction
    }

    async fn open(&self, transaction: &mut Transaction) -> Result<Option<Store<S>>> {
        Store::open(transaction, self.database.membership().view().founding_id).await
    }

    async fn load(&self) -> Result<()> {
        if self.database.runtime().planted(Bug("JoinerIgnoresMasterships")) {
            return Ok(());
        }
        let mut transaction = self.begin();
        let rows = loop {
            let reading = async {
                let rows = match self.open(&mut transaction).await? {
                    Some(store) => store.read_all(&mut transaction).await?,
                    None => Vec::new(),
                };
                transaction.confirm().await.map(|()| rows)
            };
            match reading.await {
                Err(Error::Conflict) => transaction.restart().await?,
                rows => break rows?,
            }
        };
        for &(domain, _) in rows.iter().filter(|(_, stored)| stored.is_none()) {
            self.masters.order(domain, Errand::Sweep);
        }
        self.roll.adopt(rows.into_iter().filter_map(|(domain, it)| Some((domain, it?))).collect());
        Ok(())
    }

    /// Finds new masters for the domains of the dead, and for its own if it drains. In a new view it leaves
    /// the former to the heir. Returns the highest adopted term.
    fn review(&self, view: &View, is_view_new: bool) -> Term {
        let me = self.database.me();
        let adopted = self.masters.0.adopted.read().clone();
        for (&domain, &Mastership { term, master }) in &adopted {
            let Some(master) = master else { continue };
            let heir = self.roll.service.heir(domain);
            if view.has_evicted(master) && (heir == me || !is_view_new) {
                self.masters.order(domain, Errand::Rescue(heir));
            } else if master == me && !view.is_on_duty(me) {
                self.database.runtime().probe("masters: a draining master handed over");
                self.masters.hand_over(domain, term, heir);
            } else if master == me && self.database.runtime().buggify("masters: move on a whim") {
                let index = self.database.runtime().random_in(0..view.members.len() as u64);
                self.masters.hand_over(domain, term, view.members[index as usize]);
            }
        }
        adopted.values().map(|it| it.term).max().unwrap_or_default()
    }

    fn take_errands(&self) -> Vec<(S::Domain, Errand)> {
        let mut errands = self.masters.0.errands.lock();
        std::iter::from_fn(|| errands.pop_first()).take(DOMAINS_PER_COMMIT_MAX).collect()
    }

    async fn run_errands(&self, errands: &Errands<S>) {
        let given = errands.iter().filter_map(|&(domain, errand)| match errand {
            Errand::Give { term, .. } => Some((domain, term)),
            _ => None,
        });
        let given = Vec::from_iter(given);
        if !given.is_empty() {
            self.roll.service.clone().resign(given).await;
        }
        match self.commit(errands).await {
            Ok(news) => self.roll.adopt(news),
            Err(error) => {
                // Full disks refuse new rows, which must not keep the others from changing.
                let is_kept =
                    |errand| error != Error::NoSpace || !matches!(errand, Errand::Fill(_));
                let kept = errands.iter().filter(|&&(_, errand)| is_kept(errand));
                kept.for_each(|&(domain, errand)| self.masters.order(domain, errand));
                self.pause_after(error).await;
            }
        }
    }

    /// Returns what the domains' masterships durably are afterwards.
    async fn commit(&self, errands: &Errands<S>) -> Result<News<S>> {
        let mut transaction = self.begin();
        loop {
            match self.try_commit(&mut transaction, errands).await {
                Err(Error::Conflict) => transaction.restart().await?,
                outcome => return outcome,
            }
        }
    }

    async fn try_commit(
        &self,
        transaction: &mut Transaction,
        errands: &Errands<S>,
    ) -> Result<News<S>> {
        transaction.stay_local();
        let store = match self.open(transaction).await? {
            Some(store) => store,
            None => Store::create(&self.database, transaction).await?,
        };
        let last_term = store.last_term(transaction).await?;
        let mut news = Vec::with_capacity(errands.len());
        for &(domain, errand) in errands {
            let stored = store.read(transaction, domain).await?;
            let mut mastership = stored.unwrap_or(Mastership { term: last_term, master: None });
            if let Some(master) = self.next_master(domain, mastership, errand) {
                mastership = Mastership { term: last_term.next(), master };
                store.write(transaction, domain, mastership)?;
            }
            news.push((domain, mastership));
        }
        let has_changed = transaction.has_writes();
        transaction.commit().await?;
        if has_changed {
            self.database.runtime().probe("masters: committed a term");
        }
        Ok(news)
    }

    /// Who is to follow, if a new term is due.
    fn next_master(
        &self,
        domain: S::Domain,
        stored: Mastership,
        errand: Errand,
    ) -> Option<Option<Member>> {
        let view = self.database.membership().view();
        let is_dead = stored.master.is_some_and(|master| view.has_evicted(master));
        let wish = match errand {
            Errand::Sweep if stored.master.is_none() => None,
            Errand::Fill(wish) if stored.master.is_none() => Some(wish),
            Errand::Fill(wish) | Errand::Rescue(wish) if is_dead => {
                self.database.runtime().probe("masters: replaced a dead master");
                Some(wish)
            }
            Errand::Give { term, heir } if stored.term == term => heir,
            Errand::Give { heir, .. }
                if self.database.runtime().planted(Bug("VacateAnothersTerm")) =>
            {
                heir
            }
            _ => return None,
        };
        let on_duty = |wish| {
            let mut choices =
                [wish, self.roll.service.heir(domain)].into_iter().chain(view.on_duty());
            choices.find(|&member| view.is_on_duty(member)).expect("somebody is on duty")
        };
        Some(wish.map(on_duty))
    }
}
