//! What a home adds to an offer of dots for [expiry]'s sake.

use std::cell::OnceCell;
use std::time::Duration;

use cartwheel_causal::{Allocation, Row, STRING_FIELD, Stamp, Timestamp, is_item, makes_a_key};
use cartwheel_ring::Key;

use crate::expiry::{self, Estimate, Renewal};
use crate::serve::{Lifetime, Number, Stamped, Standing, Turn, Wanted};

/// Stamps the writes to one cart that are numbered together.
pub(super) struct Stamper<'a> {
    copy: &'a Row,
    now: Estimate,
    /// The birth of its lines, if `now` may be behind by any amount.
    lone_birth: Option<Timestamp>,
    /// The node does not vote, or may be cut off from all who do.
    may_lack_the_cart: bool,
    /// Some write renews a deadline, and a read would ask a node that it will not reach.
    may_miss_a_write: bool,
    are_removals_traced: bool,
    /// That of a write which ends nothing first.
    usual: OnceCell<Stamp>,
}

impl<'a> Stamper<'a> {
    pub fn new<'w>(
        turn: &Turn,
        key: &Key,
        copy: &'a Row,
        numbers: impl Iterator<Item = &'w Number> + Clone,
    ) -> Self {
        let partition = turn.partition_of(key);
        let owners = turn.view.ring().owners(partition);
        let mut others = owners.iter().filter(|it| **it != turn.me);
        let is_in_touch =
            owners.len() == 1 || others.any(|it| turn.peers.link(*it) == Standing::Prompt);
        let awaits_a_replica = numbers.clone().all(|it| it.w > 1);
        let renews = numbers.flat_map(|it| &it.writes).any(|it| {
            it.occasion
                .iter()
                .any(|it| matches!(it.lifetime, Lifetime::Blind(_)))
        });
        let is_lone = expiry::has_a_lone_clock(
            turn.me,
            turn.agreement,
            turn.view,
            turn.peers,
            turn.now,
            awaits_a_replica,
        );
        let mut now = turn.time();
        // No confirmation will correct its stamp. One that is too early can lose a line, and one that is too late cannot.
        if !awaits_a_replica {
            now.time = (turn.agreement.offsets.ceiling(turn.own_clock())).max(now.time);
        }
        Self {
            copy,
            now,
            lone_birth: is_lone.then(|| expiry::lone_birth(turn.run, turn.agreement)),
            may_lack_the_cart: !(is_in_touch && turn.votes_in(partition) && turn.has_disk())
                || turn.store.is_slow(turn.now),
            may_miss_a_write: renews
                && (turn.settings.w <= owners.len() / 2
                    || !turn.peers.knows_holders(partition)
                    || (turn.peers.holders.of(partition).iter())
                        .any(|it| turn.peers.link(it.node) != Standing::Silent)),
            are_removals_traced: turn.settings.are_removals_traced(),
            usual: OnceCell::new(),
        }
    }

    /// `None` if the write has a stamp already, or asks for a deadline that only a read can give it.
    pub fn offer(&self, write: &Wanted, earlier_attempt: Option<&Allocation>) -> Option<Stamped> {
        let occasion = write.occasion.as_ref()?;
        let repeated = earlier_attempt.and_then(|it| expiry::stamp_of_attempt(self.copy, it));
        let fresh = || {
            expiry::stamp_at_home(
                self.copy,
                &occasion.ends_first,
                self.now.time,
                self.may_lack_the_cart,
            )
        };
        let mut stamp = repeated.unwrap_or_else(|| match occasion.ends_first.is_empty() {
            true => *self.usual.get_or_init(fresh),
            false => fresh(),
        });
        // A string keeps the usual birth, since a read shows only the deadline of its latest.
        if let Some(born) = self.lone_birth.filter(|_| repeated.is_none())
            && write.needs.iter().all(|it| it.field[..] != *STRING_FIELD)
        {
            stamp.born = Some(born);
        }
        let renewal = match occasion.lifetime {
            Lifetime::Blind(_) if self.may_lack_the_cart || self.may_miss_a_write => return None,
            Lifetime::Blind(lifetime) => Some(self.renewal(write, stamp, lifetime, false)?),
            Lifetime::VouchedFor(lifetime) => Some(self.renewal(write, stamp, lifetime, true)?),
            Lifetime::None => None,
        };
        Some(Stamped {
            stamp,
            is_final: earlier_attempt
                .is_some_and(|it| it.spans.iter().any(|dots| self.copy.has_seen(*dots))),
            is_named: repeated
                .map_or_else(|| self.needs_a_name(write, stamp), |it| it.name.is_some()),
            renewal,
        })
    }

    /// Whether a write that may be retried may become the oldest of a line. The copy's own may have expired or been moved.
    fn needs_a_name(&self, write: &Wanted, stamp: Stamp) -> bool {
        let may_hide_lines =
            || self.copy.hides_lines() || stamp.born.is_none_or(|it| it >= stamp.made);
        let mut items = write.needs.iter().filter(|it| is_item(&it.field));
        write.request.is_some()
            && items
                .any(|it| it.value_bytes > 0 || !self.copy.has_line(&it.field) || may_hide_lines())
    }

    fn renewal(
        &self,
        write: &Wanted,
        stamp: Stamp,
        lifetime: Duration,
        is_vouched_for: bool,
    ) -> Option<Box<Renewal>> {
        if !self.now.is_sure {
            return None;
        }
        let makes_a_line = write.needs.iter().any(|it| makes_a_key(&it.field));
        let mut renewal = Renewal::of(self.copy, stamp, lifetime, makes_a_line, is_vouched_for)?;
        if self.are_removals_traced {
            renewal.list_traces(self.copy);
        }
        Some(renewal.into())
    }
}
