//! The change feed gives the last state of every cart.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use cartwheel_harness::Cluster;
use serde_json::{Value, json};

use crate::resp::Redis;
use crate::stock::{Program, with_client};
use crate::{NODE, assert_has, one_node, redis, three_nodes};

/// A cursor, and the last that the feed has said of each cart.
struct Reader {
    cursor: String,
    known: BTreeMap<String, Value>,
}

impl Reader {
    fn begin(cluster: &mut Cluster, query: &str) -> Result<Self> {
        let page = cluster.wait_for("a cursor", |cluster| {
            let answer = cluster.client(NODE).get(&format!("/v1/changes{query}"))?;
            ensure!(answer.status == 200);
            answer.json()
        })?;
        assert_eq!(page["changes"], json!([]));
        Ok(Self {
            cursor: page["cursor"].as_str().unwrap().into(),
            known: BTreeMap::new(),
        })
    }

    fn catch_up(&mut self, cluster: &Cluster, node: &str) -> Result<()> {
        loop {
            let path = format!("/v1/changes?limit=7&cursor={}", self.cursor);
            let answer = cluster.client(node).get(&path)?;
            assert_ne!(answer.status, 410);
            ensure!(answer.status == 200);
            let page = answer.json()?;
            let changes = page["changes"].as_array().unwrap();
            assert!(changes.len() <= 7);
            for it in changes {
                (self.known).insert(it["cart"].as_str().unwrap().into(), it.clone());
            }
            self.cursor = page["cursor"].as_str().unwrap().into();
            if page["caught_up"] == true {
                return Ok(());
            }
        }
    }

    fn wait_for_410(&self, cluster: &mut Cluster, node: &str) -> Result<()> {
        cluster.wait_for("a 410", |cluster| {
            let path = format!("/v1/changes?cursor={}", self.cursor);
            let answer = cluster.client(node).get(&path)?;
            ensure!(
                answer.status == 410,
                "{}",
                String::from_utf8_lossy(&answer.body)
            );
            Ok(())
        })
    }

    /// `wanted` has a cause and items for each cart.
    fn follow(&mut self, cluster: &mut Cluster, node: &str, wanted: &Value) -> Result<()> {
        cluster.wait_for("the last states", |cluster| {
            self.catch_up(cluster, node)?;
            let brief =
                |(key, it): (&String, &Value)| (key.clone(), json!([it["cause"], it["items"]]));
            let known = Value::from_iter(self.known.iter().map(brief));
            ensure!(known == *wanted, "{known}");
            Ok(())
        })
    }
}

#[test]
fn writes_deletes_and_expiries_come_with_their_cause() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    let mut reader = Reader::begin(&mut cluster, "")?;
    let note = "n".repeat(200_000);
    for command in [
        "HSET kept mug 2",
        "SADD wishes teapot",
        "HSET ordered mug 1",
        "DEL ordered",
        &format!("HSET left pen 3 note {note}"),
        "PEXPIRE left 1500",
        "OBJ.PUT object bytes",
    ] {
        redis.call(command)?;
    }
    let wanted = json!({
        "kept": ["write", {"mug": 2}], "wishes": ["write", {}], "ordered": ["delete", {}], "left": ["expiry", {"pen": 3}],
    });
    reader.follow(&mut cluster, "west-1", &wanted)?;
    assert_eq!(reader.known["wishes"]["set"], json!([{"text": "teapot"}]));
    assert_eq!(reader.known["left"]["values"]["note"]["text"], note);
    Ok(())
}

#[test]
fn a_cursor_outlasts_a_split_a_power_cut_and_joins_that_its_reader_never_saw() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut reader, mut wanted) = (Reader::begin(&mut cluster, "")?, json!({}));
    cluster.cut_off(&["west-1"])?;
    let mut west = Redis::connect(cluster.node("west-1").redis_addr)?;
    cluster.wait_for("a write in the west", |_| {
        ensure!(
            west.say("CART.WRITE apart W 1 ID once ADD pen 1")?
                .starts_with('[')
        );
        Ok(())
    })?;
    wanted["apart"] = json!(["write", {"pen": 1}]);
    cluster.heal()?;
    cluster.kill_all(&cluster.names())?;
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;
    for dc in ["east", "central", "west"] {
        cluster.join(dc)?;
    }
    cluster.settle()?;
    for cart in (0..30).map(|number| format!("cart-{number}")) {
        assert_eq!(cluster.client(NODE).add(&cart, "mug", 1)?.status, 200);
        wanted[cart] = json!(["write", {"mug": 1}]);
    }
    cluster.wait_for("a joiner to hear of the reader", |cluster| {
        ensure!(
            cluster
                .client("east-2")
                .metric("cartwheel_feed_bytes", &[])?
                > 0.0
        );
        Ok(())
    })?;
    reader.follow(&mut cluster, "central-2", &wanted)
}

/// Runs a command for each of twenty carts, and gives what the feed should then say of them.
fn for_each_cart(cluster: &Cluster, command: &str, told: &Value) -> Result<Value> {
    let carts = (0..20).map(|number| format!("cart-{number}"));
    let mut redis = redis(cluster)?;
    for cart in carts.clone() {
        redis.call(&command.replace("KEY", &cart))?;
    }
    Ok(carts.map(|it| (it, told.clone())).collect())
}

/// With an owner away, each leaves a record for a cart that may be out of sight.
#[test]
fn an_expiry_has_its_deadline_although_a_renewal_came_too_late() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut reader = Reader::begin(&mut cluster, "")?;
    let wanted = for_each_cart(&cluster, "HSET KEY mug 1", &json!(["expiry", {"mug": 1}]))?;
    cluster.kill("west-1")?;
    let mut redis = redis(&cluster)?;
    let carts = Vec::from_iter(wanted.as_object().unwrap().keys());
    for (cart, late) in (carts.iter()).zip(["PERSIST KEY", "EXPIRE KEY 5000"].iter().cycle()) {
        redis.call(&format!("PEXPIRE {cart} 50"))?;
        cluster.wait_for("the expiry", |_| {
            ensure!(redis.say(&format!("EXISTS {cart}"))? == ":0");
            Ok(())
        })?;
        redis.call(&late.replace("KEY", cart))?;
    }
    cluster.restart("west-1")?;
    cluster.settle()?;
    reader.follow(&mut cluster, NODE, &wanted)?;
    for change in reader.known.values() {
        assert!(change["expires_at"].is_u64(), "{change}");
    }
    Ok(())
}

#[test]
fn a_cursor_outlasts_leaves_in_every_data_center_and_gets_what_only_the_leavers_listed()
-> Result<()> {
    let mut cluster = three_nodes()?;
    let mut reader = Reader::begin(&mut cluster, "")?;
    let filled = for_each_cart(&cluster, "HSET KEY mug 1", &json!(["write", {"mug": 1}]))?;
    reader.follow(&mut cluster, NODE, &filled)?;
    let emptied = for_each_cart(&cluster, "DEL KEY", &json!(["delete", {}]))?;
    // The reader never hears of the second generation.
    for generation in [1, 2] {
        for dc in ["east", "central", "west"] {
            cluster.join(dc)?;
        }
        cluster.settle()?;
        for dc in ["east", "central", "west"] {
            cluster.leave(&format!("{dc}-{generation}"))?;
        }
        cluster.settle()?;
    }
    reader.follow(&mut cluster, "east-3", &emptied)
}

#[test]
fn a_cursor_outlasts_leavers_whose_names_are_used_again() -> Result<()> {
    let mut cluster = three_nodes()?;
    for dc in ["east", "central", "west"] {
        cluster.join(dc)?;
    }
    cluster.settle()?;
    let mut reader = Reader::begin(&mut cluster, "")?;
    let filled = for_each_cart(&cluster, "HSET KEY mug 1", &json!(["write", {"mug": 1}]))?;
    for node in ["east-2", "central-2", "west-2"] {
        cluster.leave(node)?;
        cluster.settle()?;
        cluster.rejoin(node)?;
        cluster.settle()?;
    }
    reader.follow(&mut cluster, NODE, &filled)
}

#[test]
fn carts_that_cannot_be_read_hold_up_no_others() -> Result<()> {
    let mut cluster = three_nodes()?;
    for dc in ["east", "central", "west"] {
        cluster.join(dc)?;
    }
    cluster.settle()?;
    let mut reader = Reader::begin(&mut cluster, "")?;
    let filled = for_each_cart(&cluster, "HSET KEY mug 1", &json!(["write", {"mug": 1}]))?;
    let away = ["central-2", "west-2"].map(String::from);
    cluster.kill_all(&away)?;
    cluster.wait_for("the carts that can be read", |cluster| {
        let has_caught_up = reader.catch_up(cluster, NODE).is_ok();
        ensure!(!has_caught_up || reader.known.len() == 20);
        let carts = filled.as_object().unwrap().keys();
        for cart in carts.filter(|it| !reader.known.contains_key(*it)) {
            let path = format!("/v1/carts/{cart}?strict=true");
            ensure!(
                cluster.client(NODE).get(&path)?.status == 503,
                "{cart} is held up"
            );
        }
        ensure!(!reader.known.is_empty());
        Ok(())
    })?;
    cluster.restart_all(&away)?;
    reader.follow(&mut cluster, NODE, &filled)
}

#[test]
fn an_owner_that_missed_a_checkout_does_not_stand_for_the_lost_lists_that_had_it() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut reader = Reader::begin(&mut cluster, "")?;
    cluster.kill("west-1")?;
    let filled = for_each_cart(&cluster, "HSET KEY mug 1", &json!(["write", {"mug": 1}]))?;
    reader.follow(&mut cluster, NODE, &filled)?;
    for_each_cart(&cluster, "DEL KEY", &Value::Null)?;
    // No queue is left with the writes themselves.
    cluster.kill("east-1")?;
    cluster.kill("central-1")?;
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;
    for node in ["east-1", "central-1"] {
        cluster.kill(node)?;
        cluster.replace(node)?;
        cluster.settle()?;
    }
    reader.wait_for_410(&mut cluster, "west-1")
}

/// The reader catches up with the other two owners while the only one that has the deletes is down.
#[test]
fn a_reader_gets_410_if_the_only_owner_that_listed_a_delete_comes_back_without_its_disk()
-> Result<()> {
    let mut cluster = three_nodes()?;
    let mut reader = Reader::begin(&mut cluster, "")?;
    reader.follow(&mut cluster, NODE, &json!({}))?;
    cluster.kill_all(&["central-1", "west-1"])?;
    let mut redis = redis(&cluster)?;
    cluster.wait_for("a cart that one owner fills and empties", |_| {
        ensure!(
            redis
                .say("CART.WRITE ada W 1 ID once ADD mug 1")?
                .starts_with('[')
        );
        let read = redis.call("CART.GET ada R 1")?;
        let [_, context, _] = read.parts() else {
            bail!("{read}");
        };
        let clear = format!("CART.WRITE ada CONTEXT {context} W 1 CLEAR");
        ensure!(redis.say(&clear)?.starts_with('['));
        Ok(())
    })?;
    // No queue is left with the writes themselves.
    cluster.kill("east-1")?;
    cluster.restart_all(&cluster.names())?;
    cluster.settle()?;
    cluster.kill("east-1")?;
    reader.follow(&mut cluster, "west-1", &json!({}))?;
    cluster.replace("east-1")?;
    cluster.settle()?;
    reader.wait_for_410(&mut cluster, "west-1")
}

#[test]
fn readers_that_share_the_partitions_get_each_later_cart_once_between_them() -> Result<()> {
    let mut cluster = one_node(&[])?;
    redis(&cluster)?.call("HSET earlier mug 1")?;
    let mut readers = Vec::new();
    for shard in 0..3 {
        readers.push(Reader::begin(
            &mut cluster,
            &format!("?shard={shard}&shards=3"),
        )?);
    }
    let mut carts = Vec::from_iter((0..200).map(|number| format!("cart-{number}")));
    let adds = Vec::from_iter(carts.iter().map(|it| format!("HINCRBY {it} mug 1")));
    redis(&cluster)?.pipeline(&adds)?;
    let mut heard = Vec::new();
    for mut reader in readers {
        reader.catch_up(&cluster, NODE)?;
        assert!(!reader.known.is_empty());
        heard.extend(reader.known.into_keys());
    }
    carts.sort();
    heard.sort();
    assert_eq!(heard, carts);
    Ok(())
}

#[test]
fn a_wrong_query_gets_400_and_a_reader_that_stayed_away_too_long_410() -> Result<()> {
    let mut cluster = one_node(&["--erase-within=16"])?;
    let Reader { cursor, .. } = Reader::begin(&mut cluster, "")?;
    let (cut, other) = (
        format!("cursor={}", &cursor[4..]),
        format!("cursor={cursor}&shard=1&shards=2"),
    );
    for query in [
        "limit=0",
        "limit=x",
        "cursor=",
        "shard=1",
        "shard=2&shards=2",
        "since=1",
        &cut,
        &other,
    ] {
        let answer = cluster.client(NODE).get(&format!("/v1/changes?{query}"))?;
        assert_eq!(answer.status, 400, "{query}");
    }
    cluster.wait_for("the node to drop its list", |cluster| {
        ensure!(cluster.client(NODE).metric("cartwheel_feed_bytes", &[])? == 0.0);
        Ok(())
    })?;
    redis(&cluster)?.call("HSET missed mug 1")?;
    let answer = cluster
        .client(NODE)
        .get(&format!("/v1/changes?cursor={cursor}"))?;
    assert_eq!(answer.status, 410);
    assert_has(String::from_utf8(answer.body)?, "get a new cursor");
    Ok(())
}

#[test]
fn the_storefronts_job_reminds_of_an_abandoned_cart_and_not_of_an_ordered_one() -> Result<()> {
    let cluster = one_node(&[])?;
    let start = || -> Result<Program> {
        let (mut job, node) = (with_client("python"), cluster.node(NODE).http_addr);
        job.args(["examples/storefront/abandoned.py", &node.to_string(), "0"]);
        let mut job = Program::start(job.arg(cluster.dir().join("reminders.db")))?;
        assert_eq!(job.hear()?, "Following the carts");
        Ok(job)
    };
    drop(start()?);
    let mut redis = redis(&cluster)?;
    for command in ["HSET ada tea 1", "DEL ada", "HSET bob mug 2"] {
        redis.call(command)?;
    }
    let mut job = start()?;
    assert_eq!(job.hear()?, "bob has left 2 × mug");
    redis.call("HSET cy pen 1")?;
    assert_eq!(job.hear()?, "cy has left 1 × pen");
    Ok(())
}

#[test]
fn the_storefronts_job_reminds_nobody_who_has_bought_beyond_a_cut() -> Result<()> {
    let mut cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    let (mut job, node) = (with_client("python"), cluster.node("west-1").http_addr);
    job.args(["examples/storefront/abandoned.py", &node.to_string(), "5"]);
    let mut job = Program::start(job.arg(cluster.dir().join("reminders.db")))?;
    assert_eq!(job.hear()?, "Following the carts");
    redis.pipeline(&["HSET ada tea 1", "HSET bob mug 2"])?;
    sleep(Duration::from_secs(1));
    cluster.cut_off(&["west-1"])?;
    redis.call("CART.TAKE ada ID 1")?;
    sleep(Duration::from_secs(12));
    cluster.heal()?;
    assert_eq!(job.hear()?, "bob has left 2 × mug");
    redis.call("HSET cy pen 1")?;
    assert_eq!(job.hear()?, "cy has left 1 × pen");
    Ok(())
}

#[test]
fn a_reader_can_follow_one_prefix_and_tell_a_checkout_from_an_emptied_cart() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut redis, mut reader) = (redis(&cluster)?, Reader::begin(&mut cluster, "")?);
    reader.cursor += "&prefix=cart%3A";
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let began = now();
    for key in ["session", "cart:sold", "cart:emptied", "cart:part"] {
        redis.call(&format!("HSET {key} mug 1 pen 1"))?;
    }
    redis.pipeline(&[
        "CART.TAKE cart:sold ID a",
        "CART.TAKE cart:part ID b ITEMS 1 mug",
    ])?;
    redis.pipeline(&[
        "CART.TAKE cart:emptied ID c ITEMS 1 hat",
        "DEL cart:emptied",
    ])?;
    let wanted = json!({
        "cart:emptied": ["delete", {}, null],
        "cart:part": ["write", {"pen": 1}, null],
        "cart:sold": ["delete", {}, true],
    });
    cluster.wait_for("the last states", |cluster| {
        let page = cluster
            .client(NODE)
            .get(&format!("/v1/changes?cursor={}", reader.cursor))?
            .json()?;
        let brief = |it: &Value| {
            assert!((began - 1000..=now()).contains(&it["changed_at"].as_u64().unwrap()));
            let key = it["cart"].as_str().unwrap().to_owned();
            (key, json!([it["cause"], it["items"], it["checked_out"]]))
        };
        let known = Value::from_iter(page["changes"].as_array().unwrap().iter().map(brief));
        ensure!(known == wanted, "{known}");
        Ok(())
    })
}

#[test]
fn checked_out_tells_how_a_cart_was_last_emptied() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut redis, mut reader) = (redis(&cluster)?, Reader::begin(&mut cluster, "")?);
    let mut tells_after = |commands: &[&str], checked_out: Value| {
        commands
            .iter()
            .try_for_each(|it| redis.call(it).map(drop))?;
        let mut last = Value::Null;
        cluster.wait_for("the last word", |cluster| {
            let path = format!("/v1/changes?cursor={}", reader.cursor);
            let page = cluster.client(NODE).get(&path)?.json()?;
            reader.cursor = page["cursor"].as_str().unwrap().into();
            let changes = page["changes"].as_array().unwrap();
            if let Some(it) = changes.iter().find(|it| it["cart"] == "ada") {
                last = json!([it["cause"], it["checked_out"]]);
            }
            ensure!(
                page["caught_up"] == true && last == json!(["delete", checked_out]),
                "{last}"
            );
            Ok(())
        })
    };
    let (add, sold) = ("HINCRBY ada mug 1", json!(true));
    tells_after(&[add, "CART.TAKE ada ID 1"], sold.clone())?;
    tells_after(&["CART.MERGE bob ada ID login"], sold.clone())?;
    tells_after(&[add, "CART.TAKE ada ID 2", add, "DEL ada"], Value::Null)?;
    tells_after(&[add, "CART.TAKE ada ID 3", "DEL ada"], sold)?;
    let in_part = [
        add,
        "HSET ada pen 1",
        "CART.TAKE ada ID 4 ITEMS 1 mug",
        "HDEL ada pen",
    ];
    tells_after(&in_part, Value::Null)
}

/// A checkout leaves its lines in the row twice, for five minutes.
#[test]
fn a_cart_that_is_too_large_for_a_batch_does_not_stop_the_feed() -> Result<()> {
    let mut cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    let mut reader = Reader::begin(&mut cluster, "")?;
    for order in 0..3 {
        for line in 0..6 {
            let set = format!("HSET large {order}-{line} {}", "x".repeat(1 << 20));
            assert_eq!(redis.say(&set)?, ":1");
        }
        assert_has(redis.say(&format!("CART.TAKE large ID {order}"))?, "[:0");
    }
    for cart in ["large", "small"] {
        redis.call(&format!("HSET {cart} mug 1"))?;
    }
    let wanted = json!({"large": ["write", {"mug": 1}], "small": ["write", {"mug": 1}]});
    reader.follow(&mut cluster, NODE, &wanted)
}

/// As one write, the add and the removal would leave no copy with the pen.
#[test]
fn a_cart_that_one_pipeline_fills_and_deletes_is_no_longer_checked_out() -> Result<()> {
    let mut cluster = one_node(&[])?;
    let (mut redis, mut reader) = (redis(&cluster)?, Reader::begin(&mut cluster, "")?);
    let keys = Vec::from_iter((0..20).map(|it| format!("k{it}")));
    for key in &keys {
        redis.call(&format!("HSET {key} mug 1"))?;
        redis.call(&format!("CART.TAKE {key} ID a"))?;
        redis.pipeline(&[format!("HSET {key} pen 1"), format!("HDEL {key} pen")])?;
    }
    let wanted = Value::from_iter(keys.iter().map(|it| (it, json!(["delete", {}]))));
    reader.follow(&mut cluster, NODE, &wanted)?;
    let is_sold = |it: &Value| it["checked_out"] == true;
    assert!(
        !reader.known.values().any(is_sold),
        "the checkout comes last"
    );
    Ok(())
}
