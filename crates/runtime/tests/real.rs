//! The runtime on the real machine.

use std::future::pending;
use std::time::Duration;

use conclave_runtime::{Cancelled, Elapsed, Runtime, Watched};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

#[test]
fn dropping_a_scope_cancels_nested_and_dedicated_tasks() {
    Runtime::run(2, |runtime| async move {
        let outer = runtime.scope();
        let inner = outer.runtime().scope();
        let nested = inner.runtime().spawn_owned(pending::<()>());
        let dedicated = outer.runtime().dedicated("test").spawn_owned(pending::<()>());
        runtime.sleep(Duration::from_millis(5)).await;
        drop(outer);
        assert_eq!(nested.await, Err(Cancelled));
        assert_eq!(dedicated.await, Err(Cancelled));
        assert_eq!(inner.runtime().spawn_owned(async {}).await, Err(Cancelled));
    })
    .unwrap();
}

#[test]
fn a_timeout_waits_at_least_its_limit() {
    Runtime::run(1, |runtime| async move {
        let (start, limit) = (runtime.now(), Duration::from_millis(10));
        assert_eq!(runtime.timeout(limit, pending::<()>()).await, Err(Elapsed));
        assert!(runtime.now() - start >= limit);
        assert_eq!(runtime.timeout(Duration::MAX, runtime.sleep(limit)).await, Ok(()));
    })
    .unwrap();
}

#[test]
fn a_stream_moves_to_a_dedicated_thread() {
    Runtime::run(2, |runtime| async move {
        let listener = runtime.listen("127.0.0.1:0").unwrap();
        let mut client = runtime.connect(listener.address()).await.unwrap();
        let dedicated = runtime.dedicated("echo");
        let mut server = dedicated.adopt(listener.accept().await.unwrap().0).unwrap();
        dedicated.spawn(async move {
            let number = server.read_u32().await.unwrap();
            server.write_u32(number + 1).await.unwrap();
        });
        drop(dedicated);
        client.write_u32(41).await.unwrap();
        assert_eq!(client.read_u32().await.unwrap(), 42);
    })
    .unwrap();
}

#[test]
fn no_change_of_a_watched_value_is_slept_through() {
    Runtime::run(2, |runtime| async move {
        let turn = Watched::new(0);
        let player = |first: u32| {
            let turn = turn.clone();
            runtime.spawn_owned(async move {
                for mine in (first..20_000).step_by(2) {
                    turn.wait_until(|&turn| turn == mine).await;
                    turn.set(mine + 1);
                }
            })
        };
        let (even, odd) = (player(0), player(1));
        assert_eq!((even.await, odd.await, turn.get()), (Ok(()), Ok(()), 20_000));
    })
    .unwrap();
}

#[test]
fn tasks_and_timers_go_on_beside_one_that_blocks_its_thread() {
    Runtime::run(2, |runtime| async move {
        let (release, blocked) = std::sync::mpsc::channel();
        let blocker = runtime.spawn_owned(async move { blocked.recv() });
        let sleep = runtime.sleep(Duration::from_millis(5));
        runtime.spawn(async move {
            sleep.await;
            release.send(()).unwrap()
        });
        assert_eq!(blocker.await, Ok(Ok(())));
    })
    .unwrap();
}

#[test]
fn more_tasks_than_threads_can_step_aside() {
    Runtime::run(2, |runtime| async move {
        let meeting = std::sync::Arc::new(std::sync::Barrier::new(5));
        let attend = |_| {
            let (own, meeting) = (runtime.clone(), meeting.clone());
            runtime
                .spawn_owned(async move { own.aside(async { meeting.wait().is_leader() }).await })
        };
        let leaders = futures::future::try_join_all((0..5).map(attend)).await.unwrap();
        assert_eq!(leaders.into_iter().filter(|&is_leader| is_leader).count(), 1);
    })
    .unwrap();
}

#[test]
fn tasks_that_always_have_work_leave_others_their_turn() {
    Runtime::run(2, |runtime| async move {
        for _ in 0..4 {
            let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
            runtime.spawn(async move {
                while sender.send(()).is_ok() && receiver.recv().await.is_some() {}
            });
        }
        let sleep = runtime.sleep(Duration::from_millis(5));
        assert_eq!(runtime.spawn_owned(sleep).await, Ok(()));
    })
    .unwrap();
}
