//! The SQL of each kind of request. It is the same as in `workload/`.

use std::io::Write;

use crate::Form;
use crate::client::Integer::{Big, Int};
use crate::client::{Connection, Failure, Row, Statement};
use crate::ledger::Ledger;
use crate::workload::{Transfer, Workload};

const SETTLE: Statement = Statement {
    name: "settle",
    sql: "CALL settle($1, $2, $3, $4, $5)",
    parameters: &[Int, Big, Big, Big, Big],
};
const RECORD: Statement = Statement {
    name: "record",
    sql: "INSERT INTO transfers (bank, reference, payer, payee, amount) VALUES ($1, $2, $3, $4, $5)",
    parameters: &[Int, Big, Big, Big, Big],
};
const POST: Statement = Statement {
    name: "post",
    sql: "UPDATE accounts SET balance = balance + $1, entries = entries + 1 WHERE id = $2",
    parameters: &[Big, Big],
};
const POST_RETURNING: Statement = Statement {
    name: "post",
    sql: "UPDATE accounts SET balance = balance + $1, entries = entries + 1 WHERE id = $2 \
          RETURNING entries, balance",
    parameters: &[Big, Big],
};
const ENTER_SELECTED: Statement = Statement {
    name: "enter",
    sql: "INSERT INTO entries SELECT id, entries, $1, $2, $3, balance FROM accounts WHERE id = $4",
    parameters: &[Int, Big, Big, Big],
};
const ENTER: Statement = Statement {
    name: "enter",
    sql: "INSERT INTO entries VALUES ($1, $2, $3, $4, $5, $6)",
    parameters: &[Big, Big, Int, Big, Big, Big],
};
const BEGIN: Statement = Statement { name: "begin", sql: "BEGIN", parameters: &[] };
const COMMIT: Statement = Statement { name: "commit", sql: "COMMIT", parameters: &[] };

const BALANCE: Statement = Statement {
    name: "balance",
    sql: "SELECT balance FROM accounts WHERE id = $1",
    parameters: &[Big],
};
const LAST_ENTRIES: Statement = Statement {
    name: "last_entries",
    sql: "SELECT number, amount, balance, bank, reference FROM entries WHERE account = $1 \
          ORDER BY number DESC LIMIT 10",
    parameters: &[Big],
};
const FIND_TRANSFER: Statement = Statement {
    name: "find_transfer",
    sql: "SELECT bank, reference, payer, payee, amount FROM transfers \
          WHERE bank = $1 AND reference = $2",
    parameters: &[Int, Big],
};

/// Something to read.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Read {
    Balance(i64),
    LastEntries(i64),
    /// A transfer that has been acknowledged.
    Transfer(Transfer),
}

/// What decides which statements a connection sends.
#[derive(Clone, Copy)]
pub(crate) struct Dialect {
    pub workload: Workload,
    pub form: Form,
    pub with_reads: bool,
    /// Whether an account's oldest entries may be gone.
    pub with_retention: bool,
}

impl Connection {
    pub(crate) async fn prepare_for(&mut self, dialect: &Dialect) -> Result<(), Failure> {
        let Dialect { workload, form, with_reads, .. } = *dialect;
        let writes: &[Statement] = match form {
            Form::Procedure => &[SETTLE],
            Form::Pipeline => &[RECORD, POST, ENTER_SELECTED],
            Form::Message => &[],
            Form::Interactive => &[BEGIN, RECORD, POST_RETURNING, ENTER, COMMIT],
        };
        let reads: &[_] = if with_reads { &[BALANCE, LAST_ENTRIES, FIND_TRANSFER] } else { &[] };
        for ledger in workload.ledgers() {
            writes.iter().chain(reads).for_each(|statement| self.prepare(statement, ledger));
        }
        self.sync(|_| ()).await
    }

    /// Queues one transaction, which gets one reply.
    pub(crate) fn queue_transfers(
        &mut self,
        dialect: &Dialect,
        transfers: impl IntoIterator<Item = Transfer>,
    ) {
        let transfers =
            transfers.into_iter().map(|it| (dialect.workload.ledger_of_account(it.payer), it));
        if dialect.form == Form::Message {
            return self.query(|sql| {
                for (ledger, transfer) in transfers {
                    write_message(sql, ledger, &transfer).expect("memory can be written");
                }
            });
        }
        for (ledger, transfer) in transfers {
            if dialect.form == Form::Procedure {
                self.execute(&SETTLE, ledger, &transfer.columns());
                continue;
            }
            self.execute(&RECORD, ledger, &transfer.columns());
            for (account, gain) in transfer.postings() {
                self.execute(&POST, ledger, &[gain, account]);
                let entry = [transfer.bank, transfer.reference, gain, account];
                self.execute(&ENTER_SELECTED, ledger, &entry);
            }
        }
        self.queue_sync();
    }

    pub(crate) fn queue_read(&mut self, workload: &Workload, read: Read) {
        let (statement, account, values): (_, _, &[i64]) = match read {
            Read::Balance(account) => (&BALANCE, account, &[account]),
            Read::LastEntries(account) => (&LAST_ENTRIES, account, &[account]),
            Read::Transfer(sent) => (&FIND_TRANSFER, sent.payer, &[sent.bank, sent.reference]),
        };
        self.execute(statement, workload.ledger_of_account(account), values);
        self.queue_sync();
    }

    /// After a failure a transaction block may still be open.
    pub(crate) async fn settle_interactively(
        &mut self,
        ledger: Ledger,
        transfer: &Transfer,
    ) -> Result<(), Failure> {
        self.step(&BEGIN, ledger, &[]).await?;
        self.step(&RECORD, ledger, &transfer.columns()).await?;
        for (account, gain) in transfer.postings() {
            let row = self.step(&POST_RETURNING, ledger, &[gain, account]).await?;
            let [number, balance] = row.ok_or_else(|| Failure::Server {
                code: "02000".into(),
                message: format!("account {account} does not exist"),
            })?;
            let entry = [account, number, transfer.bank, transfer.reference, gain, balance];
            self.step(&ENTER, ledger, &entry).await?;
        }
        self.step(&COMMIT, ledger, &[]).await.map(drop)
    }

    async fn step(
        &mut self,
        statement: &Statement<'_>,
        ledger: Ledger,
        values: &[i64],
    ) -> Result<Option<[i64; 2]>, Failure> {
        let mut returned = None;
        self.execute(statement, ledger, values);
        self.sync(|row| returned = row.integers()).await?;
        Ok(returned)
    }
}

/// Follows the rows of one read, to see whether they could be right.
#[derive(Default)]
pub(crate) struct ReadCheck {
    rows: usize,
    is_wrong: bool,
    /// The number and balance that the next older entry must have.
    older: Option<(i64, i64)>,
}

impl ReadCheck {
    pub fn see(&mut self, read: Read, row: Row) {
        self.rows += 1;
        self.is_wrong |= !match read {
            Read::Balance(_) => row.integers().is_some_and(|[balance]| balance >= 0),
            Read::Transfer(sent) => row.integers() == Some(sent.columns()),
            Read::LastEntries(_) => row.integers().is_some_and(|[number, amount, balance]| {
                let expected = self.older.replace((number - 1, balance - amount));
                expected.is_none_or(|expected| expected == (number, balance))
            }),
        };
    }

    pub fn could_be_right(self, read: Read, dialect: &Dialect) -> bool {
        let is_complete = match read {
            Read::LastEntries(_) if dialect.with_retention => self.rows <= 10,
            Read::LastEntries(_) => self.rows == 10 || self.older.is_none_or(|it| it.0 == 0),
            Read::Balance(_) | Read::Transfer(_) => self.rows == 1,
        };
        !self.is_wrong && is_complete
    }
}

fn write_message(sql: &mut Vec<u8>, ledger: Ledger, transfer: &Transfer) -> std::io::Result<()> {
    let Transfer { bank, reference, payer, payee, amount } = transfer;
    write!(
        sql,
        "INSERT INTO transfers{ledger} (bank, reference, payer, payee, amount) \
         VALUES ({bank}, {reference}, {payer}, {payee}, {amount});"
    )?;
    transfer.postings().iter().try_for_each(|(account, gain)| {
        write!(
            sql,
            "UPDATE accounts{ledger} SET balance = balance + {gain}, entries = entries + 1 \
             WHERE id = {account};\
             INSERT INTO entries{ledger} SELECT id, entries, {bank}, {reference}, {gain}, balance \
             FROM accounts{ledger} WHERE id = {account};"
        )
    })
}
