//! What a process says between a panic or an abort and its end.
//!
//! The thread that has failed never unwinds, and keeps its locks. To the others it is merely a
//! thread that was descheduled before its assertion, which no safety argument minds.
//!
//! A stack that overflows and an allocation that fails both end in `abort`, and so in a signal on that
//! thread. Its handler has little stack, so it leaves the work to a thread that waits for just that.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Once, OnceLock};
use std::thread::Thread;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::RealHost;
use crate::host::{Host, LastWords};

/// The words may need a lock that the failed thread has kept.
const LIMIT: Duration = Duration::from_secs(2);

const SIGNAL_STACK_BYTES: usize = 128 << 10;

/// A panic hook and a signal's handler belong to the whole process, so these must too.
static SPEAKER: Mutex<Option<(RealHost, LastWords)>> = Mutex::new(None);
static SPEECH: Mutex<Option<(RealHost, BoxFuture<'static, ()>)>> = Mutex::new(None);
static HERALD: OnceLock<Thread> = OnceLock::new();
static IS_ENDING: AtomicBool = AtomicBool::new(false);

pub(super) fn set(host: RealHost, words: LastWords) {
    static HOOKS: Once = Once::new();
    *SPEAKER.lock() = Some((host, words));
    HOOKS.call_once(|| {
        let herald = std::thread::Builder::new().name("last words".into()).spawn(deliver);
        let Ok(herald) = herald else { return };
        HERALD.get_or_init(|| herald.thread().clone());
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            if speak() {
                end();
            }
        }));
        handle_aborts();
    });
}

#[expect(unsafe_code, reason = "a signal's handler cannot be set without it")]
fn handle_aborts() {
    /// When it returns, `abort` ends the process.
    extern "C" fn on_abort(_signal: libc::c_int) {
        if !IS_ENDING.load(Ordering::Acquire) {
            // SAFETY: It takes no pointer. Its signal ends the process, should `speak` wait for a lock
            // that this thread has, such as the allocator's.
            unsafe { libc::alarm(LIMIT.as_secs() as u32 + 1) };
            speak();
        }
    }
    // SAFETY: Zeros are a valid `sigaction`, and the handler has the signature that these flags ask for.
    // It runs only in a process that is ending, and no thread goes on with what it has interrupted.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_abort as extern "C" fn(libc::c_int) as usize;
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
        libc::sigaction(libc::SIGABRT, &action, std::ptr::null_mut());
    }
}

/// Runs a thread's `work` with room for two signals' handlers at once: the standard library's, which reports an overflow of
/// the stack and aborts, and [ours](handle_aborts). Its own stack for them has 8 KiB, and with AVX-512 each signal takes 3.5.
#[expect(unsafe_code, reason = "a stack for signals cannot be set without it")]
pub(super) fn with_room_for_signals<T>(work: impl FnOnce() -> T) -> T {
    struct Installed {
        earlier: libc::stack_t,
        _stack: Vec<u8>,
    }
    impl Drop for Installed {
        fn drop(&mut self) {
            // SAFETY: The earlier stack, if there was one, lasts as long as the thread.
            unsafe { libc::sigaltstack(&self.earlier, std::ptr::null_mut()) };
        }
    }
    let mut stack = Vec::<u8>::with_capacity(SIGNAL_STACK_BYTES);
    let new =
        libc::stack_t { ss_sp: stack.as_mut_ptr().cast(), ss_flags: 0, ss_size: stack.capacity() };
    let mut earlier = new;
    // SAFETY: Only handlers use that memory, and it is freed only after the earlier stack has been put back.
    let status = unsafe { libc::sigaltstack(&new, &mut earlier) };
    let _installed = (status == 0).then(|| Installed { earlier, _stack: stack });
    work()
}

/// Returns false at once if there is nothing to say, and else only if it could not be said in time.
fn speak() -> bool {
    let speech = SPEAKER.lock().as_ref().and_then(|(host, words)| Some((host.clone(), words()?)));
    let (Some((host, words)), Some(herald)) = (speech, HERALD.get()) else { return false };
    SPEECH.lock().get_or_insert((host.clone(), words));
    herald.unpark();
    host.step_aside(&mut || std::thread::sleep(LIMIT));
    true
}

fn deliver() {
    let (host, words) = loop {
        std::thread::park();
        if let Some(speech) = SPEECH.lock().take() {
            break speech;
        }
    };
    // The failed thread may be kept from its own sleep, and this one from spawning.
    _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(LIMIT);
        end()
    });
    host.spawn(Box::pin(async {
        words.await;
        end()
    }));
}

fn end() {
    IS_ENDING.store(true, Ordering::Release);
    std::process::abort();
}
