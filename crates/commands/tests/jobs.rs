//! A job does what its commands would do one by one.

use cartwheel_causal::{Allocation, Context, Field, KeyType, Lane, Plan, Row, Span, Timestamp};
use cartwheel_commands::{
    Basis, Command, Conditions, Fields, Footing, Job, Kind, NewDeadline, Outcome, Pattern, Scale,
    SetString, Step, Unfounded, View, When, fields,
};
use cartwheel_expiry::timeline::Timeline;
use cartwheel_expiry::{Clocks, DEADLINE, Evidence};
use fastrand::Rng;

/// One copy of a key, on a node whose clock stands still unless it is moved.
#[derive(Clone, Default)]
struct Key {
    row: Row,
    dots: u64,
    millis: u64,
}

impl Key {
    fn run_once(&mut self, job: &Job, footing: Footing) -> Outcome {
        let now = Timestamp(1000 + self.millis);
        let clocks = Clocks {
            earliest: now,
            latest: now,
            agree: true,
        };
        let timeline = Timeline::at(&self.row, now);
        let (row, moment) = (&timeline.shown(), &timeline.moment(Some(clocks)));
        let basis = Basis {
            row,
            moment,
            footing,
            own_clock: now,
            seed: 0,
            max_reply_bytes: 1 << 20,
        };
        let sent: Job = postcard::from_bytes(&postcard::to_stdvec(job).unwrap()).unwrap();
        let outcome = sent.run(basis).unwrap();
        if !outcome.changes.is_empty() {
            let (mut plan, mut context) = (Plan::of(outcome.changes.clone()), Context::of(row));
            context.deadline = moment.next_end;
            cartwheel_expiry::prepare(&mut plan, &context);
            let spans = plan.needs().map(|need| {
                let start = self.dots;
                self.dots += u64::from(need.dots);
                Span {
                    lane: Lane(1 << 20),
                    start,
                    end: self.dots,
                }
            });
            let allocation = Allocation {
                spans: spans.collect(),
                timestamp: now,
            };
            let stamp = plan.stamp;
            cartwheel_expiry::complete(&mut plan, Some(&context), &allocation, stamp);
            let delta = cartwheel_expiry::delta(&plan, Some(&context), now, &allocation);
            let delta = cartwheel_expiry::stamped(delta, stamp.unwrap_or_default(), |_| true);
            self.row = self.row.merge(&delta);
        }
        outcome
    }

    /// Runs the commands in as few jobs as it can.
    fn run(&mut self, commands: &[Command], footing: Footing) -> Vec<Result<String, Unfounded>> {
        let mut replies = Vec::new();
        while let Some(job) = Job::of_part(commands[replies.len()..].iter().cloned()) {
            let answers = self.run_once(&job, footing).answers.into_iter();
            let text = |bytes| {
                String::from_utf8(bytes)
                    .unwrap()
                    .replace("\r\n", " ")
                    .trim()
                    .into()
            };
            replies.extend(answers.map(|answer| answer.reply.map(text)));
        }
        replies
    }
}

fn name(field: &str) -> Field {
    field.as_bytes().into()
}

fn add(field: &str) -> Step {
    Step::Add {
        field: name(field),
        quantity: 1,
    }
}

fn hset(field: &str, value: &'static str) -> Step {
    Step::Set {
        pairs: vec![(name(field), value.into())],
        says_ok: false,
    }
}

fn expire(seconds: i64) -> Step {
    Step::Expire {
        when: When::In(1000 * seconds),
        conditions: Conditions::default(),
    }
}

const TTL: Step = Step::ShowDeadline(Scale {
    unit: 1,
    is_absolute: true,
});
const HGETALL: Step = Step::Show(View::All);

fn job(steps: impl IntoIterator<Item = Step>) -> Job {
    Job::of_part(steps.into_iter().map(Command::of)).unwrap()
}

fn random_step(random: &mut Rng) -> Step {
    let field = random.choice(["cup", "mug"]).unwrap();
    let when = When::In(1000 * random.i64(100..200));
    let deadline = random
        .choice([
            NewDeadline::None,
            NewDeadline::Unchanged,
            NewDeadline::Is(when),
        ])
        .unwrap();
    match random.u8(..20) {
        0..3 => add(field),
        3..5 => Step::Lower {
            field: name(field),
            by: random.u32(..3),
        },
        5 => hset(field, random.choice(["0", "5", "blue"]).unwrap()),
        6 => Step::SetIfAbsent {
            field: name(field),
            value: "7".into(),
        },
        7..9 => Step::Remove(vec![name(field)]),
        9 => Step::Delete,
        10 => Step::SetString(SetString {
            stored: fields::stored_string(field.as_bytes()),
            only_if_exists: random.choice([None, Some(true), Some(false)]).unwrap(),
            shows_old_value: random.bool(),
            deadline,
        }),
        11 => Step::TakeString,
        12 => Step::TouchString(Ok(deadline)),
        13..15 => expire(random.choice([0, 100, 150, 200]).unwrap()),
        15 => Step::Expire {
            when,
            conditions: Conditions {
                is_later: true,
                ..Conditions::default()
            },
        },
        16 => Step::Persist,
        17 => TTL,
        18 => Step::Match {
            of: KeyType::Hash,
            pattern: Pattern::new(b"m*").unwrap(),
            with_values: true,
        },
        _ => HGETALL,
    }
}

#[test]
fn a_job_gives_the_replies_and_leaves_the_key_that_its_commands_would_one_by_one() {
    let look = [HGETALL, Step::Show(View::String), TTL].map(Command::of);
    for seed in 0..20_000 {
        let mut random = Rng::with_seed(seed);
        let (mut together, mut apart, mut log) = (Key::default(), Key::default(), Vec::new());
        for _ in 0..4 {
            let steps = Vec::from_iter((0..random.u8(1..7)).map(|_| random_step(&mut random)));
            log.push(steps.clone());
            for commands in [job(steps).commands(), &look] {
                let expected = commands
                    .chunks(1)
                    .flat_map(|it| apart.run(it, Footing::Quorum));
                let replies = together.run(commands, Footing::Quorum);
                assert_eq!(replies, Vec::from_iter(expected), "seed {seed}: {log:?}");
            }
            (together.millis, apart.millis) = (together.millis + 5, apart.millis + 5);
        }
    }
}

#[test]
fn a_command_that_needs_a_better_read_fails_alone() {
    use Unfounded::{MayBeStale, NoCopy};
    let lower = Step::Lower {
        field: name("mug"),
        by: 1,
    };
    let job = job([
        add("mug"),
        expire(100),
        HGETALL,
        lower,
        Step::Remove(vec![name("pen")]),
    ]);
    for (footing, expected) in [
        (
            Footing::Voter,
            [Ok(":1"), Ok(":1"), Err(MayBeStale), Ok(":0"), Ok(":0")],
        ),
        (
            Footing::FitCopy,
            [Ok("$-1"), Ok(":1"), Err(MayBeStale), Ok(":0"), Ok(":0")],
        ),
        (
            Footing::OldDisk,
            [Ok("$-1"), Ok(":1"), Err(NoCopy), Err(NoCopy), Ok(":0")],
        ),
        (
            Footing::Fragments,
            [Ok("$-1"), Ok(":1"), Err(NoCopy), Err(NoCopy), Err(NoCopy)],
        ),
    ] {
        let expected = expected.map(|it| it.map(String::from));
        assert_eq!(
            Key::default().run(job.commands(), footing),
            expected,
            "{footing:?}"
        );
    }
}

#[test]
fn an_add_is_refused_for_text_only_if_that_is_surely_there() {
    let mut key = Key::default();
    let is_refused = |key: &mut Key, job: Job, footing| {
        let reply = key.run(job.commands(), footing).pop().unwrap();
        reply.unwrap().starts_with("-ERR")
    };
    assert!(is_refused(
        &mut key,
        job([hset("mug", "blue"), add("mug")]),
        Footing::Voter
    ));
    let dots = key.dots;
    assert!(is_refused(
        &mut key,
        job([TTL, add("mug")]),
        Footing::Quorum
    ));
    assert!(!is_refused(
        &mut key,
        job([TTL, add("mug")]),
        Footing::Voter
    ));
    assert_eq!(key.dots, dots + 1);
}

#[test]
fn an_add_to_what_may_be_a_string_is_told_no_number() {
    let mut key = Key::default();
    let set = Step::SetStringIfAbsent(fields::stored_string(b"blue"));
    key.run(job([set]).commands(), Footing::Quorum);
    let replies = key.run(job([TTL, add("mug")]).commands(), Footing::Voter);
    assert_eq!(replies[1], Ok("$-1".into()));
    assert_eq!(key.row.quantity(b"mug"), 1);
}

#[test]
fn the_renewal_of_a_key_that_is_out_of_sight_is_not_undone_by_a_later_command() {
    let outcome = Key::default().run_once(&job([expire(100), TTL, add("mug")]), Footing::Voter);
    assert_eq!(outcome.answers.len(), 2);
    assert!(
        outcome.answers[0]
            .reply
            .as_ref()
            .unwrap()
            .starts_with(b"-UNCONFIRMED")
    );
    assert!(Plan::of(outcome.changes).assigned(DEADLINE).is_some());
}

#[test]
fn such_a_renewal_does_not_end_a_job_that_has_another() {
    for last in [HGETALL, Step::Delete] {
        let ran = 4 + usize::from(last.changes() == 0);
        let steps = [expire(100), add("mug"), Step::Delete, expire(200), last];
        let outcome = Key::default().run_once(&job(steps), Footing::Quorum);
        assert_eq!(outcome.answers.len(), ran);
        assert!(Plan::of(outcome.changes).assigned(DEADLINE).is_some());
    }
}

#[test]
fn what_a_job_is_and_holds() {
    let only = |fields: &[&[u8]]| Fields::Only(fields.iter().map(|it| Field::from(*it)).collect());
    for (steps, kind, fields) in [
        (vec![HGETALL, TTL], Kind::Read, only(&[])),
        (
            vec![add("mug"), expire(9), HGETALL],
            Kind::Add,
            only(&[b"mug", DEADLINE]),
        ),
        (
            vec![expire(9), add("mug")],
            Kind::Edit,
            only(&[b"mug", DEADLINE]),
        ),
        (
            vec![add("mug"), hset("pen", "1")],
            Kind::Edit,
            only(&[b"mug", b"pen"]),
        ),
        (vec![add("mug"), expire(0)], Kind::Edit, Fields::All),
        (vec![hset("pen", "1"), HGETALL], Kind::Edit, Fields::All),
        (
            vec![Step::Remove(vec![name("pen")])],
            Kind::Edit,
            Fields::All,
        ),
        (vec![Step::Delete], Kind::Edit, Fields::All),
    ] {
        let job = job(steps);
        assert_eq!((job.kind(), job.fields()), (kind, fields), "{job:?}");
        assert_eq!(job.evidence(), Evidence::Clocks);
        assert_eq!(job.fields().overlap(&Fields::All), kind != Kind::Read);
    }
    assert_eq!(job([HGETALL]).evidence(), Evidence::None);
    assert!(only(&[b"a", b"b"]).overlap(&only(&[b"b"])) && !only(&[b"a"]).overlap(&only(&[b"b"])));
}
