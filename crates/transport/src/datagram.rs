//! Sealed datagrams, which need no handshake.
//!
//! ```text
//! datagram = version:u8 length:u16 sender:u64 salt:u64 number:u32 sealed(parcel) tag zeros
//! ```
//!
//! The sender draws a salt for each peer, and the key follows from the secret, the salt and both ends'
//! ids. So the first datagram to a peer can be read, as can the first after that peer restarts. The
//! price is that a leaked secret opens recorded datagrams, and that a restarted node cannot tell a
//! replay from a late duplicate. The protocols take any number of those.
//!
//! Each parcel has two numbers: an even one, and the next for its second copy, if it gets one.

use foldhash::HashMap;
use rand::rngs::OsRng;
use rand::{RngCore, TryRngCore};

use crate::control::Dropped;
use crate::keys::{ANYONE, Cipher, Purpose, Root, TAG_BYTES, WIRE_VERSION};
use crate::loss::{Count, SAMPLE};

pub(crate) const MAX_DATAGRAM_BYTES: usize = cartwheel_mtu::LARGEST;
const HEADER_BYTES: usize = 23;
/// What sealing adds to a parcel.
pub(crate) const SEAL_BYTES: usize = HEADER_BYTES + TAG_BYTES;
pub(crate) const MAX_PARCEL_BYTES: usize = MAX_DATAGRAM_BYTES - SEAL_BYTES;
/// Well within what one AES-GCM key may encrypt.
const DATAGRAMS_PER_SALT: u32 = 1 << 24;
/// When this many keys are remembered, the less recently used half is forgotten.
const MAX_OPENERS: usize = 8192;
/// More missing in a row than this is an outage or a full queue, which second copies would not survive.
const LONGEST_GAP: u32 = 16;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Source {
    sender: u64,
    salt: u64,
}

impl Source {
    fn cipher(self, root: &Root, receiver: u64) -> Cipher {
        let parts = [self.sender, receiver, self.salt].map(u64::to_le_bytes);
        Cipher::new(root.derive(Purpose::Datagram, &[parts.as_flattened()]))
    }
}

/// Seals the datagrams for one peer.
pub(crate) struct Sealer {
    source: Source,
    cipher: Cipher,
    next_number: u32,
}

impl Sealer {
    pub fn new(root: &Root, sender: u64, receiver: u64) -> Self {
        // From the kernel: the process's own generator goes back with a snapshot.
        let source = Source { sender, salt: OsRng.unwrap_err().next_u64() };
        Self { source, cipher: source.cipher(root, receiver), next_number: 0 }
    }

    pub fn is_spent(&self) -> bool {
        self.next_number >= DATAGRAMS_PER_SALT
    }

    /// Appends one datagram to `out`, and perhaps its second copy to `again`.
    pub fn seal(&mut self, parcel: &[u8], out: &mut Vec<u8>, again: Option<&mut Vec<u8>>) {
        for (number, out) in (self.next_number..).zip([out].into_iter().chain(again)) {
            out.reserve(HEADER_BYTES + parcel.len() + TAG_BYTES);
            out.push(WIRE_VERSION);
            out.extend_from_slice(&((HEADER_BYTES + parcel.len() + TAG_BYTES) as u16).to_le_bytes());
            out.extend_from_slice(&self.source.sender.to_le_bytes());
            out.extend_from_slice(&self.source.salt.to_le_bytes());
            out.extend_from_slice(&number.to_le_bytes());
            let from = out.len();
            out.extend_from_slice(parcel);
            self.cipher.seal(number.into(), out, from);
        }
        self.next_number += 2;
    }
}

/// Opens the datagrams from all peers.
pub(crate) struct Openers {
    me: u64,
    roots: Vec<Root>,
    known: HashMap<Source, Box<Opener>>,
    opened: u64,
    next_counts: u64,
}

struct Opener {
    cipher: Cipher,
    window: Window,
    count: Count,
    last_used: u64,
}

impl Openers {
    pub fn new(me: u64, roots: Vec<Root>) -> Self {
        Self { me, roots, known: HashMap::default(), opened: 0, next_counts: 0 }
    }

    /// Gives the sender and the parcel.
    pub fn open<'a>(&mut self, datagram: &'a mut [u8]) -> Result<(u64, &'a [u8]), Dropped> {
        let (header, sealed) = datagram.split_first_chunk_mut().ok_or(Dropped::Stranger)?;
        let (source, number) = read_header(header).ok_or(Dropped::Stranger)?;
        let opener = match self.known.get_mut(&source) {
            Some(opener) => opener,
            None => {
                let cipher = self.find_cipher(source, number, sealed).ok_or(Dropped::Stranger)?;
                self.make_room();
                let opener =
                    Opener { cipher, window: Window::default(), count: Count::default(), last_used: 0 };
                self.known.entry(source).or_insert(Box::new(opener))
            }
        };
        let parcel = opener.cipher.open(number.into(), sealed).ok_or(Dropped::Stranger)?;
        let news = (number / 2).saturating_sub(opener.window.highest);
        opener.count.sent += if news > LONGEST_GAP { 1 } else { news };
        opener.count.arrived = opener.count.arrived.saturating_add(u32::from(number.is_multiple_of(2)));
        if !opener.window.admit(number / 2) {
            return Err(Dropped::Repeated);
        }
        self.opened += 1;
        opener.last_used = self.opened;
        Ok((source.sender, parcel))
    }

    /// How many have arrived from each sender since the last time. Nothing, until there is enough to judge by.
    pub fn take_counts(&mut self, mut each: impl FnMut(u64, Count)) {
        if self.opened >= self.next_counts {
            self.next_counts = self.opened + u64::from(SAMPLE);
            for (source, opener) in self.known.iter_mut().filter(|(_, opener)| opener.count.sent > 0) {
                each(source.sender, std::mem::take(&mut opener.count));
            }
        }
    }

    fn find_cipher(&self, source: Source, number: u32, sealed: &[u8]) -> Option<Cipher> {
        let candidates = self.roots.iter().flat_map(|root| [(root, self.me), (root, ANYONE)]);
        candidates
            .map(|(root, receiver)| source.cipher(root, receiver))
            .find(|cipher| cipher.open(number.into(), &mut sealed.to_vec()).is_some())
    }

    fn make_room(&mut self) {
        if self.known.len() >= MAX_OPENERS {
            let mut uses: Vec<_> = self.known.values().map(|opener| opener.last_used).collect();
            let median = *uses.select_nth_unstable(MAX_OPENERS / 2).1;
            self.known.retain(|_, opener| opener.last_used > median);
        }
    }
}

/// A datagram as it arrived.
pub(crate) struct Uncoupled<'a> {
    pub sealed: &'a mut [u8],
    /// With its padding.
    pub wire_bytes: usize,
}

/// The datagrams of a train. What makes no sense comes out as the last.
pub(crate) fn uncouple(mut train: &mut [u8]) -> impl Iterator<Item = Uncoupled<'_>> {
    std::iter::from_fn(move || {
        let length = match *train {
            [] => return None,
            [WIRE_VERSION, low, high, ..] => usize::from(u16::from_le_bytes([low, high])),
            _ => 0,
        };
        let is_sane = (SEAL_BYTES..=train.len()).contains(&length);
        let sealed = train.split_off_mut(..if is_sane { length } else { train.len() })?;
        let padding = train.iter().take_while(|byte| **byte == 0).count();
        train.split_off_mut(..padding)?;
        Some(Uncoupled { wire_bytes: sealed.len() + padding, sealed })
    })
}

fn read_header(header: &[u8; HEADER_BYTES]) -> Option<(Source, u32)> {
    let (sender, rest) = header.strip_prefix(&[WIRE_VERSION])?[size_of::<u16>()..].split_first_chunk()?;
    let (salt, number) = rest.split_first_chunk()?;
    let source = Source { sender: u64::from_le_bytes(*sender), salt: u64::from_le_bytes(*salt) };
    Some((source, u32::from_le_bytes(*number.first_chunk()?)))
}

/// Which of the latest 128 parcels have come. Anything older counts as having come.
#[derive(Default)]
struct Window {
    highest: u32,
    seen: u128,
}

impl Window {
    fn admit(&mut self, number: u32) -> bool {
        if number > self.highest {
            self.seen = self.seen.unbounded_shl(number - self.highest);
            self.highest = number;
        }
        let bit = 1_u128.unbounded_shl(self.highest - number);
        let is_new = bit & !self.seen != 0;
        self.seen |= bit;
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn root() -> Root {
        Root::new("shop", &[1; 32])
    }

    fn seal(sealer: &mut Sealer) -> Vec<u8> {
        let mut datagram = Vec::new();
        sealer.seal(b"two mugs", &mut datagram, None);
        datagram
    }

    #[test]
    fn only_an_untouched_datagram_for_this_node_of_this_cluster_opens() {
        let mut openers = Openers::new(2, vec![root()]);
        let strangers = [(root(), 3), (Root::new("shop", &[2; 32]), 2), (Root::new("other", &[1; 32]), 2)];
        for (root, receiver) in strangers {
            assert_eq!(openers.open(&mut seal(&mut Sealer::new(&root, 1, receiver))), Err(Dropped::Stranger));
        }
        let mut datagram = seal(&mut Sealer::new(&root(), 1, 2));
        assert!(!datagram.windows(4).any(|bytes| bytes == b"mugs"));
        for bit in 0..datagram.len() * 8 {
            let mut flipped = datagram.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            // A length that is too great is only cut down to the true one.
            let is_refused = |part: Uncoupled| openers.open(part.sealed) == Err(Dropped::Stranger);
            assert!((1..3).contains(&(bit / 8)) || uncouple(&mut flipped).all(is_refused));
            assert_eq!(openers.open(&mut datagram[..bit / 8].to_vec()), Err(Dropped::Stranger));
        }
        assert_eq!(openers.open(&mut datagram), Ok((1, &b"two mugs"[..])));
    }

    #[test]
    fn datagrams_may_overtake_each_other_but_open_once() {
        let (mut sealer, mut openers) = (Sealer::new(&root(), 1, 2), Openers::new(2, vec![root()]));
        let datagrams: Vec<_> = (0..200).map(|_| seal(&mut sealer)).collect();
        let opened = [5, 0, 5, 0, 199, 72, 72, 71].map(|n| openers.open(&mut datagrams[n].clone()).is_ok());
        assert_eq!(opened, [true, true, false, false, true, true, false, false]);
    }

    #[test]
    fn a_second_copy_stands_in_for_the_first_and_the_loss_is_still_counted() {
        let (mut sealer, mut openers) = (Sealer::new(&root(), 1, 2), Openers::new(2, vec![root()]));
        seal(&mut sealer);
        for is_lost in [false, true, false, true] {
            let (mut first, mut second) = (Vec::new(), Vec::new());
            sealer.seal(b"two mugs", &mut first, Some(&mut second));
            assert!(is_lost || openers.open(&mut first).is_ok());
            assert_eq!(openers.open(&mut second).is_ok(), is_lost);
        }
        let mut counts = Vec::new();
        openers.take_counts(|sender, count| counts.push((sender, count)));
        assert_eq!(counts, [(1, Count { sent: 4, arrived: 2 })]);
    }

    #[test]
    fn remembered_keys_are_bounded() {
        let mut openers = Openers::new(2, vec![root()]);
        for _ in 0..MAX_OPENERS + 10 {
            openers.open(&mut seal(&mut Sealer::new(&root(), 1, 2))).unwrap();
        }
        assert!(openers.known.len() < MAX_OPENERS);
    }
}
