//! Making the tables before a run, and reading them back after it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result};

use super::lists::{COLD_LISTS, GENERATIONS, SCHEMA_LIST, first_watched, items_of, table_of};
use super::{ACCOUNTS, Client, Load, numbers, office, only_row, past, rivals, trades};
use crate::Claim;
use crate::record::{Account, Entry, Item, List, Remains, Shape, Transfer, Work};
use crate::session::{Request, Rows};

const ROWS_PER_INSERT: usize = 2000;

/// A large ledger is read back in pieces of about so many transfers.
const TRANSFERS_PER_READ: u64 = 200_000;

const KNOCK_PATIENCE: Duration = Duration::from_millis(200);

pub async fn create(client: &mut Client) -> Result<()> {
    client.chore(include_str!("schema.sql").into()).await.context("cannot make the tables")?;
    let (narrow, wide) = ("x".repeat(150), "x".repeat(1100));
    if client.crowd.load.back_office {
        client.chore(include_str!("office.sql").into()).await.context("cannot make the office")?;
    }
    let accounts = past::load(client).await?.into_iter().enumerate();
    let accounts =
        accounts.map(|(id, (balance, count))| format!("({id}, '{narrow}', {balance}, {count})"));
    insert(client, "audit_accounts", accounts.collect()).await?;
    let mut texts: Vec<_> =
        (0..COLD_LISTS).map(|list| format!("({list}, '', '{narrow}')")).collect();
    let instances = client.crowd.instances();
    for home in 1..=instances {
        // Wide rows below each range of watched lists keep it on pages of its own.
        let firsts = (1..=instances).map(|away| first_watched(home, away));
        texts.extend(
            firsts.flat_map(|first| first - 5..first).map(|list| format!("({list}, '', '{wide}')")),
        );
        let table = format!("audit_own_{home}");
        let sql = format!(
            "DROP TABLE IF EXISTS {table}; CREATE TABLE {table} (id int PRIMARY KEY, changes bigint); \
             INSERT INTO {table} VALUES (1, 0)"
        );
        let private = (1..=instances).map(|away| table_of(Shape::Private(home, away))).map(|table| {
            format!("; DROP TABLE IF EXISTS {table}; CREATE TABLE {table} (list bigint PRIMARY KEY, items text)")
        });
        client.chore(sql + &String::from_iter(private)).await?;
    }
    insert(client, "audit_texts", texts).await?;
    client.chore(conclave_rivals::tabs::SCHEMA.into()).await.context("cannot make the tabs")?;
    client.chore(conclave_rivals::SCHEMA.into()).await.context("cannot make the rivals' tables")?;
    if client.crowd.load.asks_outcomes {
        client.chore(super::outcomes::SCHEMA.into()).await.context("cannot make the inquiries")?;
    }
    trades::create(client).await
}

async fn insert(client: &mut Client, table: &str, rows: Vec<String>) -> Result<()> {
    for rows in rows.chunks(ROWS_PER_INSERT) {
        let sql = format!("INSERT INTO {table} VALUES {} ON CONFLICT DO NOTHING", rows.join(", "));
        client.chore(sql).await.with_context(|| format!("cannot fill {table}"))?;
    }
    Ok(())
}

/// Work that needs nothing of any other instance but the catalog, and so should not notice when one
/// fails, unless the schema is being changed.
pub async fn change_own_row(mut client: Client) {
    let sql =
        format!("UPDATE audit_own_{} SET changes = changes + 1 WHERE id = 1", client.instance);
    let request = Request::script(sql);
    while client.rest(Duration::from_millis(10)).await {
        client.ask(&request, |_| Work::OwnRow).await;
    }
}

/// Keeps asking afresh, to find when an instance begins to refuse. Its other clients may all be
/// waiting for an answer by then.
pub async fn knock(mut client: Client) {
    let request = Request::script(format!("SELECT changes FROM audit_own_{}", client.instance));
    while client.rest(KNOCK_PATIENCE / 2).await {
        let (runtime, sent) = (client.runtime.clone(), client.crowd.now());
        match runtime.timeout(KNOCK_PATIENCE, client.attempt(&request, 2 * KNOCK_PATIENCE)).await {
            Ok((outcome, _)) if outcome.code().is_some() => {
                client.note(request.form, sent, outcome, Work::Knock)
            }
            Ok(_) => {}
            Err(_) => client.session = None,
        }
    }
}

pub async fn read_back(client: &mut Client, shapes: &[Shape]) -> Result<Remains> {
    let mut remains = Remains::default();
    for &shape in shapes {
        let columns = if shape.is_one_row() { "items" } else { "place, item" };
        let mut lists: BTreeMap<i64, Rows> = BTreeMap::new();
        for mut row in select(client, &format!("list, {columns} FROM {}", table_of(shape))).await? {
            lists.entry(row.remove(0).parse()?).or_default().push(row);
        }
        for (list, mut rows) in lists {
            rows.sort_by_key(|row| numbers::<2>(row));
            match items_of(shape, &rows) {
                Ok(items) if items.is_empty() => {}
                Ok(items) => drop(remains.lists.insert(List(shape, list), items)),
                Err(claim) => client.crowd.object(claim, format!("list {list} ended as {rows:?}")),
            }
        }
    }
    let last = remains.lists.get(&SCHEMA_LIST).and_then(|items| items.last());
    let (last, schema) = (last.map_or(0, |&item| item.into()), select(client, GENERATIONS).await?);
    if only_row(&schema) != Some([last, last]) {
        client.crowd.object(Claim::Schema, format!("change {last} ended beside {schema:?}"));
    }
    read_books(client, &mut remains).await?;
    if client.crowd.load.back_office {
        remains.office = Some(office::read_back(client).await?);
        compare_triggers(client, &remains).await?;
    }
    remains.rivals = rivals::read_back(client, &conclave_rivals::FINAL_QUERIES).await?;
    remains.tab_entries =
        rivals::read_back(client, &[conclave_rivals::tabs::FINAL_QUERY]).await?.concat();
    trades::read_back(client, &mut remains).await?;
    Ok(remains)
}

/// Each cause must have had both its effects, and nothing else any.
async fn compare_triggers(client: &mut Client, remains: &Remains) -> Result<()> {
    let lists = remains.lists.iter().filter(|(list, _)| list.0 == Shape::Triggered);
    let appended = BTreeSet::from_iter(lists.flat_map(|(_, items)| items).copied());
    for table in ["audit_causes", "audit_deferred"] {
        let rows = select(client, &format!("item FROM {table}")).await?;
        let items = rows.iter().map(|row| numbers(row).map_or(0, |[item]| item as Item));
        for item in appended.symmetric_difference(&items.collect()) {
            client.crowd.object(Claim::Triggers, format!("the lists and {table} differ in {item}"));
        }
    }
    Ok(())
}

/// Conditions that cut a column, whose values are mostly below `end`, into rising ranges.
fn pieces(column: &str, end: i64, load: Load) -> Vec<String> {
    let count = (load.history / TRANSFERS_PER_READ) as i64 + 1;
    let bound = |piece| match piece {
        _ if piece == count => i64::MAX,
        0 => -i64::MAX,
        _ => end * piece / count,
    };
    let range = |piece| format!("{column} >= {} AND {column} < {}", bound(piece), bound(piece + 1));
    (0..count).map(range).collect()
}

async fn read_books(client: &mut Client, remains: &mut Remains) -> Result<()> {
    for row in select(client, "id, balance, entries FROM audit_accounts").await? {
        let [id, balance, entry_count] = numbers(&row).context("an account is garbled")?;
        remains.accounts.insert(id, Account { balance, entry_count, entries: Vec::new() });
    }
    for piece in pieces("bank", past::BANKS, client.crowd.load) {
        let query = format!("* FROM audit_transfers WHERE {piece} ORDER BY bank, reference");
        for row in select(client, &query).await? {
            let [bank, reference, payer, payee, amount] =
                numbers(&row).context("a transfer is garbled")?;
            remains.transfers.push(Transfer { key: (bank, reference), payer, payee, amount });
        }
    }
    for piece in pieces("account", ACCOUNTS, client.crowd.load) {
        let query = format!("* FROM audit_entries WHERE {piece} ORDER BY account, number");
        for row in select(client, &query).await? {
            let [account, number, bank, reference, amount, balance] =
                numbers(&row).context("an entry is garbled")?;
            let entry = Entry { number, key: (bank, reference), amount, balance };
            remains.accounts.entry(account).or_default().entries.push(entry);
        }
    }
    Ok(())
}

pub async fn select(client: &mut Client, what: &str) -> Result<Rows> {
    let results = client.chore(format!("SELECT {what}")).await;
    results.with_context(|| format!("SELECT {what}"))?.pop().context("a query gave no result")
}
