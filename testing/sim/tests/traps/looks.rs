//! The read that a removal makes for the sake of its lines' details.

use cartwheel_causal::{Change, details_of};
use cartwheel_protocol::{Edit, Read, Reply, Request, Write};
use cartwheel_sim::{cart, seconds};

use crate::nine;

#[test]
fn a_removal_is_saved_in_time_though_its_look_is_not_answered() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let write = |change| Write::of(key.clone(), Edit::Cart(vec![change]));
    let (field, value) = (details_of(b"mug"), "blue".into());
    cluster.ask_unrecorded(a, Request::Write(write(Change::Set { field, value })));
    let Some(Reply::Found(found)) = cluster.ask_unrecorded(a, Request::Read(Read::of(key.clone())))
    else {
        panic!("the cart cannot be read");
    };
    cluster.hold(|item| item.asks_for_read());
    let clear = Write {
        context: Some(found.context()),
        has_old_context: true,
        ..write(Change::Clear)
    };
    cluster.begin_unrecorded(a, Request::Write(clear));
    cluster.run_for(seconds(1));
    let reply = cluster.take_unrecorded();
    assert!(matches!(reply, Some((_, Reply::Saved(_)))), "{reply:?}");
}
