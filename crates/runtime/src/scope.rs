//! The lifetimes of tasks.

use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use crossbeam_utils::CachePadded;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::oneshot;

use crate::Runtime;

/// Owns the tasks spawned through [`Scope::runtime`], and the scopes opened through it. Dropping
/// it cancels them all; tasks spawned later never run.
#[derive(Debug)]
#[must_use = "dropping a scope cancels its tasks"]
pub struct Scope(Runtime);

impl Scope {
    pub(crate) fn new(runtime: Runtime) -> Self {
        Self(runtime)
    }

    /// A handle whose tasks belong to this scope.
    pub fn runtime(&self) -> Runtime {
        self.0.clone()
    }
}

impl Drop for Scope {
    fn drop(&mut self) {
        self.0.tasks.cancel();
    }
}

/// The tasks and inner scopes of one scope.
#[derive(Default)]
pub(crate) struct TaskSet {
    /// Set under the lock of `members`, so a new member either sees it or is seen by `cancel`.
    cancelled: AtomicBool,
    members: CachePadded<Mutex<Slab<SetMember>>>,
    parent: Option<(Arc<TaskSet>, usize)>,
}

#[derive(Clone)]
enum SetMember {
    Task(Waker),
    Child(Weak<TaskSet>),
}

impl TaskSet {
    pub(crate) fn child(self: &Arc<Self>) -> Arc<Self> {
        let mut members = self.members.lock();
        Arc::new_cyclic(|child| Self {
            cancelled: AtomicBool::new(self.is_cancelled()),
            members: CachePadded::default(),
            parent: Some((self.clone(), members.insert(SetMember::Child(child.clone())))),
        })
    }

    pub(crate) fn adopt(self: &Arc<Self>, future: BoxFuture<'static, ()>) -> ScopedTask {
        ScopedTask { future, set: self.clone(), key: None }
    }

    fn is_cancelled(&self) -> bool {
        self.cancelled.load(Ordering::Acquire)
    }

    fn cancel(&self) {
        let members: Vec<SetMember> = {
            let members = self.members.lock();
            self.cancelled.store(true, Ordering::Release);
            members.iter().map(|(_, member)| member.clone()).collect()
        };
        for member in members {
            match member {
                SetMember::Task(waker) => waker.wake(),
                SetMember::Child(child) => child.upgrade().into_iter().for_each(|set| set.cancel()),
            }
        }
    }

    fn remove(&self, key: usize) {
        // Dropping a waker may run arbitrary code, so that waits until the lock is free.
        let member = self.members.lock().remove(key);
        drop(member);
    }
}

impl Drop for TaskSet {
    fn drop(&mut self) {
        if let Some((parent, key)) = &self.parent {
            parent.remove(*key);
        }
    }
}

/// A task that ends early if its set is cancelled.
pub(crate) struct ScopedTask {
    future: BoxFuture<'static, ()>,
    set: Arc<TaskSet>,
    key: Option<usize>,
}

impl Future for ScopedTask {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        // A task keeps one waker for life, so it needs registering only once.
        if self.key.is_none() {
            let key = self.set.members.lock().insert(SetMember::Task(context.waker().clone()));
            self.key = Some(key);
        }
        if self.set.is_cancelled() {
            return Poll::Ready(());
        }
        self.future.as_mut().poll(context)
    }
}

impl Drop for ScopedTask {
    fn drop(&mut self) {
        if let Some(key) = self.key {
            self.set.remove(key);
        }
    }
}

/// The result of a task that is running on its own. Dropping this cancels the task.
#[derive(Debug)]
#[must_use = "dropping a task cancels it"]
pub struct Task<T>(oneshot::Receiver<T>);

/// A task's scope was dropped before the task ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the task was cancelled")]
pub struct Cancelled;

impl<T> Task<T> {
    pub(crate) fn new(future: impl Future<Output = T>) -> (Self, impl Future<Output = ()>) {
        let (mut sender, receiver) = oneshot::channel();
        let run = async move {
            tokio::select! {
                biased;
                () = sender.closed() => {}
                output = future => drop(sender.send(output)),
            }
        };
        (Self(receiver), run)
    }
}

impl<T> Future for Task<T> {
    type Output = Result<T, Cancelled>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map_err(|_| Cancelled)
    }
}
