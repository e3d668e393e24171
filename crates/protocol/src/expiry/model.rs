//! Every way in which one deadline can pass on three owners, of which one may have a wrong clock.
//!
//! One write puts a mug in a cart and gives the cart a deadline. A second adds a pen, before or after that deadline. A
//! third moves the deadline far ahead. Each of the three reaches each owner at any time, or never. Reads follow one
//! another without end, ask any two or three owners, and may be cut short at any step. The wrong clock may say
//! anything each time that it is read.
//!
//! Only hiding is modelled here: a line is "dead" once a saved record hides it, and the mark stands for that record.
//!
//! Each rule is then dropped in turn, and the search must find the promise that it was keeping.

use std::collections::{HashSet, VecDeque};

const OWNERS: usize = 3;

/// What a copy may hold, as bits. Copies merge by union.
type Facts = u8;
/// The mug, and the deadline.
const FIRST_WRITE: Facts = 1;
const PEN: Facts = 2;
const REFRESH: Facts = 4;
const MUG_DEAD: Facts = 8;
const PEN_DEAD: Facts = 16;
/// The deadline's dot has been ended by an expiry.
const MARK: Facts = 32;
/// The pen's stamp says that it was made after the deadline.
const LATE: Facts = 64;
const DEAD: Facts = MUG_DEAD | PEN_DEAD;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rule {
    TwoClocksSayThatTheDeadlineHasPassed,
    TheyHaveSaidSoBeforeTheReadBegins,
    ADeadlineCoversWhatItsWriterSaw,
    ADeadlineTakesWhatWasStampedInTime,
    PongsOutvoteAClockBeforeItStamps,
    AReplicasClockAmendsAStamp,
    AnAmendmentUndoesASavedExpiry,
    AnExpiryIsSavedBeforeItIsShown,
    AReadSavesAnExpiryThatSomeCopyLacks,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Broken {
    ExpiredEarly,
    TookALateWrite,
    CameBack,
    /// The mug outlived its deadline. Or the pen did, although it was answered in time or on every owner, and no clock
    /// had jumped ahead too lately for a pong to tell.
    LeftSomethingBehind,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Owner {
    facts: Facts,
    has_replied: bool,
}

/// What the replies to a read come to.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Replies {
    began_after_agreement: bool,
    merged: Facts,
    /// The dead dots that some copy lacks.
    lacked: Facts,
    clocks_past_deadline: u8,
    began_after_the_pen: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Read {
    Asking(Replies),
    /// It waits until two owners have `delta`, and then shows it, with what it knows of the `pen`.
    Saving {
        delta: Facts,
        pen: Facts,
    },
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    has_passed: bool,
    owners: [Owner; OWNERS],
    /// The pen was added after the deadline.
    is_pen_late: bool,
    must_pen_expire: bool,
    has_met_a_jump: bool,
    /// Its delta as its home stamped it, and as it is to be saved.
    first_pen: Facts,
    last_pen: Facts,
    is_pen_answered: bool,
    was_refresh_saved_in_time: bool,
    /// The coordinator remembers that the clocks have said that the deadline has passed.
    has_agreement: bool,
    read: Option<Read>,
    /// Bit `delta >> 3` is set for each delta that reads have sent. It may arrive at any time.
    sent: u8,
    shown_dead: Facts,
}

struct Model {
    dropped: Option<Rule>,
}

impl Model {
    fn keeps(&self, rule: Rule) -> bool {
        self.dropped != Some(rule)
    }

    /// The first promise that can be broken, if any can.
    fn search(&self) -> Option<Broken> {
        let starts = [World::default()];
        let (mut seen, mut queue) = (HashSet::from(starts), VecDeque::from(starts));
        while let Some(world) = queue.pop_front() {
            for next in self.steps(world) {
                let mut next = match next {
                    Ok(next) => next,
                    Err(promise) => return Some(promise),
                };
                // The owners with right clocks are alike.
                next.owners[1..].sort_unstable();
                queue.extend(seen.insert(next).then_some(next));
            }
        }
        println!("{} states", seen.len());
        None
    }

    fn steps(&self, world: World) -> Vec<Result<World, Broken>> {
        let holders = |facts| {
            world
                .owners
                .iter()
                .filter(|owner| owner.facts & facts == facts)
                .count()
        };
        let mut steps = Vec::new();
        if !world.has_passed {
            steps.push(Ok(World {
                has_passed: true,
                was_refresh_saved_in_time: holders(REFRESH) >= 2,
                must_pen_expire: (world.is_pen_answered || holders(PEN) == OWNERS)
                    && !world.has_met_a_jump,
                has_met_a_jump: false,
                ..world
            }));
        }
        if world.first_pen == 0 {
            // Whichever owner is its home, no stamp can be worse than the first one's.
            for &(says_passed, has_met_a_jump) in self.estimates(&world, 0) {
                let pen = if says_passed { PEN | LATE } else { PEN };
                steps.push(Ok(World {
                    is_pen_late: world.has_passed,
                    has_met_a_jump,
                    first_pen: pen,
                    last_pen: pen,
                    ..world
                }));
            }
        } else if world.first_pen != 0 && holders(world.last_pen) >= 2 {
            steps.push(Ok(World {
                is_pen_answered: true,
                ..world
            }));
        }
        let sent = (0..8)
            .filter(|bit| world.sent & 1 << bit != 0)
            .map(|bit| bit << 3);
        for delta in [FIRST_WRITE, world.first_pen, world.last_pen, REFRESH]
            .into_iter()
            .chain(sent)
        {
            for owner in (0..OWNERS).filter(|owner| world.owners[*owner].facts & delta != delta) {
                for &(says_passed, has_jumped) in self.estimates(&world, owner) {
                    let mut next = world;
                    next.owners[owner].facts = join(world.owners[owner].facts, delta);
                    if delta == PEN
                        && says_passed
                        && !world.is_pen_answered
                        && self.keeps(Rule::AReplicasClockAmendsAStamp)
                    {
                        next.last_pen = PEN | LATE;
                        next.has_met_a_jump |= has_jumped;
                    }
                    steps.push(Ok(next));
                }
            }
        }

        steps.push(Ok(with_read(world, None)));
        let replies = match world.read {
            Some(Read::Saving { delta, pen }) => {
                let may_show =
                    holders(delta) >= 2 || !self.keeps(Rule::AnExpiryIsSavedBeforeItIsShown);
                steps.extend(may_show.then(|| self.show(world, delta, pen)));
                return steps;
            }
            Some(Read::Asking(replies)) => replies,
            None => Replies {
                began_after_agreement: world.has_agreement,
                began_after_the_pen: world.is_pen_answered,
                ..Replies::default()
            },
        };
        for (owner, &Owner { facts, has_replied }) in world.owners.iter().enumerate() {
            for &says_passed in readings(&world, owner).iter().filter(|_| !has_replied) {
                let replies = Replies {
                    merged: join(replies.merged, facts),
                    lacked: replies.lacked | (DEAD & !facts),
                    clocks_past_deadline: replies.clocks_past_deadline + u8::from(says_passed),
                    ..replies
                };
                let mut next = World {
                    read: Some(Read::Asking(replies)),
                    ..world
                };
                next.owners[owner].has_replied = true;
                let count = next.owners.iter().filter(|owner| owner.has_replied).count();
                steps.extend((count < OWNERS).then_some(Ok(next)));
                if count >= 2 {
                    steps.extend(self.conclude(next, replies));
                }
            }
        }
        steps
    }

    /// Whether the time that an owner stamps by may be past the deadline, each with whether its clock has only just jumped there.
    fn estimates(&self, world: &World, owner: usize) -> &'static [(bool, bool)] {
        match (owner, world.has_passed) {
            (0, false) if self.keeps(Rule::PongsOutvoteAClockBeforeItStamps) => {
                &[(false, false), (true, true)]
            }
            (0, _) => &[(false, false), (true, false)],
            (_, false) => &[(false, false)],
            (_, true) => &[(true, false)],
        }
    }

    /// What the coordinator may do with these replies.
    fn conclude(&self, mut world: World, replies: Replies) -> Vec<Result<World, Broken>> {
        let needed = |rule| if self.keeps(rule) { 2 } else { 1 };
        let merged = replies.merged;
        // Nothing is promised of a write that has yet to be answered.
        let pen = if replies.began_after_the_pen {
            merged & (PEN | LATE)
        } else {
            0
        };
        world.has_agreement =
            replies.clocks_past_deadline >= needed(Rule::TwoClocksSayThatTheDeadlineHasPassed);

        // The coordinator's own clock may be the wrong one, so it may always take the deadline for one that is ahead.
        let is_unsaved = merged & MARK != 0 && merged & replies.lacked != 0;
        let mut steps = vec![match is_unsaved
            && self.keeps(Rule::AReadSavesAnExpiryThatSomeCopyLacks)
        {
            true => Ok(save(world, merged & (MARK | DEAD), pen)),
            false => self.show(world, merged, pen),
        }];

        let is_confirmed = match self.keeps(Rule::TheyHaveSaidSoBeforeTheReadBegins) {
            true => replies.began_after_agreement,
            false => world.has_agreement,
        };
        if has_deadline(merged) && is_confirmed {
            // The wrong clock may have stamped the mug.
            let takes_mug = self.keeps(Rule::ADeadlineCoversWhatItsWriterSaw);
            let taken = if takes_mug { MUG_DEAD } else { 0 }
                | if self.takes_pen(merged) { PEN_DEAD } else { 0 };
            steps.push(match !world.has_passed || world.was_refresh_saved_in_time {
                true => Err(Broken::ExpiredEarly),
                false => Ok(save(world, MARK | taken, pen)),
            });
        }
        steps
    }

    fn takes_pen(&self, facts: Facts) -> bool {
        facts & (PEN | LATE) == PEN && self.keeps(Rule::ADeadlineTakesWhatWasStampedInTime)
    }

    fn show(&self, world: World, facts: Facts, pen: Facts) -> Result<World, Broken> {
        let stays_named = facts & PEN_DEAD != 0 && !self.keeps(Rule::AnAmendmentUndoesASavedExpiry);
        let hides_pen = facts & MARK != 0 && pen != 0 && (self.takes_pen(pen) || stays_named);
        let shown_dead = facts & MUG_DEAD | if hides_pen { PEN_DEAD } else { 0 };
        let is_pen_left = pen != 0 && world.must_pen_expire && !hides_pen;
        if hides_pen && world.is_pen_late {
            Err(Broken::TookALateWrite)
        } else if world.shown_dead & !shown_dead != 0 {
            Err(Broken::CameBack)
        } else if facts & MARK != 0 && (facts & MUG_DEAD == 0 || is_pen_left) {
            Err(Broken::LeftSomethingBehind)
        } else {
            Ok(World {
                shown_dead,
                ..with_read(world, None)
            })
        }
    }
}

/// Adds the facts that can no longer matter, so that copies which differ only in those are one state.
fn join(a: Facts, b: Facts) -> Facts {
    match a | b {
        facts if facts & MARK != 0 => facts | FIRST_WRITE | REFRESH,
        facts if facts & REFRESH != 0 => facts | FIRST_WRITE,
        facts => facts,
    }
}

fn has_deadline(facts: Facts) -> bool {
    facts & (FIRST_WRITE | REFRESH | MARK) == FIRST_WRITE
}

/// What an owner's clock may say of whether the deadline has passed. The first owner's is the wrong one.
fn readings(world: &World, owner: usize) -> &'static [bool] {
    match (owner, world.has_passed) {
        (0, _) => &[false, true],
        (_, false) => &[false],
        (_, true) => &[true],
    }
}

fn with_read(world: World, read: Option<Read>) -> World {
    World {
        read,
        owners: world.owners.map(|owner| Owner {
            has_replied: false,
            ..owner
        }),
        ..world
    }
}

fn save(world: World, delta: Facts, pen: Facts) -> World {
    World {
        sent: world.sent | 1 << (delta >> 3),
        ..with_read(world, Some(Read::Saving { delta, pen }))
    }
}

#[test]
fn the_rules_keep_every_promise() {
    assert_eq!(Model { dropped: None }.search(), None);
}

#[test]
fn each_rule_is_needed() {
    let cases = [
        (
            Rule::TwoClocksSayThatTheDeadlineHasPassed,
            Broken::ExpiredEarly,
        ),
        (
            Rule::TheyHaveSaidSoBeforeTheReadBegins,
            Broken::ExpiredEarly,
        ),
        (
            Rule::ADeadlineCoversWhatItsWriterSaw,
            Broken::LeftSomethingBehind,
        ),
        (
            Rule::ADeadlineTakesWhatWasStampedInTime,
            Broken::LeftSomethingBehind,
        ),
        (
            Rule::PongsOutvoteAClockBeforeItStamps,
            Broken::LeftSomethingBehind,
        ),
        (Rule::AReplicasClockAmendsAStamp, Broken::TookALateWrite),
        (Rule::AnAmendmentUndoesASavedExpiry, Broken::TookALateWrite),
        (Rule::AnExpiryIsSavedBeforeItIsShown, Broken::CameBack),
        (Rule::AReadSavesAnExpiryThatSomeCopyLacks, Broken::CameBack),
    ];
    for (rule, promise) in cases {
        assert_eq!(
            Model {
                dropped: Some(rule)
            }
            .search(),
            Some(promise),
            "without {rule:?}"
        );
    }
}
