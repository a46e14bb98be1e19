//! A client that draws transactions, sends them in every way, and records them.

use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use conclave_testbed::{PATIENCE, Testbed};

use super::record::{Exchange, Moment, Outcome, Pause, Transaction};
use super::workload::{Step, Workload, mark, section};
use crate::peer::{Peer, variable};
use crate::random::Random;

/// One in so many transactions has large work.
const LARGE_WORK_ODDS: usize = 16;

/// Fails while the instance is down. `options` are pairs for the startup message, each after a zero.
pub fn try_to_log_in(cluster: &Testbed, instance: u16, options: &str) -> Option<Peer> {
    let [user, database, password] =
        ["PGUSER", "PGDATABASE", "PGPASSWORD"].map(|name| variable(cluster, name));
    let stream = TcpStream::connect(cluster.sql_address(instance).to_string()).ok()?;
    stream.set_nodelay(true).and(stream.set_read_timeout(Some(PATIENCE))).ok()?;
    let mut peer = Peer::over(stream);
    peer.start(&user, &(database + options), &password).has("ready I").then_some(peer)
}

pub struct Client<'a> {
    cluster: &'a Testbed,
    workload: &'a Workload,
    /// The next mark of any client.
    marks: &'a AtomicUsize,
    number: usize,
    random: Random,
    peer: Option<Peer>,
    /// For what it does while a transaction of `peer` is open.
    second_peer: Option<Peer>,
    pub record: Vec<Transaction>,
}

impl<'a> Client<'a> {
    pub fn new(
        cluster: &'a Testbed,
        workload: &'a Workload,
        marks: &'a AtomicUsize,
        number: usize,
        random: Random,
    ) -> Self {
        Self {
            cluster,
            workload,
            marks,
            number,
            random,
            peer: None,
            second_peer: None,
            record: Vec::new(),
        }
    }

    /// Goes on until so many of its transactions have committed, however slow the machine is.
    pub fn work(&mut self, commits: usize) {
        let has_committed = |it: &&Transaction| it.mark.is_some() && it.outcome() == Outcome::Done;
        while self.record.iter().filter(has_committed).count() < commits {
            assert!(self.record.len() < 100 * commits, "hardly any transaction commits");
            match self.random.below(11) {
                0..3 => self.send_whole(1),
                3..5 => {
                    let depth = 2 + self.random.below(6);
                    self.send_whole(depth);
                }
                5..9 => self.send_open(),
                9 => self.send_report(),
                _ => self.send_copy_of_rate(),
            }
        }
    }

    /// Reads all tables, and returns the mark of that transaction.
    pub fn audit(&mut self) -> usize {
        let cluster = self.cluster;
        cluster.await_until("the tables have been read", || {
            let steps = section("audit").iter().map(|it| Step::plain(it)).collect();
            self.send_pipeline(vec![steps]);
            self.record.last().filter(|it| it.outcome() == Outcome::Done)?.mark
        })
    }

    fn peer(&mut self) -> &mut Peer {
        let (cluster, workload) = (self.cluster, self.workload);
        let (count, mut turn) = (cluster.instances().len(), self.number);
        self.peer.get_or_insert_with(|| {
            cluster.await_until("a client has logged in", || {
                turn += 1;
                // A client that a busy machine holds up must not lose its session.
                let options = concat!("\0lock_blocking_budget\0", "0");
                let mut peer = try_to_log_in(cluster, 1 + (turn % count) as u16, options)?;
                let answer = peer.exchange(&workload.preparations());
                let outcome = Exchange::of(Vec::new()).answered(&answer).outcome;
                (outcome == Outcome::Done).then_some(peer)
            })
        })
    }

    fn draw_steps(&mut self) -> Vec<Step> {
        let (random, workload) = (&mut self.random, self.workload);
        let (count, is_prepared) = ([1, 1, 1, 2, 3, 6][random.below(6)], !random.one_in(4));
        let mut steps =
            Vec::from_iter((0..count).map(|_| workload.common_step(random, is_prepared)));
        if random.one_in(LARGE_WORK_ODDS) {
            steps.insert(random.below(count + 1), workload.step_of("large", random));
        }
        steps
    }

    fn send_whole(&mut self, count: usize) {
        let transactions = Vec::from_iter((0..count).map(|_| self.draw_steps()));
        self.send_pipeline(transactions);
    }

    /// Sends all the transactions before it reads an answer.
    fn send_pipeline(&mut self, transactions: Vec<Vec<Step>>) {
        let marked = Vec::from_iter(transactions.into_iter().map(|mut steps| {
            let number = self.marks.fetch_add(1, Relaxed);
            steps.push(mark(self.number, number, steps.iter().any(Step::is_prepared)));
            (number, Exchange::of(steps))
        }));
        let (peer, began) = (self.peer(), Moment::now());
        peer.send(&Vec::from_iter(marked.iter().flat_map(|it| it.1.request())));
        let answered = Vec::from_iter(marked.iter().map(|(number, exchange)| {
            let exchanges = vec![exchange.answered(&peer.exchange(&[]))];
            Transaction {
                mark: Some(*number),
                exchanges,
                began,
                ended: Moment::now(),
                copied_rate: None,
            }
        }));
        self.peer.take_if(|_| answered.iter().any(|it| it.outcome() == Outcome::Unknown));
        self.record.extend(answered);
    }

    fn begin(&mut self, mark: Option<usize>) {
        let now = Moment::now();
        self.record.push(Transaction {
            mark,
            exchanges: Vec::new(),
            began: now,
            ended: now,
            copied_rate: None,
        });
    }

    /// Sends one more statement of the last transaction.
    fn ask(&mut self, step: Step) -> Outcome {
        self.exchange(Exchange::of(vec![step]))
    }

    fn exchange(&mut self, exchange: Exchange) -> Outcome {
        let exchange = exchange.put_to(self.peer());
        let transaction = self.record.last_mut().expect("it has begun one");
        transaction.exchanges.push(exchange);
        transaction.ended = Moment::now();
        transaction.outcome()
    }

    fn require(&mut self, step: Step) -> Option<()> {
        (self.ask(step) == Outcome::Done).then_some(())
    }

    /// Ends a transaction that has not reached its commit.
    fn abandon(&mut self) {
        let peer = self
            .peer
            .take_if(|_| self.record.last().is_some_and(|it| it.outcome() != Outcome::Unknown));
        self.peer = peer.and_then(|mut it| it.query("ROLLBACK").has("ready I").then_some(it));
    }

    fn send_open(&mut self) {
        let (steps, number) = (self.draw_steps(), self.marks.fetch_add(1, Relaxed));
        self.begin(Some(number));
        if self.converse(steps, number).is_none() {
            self.abandon();
        }
    }

    fn converse(&mut self, steps: Vec<Step>, number: usize) -> Option<()> {
        let begin = self.random.pick("BEGIN|BEGIN|BEGIN ISOLATION LEVEL REPEATABLE READ");
        self.require(Step::plain(begin))?;
        let has_cursor = self.random.one_in(8);
        if has_cursor {
            let declaration = self.workload.step_of("cursors", &mut self.random);
            self.require(declaration)?;
        }
        for step in steps {
            if has_cursor {
                self.require(Step::plain("FETCH 2 FROM walk"))?;
            }
            if self.random.one_in(2) {
                self.require(step)?;
                continue;
            }
            self.require(Step::plain("SAVEPOINT attempt"))?;
            let ending = match self.ask(step) {
                Outcome::Done => self.random.pick("RELEASE|RELEASE|ROLLBACK TO"),
                Outcome::Refused => "ROLLBACK TO",
                Outcome::SetBack | Outcome::Unknown => return None,
            };
            self.require(Step::plain(&format!("{ending} attempt")))?;
        }
        self.require(mark(self.number, number, true))?;
        self.require(Step::plain("COMMIT"))
    }

    /// Is answered for a copy of its rate in one of the ways that precede the commit, and changes that row before it goes on.
    fn send_copy_of_rate(&mut self) {
        let (number, plain) = (self.marks.fetch_add(1, Relaxed), Step::plain);
        let copy = format!(
            "INSERT INTO copied_rates SELECT {number}, rate FROM rates WHERE client = {}",
            self.number
        );
        let writes = || vec![plain(&copy), mark(self.number, number, false)];
        let around = |before: &[&str], after: &[&str]| {
            let steps = |texts: &[&str]| Vec::from_iter(texts.iter().map(|it| plain(it)));
            [steps(before), writes(), steps(after)].concat()
        };
        let (first, mut expected, rest) = match self.random.below(4) {
            0 => (
                Exchange::until(Pause::Flush, writes()),
                Outcome::Done,
                vec![Exchange::of(Vec::new())],
            ),
            1 => (
                Exchange::until(Pause::CopyIn, around(&[], &["COPY uploads FROM STDIN"])),
                Outcome::Done,
                vec![Exchange::until(Pause::CopyDone, Vec::new())],
            ),
            2 => (
                Exchange::of(around(&["BEGIN"], &["SAVEPOINT s", "SELECT 1 / 0", "COMMIT"])),
                Outcome::Refused,
                ["ROLLBACK TO s", "COMMIT"].map(|it| Exchange::of(vec![plain(it)])).into(),
            ),
            _ => (
                Exchange::of(around(&["BEGIN"], &[])),
                Outcome::Done,
                vec![Exchange::of(vec![plain("COMMIT")])],
            ),
        };
        self.begin(Some(number));
        for (position, exchange) in [first].into_iter().chain(rest).enumerate() {
            if self.exchange(exchange) != std::mem::replace(&mut expected, Outcome::Done) {
                self.peer = None;
                return;
            } else if position == 0 {
                let own = self.record.pop().expect("it has begun one");
                let copied_rate = Some(Moment::now());
                self.change_rate();
                self.record.push(Transaction { copied_rate, ..own });
            }
        }
    }

    /// A change of the other column only has the copy run again.
    fn change_rate(&mut self) {
        let (number, column) = (self.marks.fetch_add(1, Relaxed), self.random.pick("rate|unread"));
        let update = format!("UPDATE rates SET {column} = {number} WHERE client = {}", self.number);
        std::mem::swap(&mut self.peer, &mut self.second_peer);
        self.begin(Some(number));
        let steps = vec![Step::plain(&update), mark(self.number, number, false)];
        if self.exchange(Exchange::of(steps)) == Outcome::Unknown {
            self.peer = None;
        }
        std::mem::swap(&mut self.peer, &mut self.second_peer);
    }

    fn send_report(&mut self) {
        let is_open = self.random.one_in(2);
        let mut draw = || self.workload.step_of("reports", &mut self.random);
        let steps = match is_open {
            true => vec![Step::plain("BEGIN READ ONLY"), draw(), draw(), Step::plain("COMMIT")],
            false => vec![draw()],
        };
        self.begin(None);
        if steps.into_iter().try_for_each(|step| self.require(step)).is_none() {
            self.abandon();
        }
    }
}
