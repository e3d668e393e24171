//! The cap on background traffic between two data centers.
//!
//! All of that traffic is requests and their replies, and whoever asks pays for both, out of an equal share
//! of the cap. A request is not sent until it can be paid for. So the cap holds however many nodes have
//! something to send, and being held back costs no bytes there. Shares that are not used are [lent](super::loans).

use std::time::Duration;

use postcard::ser_flavors::Size;

use super::arrears::Arrears;
use super::loans::Loans;
use crate::Time;
use crate::message::RepairMessage;
use crate::store::LOAD_BYTES;
use crate::time::millis;

/// Each data center's part of the cap. The tenth that is left is for bursts: a load is sent whole.
const PART: f64 = 0.45;
/// An allowance accrues for at most this many seconds, unless a waiting request needs more.
const BURST: f64 = 0.05;
/// A load is saved up for and then sent whole. At this many seconds' worth, all the nodes' loads together
/// stay within that tenth over five seconds.
const LARGEST_LOAD: f64 = 0.5;
/// A request may go before one that has waited longer, but not one that has waited this much longer.
const OVERTAKING: Duration = millis(100);
/// The transport's framing and one packet's headers, and the share that the headers of further packets add.
const FRAMING_BYTES: usize = 80;
const BYTES_PER_HEADER_BYTE: usize = 27;
/// The envelope, and the channel's own header.
const PACKET_BYTES: usize = 90;

#[derive(Clone, Default)]
struct Link {
    /// It may go negative, because a reply's size is only guessed before it comes.
    allowance: f64,
    arrears: Arrears,
    loans: Loans,
    /// The oldest request that was held back in the last tick, and in this one: since when, and its price.
    oldest: [Option<(Time, i64)>; 2],
}

pub(crate) struct Links {
    own_dc: usize,
    /// Bytes a second for each other data center. `None` while pacing is off.
    share: Option<f64>,
    links: Vec<Link>,
}

impl Links {
    pub fn new(own_dc: usize, datacenters: usize) -> Self {
        Self {
            own_dc,
            share: Some(0.0),
            links: vec![Link::default(); datacenters],
        }
    }

    /// `members` is how many this data center has, leavers included.
    pub fn divide(&mut self, cap: Option<u64>, members: usize) {
        let share = cap.map(|cap| PART * cap.max(1024) as f64 / members as f64);
        if std::mem::replace(&mut self.share, share) != share {
            // What accrued under a higher cap would be a long burst under this one.
            self.links
                .iter_mut()
                .for_each(|link| link.allowance = link.allowance.min(0.0));
        }
    }

    /// The most that one request to a data center should carry, or ask for.
    pub(crate) fn largest_load(&self, dc: usize) -> usize {
        self.share
            .filter(|_| dc != self.own_dc)
            .map_or(LOAD_BYTES, |share| (share * LARGEST_LOAD) as usize)
            .min(LOAD_BYTES)
    }

    /// Once a tick, after which every request that is waiting must ask again.
    pub fn refill(&mut self, seconds: f64) {
        let share = self.share.unwrap_or_default();
        for Link {
            allowance,
            arrears,
            loans,
            oldest,
        } in &mut self.links
        {
            *oldest = [oldest[1], None];
            let most = (share * BURST).max(oldest[0].map_or(0.0, |(_, price)| price as f64));
            let (income, was_in_arrears) = (share * seconds, arrears.are_owed());
            let unused = (*allowance + income - most).clamp(0.0, income);
            *allowance = arrears.share(income, *allowance, most).max(*allowance);
            // With the allowance, that is no longer a burst than one load.
            loans.save(
                if was_in_arrears { 0.0 } else { unused },
                share * LARGEST_LOAD - most,
            );
            loans.note_need(oldest[0].is_some(), seconds);
        }
    }

    /// After [`Self::refill`]: a data center for each neighbour that is to be asked for a loan.
    pub fn take_asks(&mut self) -> Vec<usize> {
        let held_back = (self.links.iter_mut().enumerate())
            .filter(|(_, it)| it.oldest[0].is_some_and(|(_, price)| it.allowance < price as f64));
        held_back
            .flat_map(|(dc, it)| std::iter::repeat_n(dc, it.loans.take_asks()))
            .collect()
    }

    pub fn lend(&mut self, dc: usize) -> Option<u64> {
        let least = self.share? * LARGEST_LOAD / 3.0;
        Some(self.capped(dc)?.loans.lend(least)? as u64)
    }

    pub fn take_loan(&mut self, dc: usize, bytes: u64) {
        // The lender may have been given another cap.
        let most = self.share.unwrap_or_default() * LARGEST_LOAD;
        if let Some(link) = self.capped(dc) {
            link.allowance += most.min(bytes as f64);
            link.loans.note_loan();
        }
    }

    /// Pays for a request that has been ready since some time, if it may go now.
    pub(crate) fn admit(&mut self, dc: usize, since: Time, price: i64) -> bool {
        let may_go = self.has_room(dc, since, price);
        if may_go {
            self.pay(dc, price);
        }
        may_go
    }

    /// As [`Self::admit`], without paying.
    pub(crate) fn has_room(&mut self, dc: usize, since: Time, price: i64) -> bool {
        let Some(Link {
            allowance,
            arrears,
            oldest,
            ..
        }) = self.capped(dc)
        else {
            return true;
        };
        let down_payment = Arrears::down_payment(price);
        if down_payment < price && arrears.are_owed() {
            return false;
        }
        let may_go = *allowance >= down_payment as f64
            && oldest[0].is_none_or(|(oldest, _)| since <= oldest + OVERTAKING);
        if !may_go && oldest[1].is_none_or(|(oldest, _)| since < oldest) {
            oldest[1] = Some((since, down_payment));
        }
        may_go
    }

    /// Negative to give back what was set aside.
    pub(crate) fn pay(&mut self, dc: usize, bytes: i64) {
        if let Some(link) = self.capped(dc) {
            link.allowance -= link.arrears.incur(bytes);
        }
    }

    pub(crate) fn is_in_arrears(&self, dc: usize) -> bool {
        let is_owing = |link: &Link| link.arrears.are_owed();
        dc != self.own_dc && self.share.is_some() && self.links.get(dc).is_some_and(is_owing)
    }

    fn capped(&mut self, dc: usize) -> Option<&mut Link> {
        self.links
            .get_mut(dc)
            .filter(|_| dc != self.own_dc && self.share.is_some())
    }
}

/// What an item of this size takes on the wire, with its acknowledgement.
pub(crate) fn on_channel(bytes: usize) -> i64 {
    (2 * (FRAMING_BYTES + PACKET_BYTES) + bytes + bytes / BYTES_PER_HEADER_BYTE) as i64
}

/// No fewer than it takes on the wire.
pub(crate) fn bytes_of(chore: &RepairMessage) -> i64 {
    let bytes: usize = postcard::serialize_with_flavor(chore, Size::default()).unwrap_or_default();
    on_channel(bytes)
}
