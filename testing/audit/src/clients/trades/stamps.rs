//! Rows that are stamped with what only their session knows, which a hub has had to borrow.

use std::time::Duration;

use futures::FutureExt;
use rand::random_range;

use super::{Charter, errand, request};
use crate::clients::{Client, any_of, only_row};
use crate::errands::{Due, Errand, Trade};
use crate::record::Form;
use crate::session::Request;

/// The tills are few, so that their work goes to the hub.
pub const STAMPS: Charter = Charter {
    setup: "DROP TABLE IF EXISTS audit_counters, audit_stamps;
        CREATE TABLE audit_counters (id int PRIMARY KEY, sales bigint);
        INSERT INTO audit_counters SELECT n, 0 FROM generate_series(1, 4) n;
        CREATE TABLE audit_stamps (ticket bigint, part int,
            clerk text DEFAULT current_setting('audit.clerk'),
            desk text DEFAULT current_setting('audit.desk'),
            login text DEFAULT session_user,
            identifier bigint DEFAULT txid_current(),
            PRIMARY KEY (ticket, part))",
    tickets: Some("ticket FROM audit_stamps WHERE part = 1"),
    flaws: &[
        (
            "rows bear the stamp of another session, or an earlier one",
            "count(*) FROM audit_stamps WHERE (clerk, desk, login)
                IS DISTINCT FROM (ticket::text, 'desk ' || ticket, session_user::text)",
        ),
        (
            "transactions are torn, or have two identifiers",
            "count(*) FROM (SELECT FROM audit_stamps GROUP BY ticket
                HAVING count(*) <> 2 OR min(identifier) <> max(identifier)) torn",
        ),
        (
            "transactions share an identifier",
            "count(DISTINCT ticket) - count(DISTINCT identifier) FROM audit_stamps",
        ),
        (
            "the tills are off",
            "2 * sum(sales) - (SELECT count(*) FROM audit_stamps) FROM audit_counters",
        ),
    ],
    staff: |at| (1..=9).map(|number| sell(at(number)).boxed()).collect(),
};

async fn sell(mut client: Client) {
    while client.rest(Duration::from_millis(5)).await {
        sell_once(&mut client).await;
    }
}

async fn sell_once(client: &mut Client) -> Option<()> {
    let ticket = client.next_ticket();
    let set = Request::script(format!("SET audit.clerk = '{ticket}'"));
    client.run(errand(Trade::Stamps, "name the clerk", Due::Success), set).await?;
    client.session.as_ref()?;

    let form = any_of(&[Form::Message, Form::Pipeline, Form::Interactive, Form::Interactive]);
    let stamp =
        |part| format!("INSERT INTO audit_stamps VALUES ({ticket}, {part}) RETURNING identifier");
    let statements = [
        &format!("SELECT set_config('audit.desk', 'desk {ticket}', true)"),
        &stamp(1),
        &format!("UPDATE audit_counters SET sales = sales + 1 WHERE id = {}", random_range(1..=4)),
        &stamp(2),
        &format!("SELECT set_config('audit.sold', '{ticket}', false)"),
        "SELECT txid_current()",
    ];
    let due = if form == Form::Interactive { Due::SuccessOrConflict } else { Due::Success };
    let sale = Errand { ticket: Some(ticket), ..errand(Trade::Stamps, "sell", due) };
    let [identifier] =
        client.run(sale, request(form, &statements)).await?.last().and_then(only_row)?;
    client.session.as_ref()?;

    // The session has what outlasts the transaction and nothing else, and the rows have what it was told.
    let look = Request::script(format!(
        "SELECT count(*) FROM audit_stamps WHERE ticket = {ticket} AND identifier = {identifier}
         AND current_setting('audit.sold') = '{ticket}' AND current_setting('audit.desk') = ''"
    ));
    client.expect(errand(Trade::Stamps, "look at a sale", Due::Success), look, 2).await;
    Some(())
}
