//! `SCAN`, `DBSIZE` and the listing of keys over HTTP.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;

use crate::resp::{Redis, Value};
use crate::stock::with_client;
use crate::{BINARY, NODE, assert_has, redis, three_nodes};

/// One page of `SCAN`. The cursor is `None` after the last.
fn scan_page(
    redis: &mut Redis,
    cursor: &str,
    options: &str,
) -> Result<(Option<String>, Vec<String>)> {
    let page = redis.call(&format!("SCAN {cursor} {options}"))?;
    ensure!(matches!(page, Value::Array(_)), "{page}");
    let next = Some(page.parts()[0].to_string()).filter(|next| next != "0");
    Ok((
        next,
        page.parts()[1]
            .parts()
            .iter()
            .map(Value::to_string)
            .collect(),
    ))
}

/// All the pages of a `SCAN`, sorted.
pub fn scan(redis: &mut Redis, options: &str) -> Result<Vec<String>> {
    let (mut cursor, mut keys) = (Some("0".to_owned()), Vec::new());
    while let Some(from) = cursor {
        let (next, page) = scan_page(redis, &from, options)?;
        keys.extend(page);
        cursor = next;
    }
    keys.sort();
    Ok(keys)
}

fn for_each_key(redis: &mut Redis, command: &str, keys: &[String]) -> Result<()> {
    for keys in keys.chunks(500) {
        let commands: Vec<_> = keys.iter().map(|key| command.replace('@', key)).collect();
        ensure!(
            redis
                .pipeline(&commands)?
                .iter()
                .all(|reply| !reply.to_string().starts_with('-'))
        );
    }
    Ok(())
}

fn names(prefix: &str, count: usize) -> Vec<String> {
    Vec::from_iter(BTreeSet::from_iter(
        (0..count).map(|number| format!("{prefix}{number}")),
    ))
}

#[test]
fn one_scan_lists_every_cart_once_through_a_join_a_crash_and_a_leave() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let (kept, deleted) = (names("cart:", 3000), names("gone:", 500));
    let mut writer = redis(&cluster)?;
    for_each_key(
        &mut writer,
        "HINCRBY @ mug 1",
        &[&kept[..], &deleted].concat(),
    )?;
    for_each_key(&mut writer, "DEL @", &deleted)?;

    let (mut cursor, mut listed, mut pages) = (Some("0".to_owned()), Vec::new(), 0);
    let mut is_west_dead = false;
    while let Some(from) = cursor {
        match pages {
            10 => _ = cluster.join("east")?,
            40 => {
                cluster.kill("west-1")?;
                is_west_dead = true;
            }
            70 if is_west_dead => {
                cluster.restart("west-1")?;
                is_west_dead = false;
            }
            80 => cluster.leave("central-2")?,
            _ => {}
        }
        for_each_key(
            &mut writer,
            "HINCRBY @ pen 1",
            &kept[pages * 10 % kept.len()..][..10],
        )?;
        let via = cluster
            .node(["east-1", "central-1", "west-2"][pages % 3])
            .redis_addr;
        let ask = || scan_page(&mut Redis::connect(via)?, &from, "COUNT 20");
        let (next, page) = match ask() {
            // The newcomer cannot vote until it has synced with the dead owner. No other error is allowed.
            Err(error) if is_west_dead && error.to_string().starts_with("-CLUSTERDOWN_READ") => {
                cluster.restart("west-1")?;
                is_west_dead = false;
                ask()?
            }
            outcome => outcome?,
        };
        listed.extend(page);
        (cursor, pages) = (next, pages + 1);
    }
    assert!(
        pages > 100,
        "the scan ended after {pages} pages, before the last change to the ring"
    );
    listed.sort();
    assert_eq!(listed, kept);
    assert_eq!(writer.say("DBSIZE")?, ":3000");
    Ok(())
}

#[test]
fn a_node_that_missed_some_writes_lists_what_a_read_would_show() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (old, new) = (names("old:", 100), names("new:", 100));
    let mut east = redis(&cluster)?;
    for_each_key(&mut east, "HSET @ mug 1", &old)?;
    cluster.settle()?;
    cluster.cut_off(&cluster.names_in("west"))?;
    for_each_key(&mut east, "DEL @", &old)?;
    for_each_key(&mut east, "SET @ text", &new)?;
    let mut west = Redis::connect(cluster.node("west-1").redis_addr)?;
    assert_has(west.say("SCAN 0")?, "-CLUSTERDOWN_READ too few owners");
    for_each_key(&mut east, "HSET @ mug 1", &old[..1])?;
    cluster.heal()?;
    assert_eq!(scan(&mut west, "COUNT 1000 TYPE string")?, new);
    assert_eq!(scan(&mut west, "TYPE hash")?, old[..1]);
    Ok(())
}

/// Two owners are fit to answer, but one missed the write and the other has lost it. Only the dead owner has the key.
#[test]
fn a_scan_gets_an_error_and_not_a_short_list_until_it_has_a_quorum_of_voters() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.settle()?;
    cluster.cut_off(&cluster.names_in("west"))?;
    assert_eq!(redis(&cluster)?.say("HSET k mug 1")?, ":1");
    cluster.kill("central-1")?;
    cluster.kill("east-1")?;
    cluster.wipe("east-1")?;
    cluster.heal()?;
    cluster.restart("east-1")?;

    let page = cluster.client("west-1").get("/v1/carts")?.json()?;
    assert_eq!(
        (&page["keys"], &page["degraded"]),
        (&json!([]), &json!(true))
    );
    let mut west = Redis::connect(cluster.node("west-1").redis_addr)?;
    for command in ["SCAN 0", "DBSIZE"] {
        assert_has(west.say(command)?, "-CLUSTERDOWN_READ too few owners");
    }

    cluster.restart("central-1")?;
    assert_eq!(scan(&mut west, "COUNT 1000")?, ["k"]);
    assert_eq!(west.say("DBSIZE")?, ":1");
    Ok(())
}

#[test]
fn a_key_is_not_listed_once_its_deadline_has_passed() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, lasting) = (redis(&cluster)?, names("lasting:", 50));
    for_each_key(&mut redis, "SET @ text EX 3600", &lasting)?;
    for_each_key(&mut redis, "SET @ text PX 200", &names("brief:", 500))?;
    std::thread::sleep(std::time::Duration::from_millis(201));
    assert_eq!(scan(&mut redis, "COUNT 1000")?, lasting);
    Ok(())
}

#[test]
fn a_nearly_empty_cluster_with_the_most_partitions_is_scanned_with_few_requests() -> Result<()> {
    let init_args = vec!["--partitions=16384".into()];
    let cluster = Cluster::start(Spec {
        nodes_per_dc: 1,
        init_args,
        ..Spec::new(BINARY)
    })?;
    let (mut redis, keys) = (redis(&cluster)?, names("cart:", 3));
    for_each_key(&mut redis, "HSET @ mug 1", &keys)?;
    let url = format!("redis://{}", cluster.node(NODE).redis_addr);
    let output = with_client("redis-cli")
        .args(["-u", &url, "--scan", "--pattern", "cart:*"])
        .output()?;
    let output = String::from_utf8(output.stdout)?;
    assert_eq!(Vec::from_iter(BTreeSet::from_iter(output.lines())), keys);
    let requests = cluster
        .client(NODE)
        .metric("cartwheel_listings_total", &[])?;
    assert!((16.0..=24.0).contains(&requests), "{requests}");
    Ok(())
}

#[test]
fn a_large_store_has_its_size_estimated() -> Result<()> {
    let cluster = crate::one_node(&[])?;
    let mut redis = redis(&cluster)?;
    for_each_key(&mut redis, "HINCRBY @ mug 1", &names("cart:", 100_000))?;
    assert_eq!(redis.say("DBSIZE")?, ":100000");
    for_each_key(&mut redis, "HINCRBY @ mug 1", &names("more:", 100_000))?;
    let estimate: i64 = redis.say("DBSIZE")?[1..].parse()?;
    assert!((196_000..204_000).contains(&estimate), "{estimate}");
    Ok(())
}

#[test]
fn keys_that_share_a_hash_tag_are_counted_exactly() -> Result<()> {
    let cluster = crate::one_node(&[])?;
    let mut redis = redis(&cluster)?;
    for prefix in ["cart:", "{carts}:"] {
        for_each_key(&mut redis, "HINCRBY @ mug 1", &names(prefix, 12_000))?;
    }
    assert_eq!(redis.say("DBSIZE")?, ":24000");
    Ok(())
}

#[test]
fn http_lists_carts_and_objects_apart() -> Result<()> {
    let cluster = three_nodes()?;
    let mut client = cluster.client(NODE);
    redis(&cluster)?.pipeline(&[
        "HSET cart:é/1 mug 1",
        "OBJ.PUT photo x",
        "HSET gone mug 1",
        "DEL gone",
    ])?;
    let only = |key| json!({"keys": [key], "next": null, "progress": 1.0, "degraded": false});
    assert_eq!(client.get("/v1/carts")?.json()?, only("cart:%C3%A9%2F1"));
    assert_eq!(
        client.get("/v1/objects?count=1000&cursor=0")?.json()?,
        only("photo")
    );
    assert_eq!(
        client.get("/v1/carts?cursor=9007199254740991")?.json()?["keys"],
        json!([])
    );
    for wrong in [
        "count=0",
        "count=1001",
        "cursor=x",
        "cursor=1&cursor=1",
        "match=x",
    ] {
        assert_eq!(
            client.get(&format!("/v1/carts?{wrong}"))?.status,
            400,
            "{wrong}"
        );
    }
    Ok(())
}
