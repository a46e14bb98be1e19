//! One instance's part in a pass over the logs.

use std::sync::Arc;

use conclave_mesh::Channel;
use conclave_redo::{Chunk, LogSpan, Records};
use conclave_types::{Epoch, HashMap, NodeId, codec};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::cache::entry;
use crate::error::Error;
use crate::page::{PageId, Version};
use crate::peers::message::{Selection, ToRecovery};
use crate::peers::roster::{PARTITION_COUNT, Partition, Roster};
use crate::recovery::Recovery;

/// Chunks in progress at once: enough to overlap reading, sorting and sending.
const WORKERS_MIN: usize = 4;
const WORKERS_MAX: usize = 8;

/// The pages whose changes are wanted, and perhaps a few more.
struct Filter {
    partitions: Vec<Wish>,
    /// A bit for each named page. Ids are dense, so their low bits are hash enough.
    named: Vec<u64>,
}

#[derive(Clone, Copy)]
enum Wish {
    Nothing,
    Named,
    Everything,
}

impl Filter {
    fn new(wanted: Vec<(Partition, Selection)>) -> Self {
        let count = |(_, selection): &(Partition, Selection)| match selection {
            Selection::Pages(pages) => pages.len(),
            Selection::Everything => 0,
        };
        let words = (wanted.iter().map(count).sum::<usize>() / 2).next_power_of_two();
        let mut filter =
            Self { partitions: vec![Wish::Nothing; PARTITION_COUNT], named: vec![0; words] };
        for (partition, selection) in wanted {
            filter.partitions[partition.index()] = match selection {
                Selection::Everything => Wish::Everything,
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
        match self.partitions[partition.index()] {
            Wish::Nothing => false,
            Wish::Everything => true,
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
    standby: Option<NodeId>,
    filter: Filter,
    chunks: Mutex<Vec<Chunk>>,
}

/// Entries that have yet to be sent, by partition.
struct Findings {
    partitions: Vec<Vec<u8>>,
    bytes: usize,
}

impl Scan {
    async fn work(self: Arc<Self>) -> Result<(), Error> {
        let limit = self.recovery.context.settings.scan_chunk_bytes;
        let mut findings = Findings { partitions: vec![Vec::new(); PARTITION_COUNT], bytes: 0 };
        // Reading backwards finds a hot page's last image before the changes that it replaces.
        let mut images: HashMap<PageId, Version> = HashMap::default();
        loop {
            let Some(chunk) = self.chunks.lock().pop() else { break };
            let Some(records) = self.read(chunk).await? else { continue };
            self.recovery.context.counters.scanned_bytes.add(records.buffer().len());
            for change in records.iter().rev().flat_map(|(_, record)| entry::changes(record)) {
                let partition = Partition::of(change.page);
                if !self.filter.wants(partition, change.page)
                    || images.get(&change.page).is_some_and(|&image| image >= change.version)
                {
                    continue;
                }
                if change.is_image {
                    images.insert(change.page, change.version);
                }
                findings.partitions[partition.index()].extend_from_slice(change.encoded);
                findings.bytes += change.encoded.len();
                if findings.bytes >= limit {
                    self.deliver(&mut findings).await;
                }
            }
        }
        self.deliver(&mut findings).await;
        Ok(())
    }

    async fn read(&self, chunk: Chunk) -> Result<Option<Records>, Error> {
        let attempt = || async {
            match self.recovery.redo.read(chunk).await {
                // An earlier generation's checkpoint has just retired the whole log.
                Err(conclave_redo::Error::Cut) if !self.roster.contains(chunk.member()) => Ok(None),
                result => result.map(Some),
            }
        };
        self.recovery.context.persist(attempt).await
    }

    /// A delivery is the generation and the pass, and then pairs of a partition and a run of entries.
    async fn deliver(&self, findings: &mut Findings) {
        let heir = |partition| self.standby.or(self.roster.master(partition));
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
            (message.len() > header_length).then(|| mesh.call(to, Channel::Recovery, &message))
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
        self.context.runtime.parallelism().clamp(WORKERS_MIN, WORKERS_MAX)
    }

    /// Returns once every member has read its part of `logs`, and delivered what is `wanted`.
    pub(super) async fn scan(
        self: &Arc<Self>,
        roster: &Arc<Roster>,
        pass: u32,
        wanted: Vec<(Partition, Selection)>,
        logs: &[LogSpan],
        standby: Option<NodeId>,
    ) -> Result<(), Error> {
        // Each log is dealt out by itself, since members may differ on whether one is retired.
        let reader = |log: &LogSpan, index: usize| {
            roster.members[(index + usize::from(log.member.node.0)) % roster.members.len()]
        };
        let mut chunks = Vec::new();
        for log in logs {
            let all = log.chunks(self.context.settings.scan_chunk_bytes).enumerate();
            let mine = all.filter(|&(index, _)| reader(log, index) == self.context.me);
            chunks.extend(mine.map(|(_, chunk)| chunk));
        }

        let (recovery, filter, chunks) = (self.clone(), Filter::new(wanted), Mutex::new(chunks));
        let scan =
            Arc::new(Scan { recovery, roster: roster.clone(), pass, standby, filter, chunks });
        let start = |_| self.context.runtime.spawn_owned(scan.clone().work());
        let workers: Vec<_> = (0..self.scan_workers()).map(start).collect();
        for worker in workers {
            worker.await.map_err(|_| Error::Evicted)??;
        }

        self.tell_all(roster, ToRecovery::Scanned { pass });
        let everyone = roster.nodes();
        self.await_inbox(|inbox| inbox.passes[&pass].scanned == everyone).await;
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
