//! A cart on one replica, and short words for the changes to it.

use cartwheel_causal::{Actor, Allocation, Change, Context, Plan, Row, Timestamp, Value};

pub fn add(field: &str, quantity: u32) -> Change {
    Change::Add {
        field: field.as_bytes().into(),
        quantity,
    }
}

pub fn set(field: &str, value: impl ToString) -> Change {
    Change::Set {
        field: field.as_bytes().into(),
        value: value.to_string().into(),
    }
}

pub fn remove(field: &str) -> Change {
    Change::Remove {
        field: field.as_bytes().into(),
    }
}

/// One replica, which hears of every write and issues under whichever actor it is told to.
#[derive(Default, Clone)]
pub struct Cart {
    pub row: Row,
    clock: u64,
}

impl Cart {
    /// `seen` is the row that the write's author read. Returns the delta.
    pub fn write(&mut self, actor: u64, seen: &Row, changes: &[Change]) -> Row {
        let actor = Actor::from_random(actor.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let plan = Plan::of(changes.iter().cloned());
        let needs = Vec::from_iter(plan.needs());
        let spans = self.row.next_dots(actor, &Vec::from_iter(&needs)).unwrap();
        self.clock += 1;
        let delta = plan.delta(
            Some(&Context::of(seen)),
            &Allocation {
                spans,
                timestamp: Timestamp(self.clock),
            },
        );
        self.row = self.row.merge(&delta);
        delta
    }

    pub fn mugs(&self) -> Option<Value<'_>> {
        self.row.line(b"mug").map(|line| line.value())
    }
}
