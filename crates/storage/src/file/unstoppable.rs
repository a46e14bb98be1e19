//! Work that must not be abandoned halfway.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use conclave_runtime::Runtime;

/// Runs `work` in the caller's task, and moves it to a task of its own only if the caller drops it.
///
/// A write that has been sent may land at any time until it is answered, so whatever protects it
/// must last that long. Spawning every write would do that too, at the price of two wake-ups.
pub(crate) fn unstoppable<F>(runtime: &Runtime, work: F) -> Unstoppable<'_, F>
where
    F: Future + Send + 'static,
{
    Unstoppable { runtime, work: Some(Box::pin(work)) }
}

pub(crate) struct Unstoppable<'a, F: Future + Send + 'static> {
    runtime: &'a Runtime,
    work: Option<Pin<Box<F>>>,
}

impl<F: Future + Send + 'static> Future for Unstoppable<'_, F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let output =
            ready!(self.work.as_mut().expect("polled after its end").as_mut().poll(context));
        self.work = None;
        Poll::Ready(output)
    }
}

impl<F: Future + Send + 'static> Drop for Unstoppable<'_, F> {
    fn drop(&mut self) {
        if let Some(work) = self.work.take() {
            self.runtime.spawn(async move { drop(work.await) });
        }
    }
}
