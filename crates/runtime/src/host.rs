//! What the real machine and the simulator each provide. Other crates use [`crate::Runtime`].

use std::any::Any;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::SystemTime;

use futures::future::BoxFuture;

use crate::{Bug, Device, Instant, Listener, Sleep, Stream, ThreadUsage};

/// One process's world. Each method is described on [`crate::Runtime`].
pub trait Host: Send + Sync {
    fn now(&self) -> Instant;
    fn raw_now(&self) -> Instant;
    fn wall_clock(&self) -> SystemTime;
    fn sleep_until(&self, deadline: Instant) -> Sleep;
    fn spawn(&self, task: BoxFuture<'static, ()>);
    fn dedicated(self: Arc<Self>, name: &str) -> Arc<dyn Host>;
    fn parallelism(&self) -> usize;
    fn thread_usage(&self) -> ThreadUsage;
    fn random(&self) -> u64;
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>>;
    fn listen(&self, address: &str) -> io::Result<Listener>;
    fn adopt(&self, stream: Stream) -> io::Result<Stream>;
    fn open_device<'a>(
        &'a self,
        path: &'a Path,
        create_size: Option<u64>,
    ) -> BoxFuture<'a, io::Result<Device>>;
    fn planted(&self, bug: Bug) -> bool;

    fn spawn_urgent(&self, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }

    fn now_in_waker(&self) -> Option<Instant> {
        Some(self.now())
    }

    fn step_aside(&self, work: &mut dyn FnMut()) {
        work();
    }

    fn set_last_words(&self, _words: LastWords) {}

    fn hurry(&self) {}

    fn add_thread(&self) {}

    fn stay_alert(&self, _threads: usize) {}

    /// If not, none of the methods below is called.
    fn is_tested(&self) -> bool {
        true
    }

    fn probe(&self, _name: &'static str) {}

    fn buggify(&self, _name: &'static str) -> bool {
        false
    }

    fn is_observed(&self) -> bool {
        false
    }

    fn observe(&self, _event: &dyn Any) {}
}

/// See [`crate::Runtime::set_last_words`].
pub type LastWords = Box<dyn Fn() -> Option<BoxFuture<'static, ()>> + Send>;

/// The source of a [`Listener`]'s connections.
pub trait Acceptor: Send + Sync {
    /// The next connection and its peer's address.
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<io::Result<(Stream, String)>>;
}
