//! Random commands on one key, against a plain model of Redis.

use std::collections::BTreeMap;

use cartwheel_causal::{
    Allocation, Change, Context, Lane, Plan, Row, STRING_FIELD, Span, Timestamp, Value,
};
use fastrand::Rng;

use super::records::{FIELDS, Record};
use super::tests::context_of;
use super::timeline::Timeline;
use super::{
    Clocks, Deadline, Moment, complete, delta, ends_first, falls_due, is_expiry_field, prepare,
    stamp_at_home, stamped,
};

const SEEDS: u64 = 400;
const ITEMS: [&[u8]; 3] = [b"cup", b"mug", b"pen"];

/// What Redis would hold. Every value is a number.
#[derive(Debug, Default, Clone, PartialEq)]
struct Model {
    fields: BTreeMap<Vec<u8>, i64>,
    deadline: Option<u64>,
}

/// One copy of a key.
#[derive(Default, Clone)]
struct Copy {
    row: Row,
    now: u64,
    lane: u64,
    dots: u64,
    log: Vec<String>,
}

impl Copy {
    fn merge(&mut self, delta: &Row) {
        self.row = self.row.merge(delta).thinning_stamps();
    }

    fn write(&mut self, context: Option<Context>, changes: Vec<Change>) {
        let mut plan = Plan::of(changes);
        context.iter().for_each(|it| prepare(&mut plan, it));
        let spans = plan.needs().map(|need| {
            let start = self.dots;
            self.dots += u64::from(need.dots);
            let (lane, end) = (Lane(1 + self.lane), self.dots);
            Span { lane, start, end }
        });
        let allocation = Allocation {
            spans: spans.collect(),
            timestamp: Timestamp(self.now),
        };
        let ended = context
            .as_ref()
            .map(|it| ends_first(&plan, it))
            .unwrap_or_default();
        let stamp = (plan.stamp).unwrap_or(stamp_at_home(
            &self.row,
            &ended,
            allocation.timestamp,
            false,
        ));
        complete(&mut plan, context.as_ref(), &allocation, Some(stamp));
        self.merge(&stamped(
            delta(&plan, context.as_ref(), allocation.timestamp, &allocation),
            stamp,
            |_| true,
        ));
    }

    /// As a coordinator does, it saves a lapse before it shows an expiry.
    fn read(&mut self) -> (Row, Moment) {
        let now = Timestamp(self.now);
        let lapse = Timeline::at(&self.row, now).missing_lapse();
        if let Some(lapse) = lapse {
            self.write(None, vec![lapse.assigning()]);
        }
        super::model::check_if_calm(&self.row, now);
        let timeline = Timeline::at(&self.row, now);
        let clocks = Clocks {
            earliest: now,
            latest: now,
            agree: true,
        };
        (timeline.shown(), timeline.moment(Some(clocks)))
    }

    fn shows(&mut self) -> Model {
        let (shown, _) = self.read();
        let number = |value| match value {
            Value::Number(number) => number,
            Value::Bytes(bytes) => cartwheel_causal::whole_number(bytes).unwrap(),
        };
        let lines = shown.lines().filter(|line| !is_expiry_field(line.field));
        Model {
            fields: (lines.map(|line| (line.field.to_vec(), number(line.value())))).collect(),
            deadline: Deadline::of(&shown).and_then(Deadline::time).map(|it| it.0),
        }
    }

    fn sweep(&mut self, horizon: u64) {
        let horizon = Timestamp(horizon);
        if falls_due(&self.row).iter().any(|due| *due < horizon)
            && let Some(destruction) = Timeline::as_of(&self.row, horizon).destruction(horizon)
        {
            self.merge(&destruction);
        }
    }

    /// Does one random thing to the copy, and to the model.
    fn step(&mut self, model: &mut Model, random: &mut Rng, sweeps: bool) {
        self.now += random.u64(1..4);
        let now = self.now;
        if model.deadline.is_some_and(|deadline| deadline < now) {
            *model = Model::default();
        }
        let item = ITEMS[random.usize(..ITEMS.len())];
        let until = now + random.u64(1..12);
        let (exists, is_string) = (
            !model.fields.is_empty(),
            model.fields.contains_key(STRING_FIELD),
        );
        let assign = |field: &[u8]| Change::assigning_number(field.into(), now as i64);
        let remove = |field: &[u8]| Change::Remove {
            field: field.into(),
        };
        let commands = [
            "HINCRBY",
            "HINCRBY",
            "HSET",
            "set",
            "HDEL",
            "remove",
            "DEL",
            "SET",
            "SETEX",
            "KEEPTTL",
            "EXPIRE",
            "EXPIRE",
            "EXPIRE",
            "PERSIST",
            "merge",
            "sweep",
            "set-string",
        ];
        let command = commands[random.usize(..commands.len())];
        let name = item.escape_ascii();
        self.log.push(format!("{now}: {command} {name} {until}"));
        match command {
            "sweep" if sweeps => return self.sweep(now.saturating_sub(random.u64(0..20))),
            "sweep" => return,
            "HINCRBY" | "HSET" | "set" | "HDEL" | "remove" | "merge" if is_string => return,
            "HINCRBY" => {
                *model.fields.entry(item.into()).or_default() += 1;
                let (field, quantity) = (item.into(), 1);
                return self.write(None, vec![Change::Add { field, quantity }]);
            }
            _ => {}
        }
        // Commands in small letters are those of HTTP, whose reads ask for no clocks.
        let is_redis = command.starts_with(char::is_uppercase);
        let (shown, moment) = self.read();
        let expire = moment.assigning(Deadline::At(Timestamp(until)));
        let mut changes = match command {
            "HSET" | "set" => {
                model.fields.insert(item.into(), now as i64);
                vec![assign(item)]
            }
            "HDEL" | "remove" => {
                model.fields.remove(item);
                vec![remove(item)]
            }
            "set-string" if !is_string => Vec::new(),
            "set-string" => {
                model.fields.insert(STRING_FIELD.into(), now as i64);
                vec![assign(STRING_FIELD)]
            }
            "DEL" => {
                model.fields.clear();
                vec![Change::Clear]
            }
            "merge" => {
                model.fields.clear();
                let moved = ITEMS.into_iter().filter(|item| shown.has_line(item));
                self.merge(&shown.only_fields(moved).seen().without(&moment.hidden));
                Vec::new()
            }
            "KEEPTTL" if exists => {
                model.fields = [(STRING_FIELD.into(), now as i64)].into();
                let lines = shown.lines().filter(|line| !is_expiry_field(line.field));
                let removals = lines.map(|line| remove(line.field));
                removals.chain([assign(STRING_FIELD)]).collect()
            }
            "SET" | "SETEX" | "KEEPTTL" => {
                model.fields = [(STRING_FIELD.into(), now as i64)].into();
                model.deadline = (command == "SETEX").then_some(until);
                let deadline = model.deadline.map(|_| expire);
                let set = [Change::Clear, assign(STRING_FIELD)];
                set.into_iter().chain(deadline).collect()
            }
            "EXPIRE" => {
                model.deadline = exists.then_some(until);
                vec![expire]
            }
            _ => {
                model.deadline = None;
                vec![moment.assigning(Deadline::Never)]
            }
        };
        if model.fields.is_empty() {
            model.deadline = None;
        } else if is_redis {
            let joined = (!changes.contains(&Change::Clear)).then_some(&shown);
            changes.extend(moment.stamping(joined, None));
        }
        if !changes.is_empty() {
            self.write(Some(context_of(&shown, &moment)), changes);
        }
    }

    /// Long after every deadline, a few sweeps must leave nothing due, and change nothing that a read shows.
    fn assert_sweeps_end(&mut self) {
        self.now += 100;
        let before = self.shows();
        (0..3).for_each(|_| self.sweep(self.now));
        assert_eq!(falls_due(&self.row), [], "{:?}", self.log);
        assert_eq!(self.shows(), before, "{:?}", self.log);
    }
}

#[test]
fn one_client_sees_what_redis_would_show() {
    for seed in 0..SEEDS {
        let mut random = Rng::with_seed(seed);
        let (mut copy, mut model) = (Copy::default(), Model::default());
        for _ in 0..[12, 12, 40, 200][seed as usize % 4] {
            copy.step(&mut model, &mut random, seed % 3 == 0);
            // On a copy, so that most expiries are first met by a write.
            let shown = copy.clone().shows();
            assert_eq!(shown, model, "seed {seed}: {:?}", copy.log);
            let records = copy.row.only_fields(FIELDS.into_iter());
            assert!(records.live_spans().count() < 40, "records pile up");
        }
        copy.assert_sweeps_end();
    }
}

#[test]
fn after_a_cut_sweeps_end_and_destroy_only_what_reads_hide() {
    for seed in 0..SEEDS {
        let mut random = Rng::with_seed(seed);
        let (mut east, mut model) = (Copy::default(), Model::default());
        (0..5).for_each(|_| east.step(&mut model, &mut random, false));
        let (mut west, mut other) = (east.clone(), model.clone());
        (west.lane, west.log) = (1, vec!["west".into()]);
        east.log.push("east".into());
        for _ in 0..random.u64(1..8) {
            east.step(&mut model, &mut random, false);
            west.step(&mut other, &mut random, false);
        }
        east.now = east.now.max(west.now) + 1;
        east.merge(&west.row);
        east.log.extend(west.log);
        east.assert_sweeps_end();
    }
}
