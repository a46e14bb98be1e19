//! The SQL of each kind of request. It is the same as in `workload/`.

use std::io::Write;

use crate::Form;
use crate::client::Integer::{Big, Int};
use crate::client::{Connection, Failure, Statement};
use crate::workload::Transfer;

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

impl Connection {
    pub(crate) async fn prepare_for(
        &mut self,
        form: Form,
        with_reads: bool,
    ) -> Result<(), Failure> {
        let writes: &[Statement] = match form {
            Form::Procedure => &[SETTLE],
            Form::Pipeline => &[RECORD, POST, ENTER_SELECTED],
            Form::Message => &[],
            Form::Interactive => &[BEGIN, RECORD, POST_RETURNING, ENTER, COMMIT],
        };
        let reads: &[_] = if with_reads { &[BALANCE, LAST_ENTRIES, FIND_TRANSFER] } else { &[] };
        writes.iter().chain(reads).for_each(|statement| self.prepare(statement));
        self.sync(|_| ()).await
    }

    /// After a failure a transaction block may still be open.
    pub(crate) async fn settle(&mut self, form: Form, transfer: &Transfer) -> Result<(), Failure> {
        match form {
            Form::Procedure => {
                self.execute(&SETTLE, &transfer.columns());
                self.sync(|_| ()).await
            }
            Form::Pipeline => {
                self.execute(&RECORD, &transfer.columns());
                for (account, gain) in transfer.postings() {
                    self.execute(&POST, &[gain, account]);
                    self.execute(
                        &ENTER_SELECTED,
                        &[transfer.bank, transfer.reference, gain, account],
                    );
                }
                self.sync(|_| ()).await
            }
            Form::Message => {
                self.query(|sql| write_message(sql, transfer).expect("memory can be written"));
                self.finish(|_| ()).await
            }
            Form::Interactive => self.settle_interactively(transfer).await,
        }
    }

    async fn settle_interactively(&mut self, transfer: &Transfer) -> Result<(), Failure> {
        self.step(&BEGIN, &[]).await?;
        self.step(&RECORD, &transfer.columns()).await?;
        for (account, gain) in transfer.postings() {
            let row = self.step(&POST_RETURNING, &[gain, account]).await?;
            let [number, balance] = row.ok_or_else(|| Failure::Server {
                code: "02000".into(),
                message: format!("account {account} does not exist"),
            })?;
            let entry = [account, number, transfer.bank, transfer.reference, gain, balance];
            self.step(&ENTER, &entry).await?;
        }
        self.step(&COMMIT, &[]).await.map(drop)
    }

    async fn step(
        &mut self,
        statement: &Statement<'_>,
        values: &[i64],
    ) -> Result<Option<[i64; 2]>, Failure> {
        let mut returned = None;
        self.execute(statement, values);
        self.sync(|row| returned = row.integers()).await?;
        Ok(returned)
    }

    /// Returns whether the answer could be right.
    pub(crate) async fn read(&mut self, read: Read) -> Result<bool, Failure> {
        let (mut rows, mut is_right) = (0, true);
        match read {
            Read::Balance(account) => self.execute(&BALANCE, &[account]),
            Read::LastEntries(account) => self.execute(&LAST_ENTRIES, &[account]),
            Read::Transfer(sent) => self.execute(&FIND_TRANSFER, &[sent.bank, sent.reference]),
        }
        // The number and balance that the next older entry must have.
        let mut older = None;
        self.sync(|row| {
            rows += 1;
            is_right &= match read {
                Read::Balance(_) => row.integers().is_some_and(|[balance]| balance >= 0),
                Read::Transfer(sent) => row.integers() == Some(sent.columns()),
                Read::LastEntries(_) => row.integers().is_some_and(|[number, amount, balance]| {
                    let expected = older.replace((number - 1, balance - amount));
                    expected.is_none_or(|expected| expected == (number, balance))
                }),
            };
        })
        .await?;
        let is_complete = match read {
            Read::LastEntries(_) => rows == 10 || older.is_none_or(|(number, _)| number == 0),
            Read::Balance(_) | Read::Transfer(_) => rows == 1,
        };
        Ok(is_right && is_complete)
    }
}

fn write_message(sql: &mut Vec<u8>, transfer: &Transfer) -> std::io::Result<()> {
    let Transfer { bank, reference, payer, payee, amount } = transfer;
    write!(
        sql,
        "INSERT INTO transfers (bank, reference, payer, payee, amount) \
         VALUES ({bank}, {reference}, {payer}, {payee}, {amount});"
    )?;
    transfer.postings().iter().try_for_each(|(account, gain)| {
        write!(
            sql,
            "UPDATE accounts SET balance = balance + {gain}, entries = entries + 1 \
             WHERE id = {account};\
             INSERT INTO entries SELECT id, entries, {bank}, {reference}, {gain}, balance \
             FROM accounts WHERE id = {account};"
        )
    })
}
