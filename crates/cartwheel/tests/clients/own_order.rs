//! A Redis connection's later commands see its earlier writes, wherever those are.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::{Value, json};

use crate::resp::Redis;
use crate::{BINARY, MOST_SET_UPS, NODE, assert_has};

/// A cluster, some keys that have the same owners, and a connection to a node that is none of them.
struct Stage {
    cluster: Cluster,
    keys: Vec<usize>,
    owners: Vec<String>,
    /// All the others, but the node with the connection.
    fallbacks: Vec<String>,
    door: String,
    redis: Redis,
}

impl Stage {
    fn new() -> Result<Self> {
        Self::of(3)
    }

    fn of(nodes_per_dc: usize) -> Result<Self> {
        let cluster = Cluster::start(Spec {
            nodes_per_dc,
            ..Spec::new(BINARY)
        })?;
        let owners = cluster.owners("carts/0")?;
        let mut keys = Vec::new();
        for number in 0..200 {
            if cluster.owners(&format!("carts/{number}"))? == owners {
                keys.push(number);
            }
        }
        let mut fallbacks = cluster.names();
        fallbacks.retain(|name| !owners.contains(name));
        let door = fallbacks.remove(0);
        let redis = Redis::connect(cluster.node(&door).redis_addr)?;
        Ok(Self {
            cluster,
            keys,
            owners,
            fallbacks,
            door,
            redis,
        })
    }

    /// Sends a command for every key in one pipeline, and gives the replies.
    fn for_each_key(&mut self, command: &str) -> Result<Vec<String>> {
        let commands = self
            .keys
            .iter()
            .map(|key| command.replace('#', &key.to_string()));
        let replies = self.redis.pipeline(&Vec::from_iter(commands))?;
        Ok(replies.iter().map(ToString::to_string).collect())
    }

    #[track_caller]
    fn expect(&mut self, command: &str, reply: &str) -> Result<()> {
        assert_eq!(
            self.for_each_key(command)?,
            vec![reply; self.keys.len()],
            "{command}"
        );
        Ok(())
    }

    /// Repeats a command for each key until the owners have answered it.
    fn insist(&mut self, command: &str) -> Result<Vec<String>> {
        let for_key = |key: &usize| {
            self.cluster.wait_for(command, |_| {
                let reply = self.redis.say(&command.replace('#', &key.to_string()))?;
                ensure!(!reply.starts_with('-'), "{reply}");
                Ok(reply)
            })
        };
        self.keys.iter().map(for_key).collect()
    }

    fn write_to_many_other_keys(&mut self) -> Result<()> {
        let padding = "x".repeat(4000);
        for batch in 0..20 {
            let others = (0..20).map(|n| format!("HSET other{batch}.{n} note {padding}"));
            self.redis.pipeline(&Vec::from_iter(others))?;
        }
        Ok(())
    }

    fn has_hints(&self, node: &str) -> bool {
        let hints = self.cluster.client(node).metric("cartwheel_hints", &[]);
        hints.unwrap() > 0.0
    }

    /// With the owners cut off, connects anew to a node that does not stand in for them.
    fn avoid_the_stand_ins(&mut self) -> Result<()> {
        let spare = self.keys.pop().expect("one key in five has those owners");
        self.redis.call(&format!("HINCRBY {spare} mug 1"))?;
        self.fallbacks.push(self.door.clone());
        let near = self.fallbacks.iter().filter(|it| it.starts_with("east"));
        self.door = near.min_by_key(|it| self.has_hints(it)).unwrap().clone();
        self.fallbacks.retain(|it| *it != self.door);
        self.redis = Redis::connect(self.cluster.node(&self.door).redis_addr)?;
        Ok(())
    }

    /// The owners come back, and the fallbacks that have the writes stop. With most of the cluster down no quorum would be trusted.
    fn lose_the_fallbacks(&mut self) -> Result<()> {
        let holders = self.fallbacks.iter().filter(|it| self.has_hints(it));
        self.fallbacks = holders.take(7).cloned().collect();
        self.cluster.kill_all(&self.fallbacks)?;
        self.cluster.heal()
    }

    fn expect_in_the_end(mut self, items: Value, complaint: &str) -> Result<()> {
        self.cluster.settle()?;
        for key in &self.keys {
            let path = format!("{key}?strict=true&r=3");
            let cart =
                (self.cluster).wait_for("a read", |it| it.client(NODE).cart(&path)?.json())?;
            assert_eq!(cart["items"], items, "{complaint}");
        }
        Ok(())
    }
}

#[test]
fn a_connections_del_removes_what_it_has_just_added() -> Result<()> {
    let mut stage = Stage::of(5)?;
    stage.cluster.cut_off(&stage.owners)?;
    stage.avoid_the_stand_ins()?;
    // With no owner in reach the add is saved, and the quantity is not known.
    stage.expect("HINCRBY # mug 1", "$-1")?;
    stage.lose_the_fallbacks()?;
    let (shown, removed) = (stage.insist("HGETALL #")?, stage.insist("DEL #")?);
    stage.cluster.restart_all(&stage.fallbacks)?;
    let count = stage.keys.len();
    stage.expect_in_the_end(json!({}), "DEL left what its own connection had added")?;
    assert_eq!(
        [shown, removed],
        [vec!["[mug 1]"; count], vec![":1"; count]]
    );
    Ok(())
}

#[test]
fn hset_replaces_its_connections_value_when_every_owner_has_gone_out_of_reach() -> Result<()> {
    let mut stage = Stage::new()?;
    stage.expect("HSET # tv 5", ":1")?;
    stage.cluster.cut_off(&stage.owners)?;
    stage.for_each_key("HSET # tv 2")?;
    stage.cluster.heal()?;
    stage.expect_in_the_end(json!({"tv": 2}), "the connection's earlier value won")
}

#[test]
fn no_write_is_built_on_a_read_that_lacks_a_write_too_large_to_remember() -> Result<()> {
    let mut stage = Stage::new()?;
    stage.expect(&format!("HSET # tv 5 photo {}", "x".repeat(20_000)), ":2")?;
    stage.cluster.cut_off(&stage.owners)?;
    // A fallback may have been given a copy, if an owner was slow.
    let replies = stage.for_each_key("HSET # tv 2")?;
    stage.cluster.heal()?;
    for (key, reply) in stage.keys.iter().zip(replies) {
        if reply.starts_with('-') {
            assert_has(reply, "-UNAVAILABLE an earlier write of this connection");
            stage.cluster.wait_for("HSET", |_| {
                ensure!(stage.redis.say(&format!("HSET {key} tv 2"))? == ":0");
                Ok(())
            })?;
        }
    }
    stage.expect_in_the_end(json!({"tv": 2}), "the connection's earlier value won")
}

#[test]
fn a_connection_that_has_forgotten_a_write_refuses_to_overtake_it_and_stays_open() -> Result<()> {
    let mut stage = Stage::new()?;
    stage.expect("HSET # tv 5", ":1")?;
    stage.write_to_many_other_keys()?;
    let mut http = stage.cluster.client(&stage.door);
    let bytes = http.metric("cartwheel_client_own_write_bytes", &[])?;
    assert!((1.0..=f64::from(1 << 20)).contains(&bytes), "{bytes}");
    // With no fault it makes no difference.
    stage.expect("HSET # tv 4", ":0")?;

    stage.write_to_many_other_keys()?;
    stage.cluster.settle()?;
    stage.cluster.cut_off(&stage.owners)?;
    // If an owner was slow, a write was degraded, and its delta is still kept.
    let replies = stage.for_each_key("HSET # tv 2")?;
    let refused = replies.iter().position(|reply| reply != ":0");
    let key = stage.keys[refused.expect("a command is refused")];
    assert_has(
        stage.redis.say(&format!("HSET {key} tv 2"))?,
        "-CLUSTERDOWN_READ an earlier write of this connection",
    );
    assert_eq!(stage.redis.say("HSET {0}unwritten pen 1")?, ":1");
    let mut fresh = Redis::connect(stage.cluster.node(&stage.door).redis_addr)?;
    assert_has(fresh.say(&format!("HSET {key} note gift"))?, ":1");

    stage.cluster.heal()?;
    stage.insist("HSET # tv 2")?;
    stage.expect_in_the_end(json!({"tv": 2}), "the connection's earlier value won")
}

/// Every write is degraded, and there are more of them than the connection can keep the deltas of.
#[test]
fn a_connection_may_write_any_number_of_keys_in_an_outage() -> Result<()> {
    let mut stage = Stage::new()?;
    let dc = stage.door.split('-').next().unwrap();
    stage.cluster.cut_off(&stage.cluster.names_in(dc))?;
    stage.expect("HSET # tv 5", ":1")?;
    stage.write_to_many_other_keys()?;
    stage.expect("HSET # tv 2", ":0")?;
    stage.cluster.heal()?;
    assert_eq!(stage.insist("HGET # tv")?, vec!["2"; stage.keys.len()]);
    stage.expect_in_the_end(json!({"tv": 2}), "the connection's earlier value won")
}

#[test]
fn hset_is_saved_in_an_outage_on_a_connection_that_has_written_many_keys() -> Result<()> {
    let mut stage = Stage::new()?;
    stage.expect("HSET # tv 5", ":1")?;
    stage.write_to_many_other_keys()?;
    stage.cluster.settle()?;
    stage.cluster.cut_off(&stage.owners[1..])?;
    stage.expect("HSET # tv 2", ":0")?;
    stage.cluster.heal()?;
    stage.expect_in_the_end(json!({"tv": 2}), "the connection's earlier value won")
}

/// It is sent again only if its check has run out of time, as it may on a busy machine.
fn add_to_text(redis: &mut Redis) -> Result<String> {
    for _ in 0..MOST_SET_UPS {
        let (began, reply) = (Instant::now(), redis.say("HINCRBY 0 tv 1")?);
        if reply != "$-1" || began.elapsed() < Duration::from_millis(400) {
            return Ok(reply);
        }
    }
    bail!("the check of each add ran out of time")
}

#[test]
fn an_add_is_refused_for_text_that_its_connection_wrote_in_an_outage_that_is_over() -> Result<()> {
    let mut stage = Stage::new()?;
    stage.cluster.cut_off(&stage.owners)?;
    stage.expect("HSET # tv blue", ":1")?;
    stage.cluster.heal()?;
    stage.cluster.settle()?;
    let reply = add_to_text(&mut stage.redis)?;
    assert_eq!(reply, "-ERR hash value is not an integer");
    Ok(())
}

/// The number is the later value, so it shows. But its write could not see the text to remove it, and no add counts beside that.
#[test]
fn an_add_to_a_number_that_hides_text_is_not_answered_as_if_it_counted() -> Result<()> {
    let mut stage = Stage::new()?;
    let mut other = Redis::connect(stage.cluster.node(&stage.door).redis_addr)?;
    other.call("HSET 0 tv blue")?;
    stage.cluster.settle()?;
    stage.cluster.cut_off(&stage.owners)?;
    assert_eq!(stage.redis.say("HSET 0 tv 5")?, ":1");
    stage.cluster.heal()?;
    stage.cluster.settle()?;
    assert_eq!(other.say("HGET 0 tv")?, "5");
    // An owner that is alone cannot confirm the text, so it saves the add.
    let mut alone = Redis::connect(stage.cluster.node(&stage.owners[0]).redis_addr)?;
    stage.cluster.cut_off(&stage.owners[..1])?;
    assert_eq!(alone.say("CART.ADD 0 tv 1 W 1")?, "$-1");
    stage.cluster.heal()?;
    stage.cluster.settle()?;
    let reply = add_to_text(&mut other)?;
    assert_eq!(reply, "-ERR hash value is not an integer");
    let replies = other.pipeline(&["MULTI", "HGET 0 tv", "HINCRBY 0 tv 1", "EXEC"])?;
    assert_eq!(replies[3].to_string(), format!("[5 {reply}]"));
    other.call("HSET 0 tv 5")?;
    assert_eq!(other.say("HINCRBY 0 tv 1")?, ":6");
    Ok(())
}

/// Open bugs of `docs/known-issues.md`. The tests are expected to fail.
mod known_issues {
    use super::*;
    use crate::known_issues::run;

    /// One owner is in reach, and has the text. It cannot know that nobody has removed it.
    #[test]
    #[should_panic = "an add to text was saved"]
    fn an_add_to_text_is_refused_on_the_small_side_of_a_cut() {
        run(|| {
            let mut stage = Stage::new()?;
            stage.insist("HSET # tv blue")?;
            stage.cluster.settle()?;
            stage.cluster.cut_off(&stage.owners[1..])?;
            let reply = stage.redis.say("HINCRBY 0 tv 1")?;
            assert!(reply.starts_with("-ERR"), "an add to text was saved");
            Ok(())
        });
    }
}
