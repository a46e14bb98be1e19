//! A client is told of the signals that its transaction has sent, however often that runs.

use std::time::Duration;

use conclave_simulator::simulate;
use futures::future::join;

use crate::connection::Connection;
use crate::{connect, pair};

fn is_terminated(client: &Connection) -> bool {
    client.session.canceller().termination().is_some()
}

#[test]
fn no_run_commits_that_has_not_sent_the_signals_of_the_first() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, mut first) = pair(&world).await;
        let (mut second, mut b) = (connect(&cluster, 2).await, connect(&cluster, 2).await);
        const PID: &str = "SELECT pg_backend_pid()";
        let pids = [first.run(PID).await, second.run(PID).await];
        a.run(&format!("CREATE TABLE victim AS SELECT {} AS pid", pids[0])).await;
        a.run("BEGIN; SELECT 1").await;
        let change = async {
            world.sleep(Duration::from_secs(1)).await;
            b.run(&format!("UPDATE victim SET pid = {}", pids[1])).await
        };
        let slow = "SELECT pid FROM victim WHERE pg_terminate_backend(pid); SELECT pg_sleep(2);
            SELECT FROM victim; COMMIT";
        assert_eq!(join(a.query(slow), change).await.0, Err("40001".to_owned()));
        assert_eq!([&first, &second].map(is_terminated), [true, false]);
    });
}

#[test]
fn a_second_run_still_tells_of_the_session_that_the_first_has_ended() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut holder) = pair(&world).await;
        a.run("CREATE TABLE t ()").await;
        let pid = holder.run("BEGIN; LOCK t; SELECT pg_backend_pid()").await;
        let end = "BEGIN; SELECT pid FROM pg_stat_activity
            WHERE state = 'idle in transaction' AND pg_terminate_backend(pid); LOCK t";
        let hang_up = async {
            while !is_terminated(&holder) {
                world.sleep(Duration::from_millis(1)).await;
            }
            drop(holder);
        };
        assert_eq!(join(a.run(end), hang_up).await.0, pid);
    });
}
