//! Builds of two releases.

use cartwheel_transport::WireVersion;

use crate::network::pair;

#[tokio::test]
async fn a_node_that_comes_to_need_a_later_version_keeps_only_the_links_that_have_it() {
    let between = WireVersion {
        own: 2,
        oldest_peer: 1,
    };
    for (theirs, links_left) in [(between, 1), (WireVersion::only(1), 0)] {
        let (mut a, mut b) = pair().await;
        a.peers.set_wire(between);
        b.peers.set_wire(theirs);
        a.reaches(&mut b).await;
        a.peers.set_wire(WireVersion::only(2));
        assert_eq!(a.control().links_up(), links_left);

        b.peers.set_wire(between);
        a.reaches(&mut b).await;
    }
}
