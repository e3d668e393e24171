//! What a replica tells a writer of the fields that it added to, for `HINCRBY` to answer with.
//!
//! That answer is a read, so only an owner that is fit to answer reads has a say in it. An old disk would
//! otherwise report units that were deleted long ago, and a previous owner would lack all that has been added since the move began.

use bytes::Bytes;
use cartwheel_causal::{Field, KeyType, Need, Purpose, Row, is_item};
use cartwheel_ring::{Key, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::expiry::{REPORTED_FIELDS, is_expiry_field, is_involved};
use crate::readiness::Readiness;
use crate::serve::Turn;
use crate::store::{Digest, StoreUnavailable};
use crate::{Refusal, Saved};

/// Why Redis would refuse to add to these fields of a cart, if it would.
pub fn why_no_number<'a>(cart: &Row, fields: impl Iterator<Item = &'a Field>) -> Option<Refusal> {
    why_no_sum(cart, fields.map(|it| (it, 0)))
}

/// The same for so many units in each.
pub(crate) fn why_no_sum<'a>(
    cart: &Row,
    adds: impl Iterator<Item = (&'a Field, u32)>,
) -> Option<Refusal> {
    let cart = cart.hiding_moves();
    if cart.key_type().is_some_and(|it| it != KeyType::Hash) {
        return Some(Refusal::OnlyAString);
    }
    // No add counts beside text, even if a concurrent number is what shows.
    let refusal = |(field, units): (&Field, u32)| match cart.sum(field)? {
        None => Some(Refusal::NotANumber),
        Some(sum) => {
            (units > 0 && sum + i128::from(units) > i64::MAX.into()).then_some(Refusal::Overflow)
        }
    };
    adds.filter(|it| !is_expiry_field(it.0)).find_map(refusal)
}

/// Whether [`why_no_sum`] surely has nothing against any of many adds to a hash. That would walk the row for each.
pub(crate) fn have_sums<'a>(cart: &Row, adds: impl Iterator<Item = (&'a Field, u32)>) -> bool {
    let mut fields = SmallVec::<[&[u8]; 4]>::from_iter(adds.map(|it| &it.0[..]));
    fields.sort_unstable();
    fields.dedup();
    let has_room = |bound| bound + u128::from(u32::MAX) <= i64::MAX as u128;
    cart.bound_of_sums(&fields).is_some_and(has_room)
}

/// The fields in which a write with these needs makes anything but a value, each with the units that it adds.
pub(crate) fn added_to(needs: &[Need]) -> impl Iterator<Item = (&Field, u32)> {
    let units = |it: &Need| it.dots * u32::from(it.purpose == Purpose::Contents);
    (needs.iter().filter(|it| it.value_bytes == 0)).map(move |it| (&it.field, units(it)))
}

/// Asks for a report with the confirmation of a write.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ReportWanted {
    pub fields: SmallVec<[Field; 1]>,
    /// The digest of the report that the home has already, and need not be sent, or that of the copy from which it made that.
    pub known: Digest,
}

/// What this node's copy has of some fields, with `delta` merged in. `None` if it is not fit to say.
pub(crate) fn report(
    turn: &mut Turn,
    key: &Key,
    fields: &[Field],
    delta: &Row,
) -> Result<Option<Row>, StoreUnavailable> {
    if !is_fit(turn, key) {
        return Ok(None);
    }
    let own = reported_part(&turn.store.row(key)?.hiding_moves(), fields);
    Ok(Some(own.merge(&reported_part(delta, fields))))
}

fn is_fit(turn: &Turn, key: &Key) -> bool {
    let state = turn.partitions.of(turn.partition_of(key));
    let is_unfit = !state.is_owner || state.readiness == Readiness::WriteOnly;
    !is_unfit
}

/// The part of a row that a report on these fields has.
pub(crate) fn reported_part(row: &Row, fields: &[Field]) -> Row {
    // The deadline tells the writer whether these quantities may have expired.
    let deadline = is_involved(row).then_some(REPORTED_FIELDS);
    let types = samples_of_types(row, fields);
    let fields = fields.iter().map(|field| &field[..]).chain(types);
    row.only_fields(fields.chain(deadline.into_iter().flatten()))
}

/// A field of each type that the row has beside these fields, unless it is only a hash.
fn samples_of_types<'a>(row: &'a Row, fields: &[Field]) -> Vec<&'a [u8]> {
    let mut samples = Vec::from_iter(row.fields_of_other_types());
    if !samples.is_empty() {
        let mut items = row.fields_under(&[]).take_while(|it| is_item(it));
        samples.extend(items.find(|item| fields.iter().all(|it| it[..] != **item)));
    }
    samples
}

impl Saved {
    /// Why Redis would have refused this write's add to a field, going by what was reported.
    pub fn why_no_number(&self, field: &Field) -> Option<Refusal> {
        let known = self.known.as_ref()?;
        if known.fields_of_other_types().next().is_some()
            && !known.before(&self.delta).holds(KeyType::Hash)
        {
            return Some(Refusal::OnlyAString);
        }
        (known.line(field)?.sum().is_none()).then_some(Refusal::NotANumber)
    }
}

impl ReportWanted {
    pub(crate) fn bytes(&self) -> usize {
        size_of::<Digest>() + self.fields.iter().map(|it| it.len() + 2).sum::<usize>()
    }

    /// What an owner that is not fit to report has of the fields. That can show a quantity to be in doubt, though it adds nothing to one.
    pub(crate) fn objection(
        &self,
        turn: &Turn,
        partition: Partition,
        row: &Row,
    ) -> Option<Box<Row>> {
        let own = turn.partitions.of(partition);
        let fields = self.fields.iter().map(|field| &field[..]);
        (own.is_owner && own.readiness < Readiness::DegradedOnly)
            .then(|| row.only_fields(fields).nameless().into())
    }

    /// The report to send, if the node is fit to make one. It has no bytes if the home knows as much.
    pub(crate) fn news(
        &self,
        turn: &mut Turn,
        key: &Key,
        delta: &Row,
    ) -> Result<Option<Bytes>, StoreUnavailable> {
        if is_fit(turn, key) && turn.store.digest(key)? == self.known {
            return Ok(Some(Bytes::new()));
        }
        let encoded =
            report(turn, key, &self.fields, delta)?.map(|report| Bytes::from(report.encode()));
        Ok(encoded.map(
            |encoded| match turn.store.digest_of(key, &encoded) == self.known {
                true => Bytes::new(),
                false => encoded,
            },
        ))
    }
}
