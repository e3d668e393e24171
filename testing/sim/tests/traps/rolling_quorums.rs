//! Reads meet writes while a rolling restart changes R and W.

use cartwheel_causal::Change;
use cartwheel_protocol::{Edit, Read, Reads, Reply, Request, Write};
use cartwheel_sim::{Cluster, Host, Shape, cart, millis, seconds};

/// With the node's own quorums, where a recorded client would choose its own.
fn ask(cluster: &mut Cluster, host: Host, request: Request) -> Option<Reply> {
    cluster.begin_unrecorded(host, request);
    cluster.run_for(millis(100));
    cluster.take_unrecorded().map(|(_, reply)| reply)
}

#[test]
fn reads_meet_writes_at_every_step_of_a_change_of_quorums() {
    for [(r, w), new] in [[(2, 2), (1, 3)], [(1, 3), (2, 2)], [(3, 1), (1, 3)]] {
        let shape = Shape {
            nodes_per_dc: 1,
            r,
            w,
            reads: Reads::Quorum,
            watches_disks: false,
            ..Shape::default()
        };
        let mut cluster = Cluster::settled(shape, 0);
        cluster.edit_quorums(new.0, new.1);
        for restarted in 0..3 {
            cluster.restart(restarted);
            cluster.settle();
            for (writer, reader) in [(0, 2), (2, 0)] {
                let key = cart(&format!("{restarted} {writer}"));
                let add = Edit::Cart(vec![Change::Add {
                    field: b"mug"[..].into(),
                    quantity: 1,
                }]);
                cluster.hold(move |item| item.to == reader && item.may_bring_write());
                let saved = ask(
                    &mut cluster,
                    writer,
                    Request::Write(Write::of(key.clone(), add).into()),
                );
                let Some(Reply::Found(found)) =
                    ask(&mut cluster, reader, Request::Read(Read::of(key).into()))
                else {
                    panic!("the cart was not read");
                };
                assert!(
                    saved.is_none() || found.decoded.has_line(b"mug"),
                    "a read missed a saved add"
                );
                // Nothing of the old file outlasts the last restart.
                assert!(restarted < 2 || saved.is_some() == (new.1 < 3));
                cluster.release();
                cluster.run_for(seconds(1));
                cluster.take_unrecorded();
            }
        }
    }
}

#[test]
fn the_file_of_a_member_that_is_down_makes_nobody_refuse() {
    for (r, w) in [(1, 3), (3, 1)] {
        let shape = Shape {
            nodes_per_dc: 1,
            watches_disks: false,
            ..Shape::default()
        };
        let mut cluster = Cluster::settled(shape, 0);
        cluster.edit_quorums(r, w);
        cluster.restart(2);
        cluster.settle();
        cluster.pause(2);
        cluster.run_for(seconds(12));
        let add = Edit::Cart(vec![Change::Add {
            field: b"mug"[..].into(),
            quantity: 1,
        }]);
        let saved = cluster.ask_unrecorded(0, Request::Write(Write::of(cart("k"), add).into()));
        assert!(matches!(saved, Some(Reply::Saved(_))), "{saved:?}");
        let found = cluster.ask_unrecorded(0, Request::Read(Read::of(cart("k")).into()));
        assert!(matches!(found, Some(Reply::Found(it)) if !it.degraded));

        cluster.resume(2);
        cluster.run_for(seconds(2));
        assert_eq!(cluster.node(0).unwrap().quorums(), (r.max(2), w.max(2)));
    }
}
