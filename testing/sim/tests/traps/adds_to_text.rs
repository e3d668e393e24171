//! `HINCRBY` makes no read, unless its home finds no number to add to.

use cartwheel_causal::{Change, STRING_FIELD};
use cartwheel_protocol::{Edit, Refusal, Reply, Request, Write};
use cartwheel_sim::{Cluster, Host, SlowLink, cart, millis, seconds};

use crate::known_issues::cluster_of;

#[test]
fn an_add_to_text_is_refused_although_the_other_owners_are_slow() {
    for (field, expected) in [
        (&b"mug"[..], Refusal::NotANumber),
        (STRING_FIELD, Refusal::OnlyAString),
    ] {
        let (key, mut cluster) = (cart("k"), cluster_of(3));
        let [a, b, c] = cluster.owners(&key).try_into().unwrap();
        let write = |change| Write::of(key.clone(), Edit::Cart(vec![change]));
        let (field, value) = (field.into(), "blue".into());
        cluster.ask_unrecorded(a, Request::Write(write(Change::Set { field, value })));
        let link = SlowLink {
            delay: millis(500),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[b, c], link);
        cluster.run_for(seconds(15));

        let (field, quantity) = (b"mug"[..].into(), 1);
        let add = Write {
            needs_numbers: true,
            ..write(Change::Add { field, quantity })
        };
        let reply = cluster.ask_unrecorded(a, Request::Write(add));
        assert!(
            matches!(reply, Some(Reply::Refused(refusal)) if refusal == expected),
            "{reply:?}"
        );
    }
}

#[test]
fn an_add_to_a_string_is_refused_although_the_lines_of_an_expired_cart_are_still_stored() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let write = |change| Write::of(key.clone(), Edit::Cart(vec![change]));
    let (field, quantity) = (b"mug"[..].into(), 1);
    let add = Write {
        needs_numbers: true,
        ..write(Change::Add { field, quantity })
    };
    let lifetime = Some(millis(300));
    cluster.ask_unrecorded(
        0,
        Request::Write(Write {
            lifetime,
            ..add.clone()
        }),
    );
    cluster.run_for(millis(500));
    let (field, value) = (STRING_FIELD.into(), "blue".into());
    cluster.ask_unrecorded(0, Request::Write(write(Change::Set { field, value })));
    let reply = cluster.ask_unrecorded(0, Request::Write(add));
    assert!(
        matches!(reply, Some(Reply::Refused(Refusal::OnlyAString))),
        "{reply:?}"
    );
}

/// Sets the mugs to two below the largest number through one owner, and adds three through the owner `via`.
fn assert_overflow_is_refused(cluster: &mut Cluster, via: Host) {
    let write = |change| Write::of(cart("k"), Edit::Cart(vec![change]));
    let set = write(Change::assigning_number(b"mug"[..].into(), i64::MAX - 2));
    cluster.ask_unrecorded(0, Request::Write(set));
    let mut add = |quantity| {
        let field = b"mug"[..].into();
        let add = Write {
            needs_numbers: true,
            report: true,
            ..write(Change::Add { field, quantity })
        };
        cluster.ask_unrecorded(via, Request::Write(add))
    };
    assert!(
        matches!(add(3), Some(Reply::Refused(it)) if it.is_client_error()),
        "an add that overflows was saved"
    );
    assert!(matches!(add(2), Some(Reply::Saved(_))));
}

#[test]
fn an_add_that_overflows_is_refused_before_it_is_saved() {
    assert_overflow_is_refused(&mut cluster_of(1), 0);
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "an add that overflows was saved"]
    fn an_add_that_overflows_a_number_which_its_home_has_missed_is_not_saved() {
        let mut cluster = cluster_of(1);
        cluster
            .hold(|it| it.to == 2 && ((it.from == 0 && it.carries_write()) || it.is_background()));
        assert_overflow_is_refused(&mut cluster, 2);
    }

    /// It cannot be taken back, since its retry would pass for saved.
    #[test]
    #[should_panic = "an add to text was saved"]
    fn an_add_with_an_idempotency_key_is_refused_for_text_that_its_home_has_missed() {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        let write = |change| Write::of(key.clone(), Edit::Cart(vec![change]));
        cluster
            .hold(|it| it.to == 2 && ((it.from == 0 && it.carries_write()) || it.is_background()));
        let (field, value) = (b"mug"[..].into(), "blue".into());
        cluster.ask_unrecorded(0, Request::Write(write(Change::Set { field, value })));
        let (field, quantity) = (b"mug"[..].into(), 1);
        let add = Write {
            needs_numbers: true,
            idempotency_key: Some("click".into()),
            ..write(Change::Add { field, quantity })
        };
        let reply = cluster.ask_unrecorded(2, Request::Write(add));
        assert!(
            !matches!(reply, Some(Reply::Saved(_))),
            "an add to text was saved"
        );
    }
}
