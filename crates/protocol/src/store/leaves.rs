//! The leaves of the Merkle trees, which divide as their partitions grow.
//!
//! A tree has 256 **branches**, each of which begins as one leaf. A leaf is known by its first position, and reaches to the next
//! leaf or the end of its branch. So dividing one changes no other, and one with no rows need not be stored.
//!
//! A leaf of over [`MAX_LEAF_ROWS`] is halved until no part has more. Nodes with the same rows therefore have the same leaves.

use std::collections::BTreeSet;

use bytes::{BufMut, BytesMut};
use cartwheel_causal::prefetch;
use cartwheel_disk::Edit;
use cartwheel_ring::Partition;

use super::{Digest, HashRange, layout};

/// Leaves then hold 40 to 65 rows on average. Finding a row that differs takes a scan of one leaf at each end.
pub(super) const MAX_LEAF_ROWS: usize = 80;
const BRANCHES: usize = 256;
const BRANCH_SHIFT: u32 = 24;
/// A leaf's key and value together, at most.
const STORED_LEAF_BYTES: usize = 19;

/// Packed, because a node holds millions of them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C, packed(4))]
struct Sum {
    digest: u64,
    rows: u32,
}

impl Sum {
    fn of(rows: &[(u32, Digest)]) -> Self {
        Self {
            digest: Digest::of_all(rows.iter().map(|(_, digest)| *digest)).0,
            rows: rows.len() as u32,
        }
    }

    fn plus(self, other: Self) -> Self {
        Self {
            digest: self.digest ^ other.digest,
            rows: self.rows.wrapping_add(other.rows),
        }
    }

    fn minus(self, other: Self) -> Self {
        let rows = other.rows.wrapping_neg();
        self.plus(Self { rows, ..other })
    }

    fn is_overgrown(self) -> bool {
        self.rows as usize > MAX_LEAF_ROWS
    }
}

#[derive(Clone, Copy)]
struct Leaf {
    first: u32,
    sum: Sum,
}

/// The sums of a tree's branches. Most partitions have far fewer rows than branches, so only those that have had a row take room.
#[derive(Clone, Default)]
struct Sums {
    /// A bit for each branch.
    present: [u64; BRANCHES / 64],
    sums: Vec<Sum>,
}

impl Sums {
    /// Its place, or else the one that it would take.
    #[inline]
    fn find(&self, branch: usize) -> Result<usize, usize> {
        let (word, bit) = (self.present[branch / 64], 1 << (branch % 64));
        let before = self.present[..branch / 64].iter().map(|it| it.count_ones());
        let place = (before.sum::<u32>() + (word & (bit - 1)).count_ones()) as usize;
        if word & bit != 0 {
            Ok(place)
        } else {
            Err(place)
        }
    }

    fn get(&self, branch: usize) -> Sum {
        (self.find(branch)).map_or_else(|_| Sum::default(), |place| self.sums[place])
    }

    fn get_mut(&mut self, branch: usize) -> &mut Sum {
        let place = self.find(branch).unwrap_or_else(|place| {
            self.present[branch / 64] |= 1 << (branch % 64);
            self.sums.insert(place, Sum::default());
            place
        });
        &mut self.sums[place]
    }
}

#[derive(Clone, Default)]
struct Tree {
    root: Digest,
    rows: u64,
    branches: Sums,
    /// By branch, once any has been divided. One that has not has none here.
    leaves: Vec<Vec<Leaf>>,
}

fn branch_of(position: u32) -> usize {
    (position >> BRANCH_SHIFT) as usize
}

fn start_of_branch(position: u32) -> u32 {
    position >> BRANCH_SHIFT << BRANCH_SHIFT
}

fn end_of_branch(position: u32) -> u32 {
    position | ((1 << BRANCH_SHIFT) - 1)
}

/// Which of a divided branch's leaves has the position.
fn place_among(leaves: &[Leaf], position: u32) -> Option<usize> {
    (leaves.partition_point(|leaf| leaf.first <= position)).checked_sub(1)
}

impl Tree {
    fn branch(&self, position: u32) -> (HashRange, Sum) {
        let stretch = HashRange::between(start_of_branch(position), end_of_branch(position));
        (stretch, self.branches.get(branch_of(position)))
    }

    fn leaf(&self, position: u32) -> (HashRange, Sum) {
        let leaves = (self.leaves.get(branch_of(position))).map_or(&[][..], Vec::as_slice);
        let Some(at) = place_among(leaves, position) else {
            return self.branch(position);
        };
        let last = (leaves.get(at + 1)).map_or(end_of_branch(position), |next| next.first - 1);
        (HashRange::between(leaves[at].first, last), leaves[at].sum)
    }

    /// Puts `parts` in the place of the leaf that has the position.
    fn replace_leaf(&mut self, position: u32, parts: &[Leaf]) {
        self.leaves.resize(BRANCHES, Vec::new());
        let leaves = &mut self.leaves[branch_of(position)];
        let replaced = place_among(leaves, position).map_or(0..0, |at| at..at + 1);
        leaves.reserve_exact(parts.len() - replaced.len());
        leaves.splice(replaced, parts.iter().copied());
    }

    fn add(&mut self, position: u32, change: Digest, rows: i64) {
        let sum = Sum {
            digest: change.0,
            rows: rows as u32,
        };
        let branch = branch_of(position);
        let total = self.branches.get_mut(branch);
        *total = total.plus(sum);
        if let Some(leaves) = self.leaves.get_mut(branch)
            && let Some(at) = place_among(leaves, position)
        {
            leaves[at].sum = leaves[at].sum.plus(sum);
        }
        self.root ^= change;
        self.rows = self.rows.saturating_add_signed(rows);
    }
}

/// The leaves of some whole branches, worked out apart from their tree.
pub(super) struct Branches {
    pub stretch: HashRange,
    trees: MerkleTrees,
}

impl Branches {
    /// From all their rows, in order.
    pub fn of(stretch: HashRange, rows: &[(u32, Digest)]) -> Self {
        let mut trees = MerkleTrees::new(1);
        trees.regrow(Partition(0), rows);
        Self { stretch, trees }
    }
}

/// The branches that a stretch touches.
pub(super) fn whole_branches(stretch: HashRange) -> HashRange {
    let [first, last] = [stretch.first(), stretch.last()];
    HashRange::between(start_of_branch(first), end_of_branch(last))
}

/// A leaf's rows do not add up to what it says.
#[derive(Debug)]
pub(super) struct WrongLeaf;

pub(super) struct MerkleTrees {
    trees: Vec<Tree>,
    /// Leaves, by their first positions.
    changed: Vec<(Partition, u32)>,
    overgrown: BTreeSet<(Partition, u32)>,
}

impl MerkleTrees {
    pub fn new(partitions: u16) -> Self {
        Self {
            trees: vec![Tree::default(); partitions.into()],
            changed: Vec::new(),
            overgrown: BTreeSet::new(),
        }
    }

    pub fn root(&self, partition: Partition) -> Digest {
        self.trees[partition.index()].root
    }

    pub fn rows(&self, partition: Partition) -> u64 {
        self.trees[partition.index()].rows
    }

    pub fn has_empty_branch(&self, partition: Partition, position: u32) -> bool {
        self.trees[partition.index()].branch(position).1 == Sum::default()
    }

    #[inline]
    pub fn warm(&self, partition: Partition) {
        prefetch(&self.trees[partition.index()]);
    }

    /// Call some time after [`Self::warm`].
    #[inline]
    pub fn warm_leaf(&self, partition: Partition, position: u32) {
        let (tree, branch) = (&self.trees[partition.index()], branch_of(position));
        let (Ok(place) | Err(place)) = tree.branches.find(branch);
        tree.branches.sums.get(place).inspect(|it| prefetch(*it));
        tree.leaves.get(branch).inspect(|it| prefetch(*it));
    }

    /// The digest and number of the rows in a stretch, unless it cuts through a leaf that has rows.
    pub fn sum(&self, partition: Partition, stretch: HashRange) -> Option<(Digest, u64)> {
        let tree = &self.trees[partition.index()];
        let is_within = |(it, _): &(HashRange, Sum)| {
            stretch.contains(it.first()) && stretch.contains(it.last())
        };
        let (mut digest, mut rows, mut next) = (Digest::EMPTY, 0, stretch.first());
        loop {
            let (part, sum) = Some(tree.branch(next))
                .filter(is_within)
                .or_else(|| Some(tree.leaf(next)).filter(|it| is_within(it) || it.1.rows == 0))?;
            (digest, rows) = (digest ^ Digest(sum.digest), rows + u64::from(sum.rows));
            if part.last() >= stretch.last() {
                return Some((digest, rows));
            }
            next = part.last() + 1;
        }
    }

    pub fn update(&mut self, partition: Partition, position: u32, change: Digest, rows: i64) {
        let tree = &mut self.trees[partition.index()];
        tree.add(position, change, rows);
        let (leaf, sum) = tree.leaf(position);
        let leaf = (partition, leaf.first());
        if self.changed.last() != Some(&leaf) {
            self.changed.push(leaf);
        }
        if rows > 0 && sum.rows as usize == MAX_LEAF_ROWS + 1 {
            self.overgrown.insert(leaf);
        } else if rows < 0 && sum.rows as usize == MAX_LEAF_ROWS {
            self.overgrown.remove(&leaf);
        }
        if tree.rows == 0 {
            *tree = Tree::default();
        }
    }

    pub fn overgrown_leaves(&self) -> usize {
        self.overgrown.len()
    }

    /// The leaves that are to be [divided](Self::divide).
    pub fn overgrown(&self) -> impl Iterator<Item = (Partition, HashRange)> {
        (self.overgrown.iter()).map(|&(it, first)| (it, self.trees[it.index()].leaf(first).0))
    }

    /// Divides the start of a leaf, given the position and digest of every row in that part, in order. What is left stays one leaf.
    pub fn divide(
        &mut self,
        partition: Partition,
        known: HashRange,
        rows: &[(u32, Digest)],
    ) -> Result<(), WrongLeaf> {
        let parts = self.divide_unstored(partition, known, rows)?;
        (self.changed).extend(parts.iter().map(|it| (partition, it.first)));
        Ok(())
    }

    fn divide_unstored(
        &mut self,
        partition: Partition,
        known: HashRange,
        mut rows: &[(u32, Digest)],
    ) -> Result<Vec<Leaf>, WrongLeaf> {
        let tree = &mut self.trees[partition.index()];
        let (leaf, mut rest) = tree.leaf(known.first());
        let is_sound = match known == leaf {
            true => Sum::of(rows) == rest,
            false => rows.len() < rest.rows as usize,
        };
        if !is_sound {
            return Err(WrongLeaf);
        }
        self.overgrown.remove(&(partition, leaf.first()));
        let (mut parts, mut next) = (Vec::new(), Some(leaf.first()));
        while let Some(first) = next.filter(|it| leaf.contains(*it)) {
            let (last, count) = widest_leaf(HashRange::between(first, leaf.last()), rows);
            if last > known.last() {
                parts.push(Leaf { first, sum: rest });
                (self.overgrown).extend(rest.is_overgrown().then_some((partition, first)));
                break;
            }
            let sum = Sum::of(rows.split_off(..count).expect("they were counted"));
            parts.push(Leaf { first, sum });
            (rest, next) = (rest.minus(sum), last.checked_add(1));
        }
        tree.replace_leaf(leaf.first(), &parts);
        Ok(parts)
    }

    /// Takes in all the rows of some branches, in order. Their leaves are stored only after [`Self::touch`].
    pub fn regrow(&mut self, partition: Partition, rows: &[(u32, Digest)]) {
        for rows in rows.chunk_by(|a, b| are_in_one_branch(a.0, b.0)) {
            let (tree, sum) = (&mut self.trees[partition.index()], Sum::of(rows));
            tree.add(rows[0].0, Digest(sum.digest), rows.len() as i64);
            if sum.is_overgrown() {
                let (branch, _) = tree.branch(rows[0].0);
                (self.divide_unstored(partition, branch, rows)).expect("these are all its rows");
            }
        }
    }

    /// Puts these in the place of the branches that are there, whatever those say.
    pub fn replace_branches(
        &mut self,
        partition: Partition,
        Branches { stretch, trees }: Branches,
    ) {
        let mut new = trees.trees.into_iter().next().unwrap_or_default();
        let tree = &mut self.trees[partition.index()];
        for it in [&mut *tree, &mut new] {
            it.leaves.resize(BRANCHES, Vec::new());
        }
        (self.overgrown).retain(|(it, first)| *it != partition || !stretch.contains(*first));
        let overgrown = trees.overgrown.into_iter();
        (self.overgrown).extend(overgrown.map(|(_, first)| (partition, first)));
        for branch in branch_of(stretch.first())..=branch_of(stretch.last()) {
            *tree.branches.get_mut(branch) = new.branches.get(branch);
            std::mem::swap(&mut tree.leaves[branch], &mut new.leaves[branch]);
            let leaves = tree.leaves[branch].iter().chain(&new.leaves[branch]);
            let firsts = leaves
                .map(|it| it.first)
                .chain([(branch as u32) << BRANCH_SHIFT]);
            self.changed.extend(firsts.map(|it| (partition, it)));
        }
        tree.root = Digest::of_all(tree.branches.sums.iter().map(|it| Digest(it.digest)));
        tree.rows = tree.branches.sums.iter().map(|it| u64::from(it.rows)).sum();
        if tree.rows == 0 {
            *tree = Tree::default();
        }
    }

    /// Counts every leaf that has rows as changed.
    pub fn touch(&mut self, partition: Partition) {
        let tree = &self.trees[partition.index()];
        let after = |(it, _): &(HashRange, Sum)| Some(tree.leaf(it.last().checked_add(1)?));
        let leaves = std::iter::successors((tree.rows > 0).then(|| tree.leaf(0)), after);
        let with_rows = leaves.filter(|(_, sum)| sum.rows > 0);
        (self.changed).extend(with_rows.map(|(it, _)| (partition, it.first())));
    }

    /// Takes in a stored leaf. They must come in order. `None` if it is not one.
    pub fn restore(&mut self, entry: &[u8], value: &[u8]) -> Option<()> {
        let (partition, first) = layout::parts_of_leaf(entry)?;
        let (digest, rows) = value.split_first_chunk()?;
        let digest = Digest(u64::from_le_bytes(*digest));
        let rows = u32::from_le_bytes(rows.try_into().ok()?);
        let tree = self.trees.get_mut(partition.index())?;
        let (before, sum) = tree.leaf(first);
        if before.first() < first {
            let parts = [(before.first(), sum), (first, Sum::default())];
            tree.replace_leaf(first, &parts.map(|(first, sum)| Leaf { first, sum }));
        }
        tree.add(first, digest, rows.into());
        (self.overgrown).extend((rows as usize > MAX_LEAF_ROWS).then_some((partition, first)));
        Some(())
    }

    /// The edits that store each leaf that has changed since the last call. They share one allocation.
    pub fn take_changed_leaves(&mut self) -> impl Iterator<Item = Edit> {
        self.changed.sort_unstable();
        self.changed.dedup();
        let mut bytes = BytesMut::with_capacity(self.changed.len() * STORED_LEAF_BYTES);
        self.changed.iter().for_each(|it| self.warm(it.0));
        (self.changed.iter()).for_each(|it| self.warm_leaf(it.0, it.1));
        let trees = &self.trees;
        self.changed.drain(..).map(move |(partition, first)| {
            let (leaf, sum) = trees[partition.index()].leaf(first);
            layout::put_leaf(&mut bytes, partition, first);
            let key = bytes.split().freeze();
            if leaf.first() != first || sum.rows == 0 {
                return Edit::Delete { key };
            }
            bytes.put_u64_le(sum.digest);
            bytes.put_u32_le(sum.rows);
            let value = bytes.split().freeze();
            Edit::Put { key, value }
        })
    }
}

pub(super) fn are_in_one_branch(a: u32, b: u32) -> bool {
    branch_of(a) == branch_of(b)
}

/// The last position of the first leaf that halving would make in `room`, and how many of `rows` it has.
fn widest_leaf(room: HashRange, rows: &[(u32, Digest)]) -> (u32, usize) {
    let mut width = 1_u32 << room.first().trailing_zeros().min(room.width().ilog2());
    loop {
        let last = room.first() + (width - 1);
        let count = rows.partition_point(|(position, _)| *position <= last);
        if count <= MAX_LEAF_ROWS || width == 1 {
            return (last, count);
        }
        width /= 2;
    }
}
