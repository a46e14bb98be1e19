//! What a process says between a panic and its end.
//!
//! The thread that has panicked never unwinds, and keeps its locks. To the others it is merely a
//! thread that was descheduled before its assertion, which no safety argument minds.

use std::sync::Once;
use std::time::Duration;

use parking_lot::Mutex;

use super::RealHost;
use crate::host::{Host, LastWords};

/// The words may need a lock that the panic has kept.
const LIMIT: Duration = Duration::from_secs(2);

/// A panic hook belongs to the whole process, so this must too.
static SPEAKER: Mutex<Option<(RealHost, LastWords)>> = Mutex::new(None);

pub(super) fn set(host: RealHost, words: LastWords) {
    static HOOK: Once = Once::new();
    *SPEAKER.lock() = Some((host, words));
    HOOK.call_once(|| {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            speak();
        }));
    });
}

/// Returns only if there is nothing to say.
fn speak() {
    let speaker = SPEAKER.lock().as_ref().and_then(|(host, words)| Some((host.clone(), words()?)));
    let Some((host, words)) = speaker else { return };
    let timer = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(LIMIT);
        std::process::abort();
    });
    if timer.is_ok() {
        host.spawn(Box::pin(async {
            words.await;
            std::process::abort();
        }));
        host.step_aside(&mut || std::thread::sleep(LIMIT));
    }
    std::process::abort();
}
