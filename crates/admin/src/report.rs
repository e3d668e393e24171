//! What a node says about itself when another gathers the overview.

use cartwheel_protocol::{Counters, Status};
use cartwheel_ring::{Key, Space};
use cartwheel_runtime::meter::{LATENCY_BOUNDS_MICROS, RECENT_SECONDS, Tally};
use serde::{Deserialize, Serialize};

use crate::Admin;
use crate::api::{Backlog, Done, Flow, HotKey, Vitals};
use crate::quorums::Votes;

pub(crate) const HOT_KEYS: usize = 8;
const SHOWN_KEY_CHARS: usize = 100;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Report {
    pub vitals: Vitals,
    /// Equal on two nodes that have the same member list.
    pub members_digest: u64,
    pub reads: Recent,
    pub writes: Recent,
    pub hot_keys: Vec<HotKey>,
    #[serde(default)]
    pub votes: Votes,
}

impl Admin {
    pub(crate) async fn report(&self) -> Result<Report, cartwheel_runtime::Stopped> {
        let (status, counters, members_digest, votes) = self
            .handle
            .with_node(|node, _| {
                let status = node.status();
                let votes = Votes::of(node, status.catching_up > 0);
                (status, node.counters(), node.members().digest(), votes)
            })
            .await?;
        let (recent, hot_keys) = self
            .handle
            .with_meter(|meter, now| (meter.recent(now), meter.hot_keys(now)));
        Ok(Report {
            vitals: self.vitals(&status, &counters),
            members_digest,
            votes,
            reads: recent.reads.into(),
            writes: recent.writes.into(),
            hot_keys: hot_keys
                .iter()
                .take(HOT_KEYS)
                .map(|(key, requests)| hot_key(key, *requests))
                .collect(),
        })
    }

    /// Roughly: the write buffers stand for the log, which holds the same writes.
    pub(crate) fn disk_bytes(&self) -> u64 {
        let stats = self.handle.storage().stats();
        stats.table_bytes + stats.write_buffer_bytes
    }

    pub(crate) fn vitals(&self, status: &Status, counters: &Counters) -> Vitals {
        Vitals {
            version: env!("CARGO_PKG_VERSION").into(),
            awaits_finish: self.handle.level().in_force() < self.handle.level().newest(),
            uptime_seconds: self.started.elapsed().as_secs(),
            clock: cartwheel_runtime::clock::timestamp().0,
            founded: status.founded,
            settled: status.settled,
            lacks_rows: status.lacks_rows,
            behind_seconds: status.behind.as_secs(),
            seconds_left: status.time_left.map(|it| it.as_secs() + 1),
            sending: status.is_sending,
            holds_for_others: Some(status.holds_for_others)
                .filter(|_| status.founded && status.disk_works),
            holed_partitions: status.holed_partitions as u64,
            disk_works: status.disk_works && !self.disk_hangs(),
            disk_is_full: status.disk_is_full,
            tokens_file_fault: self.clients.read().tokens_file_fault,
            rejected: self.handle.is_rejected(),
            rows: status.owned_rows,
            disk_bytes: self.disk_bytes(),
            max_cart_bytes: Some(self.handle.cluster().max_cart_bytes),
            backlog: Backlog {
                catching_up: status.catching_up as u64,
                moving_in: status.moving_in as u64,
                moving_out: status.moving_out as u64,
                hints: status.hints,
                syncing: status.syncing as u64,
            },
            done: Done {
                repairs: counters.repairs,
                rows_mended: counters.rows_mended,
                rows_released: counters.rows_released,
            },
            pacing: status.pacing.into(),
            pace_bytes_per_second: status.pace_bytes_per_second,
        }
    }
}

fn hot_key(key: &Key, requests: u64) -> HotKey {
    HotKey {
        space: if key.space() == Space::Cart {
            "cart"
        } else {
            "object"
        }
        .into(),
        key: String::from_utf8_lossy(key.name())
            .chars()
            .take(SHOWN_KEY_CHARS)
            .collect(),
        per_second: per_second(requests),
    }
}

/// The last few seconds' requests of one kind. These add up across nodes, as percentiles do not.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Recent {
    pub latencies: Vec<u64>,
    pub degraded: u64,
    pub refused: u64,
}

impl From<Tally> for Recent {
    fn from(tally: Tally) -> Self {
        Self {
            latencies: tally.latencies.into(),
            degraded: tally.degraded,
            refused: tally.refused,
        }
    }
}

impl Recent {
    pub fn flow<'a>(parts: impl Iterator<Item = &'a Self>) -> Flow {
        Self::flow_over(RECENT_SECONDS, parts)
    }

    /// For parts that each cover so many seconds.
    pub fn flow_over<'a>(seconds: u64, parts: impl Iterator<Item = &'a Self>) -> Flow {
        let per_second = |count: u64| count as f64 / seconds as f64;
        let mut sum = Self::from(Tally::default());
        for part in parts {
            sum.latencies
                .iter_mut()
                .zip(&part.latencies)
                .for_each(|(sum, count)| *sum += count);
            sum.degraded += part.degraded;
            sum.refused += part.refused;
        }
        Flow {
            per_second: per_second(sum.latencies.iter().sum()),
            degraded_per_second: per_second(sum.degraded),
            refused_per_second: per_second(sum.refused),
            p50_ms: sum.quantile_ms(0.5),
            p99_ms: sum.quantile_ms(0.99),
        }
    }

    /// Interpolated within its bucket, as Prometheus does it.
    fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut rank = quantile * self.latencies.iter().sum::<u64>() as f64;
        let mut lower = 0.0;
        for (count, upper) in self.latencies.iter().zip(LATENCY_BOUNDS_MICROS) {
            let (count, upper) = (*count as f64, upper as f64);
            if count > 0.0 && rank <= count {
                return Some((lower + (upper - lower) * rank / count).round() / 1000.0);
            }
            (rank, lower) = (rank - count, upper);
        }
        (rank > 0.0).then_some(lower / 1000.0)
    }
}

fn per_second(recently: u64) -> f64 {
    recently as f64 / RECENT_SECONDS as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn recent(count: u64, micros: u64) -> Recent {
        let mut recent = Recent::from(Tally::default());
        recent.latencies[LATENCY_BOUNDS_MICROS.partition_point(|bound| *bound < micros)] = count;
        recent
    }

    #[test]
    fn percentiles_come_from_the_merged_histograms() {
        let p99 = |parts: &[Recent]| Recent::flow(parts.iter()).p99_ms;
        assert_eq!(p99(&[]), None);
        assert_eq!(p99(&[recent(990, 48_000), recent(10, 900_000)]), Some(50.0));
        assert_eq!(
            p99(&[recent(980, 48_000), recent(20, 900_000)]),
            Some(750.0)
        );
        assert_eq!(p99(&[recent(1, 60_000_000)]), Some(5000.0));
    }
}
