//! Deadlines that pass, through both doors. `versus_redis` compares the commands' replies, and the simulator has wrong clocks.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::{Value, json};

use crate::resp::Redis;
use crate::{BINARY, NODE, assert_has, one_node, redis, three_nodes};

fn replies(redis: &mut Redis, commands: &[&str]) -> Result<String> {
    Ok(redis
        .pipeline(commands)?
        .iter()
        .map(ToString::to_string)
        .collect::<Vec<_>>()
        .join(", "))
}

fn wait_until_expired(redis: &mut Redis, key: &str) -> Result<()> {
    let deadline: i64 = redis.say(&format!("PEXPIRETIME {key}"))?[1..].parse()?;
    let deadline = Duration::from_millis(deadline.try_into().unwrap_or(0) + 2);
    sleep(deadline.saturating_sub(UNIX_EPOCH.elapsed()?));
    Ok(())
}

fn own_copy(cluster: &Cluster, node: &str, key: &str) -> Result<Value> {
    Ok(cluster
        .client(node)
        .replicas(&format!("carts/{key}?local=true"))?
        .remove(0)
        .1)
}

#[test]
fn a_deadline_takes_what_was_written_before_it_and_nothing_later() -> Result<()> {
    for cluster in [three_nodes()?, one_node(&[])?] {
        let mut redis = redis(&cluster)?;
        for command in [
            "HINCRBY k mug 2",
            "EXPIRE k 3",
            "HINCRBY k pen 1",
            "HSET k note gift",
        ] {
            redis.call(command)?;
        }
        wait_until_expired(&mut redis, "k")?;
        assert_eq!(redis.say("HINCRBY k mug 1")?, ":1");
        assert_eq!(
            replies(&mut redis, &["HGETALL k", "TTL k"])?,
            "[mug 1], :-1"
        );
    }
    Ok(())
}

#[test]
fn a_deadline_that_passes_before_its_write_arrives_still_takes_that_write() -> Result<()> {
    let cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    redis.pipeline(&[
        "SET s v PX 1",
        "MULTI",
        "HINCRBY k mug 1",
        "PEXPIRE k 1",
        "EXEC",
    ])?;
    wait_until_expired(&mut redis, "s").and(wait_until_expired(&mut redis, "k"))?;
    assert_eq!(
        replies(&mut redis, &["GET s", "EXISTS s k", "EXPIRE k 60", "TTL k"])?,
        "$-1, :0, :0, :-2"
    );
    Ok(())
}

#[test]
fn carts_that_nobody_reads_are_swept_while_a_node_is_down_and_after_all_restart() -> Result<()> {
    let mut cluster = three_nodes()?;
    for stopped in [&["west-1"][..], &["east-1", "central-1", "west-1"]] {
        let keys = || (0..300).map(|number| format!("k{number}"));
        let writes = |key| {
            [
                "MULTI".into(),
                format!("HSET {key} mug 1"),
                format!("EXPIRE {key} 3"),
                "EXEC".into(),
            ]
        };
        redis(&cluster)?.pipeline(&Vec::from_iter(keys().flat_map(writes)))?;
        redis(&cluster)?.pipeline(&[
            "MULTI",
            "HSET kept mug 1",
            "EXPIRE kept 3",
            "PERSIST kept",
            "EXEC",
        ])?;
        cluster.kill_all(stopped)?;
        if stopped.len() > 1 {
            cluster.restart_all(stopped)?;
        }
        let running = &["east-1", "central-1", "west-1"][..if stopped.len() > 1 { 3 } else { 2 }];
        for (key, node) in
            keys().flat_map(|key| running.iter().map(move |node| (key.clone(), node)))
        {
            cluster.wait_for("a running owner's copy to be empty", |cluster| {
                ensure!(own_copy(cluster, node, &key)? == json!({}));
                Ok(())
            })?;
        }
        assert_eq!(redis(&cluster)?.say("HGETALL kept")?, "[mug 1]");
        if stopped.len() == 1 {
            cluster.restart_all(stopped)?;
            cluster.settle()?;
        }
    }
    Ok(())
}

#[test]
fn over_http_a_deadline_is_set_shown_and_taken_away() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    let deadline = |method: &str, body: Value| {
        cluster.client(NODE).send(
            method,
            "/v1/carts/a%2Fb/deadline",
            &[],
            body.to_string().as_bytes(),
        )
    };
    assert_eq!(
        deadline("PUT", json!({"seconds": 60}))?.json()?,
        json!({"empty": true, "degraded": false})
    );

    http.add("a%2Fb", "mug", 1)?.json()?;
    assert_eq!(http.cart("a%2Fb")?.json()?.get("expires_at"), None);
    let expires_at = deadline("PUT", json!({"seconds": 6000}))?.json()?["expires_at"].clone();
    assert_eq!(http.cart("a%2Fb")?.json()?["expires_at"], expires_at);
    assert_eq!(redis.say("PEXPIRETIME a/b")?, format!(":{expires_at}"));
    deadline("DELETE", Value::Null)?.json()?;
    assert_eq!(redis.say("TTL a/b")?, ":-1");
    for wrong in [
        json!({}),
        json!({"seconds": -1}),
        json!({"seconds": 1, "expires_at": 1}),
        json!({"days": 1}),
    ] {
        assert_eq!(deadline("PUT", wrong)?.status, 400);
    }

    deadline("PUT", json!({"milliseconds": 1}))?.json()?;
    wait_until_expired(&mut redis, "a/b")?;
    assert_eq!(http.cart("a%2Fb")?.json()?["items"], json!({}));
    Ok(())
}

#[test]
fn a_deadline_request_that_is_repeated_with_its_idempotency_key_moves_no_deadline() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    let requests = [
        ("PUT", r#"{"expires_at": 1}"#, -2..=-2),
        ("PUT", r#"{"seconds": 0}"#, -2..=-2),
        ("PUT", r#"{"seconds": 600}"#, 300..=600),
        (
            "PUT",
            r#"{"expires_at": 99000000000000}"#,
            1 << 32..=i64::MAX,
        ),
        ("DELETE", "", -1..=-1),
    ];
    for (key, (method, body, lifetime)) in requests.into_iter().enumerate() {
        let (path, keyed) = (
            format!("/v1/carts/{key}/deadline"),
            [("Idempotency-Key", "click-1")],
        );
        redis.pipeline(&[format!("HSET {key} mug 1"), format!("EXPIRE {key} 6000")])?;
        http.send(method, &path, &keyed, body.as_bytes())?.json()?;
        let left = redis.say(&format!("TTL {key}"))?[1..].parse()?;
        assert!(lifetime.contains(&left), "{method} {body} left {left} s");
        redis.pipeline(&[format!("HSET {key} pen 1"), format!("EXPIRE {key} 7000")])?;
        let before = redis.say(&format!("PEXPIRETIME {key}"))?;
        http.send(method, &path, &keyed, body.as_bytes())?.json()?;
        assert_eq!(
            redis.say(&format!("PEXPIRETIME {key}"))?,
            before,
            "{method} {body}"
        );
        assert_eq!(redis.say(&format!("HGET {key} pen"))?, "1");
    }
    Ok(())
}

#[test]
fn a_time_at_which_a_cart_has_expired_deletes_no_later_cart() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    redis.call("HSET k mug 1")?;
    let path = "/v1/carts/k/deadline";
    let given = http
        .send_json("PUT", path, &[], &json!({"seconds": 1}))?
        .json()?;
    cluster.wait_for("the cart to expire", |_| {
        anyhow::ensure!(redis.say("EXISTS k")? == ":0");
        Ok(())
    })?;
    redis.call("HSET k pen 1")?;
    http.send_json(
        "PUT",
        path,
        &[],
        &json!({"expires_at": given["expires_at"]}),
    )?
    .json()?;
    assert_eq!(redis.say("HGETALL k")?, "[pen 1]");
    Ok(())
}

#[test]
fn an_edit_with_an_old_context_brings_back_no_deadline_that_a_merge_has_dropped() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    // A line at 0 is cleared, though nothing of it is moved.
    for (guest, change) in [("guest", 1), ("other", -1)] {
        redis.call(&format!("HINCRBY {guest} mug 1"))?;
        redis.call(&format!("HINCRBY {guest} mug {change}"))?;
        assert_eq!(redis.say(&format!("EXPIRE {guest} 6000"))?, ":1");
        let old = http.cart(guest)?.json()?["context"].clone();
        std::thread::sleep(std::time::Duration::from_millis(50));
        redis.call(&format!("CART.MERGE ada {guest}"))?;
        redis.call(&format!("HINCRBY {guest} pen 1"))?;
        let edit = json!({"op": "set_string", "value": {"text": "x"}});
        http.change(guest, &old, edit)?.json()?;
        assert_eq!(http.cart(guest)?.json()?.get("expires_at"), None, "{guest}");
    }
    Ok(())
}

#[test]
fn emptying_a_cart_over_http_drops_its_deadline() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    let remove = |item| json!({"op": "remove", "item": item});
    redis.pipeline(&["HSET k mug 1 pen 1", "EXPIRE k 6000"])?;
    let context = http.cart("k")?.json()?["context"].clone();
    let context = http.change("k", &context, remove("mug"))?.json()?["context"].clone();
    assert!(http.cart("k")?.json()?["expires_at"].is_u64());
    http.change("k", &context, remove("pen"))?.json()?;
    assert_eq!(
        replies(&mut redis, &["HINCRBY k tea 1", "TTL k"])?,
        ":1, :-1"
    );

    // This removal has not seen the deadline, which then has nothing left to count for.
    let context = http.cart("k")?.json()?["context"].clone();
    redis.call("EXPIRE k 6000")?;
    http.change("k", &context, remove("tea"))?.json()?;
    assert_eq!(
        replies(&mut redis, &["EXISTS k", "HINCRBY k tea 1", "TTL k"])?,
        ":0, :1, :-1"
    );
    Ok(())
}

#[test]
fn a_session_that_is_refreshed_again_and_again_stays_small() -> Result<()> {
    let cluster = three_nodes()?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
    let mut context_bytes = |rounds| -> Result<usize> {
        redis.pipeline(
            &[
                "SET s v EX 6000",
                "EXPIRE s 7000",
                "HINCRBY k mug 1",
                "EXPIRE k 6000",
            ]
            .repeat(rounds),
        )?;
        let [s, k] = ["s", "k"].map(|key| http.cart(key));
        Ok(s?.json()?["context"].to_string().len() + k?.json()?["context"].to_string().len())
    };
    let (early, late) = (context_bytes(10)?, context_bytes(300)?);
    assert!(
        late < early + 40,
        "the contexts grew from {early} to {late} bytes"
    );
    assert_has(redis.say("HGETALL k")?, "[mug 310]");
    Ok(())
}

/// Six nodes, with a connection on each side of a cut that is yet to be made.
fn east_and_west() -> Result<(Cluster, Redis, Redis)> {
    let cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let east = Redis::connect(cluster.node("east-1").redis_addr)?;
    let west = Redis::connect(cluster.node("west-1").redis_addr)?;
    Ok((cluster, east, west))
}

#[test]
fn a_deadline_for_a_key_that_is_missing_or_was_emptied_is_not_the_next_keys() -> Result<()> {
    let cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    for before in [
        &["EXPIRE k 6000"][..],
        &["GETEX k EX 6000"],
        &["HSET k mug 1", "EXPIRE k 6000", "HDEL k mug"],
        &["MULTI", "EXPIRE k 6000", "HSET k pen 1", "EXEC"],
        &[
            "HSET k mug 1",
            "EXPIRE k 6000",
            "MULTI",
            "HDEL k mug",
            "HSET k pen 1",
            "EXEC",
        ],
    ] {
        redis.pipeline(before)?;
        let commands = [
            "HINCRBY k tea 1",
            "HSET k pot 1",
            "HDEL k pot",
            "TTL k",
            "EXPIRE k 1000",
            "EXPIRE k 2000 GT",
            "DEL k",
        ];
        assert_eq!(
            replies(&mut redis, &commands)?,
            ":1, :1, :1, :-1, :1, :1, :1",
            "after {before:?}"
        );
    }
    Ok(())
}

#[test]
fn commands_on_keys_that_are_out_of_sight_keep_them_and_their_own_values() -> Result<()> {
    let (mut cluster, mut east, mut west) = east_and_west()?;
    cluster.cut_off(&cluster.names_in("west"))?;
    west.pipeline(&[
        "SET a v EX 1000",
        "SET b v EX 1000",
        "SET c v EX 1000",
        "SET d brief EX 1000",
    ])?;
    assert_eq!(
        replies(
            &mut east,
            &[
                "EXPIRE a 9000",
                "GETEX b EX 9000",
                "PERSIST c",
                "SET d kept"
            ]
        )?,
        ":0, $-1, :0, +OK"
    );
    cluster.heal()?;
    cluster.settle()?;
    for key in ["a", "b"] {
        let ttl: i64 = east.say(&format!("TTL {key}"))?[1..].parse()?;
        assert!(ttl > 8000, "{key} has {ttl} s to live");
    }
    assert_eq!(
        replies(&mut east, &["TTL c", "GET d", "TTL d"])?,
        ":-1, kept, :-1"
    );
    Ok(())
}

#[test]
fn a_deadline_that_a_delete_could_not_see_is_not_the_next_carts() -> Result<()> {
    let (mut cluster, mut east, mut west) = east_and_west()?;
    cluster.cut_off(&cluster.names_in("west"))?;
    for key in ["a", "b", "c"] {
        west.pipeline(&[format!("HSET {key} old 1"), format!("EXPIRE {key} 6000")])?;
    }
    east.pipeline(&["DEL a", "DEL b missing", "HSET c mug 1", "HDEL c mug"])?;
    east.pipeline(&["HINCRBY a new 1", "HINCRBY b new 1", "HINCRBY c new 1"])?;
    cluster.heal()?;
    cluster.settle()?;
    // The deadline shows for just as long as it has a line to take.
    for key in ["a", "b", "c"] {
        let ttl: i64 = east.say(&format!("TTL {key}"))?[1..].parse()?;
        assert!(ttl > 5000, "the old line of {key} expires unannounced");
        assert_eq!(east.say(&format!("HDEL {key} old"))?, ":1");
        assert_eq!(east.say(&format!("HGET {key} new"))?, "1");
    }
    assert_eq!(
        replies(&mut east, &["TTL a", "TTL b", "TTL c"])?,
        ":-1, :-1, :-1"
    );
    Ok(())
}

#[test]
fn persist_beats_a_deadline_that_was_given_on_the_other_side_of_a_cut() -> Result<()> {
    let (mut cluster, mut east, mut west) = east_and_west()?;
    east.say("HSET ada mug 1")?;
    cluster.settle()?;
    cluster.cut_off(&cluster.names_in("east"))?;
    assert_eq!(east.say("EXPIRE ada 3600")?, ":1");
    assert_eq!(west.say("PERSIST ada")?, ":0");
    cluster.heal()?;
    cluster.settle()?;
    assert_eq!(west.say("TTL ada")?, ":-1");
    Ok(())
}

#[test]
fn a_guests_next_cart_does_not_take_the_deadline_of_the_one_that_was_merged() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    for command in [
        "HSET guest mug 1",
        "EXPIRE guest 1000",
        "HSET guest mug 2",
        "CART.MERGE ada guest",
        "HINCRBY guest mug 1",
    ] {
        redis.call(command)?;
    }
    assert_eq!(redis.say("TTL guest")?, ":-1");
    Ok(())
}

/// A client that is told 0 takes the cart to be gone, and expects no deadline on what it adds next.
#[test]
fn an_expire_that_cannot_see_its_cart_renews_it_and_does_not_answer_zero() -> Result<()> {
    let (mut cluster, mut east, mut west) = east_and_west()?;
    cluster.cut_off(&cluster.names_in("west"))?;
    for key in ["ada", "bob"] {
        east.pipeline(&[format!("HSET {key} mug 1"), format!("EXPIRE {key} 1000")])?;
    }
    let unknown = "-UNCONFIRMED the deadline is saved, but the key may be out of reach, so whether it exists is not known";
    assert_eq!(west.say("EXPIRE ada 9000")?, unknown);
    let mut transact = |commands: &[&str]| -> Result<String> {
        let replies = west.pipeline(&[&["MULTI"], commands, &["EXEC"]].concat())?;
        Ok(replies.last().unwrap().to_string())
    };
    assert_eq!(
        transact(&["EXPIRE bob 8500", "EXPIRE bob 1 NX", "EXPIRE bob 9000"])?,
        format!("[{unknown} :0 {unknown}]")
    );
    // These give no deadline.
    assert_eq!(transact(&["EXPIRE new 9000", "HSET new pen 1"])?, "[:0 :1]");
    assert_eq!(west.say("EXPIRE other 0")?, ":0");
    cluster.heal()?;
    cluster.settle()?;
    for key in ["ada", "bob"] {
        let ttl: i64 = east.say(&format!("TTL {key}"))?[1..].parse()?;
        assert!(ttl > 8500, "{key} has {ttl} s to live");
    }
    assert_eq!(east.say("TTL new")?, ":-1");
    Ok(())
}

/// There 0 is a stale answer like any other. The renewal must cost no line that would have stayed without it.
#[test]
fn an_expire_that_sees_no_cart_answers_zero_where_stale_answers_are_accepted() -> Result<()> {
    let (mut cluster, mut east, mut west) = east_and_west()?;
    cluster.cut_off(&cluster.names_in("west"))?;
    for key in ["brief", "long", "lasting"] {
        east.call(&format!("HSET {key} mug 1"))?;
    }
    east.call("EXPIRE brief 1000")?;
    east.call("EXPIRE long 20000")?;
    west.call("CART.STALE ON")?;
    west.call("HINCRBY emptied mug 1")?;
    west.call("HDEL emptied mug")?;
    let lifetimes = [
        ("brief", 8500..=9000),
        ("long", 19500..=20000),
        ("lasting", -1..=-1),
        ("emptied", -1..=-1),
    ];
    for (key, _) in &lifetimes {
        assert_eq!(west.say(&format!("EXPIRE {key} 9000"))?, ":0");
    }
    west.call("HINCRBY emptied pen 1")?;
    cluster.heal()?;
    cluster.settle()?;
    for (key, lifetime) in lifetimes {
        let ttl: i64 = east.say(&format!("TTL {key}"))?[1..].parse()?;
        assert!(lifetime.contains(&ttl), "{key} has {ttl} s to live");
    }
    Ok(())
}

/// The pace is set so low that a sweep which kept to it would take over a minute.
#[test]
fn carts_that_fall_due_together_are_swept_in_time_to_be_erased() -> Result<()> {
    let mut cluster = one_node(&["--erase-within=8", "--pace-ceiling=100000"])?;
    let mut redis = redis(&cluster)?;
    for batch in 0..20 {
        let commands = (0..100).flat_map(|number| {
            [
                format!("HINCRBY {batch}.{number} mug 1"),
                format!("EXPIRE {batch}.{number} 1"),
            ]
        });
        let replies = redis.pipeline(&Vec::from_iter(commands))?;
        ensure!(replies.iter().all(|reply| reply.to_string() == ":1"));
    }
    std::thread::sleep(std::time::Duration::from_secs(1 + 8));
    let swept = cluster.wait_for("the sweep to begin", |cluster| {
        let swept = cluster
            .client(NODE)
            .metric("cartwheel_carts_swept_total", &[])?;
        ensure!(swept > 0.0);
        Ok(swept)
    })?;
    assert!(
        swept >= 2000.0,
        "expired carts have outstayed --erase-within: {swept} of 2,000 were swept"
    );
    Ok(())
}

#[test]
fn an_expire_that_makes_no_read_answers_as_one_that_does() -> Result<()> {
    let mut cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    let count =
        |it: &Cluster| (it.client(NODE)).metric("cartwheel_renewals_without_reads_total", &[]);
    // A node that has just started may not know yet that its own clock is enough.
    cluster.wait_for("a renewal without a read", |cluster| {
        let answers = replies(&mut redis, &["HINCRBY j mug 1", "EXPIRE j 1000"])?;
        assert!(answers.ends_with(", :1"), "{answers}");
        ensure!(count(cluster)? > 0.0);
        Ok(())
    })?;
    let pairs = [
        "HINCRBY k mug 2",
        "EXPIRE k 9000",
        "HINCRBY k mug 3",
        "EXPIRE k 5000",
    ];
    assert_eq!(redis.say("EXPIRE k 9000")?, ":0");
    assert_eq!(replies(&mut redis, &pairs)?, ":2, :1, :5, :1");
    for lifetime in [None, Some(7000), Some(3000)] {
        if let Some(lifetime) = lifetime {
            assert_eq!(redis.say(&format!("EXPIRE k {lifetime}"))?, ":1");
        }
        let left: u64 = redis.say("TTL k")?[1..].parse()?;
        assert_eq!((left + 500) / 1000 * 1000, lifetime.unwrap_or(5000));
    }
    Ok(())
}

#[test]
fn a_clock_that_has_just_jumped_ahead_dates_no_deadline_alone() -> Result<()> {
    const WALL_STEP: &str = include_str!("../../../../testing/recorder/lib/wall_step.c");
    const HOUR: u64 = 3_600_000;
    let mut cluster = Cluster::plan(Spec {
        nodes_per_dc: 1,
        ..Spec::new(BINARY)
    })?;
    let library = cluster.build_library("wall_step", WALL_STEP)?;
    let path = cluster.dir().join("step");
    let step = File::create(&path)?;
    step.set_len(8)?;
    for name in cluster.names() {
        let mut variables = vec![format!("CARTWHEEL_MACHINE={name}")];
        if name == NODE {
            variables.push(format!("LD_PRELOAD={}", library.display()));
            variables.push(format!("WALL_STEP={}", path.display()));
        }
        cluster.set_environment(&name, variables);
    }
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;

    let mut redis = redis(&cluster)?;
    let keys = Vec::from_iter((0..20).map(|it| format!("cart{it}")));
    for key in &keys {
        redis.say(&format!("HINCRBY {key} mug 1"))?;
    }
    cluster.wait_for("the node to trust its clock", |cluster| {
        replies(&mut redis, &["HINCRBY j mug 1", "EXPIRE j 1000"])?;
        let mut client = cluster.client(NODE);
        ensure!(client.metric("cartwheel_renewals_without_reads_total", &[])? > 0.0);
        Ok(())
    })?;
    step.write_all_at(&HOUR.to_ne_bytes(), 0)?;
    for key in &keys {
        redis.say(&format!("EXPIRE {key} 600"))?;
    }
    let mut elsewhere = Redis::connect(cluster.node("west-1").redis_addr)?;
    for key in &keys {
        let left: u64 = elsewhere.say(&format!("TTL {key}"))?[1..].parse()?;
        assert!(left <= 600, "{key} has {left} s to live");
    }
    Ok(())
}
