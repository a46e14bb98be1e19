//! The pool on real threads, where a lost wake-up is a hang.

use std::time::Duration;

use conclave_runtime::Runtime;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;

const RINGS: u64 = 6;
const TASKS_IN_RING: u64 = 5;
const LAPS: u64 = 1500;
/// Only a hang takes so long.
const LIMIT: Duration = Duration::from_secs(300);

/// Now and then does one of the things that move a task or a thread to another place in the pool.
async fn fidget(runtime: &Runtime) {
    match runtime.random_in(0..200) {
        0 => runtime.sleep(Duration::from_micros(1)).await,
        1 => runtime.hurry(),
        2 => runtime.stay_alert(2),
        3 => runtime.add_thread(),
        4..10 => runtime.aside(runtime.yield_now()).await,
        10..20 => runtime.spawn_owned(async {}).await.unwrap(),
        20..60 => runtime.yield_now().await,
        _ => {}
    }
}

/// Passes one token round tasks and a socket, each of which adds one. So every wake-up is needed.
async fn ring(runtime: Runtime) -> u64 {
    let listener = runtime.listen("127.0.0.1:0").unwrap();
    let mut near = runtime.connect(listener.address()).await.unwrap();
    let mut far = listener.accept().await.unwrap().0;
    let (first, mut last) = mpsc::channel::<u64>(1);
    for place in 0..TASKS_IN_RING {
        let (onward, next) = mpsc::channel(1);
        let (own, mut tokens) = (runtime.clone(), std::mem::replace(&mut last, next));
        if place % 2 == 0 { runtime.urgent() } else { runtime.clone() }.spawn(async move {
            while let Some(token) = tokens.recv().await {
                fidget(&own).await;
                onward.send(token + 1).await.unwrap();
            }
        });
    }
    runtime.spawn(async move {
        while let Some(token) = last.recv().await {
            far.write_u64(token).await.unwrap();
        }
    });
    let mut token = 0;
    for _ in 0..LAPS {
        first.send(token).await.unwrap();
        token = near.read_u64().await.unwrap();
    }
    token
}

#[test]
fn no_wake_up_is_lost() {
    for (threads, rings) in [(2, 1), (2, RINGS), (8, 1), (8, RINGS)] {
        let tokens = Runtime::run(threads, async |runtime| {
            let rings = (0..rings).map(|_| runtime.spawn_owned(ring(runtime.clone())));
            // The pool's own timers stand still if it hangs.
            runtime.dedicated("limit").timeout(LIMIT, join_all(rings)).await.unwrap()
        });
        assert_eq!(tokens.unwrap(), vec![Ok(LAPS * TASKS_IN_RING); rings as usize]);
    }
}
