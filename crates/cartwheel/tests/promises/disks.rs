//! Disks that fail, fill up or rot.

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Client, Cluster, Damage};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::{NO_CONTEXT, each_cart, expect_on_all_owners, keys, spec};

#[test]
fn a_node_that_cannot_write_to_its_disk_confirms_nothing_and_recovers() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let mut east = cluster.client("east-1");
    cluster.fail_disk("east-1")?;
    keys(20).try_for_each(|key| east.add(&key, "mug", 1)?.json().map(drop))?;
    cluster.fail_disk("west-1")?;
    for name in cluster.names() {
        assert_eq!(
            cluster.client(&name).add("refused", "mug", 1)?.status,
            504,
            "through {name}"
        );
    }

    cluster.mend_disk("east-1")?;
    cluster.mend_disk("west-1")?;
    expect_on_all_owners(&mut cluster, each_cart(keys(20), json!({"mug": 1})))?;
    cluster.wait_for("all three to save a write", |_| {
        east.add("again?w=3", "mug", 1)?.json()
    })?;
    cluster.settle()
}

#[test]
fn a_node_whose_reads_hang_goes_on_serving_its_clients() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let mut east = cluster.client("east-1");
    for (key, value) in keys(100).zip((0..).map(|seed| noise(seed, 5000))) {
        east.add(&format!("{key}?w=3"), "mug", 1)?.json()?;
        east.put(&format!("{key}?w=3"), NO_CONTEXT, &value)?
            .json()?;
    }
    // A restart moves the rows from the log to a table, and leaves none in memory.
    cluster.rig_reads("east-1")?;
    cluster.kill("east-1")?;
    cluster.restart("east-1")?;
    cluster.settle()?;
    cluster.hang_reads("east-1")?;

    for (name, added) in [("east-1", "pen"), ("west-1", "cup")] {
        let mut client = cluster.client(name);
        for (key, value) in keys(100).zip((0..).map(|seed| noise(seed, 5000))) {
            client.add(&key, added, 1)?.json()?;
            let cart = client.cart(&format!("{key}?strict=true"))?.json()?;
            assert!(
                cart["items"]["mug"] == 1 && cart["items"][added] == 1,
                "{cart}"
            );
            assert_eq!(
                Client::values(&client.object(&key)?.json()?["versions"])?,
                [value]
            );
        }
    }
    let mut east = cluster.client("east-1");
    // Reads soon pass the disk over, so it is asked for each object in particular.
    let cold = std::thread::scope(|scope| {
        let is_cold = |key| {
            let mut east = cluster.client("east-1");
            scope.spawn(move || {
                let copies = east.replicas(&format!("objects/{key}")).unwrap();
                copies.contains(&("east-1".into(), json!(null)))
            })
        };
        let asked = Vec::from_iter(keys(100).map(is_cold));
        asked
            .into_iter()
            .map(|it| it.join().unwrap())
            .filter(|is_cold| *is_cold)
            .count()
    });
    assert!(cold > 50, "only {cold} objects were cold");
    assert_eq!(east.get("/health/ready")?.status, 200);
    east.status()?;
    assert!(
        east.metric("cartwheel_parked_requests", &[])? >= 100.0,
        "the rows were not cold"
    );

    cluster.mend_disk("east-1")?;
    expect_on_all_owners(
        &mut cluster,
        each_cart(keys(100), json!({"mug": 1, "pen": 1, "cup": 1})),
    )?;
    cluster.settle()
}

#[test]
fn a_full_disk_loses_nothing_that_it_confirmed() -> Result<()> {
    let mut cluster = Cluster::plan(spec(1))?;
    let mounted = cluster.mount_small_disk("east-1")?;
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;
    cluster.kill("west-1")?;

    // Both remaining nodes must confirm each write, until one has no room left.
    let (mut client, mut saved) = (cluster.client("central-1"), Vec::new());
    for (number, key) in keys(400).enumerate() {
        if number == 3 {
            if mounted {
                cluster.fill_disk("east-1")?
            } else {
                cluster.fail_disk("east-1")?
            }
        }
        match client
            .put(&key, NO_CONTEXT, &noise(number as u64, 1 << 19))?
            .status
        {
            200 => saved.push(key),
            status => {
                assert_eq!(status, 504);
                break;
            }
        }
    }
    assert!(
        (3..400).contains(&saved.len()),
        "{} writes were saved",
        saved.len()
    );

    cluster.kill("central-1")?;
    cluster.wipe("central-1")?;
    cluster.mend_disk("east-1")?;
    cluster.restart_all(&["central-1", "west-1"])?;
    cluster.settle()?;
    for (number, key) in saved.iter().enumerate() {
        let read = client.object(&format!("{key}?strict=true"))?.json()?;
        ensure!(
            Client::values(&read["versions"])? == [noise(number as u64, 1 << 19)],
            "{key} was lost"
        );
    }
    Ok(())
}

#[test]
fn flipped_bits_are_never_served_and_cost_no_other_write() -> Result<()> {
    damage_the_largest_table(Damage::FlipBits)
}

#[test]
fn a_truncated_file_is_never_served_and_costs_no_other_write() -> Result<()> {
    damage_the_largest_table(Damage::Truncate)
}

#[test]
fn a_missing_file_is_never_served_and_costs_no_other_write() -> Result<()> {
    damage_the_largest_table(Damage::Delete)
}

fn damage_the_largest_table(damage: Damage) -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let mut west = cluster.client("west-1");
    let values = || keys(100).zip((0..).map(|seed| noise(seed, 10_000)));
    values().try_for_each(|(key, value)| {
        west.put(&format!("{key}?w=3"), NO_CONTEXT, &value)?
            .json()
            .map(drop)
    })?;

    // A restart moves the values from the log to a table. The next write is on this node alone.
    cluster.cut_off(&["west-1"])?;
    cluster.kill("west-1")?;
    cluster.restart("west-1")?;
    west.add("only-here?w=1", "mug", 1)?.json()?;
    cluster.kill("west-1")?;
    let mut tables = cluster.files("west-1")?;
    tables.retain(|(path, _)| path.extension().is_some_and(|extension| extension == "sst"));
    let (table, length) = tables
        .into_iter()
        .max_by_key(|(_, length)| *length)
        .context("no table")?;
    ensure!(
        length > 1_000_000,
        "the values are not in {}",
        table.display()
    );
    cluster.damage_file("west-1", &table, damage, &mut StdRng::seed_from_u64(1))?;

    cluster.heal()?;
    cluster.restart("west-1")?;
    for settled in [false, true] {
        for (key, value) in values() {
            let answer = west.object(&format!("{key}?r=1"))?;
            if settled || answer.status != 503 {
                ensure!(
                    Client::values(&answer.json()?["versions"])? == [value],
                    "{key} is wrong"
                );
            }
        }
        cluster.settle()?;
    }
    for (key, value) in values() {
        cluster.wait_for(&format!("every owner to hold {key}"), |_| {
            let copies = west.replicas(&format!("objects/{key}"))?;
            copies.iter().try_for_each(|(owner, copy)| {
                ensure!(Client::values(copy)? == [&value[..]], "{owner} does not");
                Ok(())
            })
        })?;
    }
    expect_on_all_owners(
        &mut cluster,
        each_cart(["only-here".into()], json!({"mug": 1})),
    )
}

/// Bytes that will not compress.
fn noise(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill(&mut bytes[..]);
    bytes
}
