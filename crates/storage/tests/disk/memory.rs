//! The memory that the tables take.

use bytes::Bytes;
use cartwheel_disk::Disk;
use cartwheel_storage::{Options, Storage};

use crate::fixture::identity;

/// Their filters alone take 2.5 MB.
#[test]
fn indexes_keep_to_their_limit_however_many_keys_there_are() {
    const KEYS: u32 = 2_000_000;
    let dir = tempfile::tempdir().unwrap();
    let options = Options {
        cache_bytes: 256 << 10,
        index_bytes: 512 << 10,
        ..Options::default()
    };
    let storage = Storage::open(dir.path(), identity(), options).unwrap();
    let key = |number: u32| Bytes::copy_from_slice(&number.to_be_bytes());
    let entries = Vec::from_iter((0..KEYS).map(|number| (key(2 * number), key(number))));
    (entries.chunks(500_000)).for_each(|table| storage.import(table).unwrap());

    for number in (0..KEYS).step_by(97) {
        assert_eq!(storage.get(&key(2 * number)).unwrap(), Some(key(number)));
        assert_eq!(storage.get(&key(2 * number + 1)).unwrap(), None);
    }
    let stats = storage.stats();
    assert!(stats.cache_bytes + stats.index_bytes < 1 << 20, "{stats:?}");
}
