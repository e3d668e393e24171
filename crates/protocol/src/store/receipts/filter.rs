//! Which idempotency keys one generation of the disk is sure to lack.
//!
//! Nearly every key is new, and each replica looks each one up. The disk takes microseconds to say so, which a heal multiplies by
//! all the writes of its outage. This is a Bloom filter whose bits for one key lie in one block, and which grows by adding **stages**.

use crate::idempotency::IdempotencyId;

type Block = [u32; 8];

/// That gives a stage one false answer in 750.
const IDS_PER_BLOCK: usize = 16;
const FIRST_BLOCKS: usize = 128;
const GROWTH: usize = 4;
/// The odd numbers by which Parquet's filters choose a bit in each word.
const SALTS: Block = [
    0x47b6_137b,
    0x4497_4d91,
    0x8824_ad5b,
    0xa2b7_289d,
    0x7054_95c7,
    0x2df1_424b,
    0x9efc_4947,
    0x5c6b_fb31,
];

pub(super) struct Filter {
    stages: Vec<Vec<Block>>,
    /// How many more ids the last is meant for.
    room: usize,
    /// What further stages may take. After that the last one fills up, and ever more lookups go to the disk.
    spare_blocks: usize,
    largest_stage: usize,
}

impl Filter {
    pub fn new(most_bytes: usize) -> Self {
        let blocks = FIRST_BLOCKS.max(most_bytes / size_of::<Block>());
        Self {
            stages: Vec::new(),
            room: 0,
            spare_blocks: blocks,
            largest_stage: FIRST_BLOCKS.max(blocks / 2),
        }
    }

    pub fn bytes(&self) -> usize {
        self.stages.iter().map(|it| size_of_val(&it[..])).sum()
    }

    pub fn add(&mut self, id: IdempotencyId) {
        if self.room == 0 && self.spare_blocks > 0 {
            let next = (self.stages.last()).map_or(FIRST_BLOCKS, |it| GROWTH * it.len());
            let blocks = next.min(self.largest_stage).min(self.spare_blocks);
            self.stages.push(vec![Block::default(); blocks]);
            (self.room, self.spare_blocks) = (IDS_PER_BLOCK * blocks, self.spare_blocks - blocks);
        }
        self.room = self.room.saturating_sub(1);
        let stage = self.stages.last_mut().expect("there is room for one");
        let place = place(id, stage.len());
        (stage[place].iter_mut().zip(bits(id))).for_each(|(word, bit)| *word |= bit);
    }

    pub fn warm(&self, id: IdempotencyId) {
        (self.stages.iter()).for_each(|it| cartwheel_causal::prefetch(&it[place(id, it.len())]));
    }

    /// It has no branch between the stages, so that their fetches from main memory overlap.
    pub fn may_have(&self, id: IdempotencyId) -> bool {
        let bits = bits(id);
        self.stages.iter().fold(false, |found, stage| {
            let block = stage[place(id, stage.len())].iter().zip(bits);
            found | (block.fold(0, |lacked, (word, bit)| lacked | bit & !word) == 0)
        })
    }
}

/// An id is a keyed hash already.
fn place(IdempotencyId([bits @ .., _, _, _, _]): IdempotencyId, blocks: usize) -> usize {
    ((u128::from(u64::from_be_bytes(bits)) * blocks as u128) >> 64) as usize
}

fn bits(IdempotencyId([.., a, b, c, d]): IdempotencyId) -> Block {
    SALTS.map(|salt| 1 << (u32::from_le_bytes([a, b, c, d]).wrapping_mul(salt) >> 27))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_every_id_within_its_bound_and_few_others_while_it_has_room() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut new_id = || IdempotencyId(std::array::from_fn(|_| rng.u8(..)));
        for (most_bytes, most_false) in [(0, 10_000), (100 << 10, 10_000), (1 << 20, 100)] {
            let mut filter = Filter::new(most_bytes);
            let ids = Vec::from_iter((0..200_000).map(|_| new_id()));
            ids.iter().for_each(|it| filter.add(*it));
            assert!(ids.iter().all(|it| filter.may_have(*it)));
            assert!(filter.bytes() <= most_bytes.max(4096));
            assert!((0..10_000).filter(|_| filter.may_have(new_id())).count() <= most_false);
        }
    }
}
