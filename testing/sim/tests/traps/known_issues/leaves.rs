//! Each node judges an order to leave by its own list of members.

use cartwheel_sim::{Cluster, add, cart, seconds};

use super::shape;

#[test]
#[should_panic = "both leaves were taken, and reads have stopped"]
fn two_leaves_at_once_of_three_nodes_stop_no_reads() {
    let shown = |seconds_between| {
        let (key, mut cluster) = (cart("ada"), Cluster::settled(shape(1), 0));
        cluster.save(0, &key, add("mug", 1));
        assert!(cluster.leave(1, 1));
        cluster.run_for(seconds(seconds_between));
        cluster.leave(2, 2);
        cluster.run_for(seconds(60));
        cluster.shows(0, &key)
    };
    assert_eq!(shown(5), "1 mug");
    assert_eq!(
        shown(0),
        "1 mug",
        "both leaves were taken, and reads have stopped"
    );
}
