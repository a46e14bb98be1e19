//! One instance's part in a pass over the logs.

use std::sync::Arc;

use conclave_cluster::Awaited;
use conclave_mesh::Channel;
use conclave_redo::{Chunk, LogSpan, Records};
use conclave_types::{BLOCK_SIZE, Epoch, HashMap, NodeId, codec};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::cache::entry::{self, Change};
use crate::error::Error;
use crate::page::{PageId, Version};
use crate::peers::message::{Selection, ToRecovery};
use crate::peers::roster::{PARTITION_COUNT, Partition, Roster};
use crate::recovery::Recovery;
use crate::recovery::ahead::latest_first;
use crate::window::Window;

/// Chunks in progress at once: enough to overlap reading, sorting and sending.
const WORKERS_MIN: usize = 4;
const WORKERS_MAX: usize = 16;
/// So much may be on its way over any link.
const WINDOW_BYTES_MIN: usize = 1 << 20;

/// Nothing that matters more is waiting for the link, but behind seconds of queue a member looks cut off.
const QUEUE_MAX: std::time::Duration = std::time::Duration::from_millis(300);

/// The pages whose changes are wanted, and perhaps a few more.
struct Filter {
    partitions: Vec<Wish>,
    /// A bit for each named page. Ids are dense, so their low bits are hash enough.
    named: Vec<u64>,
}

#[derive(Clone)]
enum Wish {
    Nothing,
    Named,
    AllBut(Vec<PageId>),
}

impl Filter {
    fn new(wanted: Vec<(Partition, Selection)>) -> Self {
        let count = |(_, selection): &(Partition, Selection)| match selection {
            Selection::Pages(pages) => pages.len(),
            Selection::AllBut(_) => 0,
        };
        let words = (wanted.iter().map(count).sum::<usize>() / 2).next_power_of_two();
        let mut filter =
            Self { partitions: vec![Wish::Nothing; PARTITION_COUNT], named: vec![0; words] };
        for (partition, selection) in wanted {
            filter.partitions[partition.index()] = match selection {
                Selection::AllBut(owned) => Wish::AllBut(owned),
                Selection::Pages(pages) => {
                    for page in pages {
                        let (word, bit) = filter.bit_of(page);
                        filter.named[word] |= bit;
                    }
                    Wish::Named
                }
            };
        }
        filter
    }

    fn bit_of(&self, page: PageId) -> (usize, u64) {
        ((page.0 / 64) as usize & (self.named.len() - 1), 1 << (page.0 % 64))
    }

    fn wants(&self, partition: Partition, page: PageId) -> bool {
        match &self.partitions[partition.index()] {
            Wish::Nothing => false,
            Wish::AllBut(owned) => owned.binary_search(&page).is_err(),
            Wish::Named => {
                let (word, bit) = self.bit_of(page);
                self.named[word] & bit != 0
            }
        }
    }
}

struct Scan {
    recovery: Arc<Recovery>,
    roster: Arc<Roster>,
    pass: u32,
    /// Who gets all the findings, if not each partition's lock master.
    warm_spare: Option<NodeId>,
    filter: Filter,
    sources: Mutex<Vec<Source>>,
    /// In blocks.
    window: tokio::sync::Mutex<Window>,
}

/// Some changes that this member is to look through.
enum Source {
    OnDisk(Chunk),
    InMemory(Arc<[u8]>),
}

impl Source {
    fn bytes(&self) -> usize {
        match self {
            Self::OnDisk(chunk) => (chunk.end().0 - chunk.start().0) as usize,
            Self::InMemory(entries) => entries.len(),
        }
    }
}

/// Entries that have yet to be sent, by partition.
struct Findings {
    partitions: Vec<Vec<u8>>,
    bytes: usize,
    /// The latest image of each page that has been found so far. It replaces all before it.
    images: HashMap<PageId, Version>,
}

impl Findings {
    /// Returns how many bytes there are then.
    fn add(&mut self, filter: &Filter, change: Change) -> usize {
        let partition = Partition::of(change.page);
        if filter.wants(partition, change.page)
            && self.images.get(&change.page).is_none_or(|&image| image < change.version)
        {
            if change.is_image {
                self.images.insert(change.page, change.version);
            }
            self.partitions[partition.index()].extend_from_slice(change.encoded);
            self.bytes += change.encoded.len();
        }
        self.bytes
    }
}

impl Scan {
    async fn work(self: Arc<Self>) -> Result<(), Error> {
        let partitions = vec![Vec::new(); PARTITION_COUNT];
        let mut findings = Findings { partitions, bytes: 0, images: HashMap::default() };
        loop {
            let Some(source) = self.sources.lock().pop() else { break };
            let _in_flight = self.admit(source.bytes()).await;
            match source {
                Source::InMemory(entries) => {
                    self.sort(entry::changes(&entries), &mut findings).await
                }
                Source::OnDisk(chunk) => {
                    let Some(records) = self.read(chunk).await? else { continue };
                    self.recovery.context.counters.scanned_bytes.add(records.buffer().len());
                    self.sort(latest_first(&records), &mut findings).await;
                }
            }
            self.recovery.context.recovery.advance(1);
            self.recovery.context.runtime.yield_now().await;
        }
        let _in_flight = self.admit(findings.bytes).await;
        self.deliver(&mut findings).await;
        Ok(())
    }

    async fn admit(&self, bytes: usize) -> OwnedSemaphorePermit {
        let bytes = bytes.min(self.recovery.context.settings.scan_chunk_bytes);
        self.window.lock().await.admit(bytes.div_ceil(BLOCK_SIZE)).await
    }

    async fn sort(&self, mut changes: impl Iterator<Item = Change<'_>>, findings: &mut Findings) {
        let limit = self.recovery.context.settings.scan_chunk_bytes;
        while changes.any(|change| findings.add(&self.filter, change) >= limit) {
            self.deliver(findings).await;
        }
    }

    async fn read(&self, chunk: Chunk) -> Result<Option<Records>, Error> {
        let attempt = || async {
            match self.recovery.redo.read(chunk).await {
                // An earlier generation's checkpoint has just retired the whole log.
                Err(conclave_redo::Error::Cut) if !self.roster.contains(chunk.member()) => Ok(None),
                result => result.map(Some),
            }
        };
        let context = &self.recovery.context;
        context.recovery.during(Awaited::Logs, context.persist(attempt)).await
    }

    /// A delivery is the generation and the pass, and then pairs of a partition and a run of entries.
    async fn deliver(&self, findings: &mut Findings) {
        let heir = |partition| self.warm_spare.or(self.roster.master(partition));
        let deliver_to = |node: NodeId| {
            let mut message = codec::encode(&(self.roster.generation, self.pass));
            let header_length = message.len();
            for partition in Partition::all().filter(|&partition| heir(partition) == Some(node)) {
                let entries = &mut findings.partitions[partition.index()];
                if !entries.is_empty() {
                    conclave_types::codec::append_number(&mut message, partition.0.into());
                    entry::append_bytes(&mut message, entries);
                    entries.clear();
                }
            }
            let (mesh, to) = (&self.recovery.post.mesh, self.roster.member(node));
            let call = (message.len() > header_length)
                .then(|| mesh.call(to, Channel::Recovery, &message))?;
            Some(self.recovery.context.recovery.during(Awaited::Members(vec![node]), call))
        };
        let calls: Vec<_> = self.roster.nodes().iter().filter_map(deliver_to).collect();
        findings.bytes = 0;
        if try_join_all(calls).await.is_err() {
            // A member has gone, so a new generation is about to cancel this pass.
            std::future::pending::<()>().await;
        }
    }
}

impl Recovery {
    pub(super) fn scan_workers(&self) -> usize {
        (2 * self.context.runtime.parallelism()).clamp(WORKERS_MIN, WORKERS_MAX)
    }

    /// Returns once every member has read its part of `logs`, and delivered what is `wanted`.
    pub(super) async fn scan(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        pass: u32,
        wanted: Vec<(Partition, Selection)>,
        logs: &[LogSpan],
        warm_spare: Option<NodeId>,
    ) -> Result<(), Error> {
        // Each log is dealt out by itself, since members may differ on whether one is retired.
        let chunks = logs.iter().flat_map(|&log| self.share_of(log, &roster.members));
        let source = |chunk| {
            let changes = self.changes_read_ahead(chunk);
            let changes = changes.inspect(|_| {
                self.context.runtime.probe("pages: a recovery used what was read ahead")
            });
            changes.map_or(Source::OnDisk(chunk), Source::InMemory)
        };
        let (mut sources, filter) = (Vec::from_iter(chunks.map(source)), Filter::new(wanted));
        let images = self.locks.past_images(|page| filter.wants(Partition::of(page), page));
        sources.push(Source::InMemory(images.into()));
        let (recovery, sources) = (self.clone(), Mutex::new(sources));
        let least =
            self.context.settings.scan_chunk_bytes.max(WINDOW_BYTES_MIN).div_ceil(BLOCK_SIZE);
        let window =
            Window::new(&self.context.runtime, least..=least * self.scan_workers(), QUEUE_MAX)
                .into();
        let scan = Arc::new(Scan {
            recovery,
            roster: roster.clone(),
            pass,
            warm_spare,
            filter,
            sources,
            window,
        });
        let start = |_| self.context.runtime.spawn_owned(scan.clone().work());
        let workers: Vec<_> = (0..self.scan_workers()).map(start).collect();
        for worker in workers {
            worker.await.map_err(|_| Error::Evicted)??;
        }

        self.tell_all(roster, ToRecovery::Scanned { pass });
        self.await_all(roster, |inbox| inbox.passes[&pass].scanned).await;
        Ok(())
    }

    pub fn receive_findings(&self, message: &[u8]) {
        let ((generation, pass), mut rest): ((Epoch, u32), _) =
            codec::decode_prefix(message).expect("members speak one version of the protocol");
        let mut runs = Vec::new();
        while !rest.is_empty() {
            let partition = Partition(entry::take_number(&mut rest) as u16);
            runs.push((partition, entry::take_bytes(&mut rest).to_vec()));
        }
        self.inbox.update(|inbox| {
            if inbox.generation == generation {
                let found = &mut inbox.pass(pass).found;
                runs.into_iter()
                    .for_each(|(partition, run)| found.entry(partition).or_default().push(run));
            }
        });
    }
}
