//! Which files stay where they are, and where the new ones go. Nothing is written here.

use std::collections::BTreeMap;

use conclave_cluster::View;
use conclave_instance::config::Config;
use conclave_pages::{SHEET_PAGES, WITNESS_FILE, WITNESS_OPTIONS};
use conclave_redo::RingImport;
use conclave_storage::{Import, Options};
use conclave_types::{DiskId, NodeId};

use super::Result;
use super::catalog::{BlockFormat, File, Kind};
use super::io::BLOCK;
use super::logs::{self, Log};
use super::metadata::OldGroup;
use super::registers::{Contents, Register};
use super::rings::Ring;

pub struct Plan<'a> {
    pub import: Import,
    pub registers: Vec<Register<'a>>,
    pub rings: Vec<Ring<'a>>,
}

impl<'a> Plan<'a> {
    pub fn make(
        old: &'a OldGroup,
        logs: Vec<(logs::Ring<'a>, Vec<Log>)>,
        view: &View,
        config: &Config,
    ) -> Result<Self> {
        let capacities = view.disks.iter().map(|(&id, disk)| (id, disk.capacity)).collect();
        let voters: Vec<DiskId> =
            view.vote_slots().iter().map(|vote_slot| vote_slot.disk).collect();
        let mut import = Import::new(old.extent_size, old.salt, capacities, voters, view.epoch);
        let dropped = old.catalog.files().filter(|file| options_to_keep(file).is_none());
        for extents in dropped.map(|file| &file.extents).chain([&old.metadata]) {
            extents.runs().for_each(|(disk, extents)| import.reserve(disk, extents));
        }
        for file in old.catalog.files() {
            if let Some(options) = options_to_keep(file) {
                import.keep(&file.name, options, file.size, file.extents.stripes())?;
            }
        }
        let registers = place_registers(old, &mut import)?;
        let mut unmade = BTreeMap::from_iter(config.instances.iter().map(|it| (it.id, it.redo.0)));
        let mut rings = Vec::new();
        for (old, logs) in logs {
            let (node, lengths) = (NodeId(old.node), logs.iter().map(|log| log.bytes));
            let (name, size) = RingImport::file(node, unmade.remove(&node).unwrap_or(0), lengths);
            rings.push(Ring { old, logs, new: import.create(&name, Options::ring(), size)? });
        }
        // Any other instance makes its ring when it first starts. If none could, no disk could be added either.
        let extents = unmade.values().map(|bytes| bytes.div_ceil(old.extent_size));
        import.require_room(view, extents.sum())?;
        Ok(Self { import, registers, rings })
    }
}

/// `None` for logs, marks and checksums.
fn options_to_keep(file: &File) -> Option<Options> {
    let options = match (file.options.kind, file.options.format) {
        (_, BlockFormat::Log { .. } | BlockFormat::SparseLog { .. }) => return None,
        _ if file.options.vouches => return None,
        (Kind::Plain, _) => Options::plain(),
        (Kind::Database, BlockFormat::Opaque) => Options::database(),
        (Kind::Database, BlockFormat::Versioned { tag }) => {
            Options::database_of(conclave_storage::BlockFormat::Versioned { tag })
        }
        (Kind::Database, BlockFormat::WriteOnce { seed }) => {
            Options::database_of(conclave_storage::BlockFormat::WriteOnce { seed })
        }
    };
    Some(Options { copies: file.options.copies, ..options })
}

fn place_registers<'a>(old: &'a OldGroup, import: &mut Import) -> Result<Vec<Register<'a>>> {
    let pages = old.catalog.named("db/pages")?.size / BLOCK;
    let size = (pages.div_ceil(SHEET_PAGES) * BLOCK).next_multiple_of(old.extent_size);
    let mut registers = vec![Register {
        contents: Contents::Marks,
        old: old.catalog.named("db/witness")?,
        new: import.create(WITNESS_FILE, WITNESS_OPTIONS, size)?,
        entries: pages,
    }];
    for plain in old.catalog.files().filter(|file| file.options.kind == Kind::Plain) {
        registers.push(Register {
            contents: Contents::Checksums,
            old: old.catalog.sums_of(plain)?,
            new: import.sums_of(&plain.name)?,
            entries: plain.size.div_ceil(BLOCK),
        });
    }
    Ok(registers)
}
