//! A command on several keys is finished, whatever comes between its writes.
//!
//! Each test acts once the first key shows. A try in which that is too late for the second proves nothing, and passes.

use std::net::Shutdown;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use cartwheel_harness::Cluster;

use crate::resp::Redis;
use crate::spanning::{home_and_entry, total};
use crate::{NODE, PATIENCE, assert_has, redis, three_nodes};

/// The writes of [`NODE`] take twice so long. Gives a connection to another data center too.
fn slowed_by(millis: u64) -> Result<(Cluster, Redis)> {
    let mut cluster = three_nodes()?;
    cluster.slow_down(&[NODE], Duration::from_millis(millis))?;
    let west = Redis::connect(cluster.node("west-1").redis_addr)?;
    Ok((cluster, west))
}

fn has_mug(redis: &mut Redis, key: &str) -> Result<bool> {
    Ok(redis.say(&format!("HEXISTS {key} mug"))? == ":1")
}

fn wait_until(mut is_so: impl FnMut() -> Result<bool>, what: &str) -> Result<()> {
    let began = Instant::now();
    while !is_so()? {
        ensure!(began.elapsed() < PATIENCE, "{what}");
    }
    Ok(())
}

/// Sends a transaction that adds a mug to `to` and has these `steps`, and returns once that mug shows.
fn begin_move(cluster: &Cluster, reader: &mut Redis, to: &str, steps: &str) -> Result<Redis> {
    let mut mover = redis(cluster)?;
    mover.send(format!("MULTI\r\nHINCRBY {to} mug 1\r\n{steps}\r\nEXEC\r\n").as_bytes())?;
    wait_until(|| has_mug(reader, to), "the move has not begun")?;
    Ok(mover)
}

fn half_close_and_wait(mut redis: Redis) -> Result<()> {
    redis.0.get_ref().shutdown(Shutdown::Write)?;
    while redis.receive().is_ok() {}
    Ok(())
}

/// Runs a watched move that has a `last` step too, and adds a pen to `from` during its first write. Gives the answer to `EXEC`.
fn move_beside_an_add(cluster: &Cluster, [from, to]: &[String; 2], last: &str) -> Result<String> {
    let (mut mover, mut rival) = (redis(cluster)?, redis(cluster)?);
    mover.say(&format!("HINCRBY {from} mug 1"))?;
    mover.pipeline(&[
        &format!("WATCH {from}"),
        "MULTI",
        &format!("HDEL {from} mug"),
        &format!("HSET {to} mug 1"),
    ])?;
    if !last.is_empty() {
        mover.call(last)?;
    }
    let exec = thread::spawn(move || mover.say("EXEC"));
    let look = format!("CART.GET {to} R 1");
    while !exec.is_finished() && !rival.say(&look)?.contains("[mug ") {}
    rival.say(&format!("CART.ADD {from} pen 1 W 1"))?;
    exec.join().unwrap()
}

/// Calls `is_telling` with new keys so many times, and on until one of its tries has proved something.
fn try_with_new_keys(
    tries: u32,
    mut is_telling: impl FnMut([String; 2]) -> Result<bool>,
) -> Result<()> {
    let mut has_told = false;
    for key in 0..tries + 50 {
        has_told |= is_telling(["from", "to"].map(|it| format!("{{t}}{it}{key}")))?;
        if has_told && key + 1 >= tries {
            return Ok(());
        }
    }
    bail!("every try came too late")
}

/// The first key takes longer to save than the second is held.
#[test]
fn a_watched_move_applies_whole_although_its_first_write_is_slow() -> Result<()> {
    let (cluster, _) = slowed_by(400)?;
    let mut reader = redis(&cluster)?;
    try_with_new_keys(30, |keys| {
        let answer = move_beside_an_add(&cluster, &keys, "")?;
        let [from, to] = &keys;
        let places = [has_mug(&mut reader, from)?, has_mug(&mut reader, to)?];
        let is_applied = answer != "*-1";
        assert_eq!(places, [!is_applied, is_applied], "it answered {answer}");
        assert_eq!(reader.say(&format!("HGET {from} pen"))?, "1");
        Ok(answer.starts_with("-UNCONFIRMED"))
    })
}

#[test]
fn a_transaction_that_has_lost_its_turn_lengthens_a_deadline_and_shortens_none() -> Result<()> {
    let (cluster, _) = slowed_by(400)?;
    let mut reader = redis(&cluster)?;
    for (asked, left) in [(1000, 4000..=5001), (9000, 8000..=9001)] {
        try_with_new_keys(1, |keys| {
            let keys = keys.map(|it| format!("{it}-{asked}"));
            let from = &keys[0];
            reader.pipeline(&[format!("HSET {from} hat 1"), format!("EXPIRE {from} 5000")])?;
            let answer = move_beside_an_add(&cluster, &keys, &format!("EXPIRE {from} {asked}"))?;
            let has_lost_its_turn = answer.starts_with("-UNCONFIRMED");
            if has_lost_its_turn {
                assert_eq!(reader.say(&format!("HKEYS {from}"))?, "[hat pen]");
                let seconds: u32 = reader.say(&format!("TTL {from}"))?[1..].parse()?;
                assert!(left.contains(&seconds), "{seconds} after {asked}");
            }
            Ok(has_lost_its_turn)
        })?;
    }
    Ok(())
}

#[test]
fn a_move_that_reads_its_line_and_watches_nothing_is_not_split_by_a_close() -> Result<()> {
    let (cluster, mut reader) = slowed_by(100)?;
    for key in 0..30 {
        let [from, to] = ["from", "to"].map(|it| format!("{{t}}{it}{key}"));
        reader.say(&format!("HSET {from} mug 1"))?;
        let steps = format!("HGET {from} mug\r\nHDEL {from} mug");
        half_close_and_wait(begin_move(&cluster, &mut reader, &to, &steps)?)?;
        assert!(!has_mug(&mut reader, &from)?, "the mug is in both carts");
    }
    Ok(())
}

#[test]
fn a_move_out_of_a_large_cart_is_not_split_by_a_close_and_spares_a_later_add() -> Result<()> {
    let (cluster, mut reader) = slowed_by(100)?;
    for key in 0..4 {
        let [from, to] = ["from", "to"].map(|it| format!("{{t}}{it}{key}"));
        reader.call(&format!("HSET {from} mug 1 note {}", "x".repeat(20_000)))?;
        let mover = begin_move(&cluster, &mut reader, &to, &format!("HDEL {from} mug"))?;
        mover.0.get_ref().shutdown(Shutdown::Write)?;
        reader.say(&format!("HINCRBY {from} mug 10"))?;
        let mugs = format!("HGET {from} mug");
        wait_until(|| Ok(reader.say(&mugs)? == "10"), "the move is not exact")?;
    }
    Ok(())
}

/// The rival comes through the same data center, so it waits for the hold.
#[test]
fn a_pop_that_is_finished_for_a_closed_client_keeps_its_turn() -> Result<()> {
    let (cluster, mut reader) = slowed_by(50)?;
    let (mut rival, mut shared) = (redis(&cluster)?, 0.0);
    for key in 0..6 {
        let [queue, to] = ["queue", "to"].map(|it| format!("{{t}}{it}{key}"));
        rival.call(&format!("RPUSH {queue} first second"))?;
        let mover = begin_move(&cluster, &mut reader, &to, &format!("LPOP {queue}"))?;
        mover.0.get_ref().shutdown(Shutdown::Write)?;
        shared += f64::from(rival.say(&format!("LPOP {queue}"))? != "second");
    }
    let excused = total(&cluster, &[NODE], "cartwheel_holds_lapsed_total")?
        + total(&cluster, &[NODE], "cartwheel_turns_lost_total")?;
    assert!(shared <= excused, "{shared} elements were popped twice");
    Ok(())
}

#[test]
fn a_move_is_finished_although_its_client_closes_while_its_node_is_paused() -> Result<()> {
    let (mut cluster, mut reader) = slowed_by(100)?;
    for key in 0..3 {
        let [from, to] = ["from", "to"].map(|it| format!("{{t}}{it}{key}"));
        reader.call(&format!("CART.ADD {from} mug 1 W 3"))?;
        let mut mover = begin_move(&cluster, &mut reader, &to, &format!("HDEL {from} mug"))?;
        cluster.pause(NODE)?;
        mover.send(b"HINCRBY late mug 1\r\n")?;
        drop(mover);
        reader.say(&format!("HINCRBY {from} mug 10"))?;
        thread::sleep(Duration::from_millis(700));
        cluster.resume(NODE)?;
        let mugs = format!("HGET {from} mug");
        wait_until(|| Ok(reader.say(&mugs)? == "10"), "the move is not exact")?;
    }
    assert_eq!(reader.say("EXISTS late")?, ":0");
    Ok(())
}

/// The rival gets the old key once its hold has lapsed, when the new key has the mug already.
#[test]
fn a_rename_that_a_pause_lets_another_write_into_is_finished_and_says_unconfirmed() -> Result<()> {
    let (mut cluster, [home, entry]) = home_and_entry()?;
    cluster.slow_down(&[entry], Duration::from_millis(25))?;
    let mut rival = Redis::connect(cluster.node(home).redis_addr)?;
    try_with_new_keys(50, |[old, new]| {
        let mut mover = Redis::connect(cluster.node(entry).redis_addr)?;
        rival.say(&format!("HSET {old} mug 1 pen 1"))?;
        let rename = format!("RENAME {old} {new}");
        let rename = thread::spawn(move || mover.say(&rename));
        while !rename.is_finished() && !has_mug(&mut rival, &new)? {}
        cluster.pause(entry)?;
        let removed = rival.say(&format!("HDEL {old} mug"))?;
        cluster.resume(entry)?;
        let answer = rename.join().unwrap()?;
        let came_between = removed == ":1" && has_mug(&mut rival, &new)?;
        if came_between {
            assert_has(answer, "-UNCONFIRMED");
            assert_eq!(rival.say(&format!("EXISTS {old}"))?, ":0");
            assert_eq!(rival.say(&format!("HKEYS {new}"))?, "[mug pen]");
        }
        Ok(came_between)
    })
}

#[test]
fn a_transaction_that_watches_nothing_is_saved_in_a_cut_off_data_center() -> Result<()> {
    let (mut cluster, east) = home_and_entry()?;
    let mut redis = redis(&cluster)?;
    redis.call(&format!("HSET {{t}}from mug 1 note {}", "x".repeat(20_000)))?;
    cluster.settle()?;
    cluster.cut_off(&east)?;
    let replies = redis.pipeline(&[
        "MULTI",
        "HDEL {t}from mug",
        "HINCRBY {t}to mug 1",
        "SETNX {t}coupon 1",
        "EXEC",
    ])?;
    assert_eq!(replies[4].to_string().replace("$-1", ":1"), "[:1 :1 :1]");
    cluster.heal()?;
    cluster.settle()?;
    assert!(has_mug(&mut redis, "{t}to")? && !has_mug(&mut redis, "{t}from")?);
    Ok(())
}

#[test]
fn a_move_is_not_split_by_client_kill() -> Result<()> {
    let (cluster, mut reader) = slowed_by(100)?;
    let mut operator = redis(&cluster)?;
    for key in 0..10 {
        let [from, to] = ["from", "to"].map(|it| format!("{{t}}{it}{key}"));
        reader.call(&format!("CART.ADD {from} mug 1 W 3"))?;
        let mut mover = begin_move(&cluster, &mut reader, &to, &format!("HDEL {from} mug"))?;
        let address = mover.0.get_ref().local_addr()?;
        assert_eq!(operator.say(&format!("CLIENT KILL ADDR {address}"))?, ":1");
        while mover.receive().is_ok() {}
        wait_until(
            || Ok(!has_mug(&mut reader, &from)?),
            "the mug is in both carts",
        )?;
    }
    Ok(())
}

/// The sweep would finish it too, but only after a minute.
#[test]
fn a_merge_is_not_split_by_client_kill() -> Result<()> {
    let (cluster, mut reader) = slowed_by(100)?;
    let mut operator = redis(&cluster)?;
    let finished = || {
        (cluster.names().iter())
            .map(|it| {
                cluster
                    .client(it)
                    .metric("cartwheel_merges_finished_total", &[])
            })
            .sum::<Result<f64>>()
    };
    for key in 0..5 {
        let [guest, cart] = ["guest", "cart"].map(|it| format!("{{t}}{it}{key}"));
        reader.call(&format!("CART.ADD {guest} mug 1 W 3"))?;
        let mut mover = redis(&cluster)?;
        mover.send(format!("CART.MERGE {cart} {guest}\r\n").as_bytes())?;
        wait_until(|| has_mug(&mut reader, &cart), "the merge has not begun")?;
        let address = mover.0.get_ref().local_addr()?;
        assert_eq!(operator.say(&format!("CLIENT KILL ADDR {address}"))?, ":1");
        wait_until(
            || Ok(!has_mug(&mut reader, &guest)?),
            "the mug is in both carts",
        )?;
    }
    assert_eq!(finished()?, 0.0);
    Ok(())
}
