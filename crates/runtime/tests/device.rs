//! A real file as a device, through its main queue and through the separate one, which does without
//! io_uring.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;

use bytes::Bytes;
use conclave_runtime::{Durability, Runtime};
use conclave_types::BLOCK_SIZE;
use futures::future::try_join_all;

const BLOCK: u64 = BLOCK_SIZE as u64;

fn block(number: u64) -> Bytes {
    number.to_le_bytes().repeat(BLOCK_SIZE / 8).into()
}

#[test]
fn more_writes_than_the_ring_holds_all_land() {
    let directory = tempfile::tempdir().unwrap();
    Runtime::run(2, async |runtime| {
        let main =
            runtime.open_device(&directory.path().join("disk"), Some(1 << 24)).await.unwrap();
        let separate = main.separate_queue().unwrap();
        for (round, writer, reader) in [(1, &main, &separate), (2, &separate, &main)] {
            let durability =
                |n| if n % 100 == 0 { Durability::Durable } else { Durability::Volatile };
            let writes = (0..600).map(|n| writer.write(n * BLOCK, block(n * round), durability(n)));
            try_join_all(writes).await.unwrap();
            writer.flush().await.unwrap();
            let read = try_join_all((0..600).map(|n| reader.read(n * BLOCK, BLOCK_SIZE))).await;
            assert!(read.unwrap().into_iter().eq((0..600).map(|n| block(n * round))));
            for (offset, length) in [(1, BLOCK_SIZE), (0, 1), (1 << 24, BLOCK_SIZE)] {
                let refusal = reader.read(offset, length).await.unwrap_err();
                assert_eq!(refusal.kind(), ErrorKind::InvalidInput);
            }
        }
    })
    .unwrap();
}

#[test]
fn twelve_terabytes_are_zeroed_without_being_written() {
    const SIZE: u64 = 12 << 40;
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("disk");
    Runtime::run(1, async |runtime| {
        let device = runtime.open_device(&path, Some(SIZE)).await.unwrap();
        for offset in [0, SIZE / 2, SIZE - BLOCK] {
            device.write(offset, block(1), Durability::Durable).await.unwrap();
        }
        assert!(device.holds_data(SIZE / 4, SIZE / 2).await.unwrap());
        device.zero(BLOCK, SIZE - 2 * BLOCK).await.unwrap();
        assert!(!device.holds_data(SIZE / 4, SIZE / 2).await.unwrap());
        for (offset, number) in [(0, 1), (SIZE / 2, 0), (SIZE - BLOCK, 1)] {
            assert_eq!(device.read(offset, BLOCK_SIZE).await.unwrap(), block(number));
        }
    })
    .unwrap();
    assert!(path.metadata().unwrap().blocks() < 1 << 16);
}

#[test]
fn a_device_has_one_user_at_a_time() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("disk");
    Runtime::run(1, async |runtime| {
        let refusal = async |size| runtime.open_device(&path, size).await.err().map(|it| it.kind());
        assert_eq!(refusal(None).await, Some(ErrorKind::NotFound));
        let first = runtime.open_device(&path, Some(1 << 20)).await.unwrap();
        assert_eq!(refusal(None).await, Some(ErrorKind::ResourceBusy));
        drop(first);
        assert_eq!(runtime.open_device(&path, Some(1 << 30)).await.unwrap().size(), 1 << 20);
    })
    .unwrap();
}

#[test]
fn no_file_is_made_in_the_place_of_a_missing_device() {
    let directory = tempfile::tempdir().unwrap();
    let (link, device) = (directory.path().join("link"), directory.path().join("device"));
    std::os::unix::fs::symlink(&device, &link).unwrap();
    Runtime::run(1, async |runtime| {
        for path in [&link, std::path::Path::new("/dev/conclave-has-no-such-device")] {
            let refusal = runtime.open_device(path, Some(1 << 20)).await.err();
            assert_eq!(refusal.map(|it| it.kind()), Some(ErrorKind::NotFound));
        }
        std::fs::write(&device, []).unwrap();
        assert_eq!(runtime.open_device(&link, Some(1 << 20)).await.unwrap().size(), 1 << 20);
    })
    .unwrap();
}
