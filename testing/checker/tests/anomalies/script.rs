//! The short words that these histories are written in.

pub use cartwheel_checker::AnomalyKind::*;
pub use cartwheel_checker::Change::{Clear, Delete};
pub use cartwheel_checker::*;

/// Builds a history of one key, one operation after another, a second apart.
pub struct Script {
    pub history: History,
    pub key: Key,
    /// Seconds in which nothing was sent.
    waited: u64,
}

pub const SAVED: Outcome = Outcome::Saved { degraded: false };
pub const DEGRADED: Outcome = Outcome::Saved { degraded: true };

pub fn cart() -> Script {
    let setup = Setup {
        nodes: names("a b c d"),
        recovery: 0,
        may_show_second_copies: true,
        ..Setup::default()
    };
    Script {
        history: History {
            setup,
            ..History::default()
        },
        key: Key::Cart("k".into()),
        waited: 0,
    }
}

pub fn object() -> Script {
    Script {
        key: Key::Object("k".into()),
        ..cart()
    }
}

pub fn names(list: &str) -> Vec<String> {
    list.split_whitespace().map(String::from).collect()
}

/// `"mug=2 cup"` is two mugs and a cup.
pub fn contents(list: &str) -> Contents {
    let line = |line: &str| match line.split_once('=') {
        Some((name, units)) => (name.into(), units.parse().unwrap()),
        None => (line.into(), 1),
    };
    list.split_whitespace().map(line).collect()
}

pub fn add(item: &str, units: u64) -> Change {
    Change::Add(item.into(), units)
}

pub fn set(item: &str, units: u64) -> Change {
    Change::Set(item.into(), units)
}

pub fn assign(field: &str, value: &str) -> Change {
    Change::Assign(field.into(), value.into())
}

pub fn lower(item: &str, by: u64) -> Change {
    Change::Lower(item.into(), by)
}

pub fn remove(item: &str) -> Change {
    Change::Remove(item.into())
}

pub fn put(value: &str) -> Change {
    Change::Put(value.into())
}

impl Script {
    pub fn now(&self) -> Time {
        (self.history.operations.len() as u64 + 1 + self.waited) * SECOND
    }

    pub fn wait(&mut self, seconds: u64) {
        self.waited += seconds;
    }

    pub fn settle(&mut self) {
        self.history.settled.push(Settled {
            from: self.now() - 3,
            by: self.now() - 2,
        });
    }

    pub fn push(&mut self, request: Request, outcome: Outcome) -> OperationId {
        let (id, start) = (self.history.operations.len() as u64, self.now());
        let (coordinator, key, end) = ("a".into(), self.key.clone(), start + SECOND / 2);
        self.history.operations.push(Operation {
            id,
            coordinator,
            key,
            start,
            end,
            request,
            outcome,
            reported: None,
            got_nil: false,
        });
        id
    }

    pub fn send(
        &mut self,
        context: Option<u64>,
        changes: &[Change],
        outcome: Outcome,
    ) -> OperationId {
        let write = Write {
            w: 2,
            context,
            changes: changes.to_vec(),
            ..Write::default()
        };
        self.push(Request::Write(write), outcome)
    }

    pub fn blind(&mut self, change: Change) -> OperationId {
        self.send(None, &[change], SAVED)
    }

    pub fn edit(&mut self, context: OperationId, change: Change) -> OperationId {
        self.send(Some(context), &[change], SAVED)
    }

    pub fn attempt(&mut self, change: Change, outcome: Outcome) {
        let write = Write {
            w: 2,
            idempotency_key: Some(7),
            changes: vec![change],
            ..Write::default()
        };
        self.push(Request::Write(write), outcome);
    }

    pub fn ask(&mut self, read: Read, shown: &str, degraded: bool, more: bool) -> OperationId {
        self.push(
            Request::Read(read),
            Outcome::Shown {
                contents: contents(shown),
                listing: None,
                degraded,
                more,
            },
        )
    }

    pub fn read(&mut self, shown: &str) -> OperationId {
        self.ask(quorum(), shown, false, false)
    }

    /// A native read in which the field "f" shows `shown`, and lists these values if there are any.
    pub fn list(&mut self, shown: &str, values: &str, added: u64) -> OperationId {
        let concurrent = Concurrent {
            field: "f".into(),
            values: names(values),
            added,
        };
        let mut listing = Listing {
            concurrent: Vec::from_iter((!values.is_empty()).then_some(concurrent)),
            values: vec![],
        };
        let contents = match shown.parse() {
            Ok(quantity @ 1..) => vec![("f".into(), quantity)],
            _ => {
                listing
                    .values
                    .extend(names(shown).into_iter().map(|value| ("f".into(), value)));
                Vec::new()
            }
        };
        let outcome = Outcome::Shown {
            contents,
            listing: Some(listing),
            degraded: false,
            more: false,
        };
        self.push(Request::Read(quorum()), outcome)
    }

    pub fn if_listed(&self, shown: &str, values: &str, added: u64) -> Vec<AnomalyKind> {
        self.with(|script| _ = script.list(shown, values, added))
    }

    /// From now until further notice.
    pub fn fault(&mut self, kind: FaultKind) {
        self.history.faults.push(Fault {
            start: self.now() - 1,
            end: Time::MAX,
            kind,
        });
    }

    pub fn lose_disk(&mut self, node: &str, since: Time) {
        self.fault(FaultKind::DiskLost {
            node: node.into(),
            since,
            until: None,
        });
    }

    pub fn found(&self) -> Vec<AnomalyKind> {
        check(&self.history)
            .anomalies
            .iter()
            .map(|anomaly| anomaly.kind)
            .collect()
    }

    pub fn with(&self, more: impl FnOnce(&mut Script)) -> Vec<AnomalyKind> {
        let mut script = Script {
            history: self.history.clone(),
            key: self.key.clone(),
            ..*self
        };
        more(&mut script);
        script.found()
    }

    pub fn if_read(&self, shown: &str) -> Vec<AnomalyKind> {
        self.with(|script| _ = script.read(shown))
    }

    pub fn read_degraded(&mut self, shown: &str) -> OperationId {
        self.ask(quorum(), shown, true, false)
    }

    pub fn if_read_degraded(&self, shown: &str) -> Vec<AnomalyKind> {
        self.with(|script| _ = script.read_degraded(shown))
    }

    /// As [`Self::mugs_allowed`], for a degraded read.
    pub fn mugs_allowed_degraded(&self) -> Vec<u64> {
        (0..20)
            .filter(|units| self.if_read_degraded(&format!("mug={units}")).is_empty())
            .collect()
    }

    pub fn leave(&mut self, copies: &[&str]) {
        for (node, copy) in names("a b c").into_iter().zip(copies) {
            self.history.copies.push(FinalCopy {
                key: self.key.clone(),
                node,
                contents: contents(copy),
                listing: None,
            });
        }
    }

    pub fn if_left(&self, copies: &[&str]) -> Vec<AnomalyKind> {
        self.with(|script| script.leave(copies))
    }

    /// The quantities of mugs that a read could show now without an alarm.
    pub fn mugs_allowed(&self) -> Vec<u64> {
        (0..20)
            .filter(|units| self.if_read(&format!("mug={units}")).is_empty())
            .collect()
    }
}

pub fn quorum() -> Read {
    Read {
        r: 2,
        ..Read::default()
    }
}
