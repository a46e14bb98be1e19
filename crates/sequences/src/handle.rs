//! What every member does: it asks the master, and asks again in each new term until it has an answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use conclave_masters::{Kind, Masters, Mastership, Service, Term};
use conclave_runtime::Bug;
use conclave_transaction::{Database, TreeId};
use conclave_types::{HashMap, Member};
use parking_lot::RwLock;
use tokio::sync::oneshot;

use crate::master::{Master, Stage};
use crate::protocol::{Action, Answer, Message, Request, Setting};
use crate::{Block, Definition, Error, Place, Result, Version};

const PAUSE_LENGTH_MAX: Duration = Duration::from_secs(3);

/// One incarnation's handle on all sequences. Cheap to clone.
#[derive(Clone)]
pub struct Sequences(Arc<Local>);

pub(crate) struct Local {
    pub database: Database,
    pub masters: Masters<Self>,
    entries: RwLock<HashMap<TreeId, Entry>>,
    /// The sequences that this member serves. It changes only under `entries`, and draws read it without a lock.
    served: ArcSwap<HashMap<TreeId, Arc<Master>>>,
    last_number: AtomicU64,
}

/// A sequence that has a master, or is about to get one.
#[derive(Default)]
struct Entry {
    mastership: Mastership,
    unanswered: BTreeMap<u64, Unanswered>,
    /// Only a planted bug keeps any values.
    stock: Option<Block>,
    /// The master remembers only an instance's last setting, so it makes one at a time.
    setter: Arc<tokio::sync::Mutex<()>>,
}

struct Unanswered {
    request: Request,
    /// It has been sent to a master that did not answer, and may have carried it out.
    is_in_doubt: bool,
    answer: oneshot::Sender<Result<Answer>>,
}

/// Lets a transaction draw from a sequence and then set it, with no draw of others in between. It begins
/// with the draw or a look, and ends with the setting, with its time, or when this is dropped. No value rests on it.
pub struct Pause {
    sequences: Sequences,
    definition: Definition,
    name: u64,
    length: Duration,
}

impl Drop for Pause {
    fn drop(&mut self) {
        let (local, definition) = (&self.sequences.0, self.definition);
        if let Mastership { term, master: Some(master) } = local.masters.of(definition.tree) {
            let request = Request::new(&definition, Some(self), Action::Resume);
            let message = Message::Request(local.next_number(), request);
            local.masters.send(master, definition.tree, term, message);
        }
    }
}

impl Request {
    fn new(definition: &Definition, pause: Option<&Pause>, action: Action) -> Self {
        Self { definition: *definition, pause: pause.map(|it| (it.name, it.length)), action }
    }
}

impl Sequences {
    /// Once for each database. Its tasks run in the database's scope.
    pub fn start(database: &Database) -> Self {
        Self(Masters::start(database, |masters| Local {
            database: database.clone(),
            masters,
            entries: RwLock::default(),
            served: ArcSwap::default(),
            last_number: AtomicU64::new(0),
        }))
    }

    /// Whether a draw is likely to need no message.
    pub fn is_mastered_here(&self, tree: TreeId) -> bool {
        self.0.served.load().contains_key(&tree)
    }

    /// Draws one value, if that needs no waiting.
    pub fn try_draw(&self, definition: &Definition) -> Option<Block> {
        match self.0.try_answer(&Request::new(definition, None, Action::Draw { count: 1 }))? {
            Ok(Answer::Drawn(block)) => Some(block),
            _ => None,
        }
    }

    /// Draws at least one value, and at most `count`.
    pub async fn draw(
        &self,
        definition: &Definition,
        count: u64,
        pause: Option<&Pause>,
    ) -> Result<Block> {
        if pause.is_none() && self.0.database.runtime().planted(Bug("DrawsAreAlwaysCached")) {
            return self.draw_from_stock(definition, count).await;
        }
        self.fetch(definition, count, pause).await
    }

    async fn draw_from_stock(&self, definition: &Definition, count: u64) -> Result<Block> {
        let swap = |new| {
            std::mem::replace(
                &mut self.0.entries.write().entry(definition.tree).or_default().stock,
                new,
            )
        };
        let mut block = match swap(None).filter(|block| block.left > 0) {
            Some(block) => block,
            None => self.fetch(&Definition { cache: 8, ..*definition }, count.max(8), None).await?,
        };
        let taken = block.take(count);
        swap(Some(block));
        Ok(taken)
    }

    async fn fetch(
        &self,
        definition: &Definition,
        count: u64,
        pause: Option<&Pause>,
    ) -> Result<Block> {
        match self.0.ask(Request::new(definition, pause, Action::Draw { count })).await? {
            Answer::Drawn(block) => Ok(block),
            _ => unreachable!("a draw gets a block"),
        }
    }

    /// An instance of an earlier release empties its cache when this changes.
    pub fn term(&self, tree: TreeId) -> Term {
        self.0.masters.of(tree).term
    }

    /// Where the sequence stands, and its version, which this look ends.
    pub async fn look(
        &self,
        definition: &Definition,
        pause: Option<&Pause>,
    ) -> Result<(Place, Version)> {
        if !self.0.database.is_primary() {
            return Ok((Place::in_copy(&self.0.database, definition).await?, Version::default()));
        }
        match self.0.ask(Request::new(definition, pause, Action::Look)).await? {
            Answer::Seen(place, version) => Ok((place, version)),
            _ => unreachable!("a look gets a place"),
        }
    }

    /// Gives back what is left of `block`, which may be nothing, and returns the sequence's version. That
    /// is absent, and the values are skipped, if anybody has used the sequence since the block was drawn.
    pub async fn give_back(
        &self,
        definition: &Definition,
        block: Block,
        pause: Option<&Pause>,
    ) -> Result<Option<Version>> {
        match self.0.ask(Request::new(definition, pause, Action::GiveBack(block))).await? {
            Answer::Done(version) => Ok(Some(version)),
            _ => Ok(None),
        }
    }

    /// Durably has everybody go on from `place`. Returns false, and does not, if the value `unless_given`
    /// has been given to anybody.
    pub async fn set(
        &self,
        definition: &Definition,
        place: Place,
        unless_given: Option<i128>,
        pause: Option<&Pause>,
    ) -> Result<bool> {
        let setter = self.0.entries.write().entry(definition.tree).or_default().setter.clone();
        let _alone = setter.lock().await;
        let setting = Setting { place, unless_given, number: self.0.database.runtime().random() };
        let answer = self.0.ask(Request::new(definition, pause, Action::Set(setting))).await?;
        Ok(matches!(answer, Answer::Done(_)))
    }

    /// A pause that has yet to begin.
    pub fn pause(&self, definition: &Definition, length: Duration) -> Pause {
        let (name, length) = (self.0.database.runtime().random(), length.min(PAUSE_LENGTH_MAX));
        Pause { sequences: self.clone(), definition: *definition, name, length }
    }

    /// For an instance that is about to leave: gives up the sequences of which that would skip values.
    pub async fn store_exact_places(&self) {
        let served = self.0.served.load_full();
        let masters = Vec::from_iter(served.iter().filter(|(_, master)| master.has_headroom()));
        masters.iter().for_each(|(tree, master)| self.0.masters.vacate(**tree, master.term));
        for (_, master) in masters {
            master.stage.wait_until(|&stage| stage == Stage::Deposed).await;
        }
    }
}

impl Local {
    fn next_number(&self) -> u64 {
        self.last_number.fetch_add(1, Ordering::Relaxed)
    }

    fn change_served<T>(&self, change: impl FnOnce(&mut HashMap<TreeId, Arc<Master>>) -> T) {
        let mut served = HashMap::clone(&self.served.load());
        change(&mut served);
        self.served.store(Arc::new(served));
    }

    fn try_answer(&self, request: &Request) -> Option<Result<Answer>> {
        let served = self.served.load();
        let master = served.get(&request.definition.tree)?;
        master.try_answer(self.database.me(), request)
    }

    async fn ask(&self, request: Request) -> Result<Answer> {
        if let Some(answer) = self.try_answer(&request) {
            return answer;
        }
        let (tree, number) = (request.definition.tree, self.next_number());
        self.masters.find(tree, self.database.me()).await?;
        let (answer, answered) = oneshot::channel();
        {
            let mut entries = self.entries.write();
            let entry = entries.entry(tree).or_default();
            entry.unanswered.insert(number, Unanswered { request, is_in_doubt: false, answer });
            self.send(entry.mastership, number, request);
        }
        scopeguard::defer! {
            self.entries.write().get_mut(&tree).and_then(|entry| entry.unanswered.remove(&number));
        }
        let limit = self.database.settings().blocked_limit;
        match self.database.runtime().timeout(limit, answered).await {
            Ok(Ok(answer)) => answer,
            _ if matches!(request.action, Action::Set(_)) => Err(Error::Unknown),
            _ => Err(Error::Unavailable),
        }
    }

    fn send(&self, Mastership { term, master }: Mastership, number: u64, request: Request) {
        let tree = request.definition.tree;
        match master {
            Some(master) => {
                self.masters.send(master, tree, term, Message::Request(number, request))
            }
            None => self.masters.seek(tree, self.database.me()),
        }
    }
}

impl Service for Local {
    type Domain = TreeId;
    type Report = ();
    type Message = Message;

    const KIND: Kind = Kind::Sequences;

    fn adopt(&self, tree: TreeId, new: Mastership) {
        let mut entries = self.entries.write();
        let entry = entries.entry(tree).or_default();
        if let Some(master) = self.served.load().get(&tree) {
            master.stop(Stage::Deposed);
            self.change_served(|served| served.remove(&tree));
        }
        entry.mastership = new;
        entry.stock = None;
        for (&number, unanswered) in &mut entry.unanswered {
            unanswered.is_in_doubt = matches!(unanswered.request.action, Action::Set(_));
            self.send(new, number, unanswered.request);
        }
        let is_unused = entry.unanswered.is_empty() && Arc::strong_count(&entry.setter) == 1;
        if new.master.is_none() && is_unused {
            entries.remove(&tree);
        }
    }

    fn serve(&self, tree: TreeId, term: Term, _: Vec<(Member, ())>) {
        let _entries = self.entries.write();
        self.change_served(|served| served.insert(tree, Master::start(self, tree, term)));
    }

    fn receive(&self, from: Member, tree: TreeId, _: Term, message: Message) {
        match message {
            Message::Request(number, request) => {
                let _entries = self.entries.read();
                self.served
                    .load()
                    .get(&tree)
                    .inspect(|master| master.receive(from, number, request));
            }
            Message::Answer(number, answer, reading) => {
                if !self.database.runtime().planted(Bug("DrawsWithoutClock")) {
                    self.database.forest().pages().clock().observe(reading);
                }
                let mut entries = self.entries.write();
                let asker = entries.get_mut(&tree).and_then(|it| it.unanswered.remove(&number));
                let Some(Unanswered { is_in_doubt, answer: asker, .. }) = asker else { return };
                let blame = |error| {
                    if is_in_doubt && error != Error::Dropped { Error::Unknown } else { error }
                };
                // The asker may have given up.
                _ = asker.send(answer.map_err(blame));
            }
        }
    }

    fn heir(&self, sequence: TreeId) -> Member {
        self.database.home_to_be(sequence)
    }

    async fn resign(self: Arc<Self>, domains: Vec<(TreeId, Term)>) {
        let master_of = |&(tree, term): &(TreeId, Term)| {
            self.served.load().get(&tree).filter(|it| it.term == term).cloned()
        };
        let masters = Vec::from_iter(domains.iter().filter_map(master_of));
        masters.iter().for_each(|master| master.stop(Stage::Resigning));
        for master in masters {
            master.stage.wait_until(|&stage| stage >= Stage::Resigned).await;
        }
    }
}
