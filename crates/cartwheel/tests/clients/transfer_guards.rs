//! What a transfer must leave alone, and how it reaches nodes over TLS.

use std::fs;
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_admin_client::{Client, Trust};
use cartwheel_harness::{Cluster, Spec};
use serde_json::json;

use crate::resp::Redis;
use crate::security::{Guarded, stdout, wait_until_it_answers};
use crate::transfer::{Running, run, url_of};
use crate::versus_redis::real_redis;
use crate::{BINARY, NODE, assert_has, one_node, redis, three_nodes};

#[test]
fn an_export_does_not_wait_for_moves_in_two_data_centers() -> Result<()> {
    const CARTS: usize = 2000;
    let mut cluster = three_nodes()?;
    let adds = (0..CARTS).map(|key| format!("HINCRBY {key} {key:0>250} 1"));
    redis(&cluster)?.pipeline(&Vec::from_iter(adds))?;
    cluster.settle()?;
    let mut join = |dc| cluster.join_with(dc, &["CARTWHEEL_PACE_CEILING=1024"]);
    let joiners = [join("central")?, join("west")?];
    cluster.wait_for("one member list", |cluster| {
        let overview = cluster.client(NODE).get("/v1/admin/overview")?.json()?;
        ensure!(
            overview["rings_agree"] == true
                && joiners.iter().all(|it| overview.to_string().contains(it))
        );
        Ok(())
    })?;
    let exported = run(&cluster, &["export", "out"])?;
    assert_eq!(exported, json!({"records": CARTS, "changed_since": 0}));
    for joiner in joiners {
        assert_eq!(cluster.client(&joiner).status()?["settled"], false);
    }
    Ok(())
}

/// The others fetch too slowly to get the writes in time.
#[test]
fn an_export_has_the_writes_that_only_the_old_owner_beside_two_new_ones_has() -> Result<()> {
    const CARTS: usize = 40;
    let mut cluster = three_nodes()?;
    // Each tag fills one partition, which keeps its new owner moving in. The others are empty, and soon have their votes.
    let ballast = (0..2000).map(|key| format!("HINCRBY {{{}}}{key} {key:0>900} 1", key % 10));
    redis(&cluster)?.pipeline(&Vec::from_iter(ballast))?;
    cluster.settle()?;
    let mut join = |dc| cluster.join_with(dc, &["CARTWHEEL_PACE_CEILING=1024"]);
    let joiners = [join("central")?, join("west")?];
    for joiner in &joiners {
        cluster.wait_for("the empty partitions to move", |cluster| {
            let left = cluster.client(joiner).status()?["backlog"]["moving_in"].as_u64();
            ensure!(matches!(left, Some(1..=10)));
            Ok(())
        })?;
    }
    // The old owner crashes before it finds its peers silent, which would have made it tell readers to ask it.
    let mut east = cluster.client(NODE);
    cluster.cut_one_way(&[NODE], &joiners)?;
    for key in 0..CARTS {
        (east.add(&format!("lone:{key}?w=1"), &"x".repeat(900), 1)?).json()?;
    }
    cluster.kill(NODE)?;
    cluster.heal()?;
    cluster.restart(NODE)?;
    cluster.slow_down(&[NODE], Duration::from_millis(20))?;
    cluster.wait_for("its votes", |cluster| {
        ensure!(cluster.client(NODE).status()?["backlog"]["catching_up"] == 0);
        Ok(())
    })?;
    let address = format!("--addr={}", cluster.node(&joiners[0]).http_addr);
    let exported = run(&cluster, &["export", "out", &address])?;
    assert_eq!(exported["records"], 2000 + CARTS);
    Ok(())
}

#[test]
fn an_export_names_two_dead_members_of_three() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.kill_all(&["central-1", "west-1"])?;
    let complaint = run(&cluster, &["export", "out"]).unwrap_err();
    assert_has(&complaint, "central-1 is unreachable");
    assert_has(&complaint, "west-1 is unreachable");
    Ok(())
}

#[test]
fn an_import_passes_over_an_address_that_another_cluster_has_taken() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (_server, mut real) = real_redis(&cluster)?;
    let mut import = Running::start(&cluster, &["import", &url_of(&real)?, "--follow"])?;
    import.wait_until_it_says("Ready to switch")?;
    cluster.kill(NODE)?;
    let address = format!("--http-addr={}", cluster.node(NODE).http_addr);
    let other = Guarded::start(Guarded::plan()?, &[&address])?;
    wait_until_it_answers(&other.cluster, "none")?;

    real.call("HSET ada mug 1")?;
    import.interrupt()?;
    assert_eq!(redis(&other.cluster)?.say("HLEN ada")?, ":0");
    let mut ours = Redis::connect(cluster.node("west-1").redis_addr)?;
    assert_eq!(ours.say("HLEN ada")?, ":1");

    // A restored cluster has its original's id.
    let mut west = cluster.client("west-1");
    let name = west.get("/v1/admin/status")?.json()?["cluster_in_full"].take();
    let restored = format!("{}drill", name.as_str().unwrap());
    let answer = west.send(
        "GET",
        "/v1/carts/ada",
        &[("cartwheel-cluster", &restored)],
        b"",
    )?;
    assert_eq!(answer.status, 421);
    Ok(())
}

#[test]
fn a_key_that_an_import_refuses_stays_as_it_was() -> Result<()> {
    let cluster = Cluster::start(Spec {
        datacenters: vec!["east".into()],
        nodes_per_dc: 1,
        ..Spec::new(BINARY)
    })?;
    let mut ours = redis(&cluster)?;
    ours.pipeline(&[
        "HSET ada mug 1",
        "PEXPIREAT ada 4000000000000",
        "OBJ.PUT photo a",
    ])?;
    // With the 24 bytes of each line, these fill a cart exactly.
    let full =
        serde_json::Map::from_iter((0..2048).map(|n| (format!("{n:04}"), json!("x".repeat(484)))));
    let (mut over, mut long_name) = (full.clone(), full.clone());
    over["2047"] = json!("x".repeat(485));
    long_name.values_mut().for_each(|it| *it = json!("x"));
    long_name.insert("z".repeat(1025), json!("x"));
    let import = |record: serde_json::Value| {
        fs::write(cluster.dir().join("in"), record.to_string() + "\n")?;
        run(&cluster, &["import", "in"])
    };
    let export = |name: &str| {
        run(&cluster, &["export", name])?;
        anyhow::Ok(fs::read(cluster.dir().join(name))?)
    };
    let before = export("before")?;
    for (case, record) in [
        ("size", json!({"cart": "ada", "fields": over})),
        ("name", json!({"cart": "ada", "fields": long_name})),
        (
            "deadline",
            json!({"cart": "ada", "string": "x", "expires_at": u64::MAX}),
        ),
        (
            "version",
            json!({"object": "photo", "versions": ["b", "x".repeat((1 << 20) + 1)]}),
        ),
    ] {
        assert_has(import(record).unwrap_err(), "cannot hold 1 of the keys");
        ensure!(export(case)? == before, "a refused {case} changed the key");
    }
    import(json!({"cart": "ada", "fields": full}))?;
    assert_eq!(ours.say("HLEN ada")?, ":2048");
    Ok(())
}

/// Its certificate is for `carts.test` alone, and it reads files that have passed through `save`.
fn node_with_tls(save: fn(&str) -> Vec<u8>) -> Result<(Guarded, Trust)> {
    let cluster = Guarded::plan()?;
    let request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -keyout key.pem -out cert.pem \
                   -addext subjectAltName=DNS:carts.test -addext basicConstraints=CA:FALSE";
    stdout(
        Command::new("openssl")
            .current_dir(cluster.dir())
            .args(request.split(' '))
            .output()?,
    )?;
    fs::write(
        cluster.dir().join("node.toml"),
        "tls-cert = 'cert.pem'\ntls-key = 'key.pem'\n",
    )?;
    for file in ["key.pem", "cert.pem", "node.toml"].map(|it| cluster.dir().join(it)) {
        fs::write(&file, save(&fs::read_to_string(&file)?))?;
    }
    let node = Guarded::start(
        cluster,
        &[
            "--config=node.toml",
            "--allowed-host=carts.test",
            "--allowed-host=other.test",
        ],
    )?;
    let trust = Trust::from_pem_file(&node.cluster.dir().join("cert.pem"))?;
    Ok((node, trust))
}

/// Whether a command that began at `name` can go on through the node. The name itself is never looked up.
fn takes_over_from(name: &str, (node, trust): &(Guarded, Trust)) -> bool {
    let first = Client::over_tls(name, trust, Duration::from_secs(30));
    let mut ways = first.ways_to(&node.cluster.node(NODE).http_addr.to_string());
    ways.any(|way| way.get_text("/v1/admin/status").is_ok())
}

#[test]
fn another_member_may_show_a_certificate_for_the_name_that_was_given() -> Result<()> {
    let node = node_with_tls(|text| text.into())?;
    assert!(takes_over_from("carts.test:443", &node));
    assert!(!takes_over_from("other.test:443", &node));
    Ok(())
}

#[test]
fn tls_and_config_files_are_read_as_editors_save_them() -> Result<()> {
    let utf_16 = |text: &str| {
        let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
        text.encode_utf16().flat_map(u16::to_le_bytes).collect()
    };
    let marked = |text: &str| format!("\u{feff}{}", text.replace('\n', "\r")).into();
    for save in [marked, utf_16] {
        assert!(takes_over_from("carts.test:443", &node_with_tls(save)?));
    }
    Ok(())
}

#[test]
fn a_command_that_is_told_to_use_tls_never_speaks_plain_http() -> Result<()> {
    let cluster = one_node(&[])?;
    let address = format!("--addr=http://{}", cluster.node(NODE).http_addr);
    let outcome = run(&cluster, &["export", "out", &address, "--tls-ca=ca.pem"]);
    assert_has(outcome.unwrap_err(), "write https://");
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "cannot hold 1 of the keys"]
    fn the_export_of_a_cart_that_decrements_have_filled_can_be_imported() {
        let cluster = Cluster::start(Spec {
            datacenters: vec!["east".into()],
            nodes_per_dc: 1,
            init_args: vec!["--max-cart-bytes=42000".into()],
            ..Spec::new(BINARY)
        })
        .unwrap();
        let mut redis = redis(&cluster).unwrap();
        let decrements = Vec::from_iter((0..42).map(|n| format!("HINCRBY k {n:0976} -1")));
        redis.pipeline(&decrements).unwrap();
        run(&cluster, &["export", "out"]).unwrap();
        redis.call("DEL k").unwrap();
        run(&cluster, &["import", "out"]).unwrap();
        assert_eq!(redis.say("HLEN k").unwrap(), ":42");
    }
}
