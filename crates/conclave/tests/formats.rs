//! Disks that hold a format from the future are refused, with the reason, and left as they are.
//! The epoch record, the storage metadata and the catalog have such tests in their own crates.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use conclave_testbed::{Options, Process, Testbed};
use conclave_types::BLOCK_SIZE;

const PROGRAM: &str = env!("CARGO_BIN_EXE_conclave");
const FUTURE: u8 = 99;

/// A block of one of the disks.
struct Block {
    path: PathBuf,
    offset: u64,
    bytes: Vec<u8>,
}

impl Block {
    fn write(&self, bytes: &[u8]) {
        let file = File::options().write(true).open(&self.path).unwrap();
        file.write_all_at(bytes, self.offset).unwrap();
        file.sync_all().unwrap();
    }

    fn read(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.bytes.len()];
        File::open(&self.path).unwrap().read_exact_at(&mut bytes, self.offset).unwrap();
        bytes
    }
}

fn is_directory(block: &[u8]) -> bool {
    block[4..8] == [b'D', 6, 1, 0]
}

/// Changes what follows a checksum, and that by the difference, which does not depend on its salt.
fn forge(unit: &mut [u8], change: impl Fn(&mut [u8])) {
    let salted = u32::from_le_bytes(*unit.first_chunk().unwrap()) ^ crc32c::crc32c(&unit[4..]);
    change(unit);
    let checksum = salted ^ crc32c::crc32c(&unit[4..]);
    unit[..4].copy_from_slice(&checksum.to_le_bytes());
}

/// The pages, and the directories of the first log, that are `wanted`.
fn find(cluster: &Testbed, wanted: impl Fn(&[u8]) -> bool) -> Vec<Block> {
    let mut found = Vec::new();
    for path in (1..=3).map(|disk| cluster.disk_path(disk)) {
        for (number, bytes) in std::fs::read(&path).unwrap().chunks(BLOCK_SIZE).enumerate() {
            let is_page = || bytes[..4] == crc32c::crc32c(&bytes[4..]).to_le_bytes();
            if wanted(bytes) && (is_directory(bytes) || is_page()) {
                let offset = (number * BLOCK_SIZE) as u64;
                found.push(Block { path: path.clone(), offset, bytes: bytes.to_vec() });
            }
        }
    }
    assert!(found.len() >= 2, "every block has a mirror");
    found
}

/// Puts a future version at `place` in each of the blocks, and then puts them back.
fn assert_instance_refuses(cluster: &Testbed, blocks: &[Block], place: usize, complaint: &str) {
    let forged = |block: &Block| {
        let mut bytes = block.bytes.clone();
        // Each sector of a log has its own checksum.
        let unit = if is_directory(&bytes) { 512 } else { BLOCK_SIZE };
        bytes.chunks_mut(unit).for_each(|unit| forge(unit, |unit| unit[place] = FUTURE));
        bytes
    };
    blocks.iter().for_each(|block| block.write(&forged(block)));
    assert_refused(cluster, ["instance", "1"], complaint);
    for block in blocks {
        assert!(block.read() == forged(block), "a block of an unknown format was overwritten");
        block.write(&block.bytes);
    }
}

fn assert_refused(cluster: &Testbed, command: [&str; 2], complaint: &str) {
    let log = tempfile::NamedTempFile::new().unwrap();
    let mut child = cluster.command(command).stderr(log.reopen().unwrap()).spawn().unwrap();
    let mut child = scopeguard::guard(&mut child, |child| drop(child.kill()));
    let status = cluster.await_until("it gives up", || child.try_wait().unwrap());
    let log = std::fs::read_to_string(log.path()).unwrap();
    assert!(!status.success() && log.contains(complaint), "{status}: {log}");
}

#[test]
fn unknown_formats_are_refused() {
    let (disk_size, redo) = (128 << 20, 4 << 20);
    let options = Options { instances: 1, disks: 3, disk_size, redo, ..Options::default() };
    let cluster = Testbed::start(PROGRAM, options);
    let psql = |text| cluster.client("psql", 1).args(["-Atc", text]).output().unwrap().stdout;
    psql("CREATE TABLE t (n int); INSERT INTO t VALUES (42)");
    assert!(cluster.terminate(Process::Instance(1)).success());

    let directories = find(&cluster, |block| block[4] == b'D');
    assert_instance_refuses(&cluster, &directories, 5, "redo log of node 1 has format 99");
    let first_pages =
        find(&cluster, |block| block[4] == 1 && block[8..16] == [0; 8] && block[16..24] != [0; 8]);
    assert_instance_refuses(&cluster, &first_pages, 4, "page 0 has format 99");
    assert_instance_refuses(&cluster, &first_pages, 25, "the trees have format 99");

    cluster.kill(Process::Disk(1));
    let mut header = Block { path: cluster.disk_path(1), offset: 0, bytes: vec![0; 256 << 10] };
    header.bytes = header.read();
    let mut forged = header.bytes.clone();
    forged[12] = FUTURE;
    let length = u32::from_le_bytes(forged[24..28].try_into().unwrap()) as usize;
    let checksum = crc32c::crc32c(&forged[12..28 + length]);
    forged[8..12].copy_from_slice(&checksum.to_le_bytes());
    header.write(&forged);
    assert_refused(&cluster, ["disk", "1"], "format version 99");
    header.write(&header.bytes);

    cluster.restart_everything();
    assert_eq!(psql("SELECT n FROM t"), b"42\n");

    // A recovery overwrites a page that has no sound copy, and must not take these for such.
    psql("UPDATE t SET n = 43");
    cluster.kill(Process::Instance(1));
    // Those from 256 on belong to tables, so that nothing but the recovery reads them.
    let pages = find(&cluster, |block| block[4] == 1 && block[9] != 0);
    assert_instance_refuses(&cluster, &pages, 4, "has format 99");
    cluster.restart_everything();
    assert_eq!(psql("SELECT n FROM t"), b"43\n");
}

/// The catalog's format begins a value of 13 bytes, whose key is one zero.
fn forge_catalog(bytes: &mut [u8]) {
    while let Some(cell) = bytes.windows(4).position(|it| it == [1, 13, 0, 8]) {
        bytes[cell + 3] = FUTURE;
    }
}

fn forge_catalog_in_backup(directory: &Path) {
    for file in std::fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = file.file_name().into_string().unwrap();
        let Some(salt) = name.strip_prefix("pages-") else { continue };
        let salt = u64::from_str_radix(salt, 16).unwrap();
        let (mut bytes, mut offset) = (std::fs::read(file.path()).unwrap(), 0);
        while let Some((header, rest)) = bytes[offset..].split_first_chunk_mut::<8>() {
            let frame = &mut rest[..u64::from_le_bytes(*header) as u32 as usize];
            forge_catalog(frame);
            let place = crc32c::crc32c([salt, offset as u64].map(u64::to_le_bytes).as_flattened());
            header[4..].copy_from_slice(&crc32c::crc32c_append(place, frame).to_le_bytes());
            offset += header.len() + frame.len();
        }
        std::fs::write(file.path(), bytes).unwrap();
    }
}

#[test]
fn a_catalog_that_cannot_be_read_is_neither_ready_nor_a_good_backup() {
    let (disk_size, redo) = (128 << 20, 4 << 20);
    let options = Options { instances: 1, disks: 3, disk_size, redo, ..Options::default() };
    let cluster = Testbed::start(PROGRAM, options.clone());
    cluster.client("psql", 1).args(["-c", "CREATE TABLE t (n int)"]).output().unwrap();
    assert!(cluster.terminate(Process::Instance(1)).success());
    cluster.restart_everything();
    let path = cluster.scratch_path("backup");
    cluster.back_up(&path);
    forge_catalog_in_backup(&path);
    assert!(cluster.terminate(Process::Instance(1)).success());
    // The root tree is in page 3.
    for block in find(&cluster, |block| block[4] == 1 && block[8..16] == 3u64.to_le_bytes()) {
        let mut bytes = block.bytes.clone();
        forge(&mut bytes, forge_catalog);
        block.write(&bytes);
    }
    cluster.launch(Process::Instance(1));
    cluster.await_all_serving();
    let (status, complaint) = (cluster.succeed(["status"]), "the catalog has format 99");
    assert!(status.contains("Damaged") && status.contains(complaint), "{status}");
    let readiness = cluster.get(Process::Instance(1), "/ready").unwrap();
    assert_eq!(readiness, (503, "cannot read the catalog\n".into()));
    let backup = cluster.run(["backup", cluster.scratch_path("later").to_str().unwrap()], &[]);
    assert!(!backup.status.success(), "a backup that cannot be restored succeeds");
    assert!(String::from_utf8_lossy(&backup.stderr).contains(complaint), "{backup:?}");

    let target = Testbed::new(PROGRAM, options);
    for outcome in [cluster.verify_backup(&path), target.try_restore(&path)] {
        assert!(outcome.as_ref().is_err_and(|why| why.contains(complaint)), "{outcome:?}");
    }
    assert!(target.status().epoch.is_none_or(|epoch| epoch.0 == 0), "the restore has begun");
}
