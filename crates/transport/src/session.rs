//! The datagrams of one session: how they are numbered and sealed, and how a replay is told from news.
//!
//! ```text
//! sealed = is_knock:u8 acknowledged:u32 report:u16 parcel
//! ```
//!
//! Datagrams have serial numbers. On the wire the number is twice the serial, and one more for a second copy.

use std::sync::Arc;

use crate::control::Dropped;
use crate::keys::{Channel, SEAL_BYTES, SessionKeys};
use crate::loss::Count;
use crate::packet::{self, HEADER_BYTES, Kind, SessionId};

const NUMBER_BYTES: usize = 4;
const REMARKS_BYTES: usize = 7;
/// What a datagram adds to its parcel.
pub(crate) const OVERHEAD_BYTES: usize = HEADER_BYTES + NUMBER_BYTES + REMARKS_BYTES + SEAL_BYTES;
/// A session ends here, well before its numbers run out.
const MAX_SERIAL: u32 = (1 << 31) - (1 << 24);
/// More missing in a row than this is an outage or a full queue, which second copies would not survive.
const LONGEST_GAP: u32 = 16;

#[cfg_attr(test, derive(Clone))]
pub(crate) struct Session {
    id: SessionId,
    keys: Arc<SessionKeys>,
    next_serial: u32,
    window: Window,
}

/// What a datagram says beside its messages.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Remarks {
    pub is_knock: bool,
    /// For [`crate::path_mtu`].
    pub report: usize,
}

/// A datagram that is genuine, and has not come before. Its parcel is empty if its second copy has overtaken it.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Opened<'a> {
    pub remarks: Remarks,
    /// One more than the highest serial that its sender has received.
    pub acknowledged: u32,
    /// What it shows about loss on its way.
    pub count: Count,
    pub parcel: &'a [u8],
}

impl Session {
    pub fn new(id: SessionId, keys: Arc<SessionKeys>) -> Self {
        Self {
            id,
            keys,
            next_serial: 0,
            window: Window::default(),
        }
    }

    pub fn next_serial(&self) -> u32 {
        self.next_serial
    }

    #[cfg(test)]
    pub fn rewind(&mut self) {
        self.next_serial = 0;
    }

    pub fn is_spent(&self) -> bool {
        self.next_serial >= MAX_SERIAL
    }

    /// Appends one datagram to `out`, and perhaps its second copy to `again`.
    pub fn seal(
        &mut self,
        remarks: Remarks,
        parcel: &[u8],
        out: &mut Vec<u8>,
        again: Option<&mut Vec<u8>>,
    ) {
        for (number, out) in (2 * self.next_serial..).zip([out].into_iter().chain(again)) {
            out.reserve(OVERHEAD_BYTES + parcel.len());
            packet::write_header(out, Kind::Datagram, OVERHEAD_BYTES + parcel.len(), self.id);
            out.extend(number.to_le_bytes());
            let from = out.len();
            out.push(remarks.is_knock.into());
            out.extend(self.window.end.to_le_bytes());
            out.extend((remarks.report as u16).to_le_bytes());
            out.extend_from_slice(parcel);
            self.keys.seal(Channel::Datagrams, number.into(), out, from);
        }
        self.next_serial += 1;
    }

    /// Takes a whole packet. A replay is refused before any work is spent on decrypting it.
    pub fn open<'a>(&mut self, packet: &'a mut [u8]) -> Result<Opened<'a>, Dropped> {
        let body = packet
            .get_mut(HEADER_BYTES..)
            .and_then(|body| body.split_first_chunk_mut());
        let (number, sealed) = body.ok_or(Dropped::Stranger)?;
        let number = u32::from_le_bytes(*number);
        let (serial, is_first_copy) = (number / 2, number.is_multiple_of(2));
        let [has_first, has_second] = self.window.copies_of(serial);
        if has_first || (has_second && !is_first_copy) {
            return Err(if is_first_copy {
                Dropped::Replayed
            } else {
                Dropped::Repeated
            });
        }
        let plain = self.keys.open(Channel::Datagrams, number.into(), sealed);
        let (&[is_knock, acknowledged @ .., low, high], parcel) = plain
            .and_then(<[u8]>::split_first_chunk::<REMARKS_BYTES>)
            .ok_or(Dropped::Stranger)?;
        let news = (serial + 1).saturating_sub(self.window.end);
        self.window.insert(serial, usize::from(!is_first_copy));
        Ok(Opened {
            remarks: Remarks {
                is_knock: is_knock != 0,
                report: u16::from_le_bytes([low, high]).into(),
            },
            acknowledged: u32::from_le_bytes(acknowledged),
            count: Count {
                sent: if news > LONGEST_GAP { 1 } else { news },
                arrived: is_first_copy.into(),
            },
            parcel: if has_second { &[] } else { parcel },
        })
    }
}

/// Whether a datagram is genuine. It is left as it is.
pub(crate) fn is_sealed_with(keys: &SessionKeys, packet: &[u8]) -> bool {
    let Some((number, sealed)) = packet
        .get(HEADER_BYTES..)
        .and_then(<[u8]>::split_first_chunk)
    else {
        return false;
    };
    keys.open(
        Channel::Datagrams,
        u32::from_le_bytes(*number).into(),
        &mut sealed.to_vec(),
    )
    .is_some()
}

/// Which first copies and which second copies have come, of the [`Self::LENGTH`] serials before `end`. Anything older
/// counts as having come.
#[derive(Default)]
#[cfg_attr(test, derive(Clone))]
struct Window {
    end: u32,
    /// A ring of bits for each copy.
    seen: [[u64; Self::LENGTH as usize / 64]; 2],
}

impl Window {
    /// A heal sends hundreds of datagrams at once, and they arrive in any order.
    const LENGTH: u32 = 1024;

    fn copies_of(&self, serial: u32) -> [bool; 2] {
        let (word, bit) = Self::place(serial);
        self.seen.map(|seen| {
            serial < self.end && (self.end - serial > Self::LENGTH || seen[word] & bit != 0)
        })
    }

    fn insert(&mut self, serial: u32, copy: usize) {
        for new in (self.end..=serial).take(Self::LENGTH as usize) {
            let (word, bit) = Self::place(new);
            self.seen.iter_mut().for_each(|seen| seen[word] &= !bit);
        }
        self.end = self.end.max(serial + 1);
        let (word, bit) = Self::place(serial);
        self.seen[copy][word] |= bit;
    }

    fn place(serial: u32) -> (usize, u64) {
        ((serial % Self::LENGTH / 64) as usize, 1 << (serial % 64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fuzz::sessions;

    fn seal(session: &mut Session) -> Vec<u8> {
        let mut datagram = Vec::new();
        session.seal(Remarks::default(), b"two mugs", &mut datagram, None);
        datagram
    }

    #[test]
    fn only_an_untouched_datagram_opens() {
        let [mut near, mut far] = sessions();
        let mut datagram = seal(&mut near);
        assert!(!datagram.windows(4).any(|bytes| bytes == b"mugs"));
        // The header only says where the packet ends, and which session is to open it.
        for bit in HEADER_BYTES * 8..datagram.len() * 8 {
            let mut flipped = datagram.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(far.open(&mut flipped), Err(Dropped::Stranger));
            assert_eq!(
                far.open(&mut datagram[..bit / 8].to_vec()),
                Err(Dropped::Stranger)
            );
        }
        assert_eq!(far.open(&mut datagram).unwrap().parcel, b"two mugs");
    }

    #[test]
    fn datagrams_may_overtake_each_other_but_open_once() {
        let [mut near, mut far] = sessions();
        let datagrams: Vec<_> = (0..4000).map(|_| seal(&mut near)).collect();
        let opened =
            [5, 0, 5, 0, 1095, 72, 72, 71].map(|n| far.open(&mut datagrams[n].clone()).is_ok());
        assert_eq!(opened, [true, true, false, false, true, true, false, false]);
        let opened = [1029, 1029, 3999, 3143, 2976, 2975, 1095]
            .map(|n| far.open(&mut datagrams[n].clone()).is_ok());
        assert_eq!(opened, [true, false, true, true, true, false, false]);
    }

    #[test]
    fn a_second_copy_stands_in_for_the_first_and_the_loss_is_still_counted() {
        let [mut near, mut far] = sessions();
        for is_lost in [false, true, false, true] {
            let (mut first, mut second) = (Vec::new(), Vec::new());
            near.seal(
                Remarks::default(),
                b"two mugs",
                &mut first,
                Some(&mut second),
            );
            let arrivals = [first, second].into_iter().skip(is_lost.into());
            let counts: Vec<_> = arrivals
                .filter_map(|mut copy| Some(far.open(&mut copy).ok()?.count))
                .collect();
            assert_eq!(
                counts,
                [Count {
                    sent: 1,
                    arrived: (!is_lost).into()
                }]
            );
        }
    }

    #[test]
    fn a_first_copy_that_was_overtaken_is_no_loss_and_is_not_delivered_again() {
        let ([mut near, mut far], mut first, mut second) = (sessions(), Vec::new(), Vec::new());
        near.seal(
            Remarks::default(),
            b"two mugs",
            &mut first,
            Some(&mut second),
        );
        assert_eq!(far.open(&mut second.clone()).unwrap().parcel, b"two mugs");
        let mut copy = first.clone();
        let late = far.open(&mut copy).unwrap();
        assert_eq!(
            (late.parcel, late.count),
            (
                &[][..],
                Count {
                    sent: 0,
                    arrived: 1
                }
            )
        );
        assert!(far.open(&mut first).is_err() && far.open(&mut second).is_err());
    }
}
