//! Large clusters that have clients before they have voters.

use cartwheel_checker::{Read, Request};
use cartwheel_sim::{Cluster, Shape, add, cart, seconds};

#[test]
fn reads_ask_only_owners_until_a_large_new_cluster_has_a_voter() {
    let shape = Shape {
        nodes_per_dc: 12,
        partitions: 256,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::new(shape, 0));
    cluster.hold(|item| item.is_background());
    cluster.run_for(seconds(4));
    let (owners, strangers) = (cluster.owners(&key), cluster.strangers(&key));
    let cuts = cluster.isolate(&strangers[..2]);
    cluster.save(strangers[0], &key, add("mug", 1));
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    cluster.run_for(seconds(4));

    let detours = cluster.count_if_any(move |it| it.asks_for_read() && !owners.contains(&it.to));
    let read = cluster.submit(strangers[2], &key, Request::Read(Read::default()));
    cluster.wait(read);
    assert_eq!((&*cluster.says(read), detours.get()), ("refused", 0));

    cluster.release();
    cluster.settle();
    assert_eq!(cluster.shows(strangers[2], &key), "1 mug");
}
