//! A workload of transactions on several pages each, and an oracle for what they may see.
//!
//! Every change folds its transaction's number into a hash on the page, so a page's state names its
//! whole history. The oracle knows each state's parent, and which states clients have been told of.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_pages::{BODY_SIZE, Body, Error, Lsn, Mode, PageId, Pages, Version, record_size};
use conclave_types::{HashMap, HashSet};
use parking_lot::Mutex;

/// A page's hash, the generation and clock reading of its last change, and then scribbles.
const FIELD_BYTES: usize = 24;

fn field(bytes: &[u8], index: usize) -> u64 {
    u64::from_le_bytes(bytes[8 * index..][..8].try_into().unwrap())
}

/// A change has the same fields, with the transaction's number in place of the hash.
pub fn apply(body: &mut Body, change: &[u8]) {
    let hash =
        (field(body, 0) ^ field(change, 0)).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29);
    body[..FIELD_BYTES].copy_from_slice(&change[..FIELD_BYTES]);
    body[..8].copy_from_slice(&hash.to_le_bytes());
    body[FIELD_BYTES + hash as usize % (BODY_SIZE - FIELD_BYTES)] ^= hash as u8;
}

/// A page at one version. The digest covers its whole body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State {
    page: PageId,
    version: Version,
    digest: u64,
}

impl State {
    fn of(page: PageId, version: Version, body: &Body) -> Self {
        let words = body.chunks_exact(8).map(|word| field(word, 0));
        Self {
            page,
            version,
            digest: words.fold(0, |sum, word| sum.wrapping_mul(31).wrapping_add(word)),
        }
    }
}

#[derive(Default)]
struct History {
    /// For each state that was ever made, durable or not: its parent, and its transaction.
    parents: HashMap<State, (State, u64)>,
    /// How many pages each transaction changed.
    sizes: Vec<usize>,
    /// The states that clients have been told of.
    told: HashMap<PageId, BTreeMap<Version, State>>,
    acknowledged: u64,
    /// A page may get a version by no transaction, with the body that it had.
    allows_rewrites: bool,
}

#[derive(Clone)]
pub struct Workload {
    pub page_count: u64,
    /// The first pages get half of the traffic.
    pub hot_count: u64,
    /// Pages are this far apart, to spread them over the directory.
    pub stride: u64,
    pub change_bytes: usize,
    history: Arc<Mutex<History>>,
}

impl Workload {
    pub fn new(page_count: u64, hot_count: u64, stride: u64, change_bytes: usize) -> Self {
        let change_bytes = change_bytes.max(FIELD_BYTES);
        Self { page_count, hot_count, stride, change_bytes, history: Arc::default() }
    }

    pub fn page(&self, index: u64) -> PageId {
        PageId(index * self.stride)
    }

    pub fn capacity(&self) -> u64 {
        self.page_count * self.stride
    }

    #[allow(dead_code, reason = "not every test program names a database")]
    pub fn allow_rewrites(&self) {
        self.history.lock().allows_rewrites = true;
    }

    pub fn acknowledged(&self) -> u64 {
        self.history.lock().acknowledged
    }

    /// Does one random piece of work.
    pub async fn step(&self, pages: &Pages) -> Result<(), Error> {
        let random = |limit| pages.runtime().random_in(0..limit);
        let draw =
            || self.page(random(if random(2) == 0 { self.hot_count } else { self.page_count }));
        if random(8) == 0 {
            return self.borrow(pages, draw()).await;
        }
        let mode = || if random(3) == 0 { Mode::Shared } else { Mode::Exclusive };
        let wanted: BTreeMap<_, _> = (0..=random(4)).map(|_| (draw(), mode())).collect();
        self.transact(pages, &wanted.into_iter().collect::<Vec<_>>()).await
    }

    pub async fn borrow(&self, pages: &Pages, page: PageId) -> Result<(), Error> {
        let floor = self.floor(page);
        let copy = pages.borrow(page).await?;
        pages.confirm().await?;
        self.tell(State::of(page, copy.version(), copy.body()), floor);
        Ok(())
    }

    /// Changes the pages that are wanted exclusively, and reads the others. They must be in order.
    pub async fn transact(&self, pages: &Pages, wanted: &[(PageId, Mode)]) -> Result<(), Error> {
        let floors: Vec<Version> = wanted.iter().map(|&(page, _)| self.floor(page)).collect();
        let mut claim = pages.claim(pages.age_now());
        let bytes = record_size(wanted.len(), wanted.len() * self.change_bytes);
        let mut reservation = Some(pages.reserve(bytes).await?);
        if pages.runtime().random_in(0..4) == 0 {
            claim.acquire(&wanted[..1]).await?;
        }
        let (states, position) = loop {
            claim.acquire(wanted).await?;
            if let Some(done) = self.commit(pages, wanted, &mut reservation) {
                break done;
            }
        };
        drop((claim, reservation));
        pages.durable(position).await?;
        pages.confirm().await?;
        states.into_iter().zip(floors).for_each(|(state, floor)| self.tell(state, floor));
        self.history.lock().acknowledged += 1;
        Ok(())
    }

    fn commit(
        &self,
        pages: &Pages,
        wanted: &[(PageId, Mode)],
        reservation: &mut Option<conclave_pages::Reservation>,
    ) -> Option<(Vec<State>, Lsn)> {
        let (mut reads, mut writes) = (Vec::new(), Vec::new());
        for &(page, mode) in wanted {
            match mode {
                Mode::Shared => reads.push(pages.read(page)?),
                Mode::Exclusive => writes.push(pages.write(page)?),
            }
        }
        let mut position = reads.iter().map(|latch| latch.logged_at()).max().unwrap_or_default();
        let mut states: Vec<_> =
            reads.iter().map(|it| State::of(it.page(), it.version(), it.body())).collect();
        if !writes.is_empty() {
            let stamp = (pages.membership().view().members_since.0, pages.clock().tick());
            let number = {
                let sizes = &mut self.history.lock().sizes;
                sizes.push(writes.len());
                sizes.len() as u64
            };
            let mut change = [number, stamp.0, stamp.1].map(u64::to_le_bytes).concat();
            change.resize(self.change_bytes, 0);
            let mut record = pages.record(reservation.take().unwrap());
            for latch in &mut writes {
                let last = (field(latch.body(), 1), field(latch.body(), 2));
                assert!(
                    last.0 != stamp.0 || last.1 < stamp.1,
                    "the clock went back on page {}",
                    latch.page()
                );
                let before = State::of(latch.page(), latch.version(), latch.body());
                record.change(latch, &change);
                let after = State::of(latch.page(), latch.version(), latch.body());
                self.history.lock().parents.insert(after, (before, number));
                states.push(after);
            }
            position = record.commit(&mut writes);
        }
        states.sort_by_key(|state| state.page);
        Some((states, position))
    }

    /// The newest version that any client has been told of.
    fn floor(&self, page: PageId) -> Version {
        let history = self.history.lock();
        let newest = history.told.get(&page).and_then(BTreeMap::last_key_value);
        newest.map_or(Version(0), |(&version, _)| version)
    }

    fn tell(&self, state: State, floor: Version) {
        assert!(state.version >= floor, "a stale answer: {state:?} after version {floor}");
        let mut history = self.history.lock();
        let told =
            history.told.entry(state.page).or_default().entry(state.version).or_insert(state);
        assert_eq!(*told, state, "clients were told of two histories");
    }

    /// Reads every page, which nothing may be changing, and checks that all that clients were told
    /// of is in its history, and that each transaction is in all of its pages' histories or none.
    pub async fn verify(&self, pages: &Pages) {
        let mut surviving: HashMap<u64, usize> = HashMap::default();
        for page in (0..self.page_count).map(|index| self.page(index)) {
            let copy = pages.borrow(page).await.unwrap();
            let history = self.history.lock();
            let mut state = State::of(page, copy.version(), copy.body());
            let mut line: HashSet<State> = [state].into_iter().collect();
            while state.version > Version(0) {
                if history.allows_rewrites && !history.parents.contains_key(&state) {
                    state.version.0 -= 1;
                    line.insert(state);
                    continue;
                }
                let &(parent, transaction) =
                    history.parents.get(&state).expect("nobody made this state");
                *surviving.entry(transaction).or_default() += 1;
                line.insert(parent);
                state = parent;
            }
            assert_eq!(state.digest, 0, "page {page} did not begin blank");
            for told in history.told.get(&page).into_iter().flat_map(BTreeMap::values) {
                assert!(line.contains(told), "{told:?} was lost");
            }
        }
        let history = self.history.lock();
        for (transaction, count) in surviving {
            assert_eq!(
                count,
                history.sizes[transaction as usize - 1],
                "transaction {transaction} is torn"
            );
        }
    }
}
