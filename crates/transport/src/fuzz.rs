//! The framing with no socket under it, for fuzzers. No input may panic it, and nothing may come out of it
//! that a member did not seal.
//!
//! No fuzzer guesses a MAC. So the input is used three ways: as a stranger's bytes, as what a member seals,
//! and as damage to that on its way.

use std::io::Cursor;
use std::sync::Arc;

use tokio::io::{AsyncReadExt, duplex, join, sink};
use tokio::sync::Semaphore;

use crate::accept::{LARGE_FRAMES_BYTES, read_frame};
use crate::datagram::{MAX_PARCEL_BYTES, Openers, Sealer, uncouple};
use crate::handshake::{self, LENGTH_BYTES};
use crate::keys::Root;
use crate::parcel::Parcel;

const SENDER: u64 = 1;
const RECEIVER: u64 = 2;

pub fn transport(input: &[u8]) {
    let Some((&[part, damaged], rest)) = input.split_first_chunk() else { return };
    let (damage, rest) = rest.split_at(rest.len().min(3 * usize::from(damaged % 4)));
    let parcels: Vec<_> = rest.split(|byte| *byte == b'\n').take(16).collect();
    let root = Root::new("fuzz", &[1; 32]);
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    match part % 4 {
        0 => unpack(rest),
        1 => datagrams(root, &parcels, damage, rest),
        2 => runtime().block_on(handshakes(root, rest)),
        _ => runtime().block_on(frames(root, &parcels, damage, rest)),
    }
}

fn unpack(bytes: &[u8]) {
    let unpacked: usize = Parcel::read(bytes).into_iter().flatten().map(|message| 1 + message.len()).sum();
    assert!(unpacked <= bytes.len());
}

/// Each three bytes are a place and the bits to flip there.
fn spoil(wire: &mut [u8], damage: &[u8]) {
    for &[low, high, bits] in damage.as_chunks().0 {
        wire[usize::from(u16::from_le_bytes([low, high])) % wire.len()] ^= bits;
    }
}

/// A member's train, then the same again, then a stranger's.
fn datagrams(root: Root, parcels: &[&[u8]], damage: &[u8], forged: &[u8]) {
    let mut unopened: Vec<_> = parcels.iter().map(|it| &it[..it.len().min(MAX_PARCEL_BYTES)]).collect();
    let (mut sealer, mut train) = (Sealer::new(&root, SENDER, RECEIVER), Vec::new());
    for parcel in &unopened {
        sealer.seal(parcel, &mut train, None);
        train.resize(train.len() + parcel.len() % 4, 0);
    }
    spoil(&mut train, damage);
    let mut openers = Openers::new(RECEIVER, vec![root]);
    for mut train in [train.clone(), train, forged.to_vec()] {
        for datagram in uncouple(&mut train) {
            let Ok((sender, parcel)) = openers.open(datagram.sealed) else { continue };
            assert_eq!(sender, SENDER);
            unopened.remove(unopened.iter().position(|sealed| *sealed == parcel).expect("it opens once"));
            unpack(parcel);
        }
    }
    assert!(unopened.is_empty() || !damage.is_empty());
}

async fn handshakes(root: Root, forged: &[u8]) {
    assert!(handshake::answer(&mut join(forged, sink()), &[root], RECEIVER).await.is_err());
    assert!(handshake::dial(&mut join(forged, sink()), &root, SENDER, RECEIVER).await.is_err());

    // Whoever has recorded a hello gets a welcome, and no further.
    let mut recorded = join(&[][..], Vec::new());
    _ = handshake::dial(&mut recorded, &root, SENDER, RECEIVER).await;
    let replayed = Cursor::new(recorded.into_inner().1).chain(forged);
    assert!(handshake::answer(&mut join(replayed, sink()), &[root], RECEIVER).await.is_err());
}

/// A member's frames, and a stranger's bytes behind them.
async fn frames(root: Root, parcels: &[&[u8]], damage: &[u8], forged: &[u8]) {
    let ((mut near, mut far), roots) = (duplex(1024), [root]);
    let (mut dialled, (mut answered, sender, _)) = tokio::try_join!(
        handshake::dial(&mut near, &root, SENDER, RECEIVER),
        handshake::answer(&mut far, &roots, RECEIVER)
    )
    .expect("members shake hands");

    let mut wire = Vec::new();
    for parcel in parcels {
        let mut frame = [&[0; LENGTH_BYTES], *parcel].concat();
        dialled.seal(&mut frame);
        wire.extend(frame);
    }
    spoil(&mut wire, damage);
    let (mut stream, memory) =
        (Cursor::new(wire).chain(forged), Arc::new(Semaphore::new(LARGE_FRAMES_BYTES)));
    let mut unopened = parcels.iter().copied();
    while let Ok(arrival) = read_frame(&mut stream, &mut answered, sender, &memory).await {
        assert_eq!(Some(&arrival.parcel[..]), unopened.next());
        unpack(&arrival.parcel);
    }
    assert!(unopened.next().is_none() || !damage.is_empty());
    assert_eq!(memory.available_permits(), LARGE_FRAMES_BYTES);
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
