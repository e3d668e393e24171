//! `HINCRBY` makes no read, unless its home finds no number to add to.

use cartwheel_causal::{Change, STRING_FIELD, Value};
use cartwheel_protocol::{Edit, Read, Refusal, Reply, Request, Write};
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
        cluster.ask_unrecorded(
            a,
            Request::Write(write(Change::Set { field, value }).into()),
        );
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
        let reply = cluster.ask_unrecorded(a, Request::Write(add.into()));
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
        Request::Write(Box::new(Write {
            lifetime,
            ..add.clone()
        })),
    );
    cluster.run_for(millis(500));
    let (field, value) = (STRING_FIELD.into(), "blue".into());
    cluster.ask_unrecorded(
        0,
        Request::Write(write(Change::Set { field, value }).into()),
    );
    let reply = cluster.ask_unrecorded(0, Request::Write(add.into()));
    assert!(
        matches!(reply, Some(Reply::Refused(Refusal::OnlyAString))),
        "{reply:?}"
    );
}

/// Sets the mugs to two below the largest number, through the first owner.
fn nearly_fill(cluster: &mut Cluster) {
    let set = Change::assigning_number(b"mug"[..].into(), i64::MAX - 2);
    let write = Write::of(cart("k"), Edit::Cart(vec![set]));
    cluster.ask_unrecorded(0, Request::Write(write.into()));
}

/// As `HINCRBY` does.
fn add_mugs(cluster: &mut Cluster, via: Host, quantity: u32) -> Option<Reply> {
    let field = b"mug"[..].into();
    let add = Write {
        needs_numbers: true,
        report: true,
        ..Write::of(cart("k"), Edit::Cart(vec![Change::Add { field, quantity }]))
    };
    cluster.ask_unrecorded(via, Request::Write(add.into()))
}

#[test]
fn an_add_that_overflows_is_refused_before_it_is_saved() {
    let mut cluster = cluster_of(1);
    nearly_fill(&mut cluster);
    assert!(
        matches!(add_mugs(&mut cluster, 0, 3), Some(Reply::Refused(it)) if it.is_client_error()),
        "an add that overflows was saved"
    );
    assert!(matches!(
        add_mugs(&mut cluster, 0, 2),
        Some(Reply::Saved(_))
    ));
}

/// Its report has the whole sum, from which its client is told no number.
#[test]
fn an_add_that_overflows_a_number_which_its_home_has_missed_stays_and_shows_the_largest() {
    let mut cluster = cluster_of(1);
    cluster.hold(|it| {
        it.to == 2 && ((it.from == 0 && it.carries_write()) || it.perhaps().is_background())
    });
    nearly_fill(&mut cluster);
    let Some(Reply::Saved(saved)) = add_mugs(&mut cluster, 2, 3) else {
        panic!("the add was not saved");
    };
    let read = cluster.ask_unrecorded(1, Request::Read(Read::of(cart("k")).into()));
    let Some(Reply::Found(found)) = read else {
        panic!("the cart was not read");
    };
    for row in [&*saved.known.unwrap(), &*found.decoded] {
        let mugs = row.line(b"mug").unwrap();
        assert_eq!(mugs.sum(), Some(i128::from(i64::MAX) + 1));
        assert!(matches!(mugs.value(), Value::Number(i64::MAX)));
    }
}

#[test]
fn an_add_with_an_idempotency_key_is_kept_once_beside_text_that_its_home_has_missed() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let write = |change| Write::of(key.clone(), Edit::Cart(vec![change]));
    cluster.hold(|it| {
        it.to == 2 && ((it.from == 0 && it.carries_write()) || it.perhaps().is_background())
    });
    let (field, value) = (b"mug"[..].into(), "blue".into());
    cluster.ask_unrecorded(
        0,
        Request::Write(write(Change::Set { field, value }).into()),
    );
    let (field, quantity) = (b"mug"[..].into(), 1);
    let add = Write {
        needs_numbers: true,
        idempotency_key: Some("click".into()),
        ..write(Change::Add { field, quantity })
    };
    for _ in 0..2 {
        let reply = cluster.ask_unrecorded(2, Request::Write(add.clone().into()));
        assert!(matches!(reply, Some(Reply::Saved(_))), "{reply:?}");
    }
    let read = cluster.ask_unrecorded(1, Request::Read(Read::of(key).into()));
    let Some(Reply::Found(found)) = read else {
        panic!("the cart was not read");
    };
    let mugs = found.decoded.line(b"mug").unwrap();
    assert!(matches!(mugs.value(), Value::Bytes(b"blue")));
    assert_eq!(mugs.added, 1);
}

mod known_issues {
    use super::*;

    /// It cannot be taken back, since its retry would pass for saved.
    #[test]
    #[should_panic = "an add to text was saved"]
    fn an_add_is_refused_for_text_that_its_home_has_missed() {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        let write = |change| Write::of(key.clone(), Edit::Cart(vec![change]));
        cluster.hold(|it| {
            it.to == 2 && ((it.from == 0 && it.carries_write()) || it.perhaps().is_background())
        });
        let (field, value) = (b"mug"[..].into(), "blue".into());
        cluster.ask_unrecorded(
            0,
            Request::Write(write(Change::Set { field, value }).into()),
        );
        let (field, quantity) = (b"mug"[..].into(), 1);
        let add = Write {
            needs_numbers: true,
            idempotency_key: Some("click".into()),
            ..write(Change::Add { field, quantity })
        };
        let reply = cluster.ask_unrecorded(2, Request::Write(add.into()));
        let is_saved = matches!(reply, Some(Reply::Saved(_)));
        assert!(!is_saved, "an add to text was saved");
    }
}
