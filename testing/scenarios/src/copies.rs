//! Looks at each owner's own copy of many carts. Looking repairs nothing.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cartwheel_bench::{CartId, Load};
use cartwheel_harness::{Client, Cluster};
use serde_json::Value;

use crate::stage::addresses;

const THREADS: usize = 128;
const SAMPLE: usize = 3_000;
/// Copies also differ while a write is on its way, so a cart gets several looks.
const LOOKS: usize = 5;

/// Carts evenly spaced over a list.
pub fn sample(carts: &[CartId]) -> Vec<CartId> {
    carts
        .iter()
        .step_by(carts.len().div_ceil(SAMPLE).max(1))
        .copied()
        .collect()
}

/// All of a load's carts, hottest first.
pub fn carts_of(load: &Load) -> Vec<CartId> {
    (0..load.carts)
        .map(|rank| CartId::new(load.seed, rank))
        .collect()
}

/// The carts whose owners do not all hold the same.
pub fn differing(cluster: &Cluster, carts: &[CartId]) -> Result<Vec<CartId>> {
    let agree = |copies: Vec<Value>| {
        copies
            .iter()
            .all(|copy| !copy["items"].is_null() && copy["items"] == copies[0]["items"])
    };
    let differs = |client: &mut Client, cart| {
        for _ in 0..LOOKS {
            if agree(copies(client, cart)?) {
                return Ok(None);
            }
            thread::sleep(Duration::from_millis(30));
        }
        Ok(Some(cart))
    };
    Ok(for_each(cluster, carts, differs)?
        .into_iter()
        .flatten()
        .collect())
}

/// The size of one copy of all these carts, keys and rows, estimated from a sample.
pub fn stored_bytes(cluster: &Cluster, carts: &[CartId]) -> Result<f64> {
    let size = |client: &mut Client, cart: CartId| {
        let largest = copies(client, cart)?
            .iter()
            .filter_map(|copy| copy["bytes"].as_u64())
            .max();
        let row = largest.context("no copy has a size")?;
        Ok(if row == 0 {
            0
        } else {
            row + cart.key().len() as u64
        })
    };
    let sizes = for_each(cluster, &sample(carts), size)?;
    ensure!(!sizes.is_empty(), "there are no carts to measure");
    Ok(sizes.iter().sum::<u64>() as f64 / sizes.len() as f64 * carts.len() as f64)
}

fn copies(client: &mut Client, cart: CartId) -> Result<Vec<Value>> {
    let mut answer = client
        .get(&format!("/v1/admin/replicas/carts/{cart}"))?
        .json()?;
    Ok(serde_json::from_value(answer["replicas"].take())?)
}

fn for_each<T: Send>(
    cluster: &Cluster,
    carts: &[CartId],
    look: impl Fn(&mut Client, CartId) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let shares = carts
        .chunks(carts.len().div_ceil(THREADS).max(1))
        .zip(addresses(cluster).into_iter().cycle());
    let look = &look;
    let found = in_parallel(shares, |(carts, address)| {
        let mut client = Client::new(address);
        carts
            .iter()
            .map(|&cart| look(&mut client, cart))
            .collect::<Result<Vec<T>>>()
    })?;
    Ok(found.into_iter().flatten().collect())
}

/// A thread for each input.
pub fn in_parallel<I: Send, T: Send>(
    inputs: impl Iterator<Item = I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    thread::scope(|scope| {
        let threads: Vec<_> = inputs.map(|input| scope.spawn(|| work(input))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("the work does not panic"))
            .collect()
    })
}
