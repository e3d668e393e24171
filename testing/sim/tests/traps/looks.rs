//! The read that a removal makes for the sake of its lines' details, and the units that it cannot find.

mod details;
mod expires_in;

use cartwheel_causal::{Change, details_of};
use cartwheel_protocol::{Edit, Found, Read, Reply, Request, Write};
use cartwheel_sim::{Cluster, Host, cart, millis, seconds};

use crate::merges::{read, save};
use crate::{neighbours, nine};

#[test]
fn a_removal_is_saved_in_time_though_its_look_is_not_answered() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let write = |change| Write::of(key.clone(), Edit::Cart(vec![change]));
    let (field, value) = (details_of(b"mug"), "blue".into());
    cluster.ask_unrecorded(
        a,
        Request::Write(write(Change::Set { field, value }).into()),
    );
    let Some(Reply::Found(found)) =
        cluster.ask_unrecorded(a, Request::Read(Read::of(key.clone()).into()))
    else {
        panic!("the cart cannot be read");
    };
    cluster.hold(|item| item.asks_for_read());
    let clear = Write {
        context: Some(found.context()),
        has_old_context: true,
        ..write(Change::Clear)
    };
    cluster.begin_unrecorded(a, Request::Write(clear.into()));
    cluster.run_for(seconds(1));
    let reply = cluster.take_unrecorded();
    assert!(matches!(reply, Some((_, Reply::Saved(_)))), "{reply:?}");
}

pub fn add(item: &[u8]) -> Change {
    let (field, quantity) = (item.into(), 1);
    Change::Add { field, quantity }
}

/// Every owner has a pen, and a mug with its price.
pub fn priced_mug() -> (Cluster, [Host; 3]) {
    let (mut cluster, owners) = nine(&cart("k"));
    let (field, value) = (details_of(b"mug"), "899 cents".into());
    for change in [add(b"pen"), add(b"mug"), Change::Set { field, value }] {
        save(&mut cluster, owners[0], cart("k"), None, change);
    }
    cluster.run_for(seconds(10));
    (cluster, owners)
}

pub fn removals() -> [Vec<Change>; 2] {
    let line = [b"mug"[..].into(), details_of(b"mug")].map(|field| Change::Remove { field });
    [line.into(), vec![Change::Clear]]
}

pub fn edit(cluster: &mut Cluster, host: Host, changes: Vec<Change>) {
    let write = Write {
        context: Some(read(cluster, host, "k").context()),
        has_old_context: true,
        ..Write::of(cart("k"), Edit::Cart(changes))
    };
    let reply = cluster.ask_unrecorded(host, Request::Write(write.into()));
    assert!(matches!(reply, Some(Reply::Saved(_))), "{reply:?}");
}

/// Whether the one mug has its price once all is settled. No disk keeps that beyond the mug.
pub fn has_price_in_the_end(cluster: &mut Cluster, owners: [Host; 3]) -> bool {
    cluster.heal();
    cluster.settle();
    let priced = owners.map(|host| {
        let cart = read(cluster, host, "k").decoded;
        assert_eq!(cart.quantity(b"mug"), 1);
        cart.has_line(&details_of(b"mug"))
    });
    assert_eq!(priced, [priced[0]; 3]);
    let field = b"mug"[..].into();
    edit(cluster, owners[0], vec![Change::Remove { field }]);
    cluster.settle();
    for host in cluster.hosts() {
        assert_eq!(cluster.bytes_in_entries_with(host, b"899 cents"), 0);
    }
    priced[0]
}

/// The add's owner stores it first either way.
#[test]
fn a_unit_that_overtakes_a_removal_in_another_data_center_never_has_the_old_price() {
    for is_before in [true, false] {
        for removal in removals() {
            let (mut cluster, owners @ [a, _, c]) = priced_mug();
            let mut writes = [
                (a, Some(read(&mut cluster, a, "k").context()), removal),
                (c, None, vec![add(b"mug")]),
            ];
            writes.rotate_left(is_before.into());
            cluster.hold(move |item| (item.to == c || item.from == c) && item.carries_rows());
            for (host, context, changes) in writes {
                let write = Write {
                    context,
                    w: (host == c).then_some(1),
                    ..Write::of(cart("k"), Edit::Cart(changes))
                };
                cluster.ask_unrecorded(host, Request::Write(write.into()));
                cluster.run_for(millis(50));
            }
            cluster.release();
            assert!(!has_price_in_the_end(&mut cluster, owners));
        }
    }
}

#[test]
fn a_deleted_cart_leaves_at_most_forty_bytes_though_it_had_details() {
    let (mut cluster, [a, ..]) = priced_mug();
    for removal in removals() {
        edit(&mut cluster, a, removal);
    }
    cluster.run_for(seconds(120));
    let bytes = cluster.bytes_in_entries_with(a, &cluster.layout().hash_of(&cart("k")));
    assert!((1..=40).contains(&bytes), "it has left {bytes} bytes");
}

/// The large side clears the cart, the small side adds a mug, and `then` comes on the large.
fn add_after_a_clear(then: impl FnOnce(&mut Cluster, Host, &Found)) {
    let (mut cluster, owners @ [a, _, c]) = priced_mug();
    let ([d, e], seen) = (neighbours(&cluster, c), read(&mut cluster, a, "k"));
    cluster.isolate(&[c, d, e]);
    cluster.run_for(seconds(30));
    save(&mut cluster, a, cart("k"), Some(&seen), Change::Clear);
    save(&mut cluster, c, cart("k"), None, add(b"mug"));
    then(&mut cluster, a, &seen);
    assert!(
        !has_price_in_the_end(&mut cluster, owners),
        "the removed price is back"
    );
}

#[test]
fn the_retry_of_a_removal_gives_no_later_unit_the_old_price() {
    add_after_a_clear(|cluster, a, seen| save(cluster, a, cart("k"), Some(seen), Change::Clear));
}

#[test]
fn a_unit_that_is_added_beyond_a_cut_after_a_removal_never_has_the_old_price() {
    add_after_a_clear(|cluster, a, _| {
        let (field, value) = (details_of(b"hat"), "5 cents".into());
        edit(cluster, a, vec![add(b"hat"), Change::Set { field, value }]);
        edit(cluster, a, vec![Change::Clear]);
    });
}
