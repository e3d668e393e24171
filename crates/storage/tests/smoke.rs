use cartwheel_disk::{Batch, Disk, Edit};
use cartwheel_storage::{Identity, Options, Storage};

#[test]
fn a_commit_outlives_a_reopen() {
    let dir = tempfile::tempdir().unwrap();
    let identity = Identity { cluster_id: "shop".into(), node_name: "east-1".into() };
    let storage = Storage::open(dir.path(), identity, Options::default()).unwrap();
    storage.commit(&Batch { edits: vec![Edit::Put { key: "k".into(), value: "v".into() }] }).unwrap();
    storage.reopen().unwrap();
    assert_eq!(storage.get(b"k").unwrap().unwrap(), "v");
}
