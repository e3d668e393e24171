//! An import must not take the memory of the Redis that still serves the shop.

use anyhow::{Context, Result};

use crate::resp::Redis;
use crate::transfer::{Running, run, url_of};
use crate::versus_redis::real_redis;
use crate::{assert_has, one_node, redis, three_nodes};

const MIB: usize = 1 << 20;

fn figure(redis: &mut Redis, name: &str) -> Result<usize> {
    let info = redis.say("INFO")?;
    let mut lines = info.lines().filter_map(|line| line.split_once(':'));
    let (_, value) = lines.find(|(it, _)| *it == name).context("no figure")?;
    Ok(value.parse()?)
}

/// Leaves it so many bytes, and has it evict any key for more.
fn leave_room(redis: &mut Redis, bytes: usize) -> Result<()> {
    redis.call("CONFIG SET maxmemory-policy allkeys-lru")?;
    let limit = figure(redis, "used_memory")? + bytes;
    assert_eq!(redis.say(&format!("CONFIG SET maxmemory {limit}"))?, "+OK");
    Ok(())
}

/// A key of each type, with so many entries of so many bytes.
fn store_each_type(redis: &mut Redis, name: &str, entries: usize, bytes: usize) -> Result<()> {
    for (command, first) in [
        ("HSET", true),
        ("ZADD", true),
        ("SADD", false),
        ("RPUSH", false),
    ] {
        let entry = |n| match first {
            true => format!(" {n} {n:0bytes$}"),
            false => format!(" {n:0bytes$}"),
        };
        let entries = String::from_iter((0..entries).map(entry));
        redis.call(&format!("{command} {name}:{command}{entries}"))?;
    }
    Ok(())
}

#[test]
fn an_import_makes_a_nearly_full_redis_evict_nothing() -> Result<()> {
    let cluster = one_node(&[])?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    for n in 0..500 {
        real.call(&format!("SET session:{n} {n:016000} EX 86400"))?;
    }
    for n in 0..10 {
        store_each_type(&mut real, &format!("cart:{n}"), 200, 500)?;
    }
    leave_room(&mut real, 2 * MIB)?;
    let mut import = Running::start(&cluster, &["import", &url_of(&real)?, "--follow"])?;
    import.wait_until_it_says("Ready to switch: 540 keys")?;
    import.interrupt()?;
    assert_eq!(real.say("DBSIZE")?, ":540");
    assert_eq!(ours.say("STRLEN session:499")?, ":16000");
    assert_eq!(ours.say("ZCARD cart:9:ZADD")?, ":200");
    Ok(())
}

#[test]
fn an_import_does_not_read_a_key_that_no_cart_could_hold() -> Result<()> {
    let cluster = three_nodes()?;
    let (_server, mut real) = real_redis(&cluster)?;
    store_each_type(&mut real, "many", 100_000, 10)?;
    store_each_type(&mut real, "large", 100, 60_000)?;
    // One large entry, which a sample would miss.
    store_each_type(&mut real, "hidden", 1000, 10)?;
    real.call(&format!("HSET hidden:HSET 7 {}", "x".repeat(6 * MIB)))?;
    real.call("SETRANGE string 6000000 x")?;
    let sent = figure(&mut real, "total_net_output_bytes")?;
    let complaint = run(&cluster, &["import", &url_of(&real)?]).unwrap_err();
    assert_has(complaint, "cannot hold 10 of the keys");
    assert!(figure(&mut real, "total_net_output_bytes")? - sent < MIB);
    Ok(())
}

#[test]
fn an_import_stops_before_a_key_that_redis_has_no_room_to_send() -> Result<()> {
    let cluster = one_node(&[])?;
    let (_server, mut real) = real_redis(&cluster)?;
    store_each_type(&mut real, "cart", 100, 1000)?;
    for n in 0..100 {
        real.call(&format!("HSET large {n} {n:040000}"))?;
    }
    leave_room(&mut real, 2 * MIB)?;
    let complaint = run(&cluster, &["import", &url_of(&real)?]).unwrap_err();
    assert_has(complaint, "so it would evict keys");
    assert_eq!(real.say("DBSIZE")?, ":5");
    Ok(())
}

#[test]
fn an_import_reads_a_redis_that_is_full_and_evicts_nothing() -> Result<()> {
    let cluster = one_node(&[])?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    store_each_type(&mut real, "cart", 100, 1000)?;
    real.pipeline(&["SET session ada EX 86400", "CONFIG SET maxmemory 100000"])?;
    assert_has(real.say("SET another key")?, "OOM");
    assert_eq!(run(&cluster, &["import", &url_of(&real)?])?["copied"], 5);
    assert_eq!(ours.say("LLEN cart:RPUSH")?, ":100");
    Ok(())
}

#[test]
fn an_import_fails_if_redis_evicts_a_key_and_keeps_its_copy() -> Result<()> {
    let cluster = one_node(&[])?;
    let ((_server, mut real), mut ours) = (real_redis(&cluster)?, redis(&cluster)?);
    real.call("SET session ada")?;
    let mut import = Running::start(&cluster, &["import", &url_of(&real)?, "--follow"])?;
    import.wait_until_it_says("Ready to switch")?;
    real.pipeline(&[
        "CONFIG SET maxmemory-policy allkeys-lru maxmemory 1",
        "CONFIG SET maxmemory 0",
    ])?;
    assert_has(import.interrupt().unwrap_err(), "has evicted 1 of its keys");
    assert_eq!(ours.say("GET session")?, "ada");
    Ok(())
}

#[test]
fn news_of_changes_does_not_pile_up_in_redis_while_an_import_waits_for_the_cluster() -> Result<()> {
    let mut cluster = one_node(&[])?;
    let (_server, mut real) = real_redis(&cluster)?;
    let mut import = Running::start(&cluster, &["import", &url_of(&real)?, "--follow"])?;
    import.wait_until_it_says("Ready to switch")?;
    cluster.kill(crate::NODE)?;
    // Each is reported by its name, which is far more in all than a socket holds.
    let change = format!("INCR {:050000}", 0);
    for _ in 0..1000 {
        real.call(&change)?;
    }
    cluster.wait_for("the import has taken the news", |_| {
        let used = figure(&mut real, "used_memory")?;
        anyhow::ensure!(used < 8 * MIB, "Redis uses {used} bytes");
        Ok(())
    })
}
