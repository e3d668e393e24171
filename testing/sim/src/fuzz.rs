//! Hostile bytes. None of these may panic, whatever it is given.
//!
//! The targets in `fuzz/` call them under libFuzzer, and `tests/hostile_bytes.rs` with random input.
//! Bytes made up from nothing rarely get past a reply's id or a row's checks, so the last two take
//! their input as *edits* to the messages and disks of a real cluster.

use cartwheel_causal::{
    Actor, Allocation, Change, Context, Dot, Field, Need, Outlines, Plan, Row, Signer,
};
use cartwheel_checker::{Read, Request, Write};
use cartwheel_protocol::{Message, Traffic};
use cartwheel_ring::NodeId;

use crate::{Cluster, Packet, Shape, add, cart, millis, object, put, seconds, set};

/// Two rows, split where the first byte says. Each must have one encoding, and obey the merge's laws.
pub fn rows(input: &[u8]) {
    for row in Outlines::decode(input).unwrap_or_default().0 {
        assert_eq!(Row::decode(&row.encode()), Ok(row));
    }
    let Some((split, rest)) = input.split_first() else {
        return;
    };
    let (first, second) = rest.split_at(rest.len().min((*split).into()));
    let (Ok(a), Ok(b)) = (Row::decode(first), Row::decode(second)) else {
        return;
    };
    assert_eq!(a.encode(), first);

    let merged = a.merge(&b);
    assert_eq!(merged, b.merge(&a));
    assert!(merged.covers(&a) && merged.covers(&b));
    let field = a
        .lines()
        .next()
        .map_or(Field::new(), |line| line.field.into());
    a.lines().for_each(|line| _ = line.value());
    let actor = a
        .live_spans()
        .next()
        .map_or(Actor::from_random(0), |span| span.lane.actor());
    let needs = [Need {
        purpose: cartwheel_causal::Purpose::Contents,
        field: field.clone(),
        dots: 1,
        value_bytes: 0,
    }];
    let Some(spans) = a.next_dots(actor, &[&needs[0]]) else {
        return;
    };
    let allocation = Allocation {
        spans,
        ..Allocation::default()
    };
    assert!(allocation.meets(&needs));
    let set =
        Plan::of([Change::assigning_number(field, 1)]).delta(Some(&Context::of(&a)), &allocation);
    let until = b.live_dots(Dot::FIRST).next();
    for row in [
        merged,
        set,
        a.without_duplicates(),
        a.without(&b),
        a.past_tips_of(&b),
        a.page(Dot::FIRST, until),
        a.nameless(),
    ] {
        assert_eq!(Row::decode(&row.encode()).as_ref(), Ok(&row));
    }
}

/// As a context from a client, and as a row whose context must verify only as it was signed.
pub fn context(input: &[u8]) {
    let signer = Signer::new([1; 32]);
    assert!(
        signer.verify_context(b"key", input).is_err(),
        "a context was forged"
    );
    let context = Context::of(&Row::decode(input).unwrap_or_default());
    let signed = signer.sign_context(b"key", &context).into_bytes();
    assert_eq!(signer.verify_context(b"key", &signed), Ok(context));
    assert!(signer.verify_token(b"key", &signed).is_err());
    assert!(signer.verify_context(b"other", &signed).is_err());
}

/// One message, which a voting node is then sent.
pub fn message(input: &[u8]) {
    let Ok(message) = Message::decode(input) else {
        return;
    };
    let mut cluster = small_cluster();
    let (kind, bytes) = (message.kind(), input.to_vec());
    cluster.deliver_packet(Packet {
        sent: cluster.now(),
        from: 1,
        to: 0,
        sender: NodeId::of("b1"),
        receiver: None,
        traffic: Traffic::Request,
        kind,
        bytes,
    });
    cluster.run_for(millis(300));
}

/// Edits the messages of a story in which every kind is sent.
pub fn conversation(input: &[u8]) {
    let mut cluster = small_cluster();
    let (edits, mut sent) = (Edit::all(input), Vec::new());
    cluster.tamper(move |item, packet| {
        // Counted by kind, so that the rare kinds are as easy to hit as pings.
        let kind = sent
            .iter()
            .position(|(kind, _)| *kind == item.kind())
            .unwrap_or_else(|| {
                sent.push((item.kind(), 0_u8));
                sent.len() - 1
            });
        let number = sent[kind].1;
        sent[kind].1 = number.wrapping_add(1);
        let hits = edits
            .iter()
            .filter(|edit| usize::from(edit.group % 32) == kind && edit.number % 4 == number % 4);
        hits.for_each(|edit| edit.apply(&mut packet.bytes));
    });
    tell_story(&mut cluster);
}

/// Edits the keys and values on a node's disk, as damage that no checksum caught, and starts it.
pub fn disk(input: &[u8]) {
    let mut cluster = small_cluster();
    shop(&mut cluster, 0);
    let mut snapshot = cluster.snapshot(0);
    snapshot.is_salvaged = input.len() % 2 == 1;
    for edit in Edit::all(input) {
        let chosen = snapshot
            .entries
            .keys()
            .nth(usize::from(edit.number) % snapshot.entries.len().max(1));
        let Some((key, value)) = chosen
            .cloned()
            .and_then(|key| snapshot.entries.remove_entry(&key))
        else {
            break;
        };
        let (mut key, mut value) = (key.to_vec(), value.to_vec());
        match edit.group % 8 {
            0 => continue,
            1 | 2 => edit.apply(&mut key),
            _ => edit.apply(&mut value),
        }
        snapshot.entries.insert(key.into(), value.into());
    }
    cluster.roll_back(snapshot);
    cluster.start(0);
    cluster.run_for(seconds(4));
    shop(&mut cluster, 0);
}

fn small_cluster() -> Cluster {
    let shape = Shape {
        nodes_per_dc: 1,
        partitions: 2,
        repair_interval: seconds(2),
        audit: false,
        ..Shape::default()
    };
    Cluster::settled(shape, 0)
}

/// Goes on whatever the answers are.
fn shop(cluster: &mut Cluster, host: usize) {
    let (cart, object) = (cart("c"), object("o"));
    for _ in 0..2 {
        cluster.begin(
            host,
            &cart,
            Write {
                idempotency_key: Some(host as u64),
                ..add("mug", 3)
            },
        );
        cluster.begin(host, &object, put(None, "v"));
        cluster.run_for(millis(100));
    }
    let reads = [&cart, &object].map(|key| {
        cluster.submit(
            host,
            key,
            Request::Read(Read {
                r: 3,
                ..Read::default()
            }),
        )
    });
    cluster.run_for(millis(400));
    let shown = |id: &u64| {
        matches!(
            cluster.outcome(*id),
            Some(cartwheel_checker::Outcome::Shown { .. })
        )
    };
    if reads.iter().all(shown) {
        cluster.begin(host, &cart, set(reads[0], "mug", 1));
        cluster.begin(host, &object, put(Some(reads[1]), "w"));
    }
    cluster.run_for(millis(100));
}

fn tell_story(cluster: &mut Cluster) {
    let joiner = cluster.join(0);
    shop(cluster, 1);
    cluster.crash(2);
    shop(cluster, joiner);
    cluster.start(2);
    cluster.leave(0, 1);
    shop(cluster, 0);
    cluster.run_for(seconds(5));
    shop(cluster, 2);
}

/// Replaces a few bytes of some message or entry.
struct Edit {
    group: u8,
    number: u8,
    at: u8,
    removed: u8,
    inserted: Vec<u8>,
}

impl Edit {
    fn all(mut input: &[u8]) -> Vec<Self> {
        let mut edits = Vec::new();
        while let [group, number, at, shape, ref rest @ ..] = *input {
            // Mostly one byte for one, which leaves the rest where it was.
            let (removed, length) = if shape < 128 {
                (1, 1)
            } else {
                (shape >> 4 & 7, shape & 15)
            };
            let inserted;
            (inserted, input) = rest.split_at(rest.len().min(length.into()));
            edits.push(Self {
                group,
                number,
                at,
                removed,
                inserted: inserted.to_vec(),
            });
        }
        edits
    }

    fn apply(&self, bytes: &mut Vec<u8>) {
        let at = usize::from(self.at) % bytes.len().max(1);
        bytes.splice(
            at..bytes.len().min(at + usize::from(self.removed)),
            self.inserted.iter().copied(),
        );
    }
}
