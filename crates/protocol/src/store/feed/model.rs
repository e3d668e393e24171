//! Random lives of one key, on copies that get its changes late, in any order or all at once. The reader's last word must be the true one.

use cartwheel_causal::{
    Attempt, Change, ELEMENTS, MEMBERS, SCORED_MEMBERS, STRING_FIELD, Step, Taking, field_under,
};
use cartwheel_expiry::timeline::Timeline;
use cartwheel_expiry::{DEADLINE, Deadline, Evidence};

use super::stories::{Owner, delta, ending, last_word, words_for};
use super::*;

const CASES: u64 = 3000;

struct World {
    random: fastrand::Rng,
    now: u64,
    /// The merge of all that has been saved.
    row: Row,
    owners: Vec<Owner>,
    /// The deltas that the third owner of a write has yet to get.
    late: Vec<(usize, Row)>,
    /// How many changes of each list the reader has had.
    cursor: Vec<usize>,
    told: Option<String>,
    /// What the shopper knows, with no help from any row.
    lines: std::collections::BTreeSet<Vec<u8>>,
    deadline: Option<u64>,
    truth: Option<String>,
    story: Vec<String>,
}

impl World {
    fn tick(&mut self) -> u64 {
        self.now += 1;
        self.now
    }

    fn save(&mut self, delta: Row) {
        self.row = self.row.merge(&delta);
        let missing = self.random.usize(..5);
        self.story.push(format!("  not to {missing}: {delta:?}"));
        for (number, owner) in self.owners.iter_mut().enumerate() {
            match number == missing {
                true => self.late.push((number, delta.clone())),
                false => self.row = self.row.merge(&owner.gets(|_| delta.clone()).row),
            }
        }
    }

    /// Whether it had to save something.
    fn read(&mut self, evidence: Evidence) -> bool {
        let copies = Vec::from_iter(self.owners.iter().map(|it| it.row.clone()));
        let (now, judge) = (self.tick(), self.random.usize(..3));
        let delta = ending(&mut self.owners[judge], &copies, now, evidence);
        delta.map(|it| self.save(it)).is_some()
    }

    fn write(&mut self, changes: Vec<Change>) {
        let now = self.tick();
        self.save(delta(&self.row, now, |_| changes));
    }

    fn end(&mut self, word: String) {
        if !std::mem::take(&mut self.lines).is_empty() {
            self.truth = Some(word);
        }
        self.deadline = None;
    }

    fn put(&mut self, kind: u8) {
        let name = [self.random.u8(b'a'..b'd')];
        let field = match kind {
            0 => name[..].into(),
            1 => STRING_FIELD.into(),
            _ => field_under(kind, &name),
        };
        self.lines.insert(field.to_vec());
        self.truth = Some("write".into());
        // Only an add needs no read.
        if kind == 0 && self.random.bool() {
            return self.write(vec![Change::Add { field, quantity: 1 }]);
        }
        self.read(Evidence::None);
        let value = "1".into();
        self.write(vec![Change::Set { field, value }]);
    }

    fn check_out(&mut self, count: usize) {
        let now = Timestamp(self.now);
        let shown = Timeline::at(&self.row, now).shown();
        let lines = shown.only_fields(self.lines.iter().take(count).map(|it| &it[..]));
        let answer = Taking::recording(&u128::from(self.now).to_be_bytes(), &lines, now);
        let answer = Taking::noting_a_sale(answer, &lines, &shown, &self.row);
        self.remove(count, vec![answer], "checked out");
    }

    fn remove(&mut self, count: usize, mut changes: Vec<Change>, word: &str) {
        self.read(Evidence::None);
        let mut fields = Vec::from_iter(self.lines.iter().take(count).cloned());
        if fields.len() == self.lines.len() {
            fields.push(DEADLINE.into());
            self.end(word.into());
        }
        self.lines.retain(|it| !fields.contains(it));
        changes.extend(fields.iter().map(|it| Change::Remove {
            field: it[..].into(),
        }));
        self.write(changes);
    }

    fn merge_away(&mut self) {
        self.read(Evidence::None);
        let id = self.now.to_be_bytes();
        let mut attempt = Attempt::new(b"bob", b"ada", Some(&id), self.random.u64(..));
        loop {
            let now = Timestamp(self.tick());
            let cart = Timeline::at(&self.row, now);
            let moment = cart.moment(None);
            match attempt.next(&moment.revealing_moves(&cart.shown()), moment.hidden()) {
                Step::Claim(claim) => self.save(claim),
                Step::Move { clearing, .. } => break self.save(clearing),
                Step::Yield => unreachable!("it has no rival"),
            }
        }
        self.end("delete".into());
        self.remove(0, Vec::new(), "delete");
    }

    fn wait(&mut self) {
        self.now += 10_000;
        if self.deadline.is_some_and(|it| it < self.now) {
            self.end(words_for(self.lines.iter().map(|it| &it[..])));
        }
    }

    fn deliver(&mut self) {
        if !self.late.is_empty() {
            let (owner, delta) = self.late.swap_remove(self.random.usize(..self.late.len()));
            self.story.push(format!("  late to {owner}: {delta:?}"));
            self.owners[owner].gets(|_| delta);
        }
    }

    /// A row that has nothing live travels without its name.
    fn repair(&mut self, owner: usize) {
        self.story.push(format!("  repair of {owner}"));
        self.owners[owner].merges(&self.row, self.row.has_contents());
    }

    /// Whether more is waiting.
    fn page(&mut self) -> bool {
        let (mut fates, mut has_more) = (Vec::new(), false);
        for (owner, place) in self.owners.iter().zip(&mut self.cursor) {
            let list = owner.list();
            let until = self.random.usize(*place..=list.len());
            fates.extend_from_slice(&list[std::mem::replace(place, until)..until]);
            has_more |= until < list.len();
        }
        fates.retain(|it| *it != Fate::Unlisted);
        if !fates.is_empty() {
            has_more |= self.read(Evidence::None);
            if let Some(word) = last_word(&fates, &self.row) {
                self.told = Some(word);
                self.check();
            }
        }
        has_more
    }

    /// A key that never had a line may be called deleted.
    fn check(&self) {
        let [told, truth] = [&self.told, &self.truth].map(|it| it.as_deref());
        assert!(
            told == truth || (truth, told) == (None, Some("delete")),
            "{}\ntold {told:?} for {truth:?}",
            self.story.join("\n")
        );
    }

    fn step(&mut self, kind: u8, choices: u8) {
        let choice = self.random.u8(..choices);
        self.story.push(format!("step {choice} at {}", self.now));
        match choice {
            0..3 => self.put(kind),
            3..6 => {
                self.read(Evidence::None);
                let (now, end) = (self.tick(), self.now + 5_000);
                self.deadline = (!self.lines.is_empty()).then_some(end);
                let deadline = Deadline::At(Timestamp(end));
                self.save(delta(&self.row, now, |it| vec![it.assigning(deadline)]));
            }
            6 => self.remove(1, Vec::new(), "delete"),
            7 => self.check_out(usize::MAX),
            18 => self.check_out(1),
            // The records of checkouts last for five minutes.
            19 => (0..31).for_each(|_| self.wait()),
            8 => {
                self.read(Evidence::None);
                self.end("delete".into());
                self.write(vec![Change::Clear]);
            }
            9 if kind == 0 => self.merge_away(),
            9..13 => self.wait(),
            13 => _ = self.read(Evidence::Sweep),
            14 | 15 => self.deliver(),
            16 => {
                let owner = self.random.usize(..3);
                self.repair(owner);
            }
            _ => _ = self.page(),
        }
    }
}

#[test]
fn the_last_word_on_a_key_is_its_true_last_state_and_cause() {
    for seed in 0..2 * CASES {
        let mut world = World {
            random: fastrand::Rng::with_seed(seed),
            now: 1_000_000,
            row: Row::default(),
            owners: Vec::from_iter((0..3).map(|_| Owner::new())),
            late: Vec::new(),
            cursor: vec![0; 4],
            told: None,
            lines: Default::default(),
            deadline: None,
            truth: None,
            story: vec![format!("seed {seed}")],
        };
        let kind = [0, 0, 1, ELEMENTS, MEMBERS, SCORED_MEMBERS][seed as usize % 6];
        let choices = if seed < CASES { 18 } else { 20 };
        (0..world.random.u8(4..40)).for_each(|_| world.step(kind, choices));
        world.owners.push(Owner::new());
        world.repair(3);
        while world.random.bool() {
            world.deliver();
        }
        while world.read(Evidence::Sweep) {}
        (0..4).for_each(|owner| world.repair(owner));
        while world.page() {}
        world.check();
    }
}
