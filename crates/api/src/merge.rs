//! Moving a guest's cart into a shopper's own, as a shop does at login.
//!
//! No write spans two keys, so a merge is three ordinary writes:
//!
//! 1. **Plan.** Store a copy of the guest's row, as it was read, in a reserved field of the guest's cart.
//! 2. **Add.** Add the plan's lines to the shopper's cart, in one write with an idempotency key.
//! 3. **Clear.** Remove from the guest's cart the plan, and exactly what the plan saw.
//!
//! Until step 2 is saved the guest keeps everything, so nothing is lost wherever an attempt stops. A retry finds the
//! plan and repeats step 2 exactly, which counts once. Without the plan it could not, once the guest's cart had changed.

use bytes::Bytes;
use cartwheel_causal::{Change, Context, Line, Row, Value};
use cartwheel_protocol::{Edit, Read, Refusal, Saved, Write};
use cartwheel_ring::Key;

use crate::check::{self, MAX_CHANGES, MAX_QUANTITY, Wrong};
use crate::fields;
use crate::limits::{ReplyMemory, read_within_budget};
use crate::store::{self, Failure, Store};

/// A checked request to move the guest's lines into the cart.
pub struct Merge {
    cart: Key,
    guest: Key,
    /// The same in every attempt, and in no other merge.
    id: [u8; 16],
    w: Option<usize>,
    strict: bool,
}

/// The outcome of a merge.
#[derive(Default)]
pub struct Merged {
    /// The token of the write to the shopper's cart, unless this attempt found nothing left to add.
    pub token: Option<String>,
    /// Whether any of its reads or writes was degraded.
    pub degraded: bool,
}

impl Merge {
    pub fn new(
        cart: Key,
        guest: Key,
        id: Option<&[u8]>,
        w: Option<usize>,
        strict: bool,
    ) -> Result<Self, Wrong> {
        if cart == guest {
            return Err(Wrong::Syntax("a cart cannot be merged into itself".into()));
        }
        let id = check::idempotency_key(id.unwrap_or_default())?;
        Ok(Self { id: digest(&[cart.as_bytes(), guest.as_bytes(), id]), cart, guest, w, strict })
    }

    pub async fn run(&self, store: &Store, memory: &(impl ReplyMemory + Sync)) -> Result<Merged, Failure> {
        let (plan_field, mut merged, mut has_planned) =
            (fields::merge_plan(&self.id), Merged::default(), false);
        let write = async |write: Write| store.write(memory.client(), Write { w: self.w, ..write }).await;
        loop {
            let read = Read { strict: self.strict, ..Read::of(self.guest.clone()) };
            let (outcome, _permit) = read_within_budget(&store.handle, memory, read, None).await;
            let found = store::found(outcome)?;
            let guest = &*found.decoded;
            merged.degraded |= found.degraded;
            if guest.is_empty() {
                return Ok(merged);
            }
            let stored = guest.line(&plan_field).map(|line| fields::versions(&line)).unwrap_or_default();
            let mut plans: Vec<Row> = stored.into_iter().filter_map(|plan| Row::decode(plan).ok()).collect();
            let mut to_clear = Context::of(&guest.only_fields([&plan_field[..]].into_iter()));

            let plans_now = plans.is_empty() && !has_planned && has_something_to_move(guest)?;
            if plans_now {
                let plan = guest.only_fields(movable(guest).map(|line| line.field));
                changes_for(&plan)?;
                let change = Change::Set { field: plan_field.clone(), value: plan.encode().into() };
                let saved = write(self.write_to_guest(to_clear, change)).await?;
                merged.degraded |= saved.degraded;
                to_clear = saved.context.expect("the write had a context");
                plans.push(plan);
            }

            // Attempts that overlap can each store a plan. They share an idempotency key, so only one is accepted.
            for plan in &plans {
                let add = Write {
                    idempotency_key: Some(Bytes::copy_from_slice(&self.id)),
                    ..Write::of(self.cart.clone(), Edit::Cart(changes_for(plan)?))
                };
                let saved: Saved = match write(add).await {
                    Err(Failure::Refused(Refusal::IdempotencyKeyReused)) => continue,
                    outcome => outcome?,
                };
                merged.degraded |= saved.degraded;
                merged.token = Some(store.receipt(&self.cart, &saved).0);
                to_clear = to_clear.updated(plan);
                break;
            }
            if plans_now && merged.token.is_none() {
                // Another attempt's plan was accepted. If that attempt has not finished, the next read shows its plan.
                has_planned = true;
                continue;
            }
            // Even with nothing to clear: the read may have seen an earlier attempt's step 3, which was never saved.
            merged.degraded |= write(self.write_to_guest(to_clear, Change::Clear)).await?.degraded;
            return Ok(merged);
        }
    }

    fn write_to_guest(&self, context: Context, change: Change) -> Write {
        Write { context: Some(context), ..Write::of(self.guest.clone(), Edit::Cart(vec![change])) }
    }
}

/// The lines and their details.
fn movable(guest: &Row) -> impl Iterator<Item = Line<'_>> {
    guest.lines().filter(|line| fields::is_item(line.field) || fields::item_detailed_by(line.field).is_some())
}

fn has_something_to_move(guest: &Row) -> Result<bool, Wrong> {
    match fields::lines(guest).next() {
        None if guest.line(fields::STRING).is_some() => {
            Err(Wrong::Syntax("the guest's key holds a string, which cannot be merged".into()))
        }
        line => Ok(line.is_some()),
    }
}

/// Step 2. Quantities are added, and any other value is set beside what the cart has.
fn changes_for(plan: &Row) -> Result<Vec<Change>, Wrong> {
    let too_large = || {
        Wrong::Syntax(format!(
            "a merge can move at most {MAX_CHANGES} lines, with quantities of at most {MAX_QUANTITY}"
        ))
    };
    if fields::lines(plan).count() > MAX_CHANGES {
        return Err(too_large());
    }
    let change = |line: Line| {
        let field = line.field.into();
        Ok(match line.value() {
            Value::Number(quantity @ 1..) => {
                check::add(line.field, Some(quantity)).map_err(|_| too_large())?
            }
            Value::Number(number) => Change::assigning_number(field, number),
            Value::Bytes(bytes) => Change::Set { field, value: Bytes::copy_from_slice(bytes) },
        })
    };
    // With no context this removes nothing. It tells the write apart from one that moves equal quantities which the
    // guest added later. That write would otherwise pass for a retry, and its lines would be cleared but never added.
    let dots = Row::killing(plan.live_spans()).encode();
    let signature = Change::Remove { field: fields::merge_plan(&digest(&[&dots])) };
    plan.lines().map(change).chain([Ok(signature)]).collect()
}

fn digest(parts: &[&[u8]]) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new();
    parts.iter().for_each(|part| _ = hasher.update(&(part.len() as u64).to_le_bytes()).update(part));
    *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
}
