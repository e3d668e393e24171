//! A disk that a member no longer runs on, and whether anything may be on that disk alone.
//!
//! It is a record in the member list, with no process behind it. So it is spread, stored and backed up as members are, and a
//! node that was away learns what became of it.

use crate::{Incarnation, Member, NodeId, Phase};

/// No node's name has a `~`.
const INFIX: &str = "~volume-";

/// Why the disk is absent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// Its member has started on another. It may only have been left unmounted.
    Replaced,
    /// An operator has removed its member, and so given it up.
    Removed,
}

/// One member's absences sort from the earliest.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Absence {
    pub member: String,
    /// These three are of the last [`Incarnation`] that had the disk.
    generation: u32,
    term: u32,
    disk: u32,
    pub cause: Cause,
    dc: String,
}

impl Absence {
    /// The one that begins as `news` follows a member's `listed` record, if any.
    pub fn between(listed: &Member, news: &Member) -> Option<Self> {
        let (old, new) = (listed.incarnation, news.incarnation);
        // At term 0 a process does not hold the name yet.
        if listed.phase.is_gone() || old.term == 0 || new.generation != old.generation {
            return None;
        }
        let cause = if news.phase == Phase::Removed {
            Cause::Removed
        } else if new.term > old.term && new.disk != old.disk {
            Cause::Replaced
        } else {
            return None;
        };
        Some(Self {
            member: listed.name.clone(),
            generation: old.generation,
            term: old.term,
            disk: old.disk,
            cause,
            dc: listed.dc.clone(),
        })
    }

    /// The absence that a record stands for, and whether it is closed.
    pub fn of(record: &Member) -> Option<(Self, bool)> {
        let (member, rest) = record.name.split_once(INFIX)?;
        let mut parts = rest.split('-');
        let mut number = |radix| u32::from_str_radix(parts.next()?, radix).ok();
        let absence = Self {
            member: member.into(),
            generation: number(10)?,
            term: number(10)?,
            disk: number(16)?,
            cause: parts.next().map_or(Cause::Replaced, |_| Cause::Removed),
            dc: record.dc.clone(),
        };
        let is_closed = record.incarnation.revision > 0;
        (absence.record(is_closed) == *record).then_some((absence, is_closed))
    }

    /// Its record's.
    pub fn name(&self) -> String {
        let Self {
            member,
            generation,
            term,
            disk,
            ..
        } = self;
        let cause = match self.cause {
            Cause::Replaced => "",
            Cause::Removed => "-removed",
        };
        format!("{member}{INFIX}{generation}-{term}-{disk:08x}{cause}")
    }

    pub fn member_id(&self) -> NodeId {
        NodeId::of(&self.member)
    }

    /// Whether its member, as `listed`, runs on this disk again.
    pub fn is_over_for(&self, listed: &Member) -> bool {
        let now = listed.incarnation;
        !listed.phase.is_gone() && now.disk == self.disk && self.precedes(now)
    }

    /// Whether it began before its member had this incarnation.
    pub fn precedes(&self, incarnation: Incarnation) -> bool {
        (self.generation, self.term) < (incarnation.generation, incarnation.term)
    }

    /// Of two records of one absence, the merge keeps the closed one.
    pub fn record(&self, is_closed: bool) -> Member {
        Member {
            phase: Phase::Left,
            incarnation: Incarnation {
                revision: is_closed.into(),
                ..Incarnation::default()
            },
            ..Member::new(&self.name(), &self.dc)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Members;

    fn on(term: u32, disk: u32, phase: Phase) -> Member {
        let incarnation = Incarnation {
            term,
            disk,
            ..Incarnation::default()
        };
        Member {
            incarnation,
            phase,
            ..Member::new("east-1", "east")
        }
    }

    #[test]
    fn an_absence_stays_closed_whichever_record_comes_last() {
        for news in [on(2, 9, Phase::Active), on(1, 5, Phase::Removed)] {
            let absence = Absence::between(&on(1, 5, Phase::Active), &news).unwrap();
            for order in [[true, false], [false, true]] {
                let list = Members::from_iter(order.map(|it| absence.record(it)));
                let merged = Vec::from_iter(list.all().map(|(_, it)| Absence::of(it)));
                assert_eq!(merged, [Some((absence.clone(), true))]);
            }
        }
    }

    #[test]
    fn no_disk_is_absent_after_a_leave_or_a_start_that_never_had_the_name() {
        for (listed, news) in [
            (on(1, 5, Phase::Active), on(1, 5, Phase::Left)),
            (on(0, 9, Phase::Active), on(1, 5, Phase::Active)),
            (on(2, 9, Phase::Active), on(1, 5, Phase::Active)),
        ] {
            assert_eq!(Absence::between(&listed, &news), None);
        }
    }
}
