//! The two sides of a split must not both retire the other.

use cartwheel_ring::{Step, Verb};
use cartwheel_sim::{Cluster, Shape, add, cart, seconds};

use crate::known_issues::{answer_to, read_strictly, shape};

fn two_datacenters() -> Cluster {
    let (r, w) = cartwheel_protocol::quorums(2, None, None);
    let shape = Shape {
        datacenters: 2,
        r,
        w,
        ..shape(1)
    };
    Cluster::settled(shape, 0)
}

#[test]
fn data_centers_that_retire_each_other_do_not_both_make_quorums() {
    let (key, mut cluster) = (cart("k"), two_datacenters());
    cluster.isolate(&[0]);
    cluster.run_for(seconds(30));
    for (here, there) in [(0, 1), (1, 0)] {
        (cluster.change_datacenters(Verb::Retire, there, here)).unwrap();
    }
    cluster.run_for(seconds(60));
    for side in [0, 1] {
        let answer = answer_to(&mut cluster, side, &key, add("pen", 1));
        assert_eq!(answer, "refused", "one side has made a quorum");
        assert_eq!(read_strictly(&mut cluster, side, &key, 1), "refused");
    }

    // One of the orders is carried out after the heal.
    cluster.heal();
    let is_done = |it: &Cluster| [0, 1].map(|host| it.step_at(host)) == [Step::Done; 2];
    assert!(cluster.run_until(seconds(60), is_done));
    let key = cart("later");
    assert_eq!(answer_to(&mut cluster, 0, &key, add("mug", 1)), "saved");
    assert_eq!(read_strictly(&mut cluster, 1, &key, 1), "1 mug");
}
