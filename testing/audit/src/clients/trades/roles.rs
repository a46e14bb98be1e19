//! Who is shown which sessions.

use std::time::Duration;

use futures::FutureExt;

use super::intruders::{SECRET, log_in_as};
use super::{Charter, errand};
use crate::clients::{Client, only_row};
use crate::errands::{Due, Trade};
use crate::session::Request;

pub const SUCCESSORS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_estate; DROP ROLE IF EXISTS audit_heir;
        CREATE TABLE audit_estate (id int)",
    tickets: None,
    flaws: &[("a dropped role used its successor's grant", "count(*) FROM audit_estate")],
    staff: |at| vec![succeed(at(1), at(2), at(3)).boxed()],
};

/// The two roles have only their name in common, so neither has any right over the other.
async fn succeed(mut administrator: Client, mut old: Client, mut new: Client) {
    let errand = |what, due| errand(Trade::Successors, what, due);
    let renew = format!(
        "DO $$ BEGIN IF EXISTS (SELECT FROM pg_roles WHERE rolname = 'audit_heir') THEN \
         REVOKE ALL ON audit_estate FROM audit_heir; DROP ROLE audit_heir; END IF; END $$; \
         CREATE USER audit_heir PASSWORD '{SECRET}'; GRANT INSERT ON audit_estate TO audit_heir"
    );
    let (renewal, renew) = (errand("make a role anew", Due::Success), || Request::script(&renew));
    [&mut old, &mut new].into_iter().for_each(|client| log_in_as(client, "audit_heir"));
    while administrator.rest(Duration::from_secs(2)).await {
        [&mut administrator, &mut old, &mut new].into_iter().for_each(Client::move_on);
        if administrator.run(renewal, renew()).await.is_none() {
            continue;
        }
        let confide = Request::script("SELECT pg_backend_pid() /* in confidence */");
        let confided = old.run(errand("confide", Due::Success), confide).await;
        let Some([pid]) = confided.and_then(|results| only_row(&results[0])) else { continue };
        if administrator.run(renewal, renew()).await.is_none() {
            continue;
        }
        let pry = format!(
            "SELECT count(*) FROM pg_stat_activity \
             WHERE pid = {pid} AND pid <> pg_backend_pid() AND query LIKE '%in confidence%'"
        );
        new.expect(errand("pry on a predecessor", Due::Success), Request::script(pry), 0).await;
        // Its session may have been ended instead, which is not an unknown outcome to complain of.
        let inherit = Request::script("INSERT INTO audit_estate VALUES (1)");
        old.attempt(&inherit, old.crowd.load.patience).await;
        let end = format!("SELECT count(*) WHERE pg_terminate_backend({pid})");
        new.expect(errand("end a predecessor", Due::AnyAnswer), Request::script(end), 0).await;
    }
}

pub const OVERSEERS: Charter = Charter {
    setup: "",
    tickets: None,
    flaws: &[],
    staff: |at| (1..=4).map(|number| oversee(at(number), at(number + 1)).boxed()).collect(),
};

/// A session that has its lock before a question and after it must be in the answer.
async fn oversee(mut holder: Client, mut overseer: Client) {
    let errand = |what| errand(Trade::Overseers, what, Due::Success);
    while holder.rest(Duration::from_millis(300)).await {
        let key = 1_000_000 + holder.next_ticket();
        let lock = format!("SELECT pg_backend_pid() WHERE pg_try_advisory_lock({key})");
        let locked = holder.run(errand("take a lock to be seen"), Request::script(lock)).await;
        let Some([pid]) = locked.and_then(|results| only_row(&results[0])) else {
            holder.session = None;
            continue;
        };
        let look = format!(
            "SELECT (SELECT count(*) FROM pg_stat_activity WHERE pid = {pid}), count(*) FROM pg_locks \
             WHERE pid = {pid} AND locktype = 'advisory' AND objid = {key} AND granted"
        );
        let seen = overseer.run(errand("look for a session"), Request::script(look)).await;
        let unlock = format!("SELECT count(*) WHERE pg_advisory_unlock({key})");
        let unlocked = holder.run(errand("release a lock that was seen"), Request::script(unlock));
        if unlocked.await.and_then(|results| only_row(&results[0])) != Some([1]) {
            holder.session = None;
        } else if let Some(seen) = seen.filter(|seen| only_row(&seen[0]) != Some([1, 1])) {
            let (here, there) = (overseer.instance, holder.instance);
            let evidence =
                format!("instance {here} showed {seen:?} of a session and lock on {there}");
            holder.crowd.object(Trade::Overseers.claim(), evidence);
        }
    }
}
