//! Rows and tree leaves, keyed and sized as the protocol's are.

use bytes::Bytes;
use cartwheel_disk::{Batch, Disk, Edit};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use xxhash_rust::xxh3::xxh3_64;

/// A node's share when each data center has three.
const PARTITIONS: u64 = 16_384 / 3;

pub struct Carts {
    /// How often each cart has been written.
    versions: Vec<u32>,
    popularity: Zipf<f64>,
    random: SmallRng,
}

impl Carts {
    pub fn new(count: u64) -> Self {
        Self {
            versions: Vec::new(),
            popularity: Zipf::new(count as f64, 0.99).unwrap(),
            random: SmallRng::from_os_rng(),
        }
    }

    pub fn create(&mut self, count: usize) -> Batch {
        self.batch(count, |carts| {
            carts.versions.push(0);
            carts.versions.len() - 1
        })
    }

    pub fn rewrite(&mut self, count: usize) -> Batch {
        self.batch(count, |carts| {
            carts.random.sample(carts.popularity) as usize - 1
        })
    }

    /// The worst case for compaction: no write replaces a recent one.
    pub fn rewrite_evenly(&mut self, count: usize) -> Batch {
        self.batch(count, |carts| {
            carts.random.random_range(0..carts.versions.len())
        })
    }

    pub fn check(&self, disk: &impl Disk, cart: u64) {
        assert_eq!(
            disk.get(&row_key(cart)).unwrap(),
            Some(row(cart, self.versions[cart as usize]))
        );
    }

    pub fn stored_bytes(&self) -> usize {
        (0..self.versions.len() as u64)
            .map(|cart| row_key(cart).len() + row(cart, 0).len())
            .sum()
    }

    fn batch(&mut self, count: usize, pick: impl Fn(&mut Self) -> usize) -> Batch {
        let mut edits = Vec::with_capacity(2 * count);
        for _ in 0..count {
            let cart = pick(self);
            self.versions[cart] += 1;
            let key = row_key(cart as u64);
            let leaf = Bytes::copy_from_slice(&[b't', key[1], key[2], key[3]]);
            edits.push(Edit::Put {
                key,
                value: row(cart as u64, self.versions[cart]),
            });
            edits.push(Edit::Put {
                key: leaf,
                value: Bytes::copy_from_slice(&self.random.random::<[u8; 8]>()),
            });
        }
        Batch { edits }
    }
}

pub fn row_key(cart: u64) -> Bytes {
    let hash = xxh3_64(&cart.to_le_bytes());
    let (partition, position) = ((hash % PARTITIONS) as u16, (hash >> 32) as u32);
    [
        &b"r"[..],
        &partition.to_be_bytes(),
        &position.to_be_bytes(),
        b"cshopper:",
        &cart.to_be_bytes(),
    ]
    .concat()
    .into()
}

/// Five lines on average, and one cart in 256 with up to 200. Half of each line is random.
fn row(cart: u64, version: u32) -> Bytes {
    let size = xxh3_64(&cart.to_be_bytes());
    let lines = if size.is_multiple_of(256) {
        (size >> 8) % 200
    } else {
        (size >> 8) % 8
    } + 1;
    let mut row = Vec::with_capacity(lines as usize * 28);
    for line in 0..lines {
        let noise = (size ^ line ^ u64::from(version) << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        row.extend_from_slice(b"\x10catalog/sku-");
        row.extend_from_slice(&noise.to_le_bytes());
        row.extend_from_slice(&noise.wrapping_mul(noise).to_le_bytes()[1..]);
    }
    row.into()
}
