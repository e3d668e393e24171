//! Where the elements of a list are. An element's field is its position, and a list is in the order of its fields.
//!
//! ```text
//! position = 0xF9 place tag:7
//! ```
//!
//! A push takes a place of eight bytes beyond the end that it read, and at least as far from the middle as the time says. So
//! pushes that did not see each other are in the order of their clocks. An insertion takes the shortest place between its
//! neighbours. The tag is random, so that no two writes take one position.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use cartwheel_causal::{ELEMENTS, Field, field_under};
use xxhash_rust::xxh3::xxh3_64;

use crate::End;

const MIDDLE: u64 = 1 << 63;
/// There is room for 65,536 pushes in each millisecond until the year 4000. More only run ahead of the time.
const PLACE_BITS_IN_A_MILLISECOND: u32 = 16;
const LAST_MILLISECOND: i64 = 1 << 46;

/// The position for a push at `millis` since 1970. `outermost` is the list's present one at that end.
pub(crate) fn beyond(end: End, outermost: Option<&[u8]>, millis: i64, random: u64) -> Field {
    let distance = (millis.clamp(0, LAST_MILLISECOND) as u64) << PLACE_BITS_IN_A_MILLISECOND;
    let place_of = |field: &[u8]| {
        u64::from_be_bytes(std::array::from_fn(|it| {
            field.get(1 + it).copied().unwrap_or(0)
        }))
    };
    let outermost = outermost.map_or(MIDDLE, place_of);
    let place = match end {
        End::Left => outermost.saturating_sub(1).min(MIDDLE - distance),
        End::Right => outermost.saturating_add(1).max(MIDDLE + distance),
    };
    tagged(field_under(ELEMENTS, &place.to_be_bytes()), random)
}

pub(crate) fn between(left: &[u8], mut right: &[u8], random: u64) -> Field {
    let mut place = Field::new();
    loop {
        let low = u16::from(left.get(place.len()).copied().unwrap_or(0));
        let high = right.get(place.len()).map_or(256, |byte| u16::from(*byte));
        place.push(low.midpoint(high) as u8);
        match high - low {
            0 => {}
            1 => right = &[],
            _ => return tagged(place, random),
        }
    }
}

/// The position of an element of a list that is written whole. It is between those of pushes to the left and to the right. It is the
/// same for every writer of that value, so a list that is written twice is one, and no other value hides it.
pub fn numbered_position(number: u32, value: &[u8]) -> Field {
    tagged(
        field_under(ELEMENTS, &(MIDDLE + u64::from(number)).to_be_bytes()),
        xxh3_64(value),
    )
}

fn is_numbered(position: &[u8]) -> bool {
    let first = numbered_position(0, &[]);
    position.len() == first.len() && position[..5] == first[..5]
}

/// The positions for a copy of a list, given its positions and values. Two copies of one list get the same, so they merge into one.
/// Copies of different lists share none, so no element hides another.
pub(crate) fn for_copy(list: &[(&[u8], &[u8])]) -> Vec<Field> {
    if !list.iter().any(|it| is_numbered(it.0)) {
        return Vec::from_iter(list.iter().map(|it| Field::from(it.0)));
    }
    // Another list that was written whole may have those positions. This one goes to places of its own, which are still before those of pushes.
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(list);
    let places = (MIDDLE + (hash >> 8)..).take(list.len());
    Vec::from_iter(places.map(|it| tagged(field_under(ELEMENTS, &it.to_be_bytes()), hash)))
}

/// A position never ends in 0, so there is always room before it.
fn tagged(mut place: Field, random: u64) -> Field {
    place.extend_from_slice(&(random | 1).to_be_bytes()[1..]);
    place
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_always_room_between_two_positions_and_it_costs_about_a_bit() {
        let mut random = fastrand::Rng::with_seed(1);
        for chance_of_left in [0.0, 0.5, 1.0] {
            let (mut left, mut right) = (numbered_position(0, b"a"), numbered_position(1, b"b"));
            for _ in 0..1000 {
                let middle = between(&left, &right, random.u64(..));
                assert!(left < middle && middle < right && middle.len() < 200);
                *(if random.f32() < chance_of_left {
                    &mut left
                } else {
                    &mut right
                }) = middle;
            }
        }
    }

    #[test]
    fn a_push_goes_beyond_the_end_even_if_its_clock_is_behind() {
        let [left, right] = [End::Left, End::Right].map(|end| beyond(end, None, i64::MAX, 7));
        assert!(beyond(End::Left, Some(&left), 5, u64::MAX) < left);
        assert!(beyond(End::Right, Some(&right), 5, 0) > right);
    }
}
