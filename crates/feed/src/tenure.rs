//! One session's exclusive use of a slot (invariant 4).
//!
//! A slot is a row and a reader of the stream, which cannot change together. So the row comes first and goes last,
//! and is not lasting meanwhile. Whatever dies between the steps leaves an *abandoned* slot, which counts as none.

use std::sync::{Arc, Weak};
use std::time::Duration;

use conclave_plan::stop::{error, fail, not_serving};
use conclave_stream::{Kind, Order};
use conclave_syntax::NAME_LENGTH_MAX;
use conclave_value::{Result, SqlError, SqlState};

use crate::slot::{Progress, Relations, Slot, User};
use crate::{Feed, RETRY_PAUSE};

/// A client that connects again at once may come before its last session's end has been noticed.
const IN_USE_PATIENCE: Duration = Duration::from_secs(3);
/// For how long the answer to a drop waits until the slot's name is free again.
const TIDYING_PATIENCE: Duration = Duration::from_secs(8);
const SWEEP_PERIOD: Duration = Duration::from_secs(2);

/// Dropping it frees the slot.
pub(crate) struct Tenure {
    pub feed: Feed,
    pub name: String,
    pub user: User,
}

fn missing(name: &str) -> SqlError {
    error!(UNDEFINED_OBJECT, "replication slot \"{name}\" does not exist")
}

impl Feed {
    pub(crate) fn user_of(&self, slot: &Slot) -> Option<User> {
        let view = self.database.membership().view();
        slot.user.filter(|it| it.founding_id == view.founding_id && !view.has_evicted(it.member))
    }

    pub(crate) fn timeline(&self) -> u64 {
        self.database.membership().view().timeline.id
    }

    /// Whether the database has had another timeline.
    pub(crate) fn is_copy(&self) -> bool {
        let membership = self.database.membership();
        membership.is_restore() || membership.view().timeline.parent.is_some()
    }

    pub(crate) fn is_abandoned(&self, slot: &Slot) -> bool {
        !slot.is_lasting && self.user_of(slot).is_none()
    }

    fn require_primary(&self) -> Result<()> {
        match self.database.is_primary() {
            true => Ok(()),
            false => {
                fail!(READ_ONLY_SQL_TRANSACTION, "only the primary cluster has replication slots")
            }
        }
    }

    /// Repeats a change of a slot for a while, if another session is using that.
    async fn once_free<F>(&self, change: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<Option<Slot>>>,
    {
        let deadline = self.runtime().now() + IN_USE_PATIENCE;
        loop {
            match change().await {
                Err(error)
                    if error.state == SqlState::OBJECT_IN_USE
                        && self.runtime().now() < deadline =>
                {
                    self.runtime().sleep(RETRY_PAUSE).await
                }
                outcome => return outcome.map(drop),
            }
        }
    }

    /// On the control node, frees the stream of the slots that have been abandoned.
    pub(crate) async fn keep_sweeping(self) {
        let mut inherited_in = None;
        loop {
            self.runtime().sleep(SWEEP_PERIOD).await;
            if let Err(error) = self.sweep().await.and(self.inherit(&mut inherited_in).await) {
                tracing::debug!(%error, "a sweep of the replication slots was put off");
            }
        }
    }

    /// A copy of the database has the slots' rows, but not their readers. Once it is the primary, it lists them as lost,
    /// so that operators are told. That is done once for each timeline.
    async fn inherit(&self, done_in: &mut Option<u64>) -> Result<()> {
        let timeline = self.timeline();
        let is_due = self.is_copy() && self.database.is_primary() && *done_in != Some(timeline);
        let Some(status) = is_due.then(|| self.stream.status()).flatten() else { return Ok(()) };
        for (name, slot) in self.all_slots().await? {
            let reader = Kind::Slot.reader(&name);
            if slot.is_lasting && !status.readers.contains_key(&reader) {
                self.order::<()>(&name, Order::Inherit(reader)).await?;
            }
        }
        *done_in = Some(timeline);
        Ok(())
    }

    async fn sweep(&self) -> Result<()> {
        if self.stream.status().is_none_or(|it| it.of_kind(Kind::Slot).next().is_none()) {
            return Ok(());
        }
        // In this order, or the name of a slot that has just been dropped would be taken for a moment.
        let (slots, status) = (self.all_slots().await?, self.stream.status().unwrap_or_default());
        if !self.database.is_primary() {
            // The rows are the primary's now. A slot that it has dropped or made anew is no longer missed here.
            for (name, reader) in status.of_kind(Kind::Slot).filter(|it| it.1.is_broken) {
                let progress = slots.iter().find(|it| it.0 == name).and_then(|it| it.1.progress);
                if progress.is_none_or(|it| it.boundary.link.stream != reader.link.stream) {
                    self.order::<bool>(name, Order::Unsubscribe(Kind::Slot.reader(name))).await?;
                }
            }
            return Ok(());
        }
        for (name, _) in status.of_kind(Kind::Slot).filter(|it| !it.1.is_broken) {
            if slots
                .iter()
                .any(|(own, it)| own == name && it.is_lasting && it.timeline != self.timeline())
            {
                Tenure::take(self, name, 0).await?.break_if_forked().await?;
            }
        }
        let readers = status.of_kind(Kind::Slot).map(|(name, _)| name);
        let mut names = Vec::from_iter(readers.filter(|name| slots.iter().all(|it| it.0 != *name)));
        names.extend(slots.iter().filter(|it| self.is_abandoned(&it.1)).map(|it| it.0.as_str()));
        for name in names {
            self.runtime().probe("feed: an abandoned slot was swept");
            Tenure::reserve(self, name, 0).await?.release().await?;
        }
        Ok(())
    }

    /// It may be repeated.
    async fn release(&self, name: &str, user: User) -> Result<()> {
        let free = move |it: Slot| {
            if it.user == Some(user) && it.is_lasting { Slot { user: None, ..it } } else { it }
        };
        let left = self.change_slot(name, None, move |_, _, old| Ok(old.map(free))).await?;
        if left.is_some_and(|it| it.user == Some(user)) {
            self.order::<bool>(name, Order::Unsubscribe(Kind::Slot.reader(name))).await?;
            self.runtime().probe("feed: a slot is half dropped");
            self.change_slot(name, None, move |_, _, old| {
                Ok(old.filter(|it| it.user != Some(user)))
            })
            .await?;
        }
        Ok(())
    }
}

impl Tenure {
    /// It is made before its row is written, so that it is released even if the outcome of that is never known.
    fn new(feed: &Feed, name: &str, pid: i32) -> Self {
        let (founding_id, member) =
            (feed.database.membership().view().founding_id, feed.database.me());
        Self {
            feed: feed.clone(),
            name: name.to_owned(),
            user: User { founding_id, member, pid, token: feed.runtime().random() },
        }
    }

    /// That of a new slot, which has no progress and is not lasting.
    pub async fn reserve(feed: &Feed, name: &str, pid: i32) -> Result<Self> {
        feed.require_primary()?;
        let is_plain = |it: u8| it.is_ascii_lowercase() || it.is_ascii_digit() || it == b'_';
        if !(1..=NAME_LENGTH_MAX).contains(&name.len()) || !name.bytes().all(is_plain) {
            return Err(error!(INVALID_NAME, "replication slot name \"{name}\" is not valid")
                .with_hint("It must have 1 to 63 lower case letters, digits and underscores."));
        }
        let tenure = Self::new(feed, name, pid);
        let timeline = feed.timeline();
        let new = Slot { user: Some(tenure.user), is_lasting: false, progress: None, timeline };
        let reserving = || {
            feed.change_slot(name, None, move |feed, name, old| {
                match old.filter(|it| !feed.is_abandoned(it)).map(|it| it.progress) {
                    None => Ok(Some(new)),
                    // It may never come to exist, so a client that tries again after a failure must not hear that it does.
                    Some(None) => {
                        fail!(
                            OBJECT_IN_USE,
                            "replication slot \"{name}\" is being created or dropped"
                        )
                    }
                    Some(Some(_)) => {
                        fail!(DUPLICATE_OBJECT, "replication slot \"{name}\" already exists")
                    }
                }
            })
        };
        feed.once_free(reserving).await.map(|()| tenure)
    }

    pub async fn take(feed: &Feed, name: &str, pid: i32) -> Result<Arc<Self>> {
        feed.require_primary()?;
        let own = feed.temporary_slots.lock().get(name).and_then(Weak::upgrade);
        if let Some(own) = own.filter(|it| it.user.pid == pid) {
            return Ok(own);
        } else if name.len() > NAME_LENGTH_MAX {
            return Err(missing(name));
        }
        let tenure = Self::new(feed, name, pid);
        let user = Some(tenure.user);
        let taking = || {
            feed.change_slot(name, None, move |feed, name, old| {
                let old = old.filter(|it| !feed.is_abandoned(it)).ok_or_else(|| missing(name))?;
                match feed.user_of(&old) {
                    Some(User { pid, .. }) => {
                        fail!(OBJECT_IN_USE, "replication slot \"{name}\" is active for PID {pid}")
                    }
                    None => Ok(Some(Slot { user, ..old })),
                }
            })
        };
        feed.once_free(taking).await.map(|()| tenure.into())
    }

    /// Changes the slot's row, and returns its progress.
    pub async fn change(
        &self,
        relations: Option<&Relations>,
        change: impl Fn(Slot) -> Slot + Copy + Send + Sync + 'static,
    ) -> Result<Option<Progress>> {
        let user = Some(self.user);
        // Another has the slot only if this member has been evicted.
        let changing = self.feed.change_slot(&self.name, relations, move |_, _, old| {
            Ok(Some(change(old.filter(|it| it.user == user).ok_or_else(not_serving)?)))
        });
        Ok(changing.await?.and_then(|slot| slot.progress))
    }

    /// A slot is lost once a minority has been opened.
    pub async fn break_if_forked(&self) -> Result<()> {
        let Self { feed, name, .. } = self;
        let slots = feed.all_slots().await?;
        if slots.iter().any(|(own, slot)| own == name && slot.timeline != feed.timeline()) {
            let (reader, why) = (Some(Kind::Slot.reader(name)), conclave_stream::Break::Forked);
            feed.order::<()>(name, Order::Break { reader, why }).await?;
        }
        Ok(())
    }

    pub async fn remove(&self) -> Result<()> {
        self.change(None, |slot| Slot { is_lasting: false, progress: None, ..slot }).await?;
        self.feed.temporary_slots.lock().remove(&self.name);
        tracing::info!(target: "audit", slot = self.name, pid = self.user.pid, "dropped a replication slot");
        // The slot is gone. What is left of it goes with this tenure at the latest, or else in a sweep.
        _ = self.feed.runtime().timeout(TIDYING_PATIENCE, self.release()).await;
        Ok(())
    }

    /// Does at once what dropping it would. A slot that is not lasting ends.
    pub async fn release(&self) -> Result<()> {
        self.feed.release(&self.name, self.user).await
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        let (feed, name, user) = (self.feed.clone(), std::mem::take(&mut self.name), self.user);
        self.feed.runtime().spawn(async move {
            while feed
                .release(&name, user)
                .await
                .is_err_and(|it| it.state != SqlState::DATA_CORRUPTED)
            {
                feed.runtime().sleep(SWEEP_PERIOD).await;
            }
        });
    }
}
