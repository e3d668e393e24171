//! Which cart a request is for: Zipf 0.99, with a cap on the hottest.

use std::sync::Arc;

use rand::Rng;
use rand_distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;

const EXPONENT: f64 = 0.99;

/// One lane's carts, hottest first, among the ranks below `end`. Rank 0 is the hottest of all.
#[derive(Clone, Debug)]
pub struct Ranks {
    /// Its number among the lanes of all shards.
    pub lane: u64,
    pub dealt: Arc<[u64]>,
    pub end: u64,
}

impl Ranks {
    /// What falls to this lane if all `lanes` take turns.
    pub fn in_turn(lane: u64, lanes: u64, end: u64) -> Self {
        let dealt = (lane..end).step_by(lanes as usize).collect();
        Self { lane, dealt, end }
    }

    pub fn count(&self) -> usize {
        self.dealt.len()
    }

    pub fn get(&self, index: usize) -> u64 {
        self.dealt[index]
    }
}

/// Draws from one lane's carts, so that all the lanes together draw from the whole distribution.
pub struct Popularity {
    table: WeightedAliasIndex<f64>,
    /// The part of all traffic that goes to these carts.
    pub share: f64,
}

impl Popularity {
    /// No cart gets more than `largest_share` of all traffic, unless there are too few to spread it.
    pub fn new(ranks: &Ranks, largest_share: f64) -> Self {
        // Level the hottest carts one by one, until the next is under the cap.
        let (mut levelled, mut rest) = (0, total_weight(ranks.end));
        let total = |levelled: u64, rest: f64| levelled as f64 * weight(levelled) + rest;
        while levelled + 1 < ranks.end && weight(levelled) > largest_share * total(levelled, rest) {
            rest -= weight(levelled);
            levelled += 1;
        }
        let cap = match levelled {
            0 => 1.0,
            _ if ranks.end as f64 * largest_share <= 1.0 => weight(levelled),
            _ => largest_share * rest / (1.0 - largest_share * levelled as f64),
        };
        let weights: Vec<f64> = (0..ranks.count())
            .map(|index| weight(ranks.get(index)).min(cap))
            .collect();
        let share = weights.iter().sum::<f64>() / (levelled as f64 * cap + rest);
        Self {
            table: WeightedAliasIndex::new(weights).expect("a lane has a cart"),
            share,
        }
    }

    pub fn draw(&self, rng: &mut impl Rng) -> usize {
        self.table.sample(rng)
    }
}

fn weight(rank: u64) -> f64 {
    (rank as f64 + 1.0).powf(-EXPONENT)
}

/// The long tail is integrated, so that no lane has to visit every cart of the cluster.
fn total_weight(carts: u64) -> f64 {
    let head = carts.min(10_000);
    let integral = |to: u64| (to as f64 + 0.5).powf(1.0 - EXPONENT) / (1.0 - EXPONENT);
    (0..head).map(weight).sum::<f64>() + integral(carts) - integral(head)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;

    /// Each cart's share of the traffic, when three lanes draw in proportion to theirs.
    fn shares(largest_share: f64) -> Vec<f64> {
        let (mut shares, mut rng) = (vec![0.0; 100_000], SmallRng::seed_from_u64(1));
        for first in 0..3 {
            let ranks = Ranks::in_turn(first, 3, 100_000);
            let lane = Popularity::new(&ranks, largest_share);
            for _ in 0..(lane.share * 2e6) as usize {
                shares[ranks.get(lane.draw(&mut rng)) as usize] += 1.0 / 2e6;
            }
        }
        assert!((shares.iter().sum::<f64>() - 1.0).abs() < 1e-4);
        shares
    }

    #[test]
    fn lanes_together_follow_zipf() {
        let shares = shares(1.0);
        for rank in [1, 2, 9, 49] {
            assert!(
                (shares[rank] / shares[0] / weight(rank as u64) - 1.0).abs() < 0.06,
                "rank {rank}"
            );
        }
    }

    #[test]
    fn the_hottest_carts_get_just_the_cap() {
        let shares = shares(0.01);
        assert!(
            shares[..8]
                .iter()
                .all(|share| (share - 0.01).abs() < 0.0003),
            "{:?}",
            &shares[..8]
        );
        assert!(shares[20] < 0.005);
    }
}
