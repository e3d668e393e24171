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
const DEAD: Facts = MUG_DEAD | PEN_DEAD;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rule {
    TwoClocksSayThatTheDeadlineHasPassed,
    TheyHaveSaidSoBeforeTheReadBegins,
    TwoNotesSayThatAWriteCameInTime,
    ADeadlineThatArrivesLateLeavesAnEmptyNote,
    ADeadlineCoversWhatItsWriterSaw,
    TheThirdOwnerIsAskedWhenNotesDiffer,
    AnExpiryIsSavedBeforeItIsShown,
    AReadSavesAnExpiryThatSomeCopyLacks,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Broken {
    ExpiredEarly,
    TookALateWrite,
    CameBack,
    /// The mug outlived its deadline, or the pen did although it was on every owner in time.
    LeftSomethingBehind,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Owner {
    facts: Facts,
    /// Whether the pen is in its note. `None` while the note is the whole row.
    noted_pen: Option<bool>,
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
    notes_with_pen: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Read {
    Asking(Replies),
    /// It waits until two owners have `delta`, and then shows the dead dots in it.
    Saving {
        delta: Facts,
    },
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    has_passed: bool,
    owners: [Owner; OWNERS],
    /// The pen reached no owner before the deadline, so it may have been added afterwards.
    is_pen_late: bool,
    was_pen_everywhere_in_time: bool,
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
        let (mut seen, mut queue) = (
            HashSet::from([World::default()]),
            VecDeque::from([World::default()]),
        );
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
                is_pen_late: holders(PEN) == 0,
                was_pen_everywhere_in_time: holders(FIRST_WRITE | PEN) == OWNERS,
                was_refresh_saved_in_time: holders(REFRESH) >= 2,
                ..world
            }));
        }
        let sent = (0..8)
            .filter(|bit| world.sent & 1 << bit != 0)
            .map(|bit| bit << 3);
        for delta in [FIRST_WRITE, PEN, REFRESH].into_iter().chain(sent) {
            for owner in (0..OWNERS).filter(|owner| world.owners[*owner].facts & delta != delta) {
                for &says_passed in readings(&world, owner) {
                    let mut next = world;
                    next.owners[owner] = self.merge(world.owners[owner], delta, says_passed);
                    steps.push(Ok(next));
                }
            }
        }

        steps.push(Ok(with_read(world, None)));
        let replies = match world.read {
            Some(Read::Saving { delta }) => {
                let may_show =
                    holders(delta) >= 2 || !self.keeps(Rule::AnExpiryIsSavedBeforeItIsShown);
                steps.extend(may_show.then(|| show(world, delta)));
                return steps;
            }
            Some(Read::Asking(replies)) => replies,
            None => Replies {
                began_after_agreement: world.has_agreement,
                ..Replies::default()
            },
        };
        for (
            owner,
            &Owner {
                facts,
                noted_pen,
                has_replied,
            },
        ) in world.owners.iter().enumerate()
        {
            for &says_passed in readings(&world, owner).iter().filter(|_| !has_replied) {
                let has_pen_in_note = has_deadline(facts) && noted_pen.unwrap_or(facts & PEN != 0);
                let replies = Replies {
                    merged: replies.merged | facts,
                    lacked: replies.lacked | (DEAD & !facts),
                    clocks_past_deadline: replies.clocks_past_deadline + u8::from(says_passed),
                    notes_with_pen: replies.notes_with_pen + u8::from(has_pen_in_note),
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
                    steps.extend(self.conclude(next, replies, count));
                }
            }
        }
        steps
    }

    fn merge(&self, old: Owner, delta: Facts, says_passed: bool) -> Owner {
        let facts = old.facts | delta;
        let noted_pen = if !has_deadline(facts) || !says_passed {
            None
        } else if has_deadline(old.facts) {
            old.noted_pen.or(Some(old.facts & PEN != 0))
        } else {
            Some(
                old.facts & PEN != 0
                    && !self.keeps(Rule::ADeadlineThatArrivesLateLeavesAnEmptyNote),
            )
        };
        Owner {
            facts,
            noted_pen,
            ..old
        }
    }

    /// What the coordinator may do with these replies.
    fn conclude(
        &self,
        mut world: World,
        replies: Replies,
        count: usize,
    ) -> Vec<Result<World, Broken>> {
        let needed = |rule| if self.keeps(rule) { 2 } else { 1 };
        let merged = replies.merged;
        world.has_agreement =
            replies.clocks_past_deadline >= needed(Rule::TwoClocksSayThatTheDeadlineHasPassed);

        // The coordinator's own clock may be the wrong one, so it may always take the deadline for one that is ahead.
        let is_unsaved = merged & MARK != 0 && merged & replies.lacked != 0;
        let mut steps = vec![match is_unsaved
            && self.keeps(Rule::AReadSavesAnExpiryThatSomeCopyLacks)
        {
            true => Ok(save(world, merged & DEAD)),
            false => show(world, merged),
        }];

        let is_confirmed = match self.keeps(Rule::TheyHaveSaidSoBeforeTheReadBegins) {
            true => replies.began_after_agreement,
            false => world.has_agreement,
        };
        let takes_pen = replies.notes_with_pen >= needed(Rule::TwoNotesSayThatAWriteCameInTime);
        let is_pen_left = merged & (PEN | PEN_DEAD) == PEN && !takes_pen;
        let awaits_third = count < OWNERS && self.keeps(Rule::TheThirdOwnerIsAskedWhenNotesDiffer);
        if has_deadline(merged) && is_confirmed {
            let has_two_notes = world
                .owners
                .iter()
                .filter(|it| it.has_replied && has_deadline(it.facts))
                .count()
                >= 2;
            let takes_mug = self.keeps(Rule::ADeadlineCoversWhatItsWriterSaw) || has_two_notes;
            steps.push(if !world.has_passed || world.was_refresh_saved_in_time {
                Err(Broken::ExpiredEarly)
            } else if takes_pen && world.is_pen_late {
                Err(Broken::TookALateWrite)
            } else if !takes_mug || (is_pen_left && !awaits_third && self.should_take_pen(world)) {
                Err(Broken::LeftSomethingBehind)
            } else {
                // This includes going on without a third owner that is down.
                Ok(save(
                    world,
                    MARK | MUG_DEAD
                        | if takes_pen {
                            PEN_DEAD
                        } else {
                            merged & PEN_DEAD
                        },
                ))
            });
        }
        steps
    }

    /// Once an earlier expiry or the refresh has reached an owner, that owner has no note.
    fn should_take_pen(&self, world: World) -> bool {
        world.was_pen_everywhere_in_time
            && world.owners.iter().all(|owner| has_deadline(owner.facts))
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

fn save(world: World, delta: Facts) -> World {
    World {
        sent: world.sent | 1 << (delta >> 3),
        ..with_read(world, Some(Read::Saving { delta }))
    }
}

fn show(world: World, facts: Facts) -> Result<World, Broken> {
    match world.shown_dead & !facts {
        0 => Ok(World {
            shown_dead: facts & DEAD,
            ..with_read(world, None)
        }),
        _ => Err(Broken::CameBack),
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
            Rule::TwoNotesSayThatAWriteCameInTime,
            Broken::TookALateWrite,
        ),
        (
            Rule::ADeadlineThatArrivesLateLeavesAnEmptyNote,
            Broken::TookALateWrite,
        ),
        (
            Rule::ADeadlineCoversWhatItsWriterSaw,
            Broken::LeftSomethingBehind,
        ),
        (
            Rule::TheThirdOwnerIsAskedWhenNotesDiffer,
            Broken::LeftSomethingBehind,
        ),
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
