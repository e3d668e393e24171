//! The wire formats with no socket under them, for fuzzers. No input may panic them, and nothing may come out of
//! them that a member did not seal.
//!
//! No fuzzer guesses a MAC. So the input is used three ways: as a stranger's bytes, as what a member seals,
//! and as damage to that on its way.

use std::io::Cursor;
use std::sync::Arc;

use tokio::io::AsyncReadExt;

use crate::control::Control;
use crate::credential::{AdmissionKey, Card};
use crate::giant::FrameMemory;
use crate::handshake::Identity;
use crate::keys::{ClusterKey, ConnectionId, SessionKeys, Slot};
use crate::packet::{
    HandshakePacket, Kind, MAX_PACKET_BYTES, NOISE_MESSAGE_BYTES, Packet, SessionId,
};
use crate::parcel::{self, Traffic};
use crate::session::{OVERHEAD_BYTES, Remarks, Session};
use crate::stream::{Preamble, Queues, Reader, Records};
use crate::version::WireVersion;

const SESSION: SessionId = SessionId([7; 8]);

pub fn transport(input: &[u8]) {
    let Some((&[part, damaged], rest)) = input.split_first_chunk() else {
        return;
    };
    let (damage, rest) = rest.split_at(rest.len().min(3 * usize::from(damaged % 4)));
    let parcels: Vec<_> = rest.split(|byte| *byte == b'\n').take(16).collect();
    let runtime = || {
        tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build()
            .unwrap()
    };
    match part % 4 {
        0 => unpack(rest),
        1 => datagrams(&parcels, damage, rest),
        2 => handshakes(damage, rest),
        _ => runtime().block_on(frames(&parcels, damage, rest)),
    }
}

pub(crate) fn cluster_key() -> ClusterKey {
    ClusterKey::new("fuzz", &[1; 32])
}

pub(crate) fn control() -> Control {
    Control::new("fuzz", &[[1; 32]], &[])
}

pub(crate) fn identity(name: &str) -> Identity {
    let operator = AdmissionKey([2; 32]);
    let card = Card {
        name: name.into(),
        dc: "east".into(),
        addr: ([127, 0, 0, 1], 7000).into(),
    };
    Identity::new(
        card,
        operator.admit(name, "east", 0),
        operator.public(),
        WireVersion::only(1),
    )
    .expect("the name is short")
}

/// The keys at the two ends of a session.
fn keys() -> [Arc<SessionKeys>; 2] {
    [
        SessionKeys::new([3; 32], [4; 32]),
        SessionKeys::new([4; 32], [3; 32]),
    ]
    .map(Arc::new)
}

pub(crate) fn sessions() -> [Session; 2] {
    keys().map(|keys| Session::new(SESSION, keys))
}

pub(crate) fn records() -> [Records; 2] {
    let id = ConnectionId::new(Slot::ForegroundFromInitiator, 0).expect("it is the first");
    keys().map(|keys| Records::new(SESSION, keys, id))
}

fn unpack(bytes: &[u8]) {
    let unpacked: usize = parcel::messages(bytes)
        .map(|(_, message)| 2 + message.len())
        .sum();
    assert!(unpacked <= bytes.len());
}

/// Each three bytes are a place and the bits to flip there.
fn spoil(wire: &mut [u8], damage: &[u8]) {
    for &[low, high, bits] in damage.as_chunks().0 {
        wire[usize::from(u16::from_le_bytes([low, high])) % wire.len()] ^= bits;
    }
}

/// A member's train, then the same again, then a stranger's.
fn datagrams(parcels: &[&[u8]], damage: &[u8], forged: &[u8]) {
    let largest = MAX_PACKET_BYTES - OVERHEAD_BYTES;
    let mut unopened: Vec<_> = parcels
        .iter()
        .map(|it| &it[..it.len().min(largest)])
        .collect();
    let ([mut near, mut far], mut train) = (sessions(), Vec::new());
    unopened
        .iter()
        .for_each(|parcel| near.seal(Remarks::default(), parcel, &mut train, None));
    spoil(&mut train, damage);
    for mut train in [train.clone(), train, forged.to_vec()] {
        let mut train = &mut train[..];
        while let Some(packet) = Packet::take(&mut train) {
            assert!(packet.as_handshake(&[cluster_key()]).is_none());
            assert!(!packet.is_unknown_from(([127, 0, 0, 1], 7000).into(), &[cluster_key()]));
            let Ok(opened) = far.open(packet.bytes) else {
                continue;
            };
            unopened.remove(
                unopened
                    .iter()
                    .position(|sealed| *sealed == opened.parcel)
                    .expect("it opens once"),
            );
            unpack(opened.parcel);
        }
    }
    assert!(unopened.is_empty() || !damage.is_empty());
}

/// The forger has the cluster's secret, so its MACs are right. It has no node's key.
fn handshakes(damage: &[u8], forged: &[u8]) {
    let (near, far) = (identity("near"), identity("far"));
    let initiation = near.initiate(cluster_key());
    let mut noise = forged.to_vec();
    noise.resize(NOISE_MESSAGE_BYTES, 0);
    assert!(
        far.respond(
            &HandshakePacket {
                noise,
                ..initiation.hello
            },
            |_| None
        )
        .is_err()
    );

    let mut hello = HandshakePacket {
        noise: initiation.hello.noise.clone(),
        ..initiation.hello
    };
    spoil(&mut hello.noise, damage);
    assert_eq!(
        far.respond(&hello, |_| None).is_ok(),
        hello.noise == initiation.hello.noise
    );

    let (genuine, _) = far
        .respond(&initiation.hello, |_| None)
        .expect("members shake hands");
    let mut welcome = HandshakePacket {
        kind: Kind::Welcome,
        noise: genuine.noise.clone(),
        ..genuine
    };
    spoil(&mut welcome.noise, damage);
    assert_eq!(
        near.finish(initiation, &welcome).is_ok(),
        welcome.noise == genuine.noise
    );
}

/// A member's frames, and a stranger's bytes behind them. A parcel that begins with `L` is made large.
async fn frames(parcels: &[&[u8]], damage: &[u8], forged: &[u8]) {
    assert!(
        forged
            .first_chunk()
            .is_none_or(|bytes| Preamble(*bytes).verify(&keys()[1]).is_none())
    );

    let enlarge = |parcel: &&[u8]| {
        [
            parcel,
            &vec![0; if parcel.starts_with(b"L") { 140_000 } else { 1 }][..],
        ]
        .concat()
    };
    let parcels: Vec<_> = parcels.iter().map(enlarge).collect();
    let ([mut sealing, opening], mut queues, mut wire) = (records(), Queues::default(), Vec::new());
    parcels
        .iter()
        .for_each(|parcel| queues.push(Traffic::Bulk, parcel.clone(), &control()));
    while queues.write_record(&mut sealing, &mut wire) {}
    spoil(&mut wire, damage);

    let memory = FrameMemory::new();
    let (mut socket, mut reader) = (
        Cursor::new(wire).chain(forged),
        Reader::new(opening, memory.clone()),
    );
    let mut unopened = parcels.iter();
    while let Ok(frame) = reader.next(&mut socket).await {
        assert!(frame.parcel.is_empty() || Some(&frame.parcel) == unopened.next());
        unpack(&frame.parcel);
    }
    assert!(unopened.next().is_none() || !damage.is_empty());
    drop(reader);
    assert!(memory.is_unused());
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    #[test]
    fn random_input_breaks_nothing() {
        let mut random = SmallRng::seed_from_u64(0);
        for _ in 0..2000 {
            let mut input = vec![0; random.random_range(0..300)];
            random.fill(&mut input[..]);
            super::transport(&input);
        }
    }
}
