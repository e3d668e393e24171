//! The open bugs of `docs/known-issues.md` that only real nodes can show. Each test asks for the right answer, and is
//! expected to fail at its last assertion. None depends on a race, so a busy machine cannot make one pass.

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};

use crate::resp::Redis;
use crate::{BINARY, NODE, one_node, redis, three_nodes};

const WEST: &str = "west-1";

/// A test that is expected to panic cannot return an error. This panic has none of the expected words.
pub fn run(test: impl FnOnce() -> Result<()>) {
    test().expect("the set-up failed");
}

fn cluster_of(nodes_per_dc: usize) -> Result<Cluster> {
    Cluster::start(Spec {
        nodes_per_dc,
        ..Spec::new(BINARY)
    })
}

/// Only the west's two nodes run, and they can save an add. Gives the answer to a command, after `upset` has had the cart's owner there.
pub fn in_the_west_alone(
    command: &str,
    upset: impl Fn(&mut Cluster, &str) -> Result<()>,
) -> Result<String> {
    let mut cluster = cluster_of(2)?;
    cluster.client(NODE).add("k?w=3", "mug", 1)?.json()?;
    cluster.wait_for("every owner to have the mug", |cluster| {
        let copies = cluster.client(NODE).replicas("carts/k")?;
        ensure!(copies.iter().all(|(_, copy)| copy["mug"] == 1));
        Ok(())
    })?;
    let owners = cluster.owners("carts/k")?;
    let owner = owners.iter().find(|name| name.starts_with("west")).unwrap();
    cluster.kill_all(&["east-1", "east-2", "central-1", "central-2", owner])?;
    upset(&mut cluster, owner)?;
    cluster.wait_for("an add to be saved", |cluster| {
        cluster.client(WEST).add("k", "pen", 1)?.json()
    })?;
    Redis::connect(cluster.node(WEST).redis_addr)?.say(command)
}

/// No store can do this.
#[test]
#[should_panic = "the removal was refused"]
fn hdel_is_saved_with_no_copy_in_reach() {
    run(|| {
        let answer = in_the_west_alone("HDEL k mug", |cluster, owner| {
            cluster.wipe(owner)?;
            cluster.restart(owner)
        })?;
        assert!(answer.starts_with(':'), "the removal was refused: {answer}");
        Ok(())
    });
}

/// No store can do this. The client has given up, but its connection is still open.
#[test]
#[should_panic = "a late DEL removed a later add"]
fn a_del_that_its_client_has_silently_given_up_does_not_run() {
    run(|| {
        let mut cluster = three_nodes()?;
        let mut redis = redis(&cluster)?;
        redis.call("PING")?;
        // A read just after a pause may be degraded and miss the add, so one try is not certain.
        for key in 0..10 {
            cluster.pause(NODE)?;
            redis.send(format!("DEL {key}\r\n").as_bytes())?;
            cluster
                .client(WEST)
                .add(&key.to_string(), "mug", 1)?
                .json()?;
            cluster.resume(NODE)?;
            assert_ne!(
                redis.receive()?.to_string(),
                ":1",
                "a late DEL removed a later add"
            );
        }
        Ok(())
    });
}

/// No store can do this. The client has lost the first answer, and sends the same bytes on a new connection.
#[test]
#[should_panic = "the resend added again"]
fn a_redis_clients_own_resend_of_hincrby_counts_once() {
    run(|| {
        let cluster = one_node(&[])?;
        redis(&cluster)?.call("HINCRBY k mug 1")?;
        assert_ne!(
            redis(&cluster)?.say("HINCRBY k mug 1")?,
            ":2",
            "the resend added again"
        );
        Ok(())
    });
}

/// The first answer is the one that reaches the shop. No store can know that.
#[test]
#[should_panic = "a sold line is back"]
fn a_checkout_stands_although_its_repeat_beyond_a_split_gets_nothing() {
    run(|| {
        let mut cluster = cluster_of(2)?;
        cluster.cut_off(&cluster.names_in("west"))?;
        cluster.client(WEST).add("ada", "pen", 1)?.json()?;
        let take = |cluster: &Cluster, node| {
            let (order, body) = ([("Idempotency-Key", "order")], serde_json::json!({}));
            (cluster
                .client(node)
                .send_json("POST", "/v1/carts/ada/take", &order, &body)?)
            .json()
        };
        ensure!(take(&cluster, WEST)?["items"]["pen"] == 1);
        ensure!(take(&cluster, NODE)?["items"]["pen"].is_null());
        cluster.heal()?;
        cluster.settle()?;
        let has_returned = cluster.wait_for("the pen to return", |cluster| {
            ensure!(cluster.client(NODE).cart("ada")?.json()?["items"]["pen"] == 1);
            Ok(())
        });
        assert!(has_returned.is_err(), "a sold line is back");
        Ok(())
    });
}

/// A client that has fetched a new map sends a key's next command to its new node, while the old one has yet to read the last.
#[test]
#[should_panic = "the pushes have swapped places"]
fn commands_that_are_not_awaited_keep_their_order_across_two_nodes() {
    run(|| {
        let mut cluster = three_nodes()?;
        let mut old = redis(&cluster)?;
        old.call("PING")?;
        let joiner = cluster.join("east")?;
        cluster.settle()?;
        let mut new = Redis::connect(cluster.node(&joiner).redis_addr)?;
        cluster.pause(NODE)?;
        old.send(b"RPUSH k 1\r\n")?;
        new.say("RPUSH k 2")?;
        cluster.resume(NODE)?;
        old.receive()?;
        let list = cluster.wait_for("both pushes to show", |_| {
            ensure!(new.say("LLEN k")? == ":2");
            new.call("LRANGE k 0 -1")
        })?;
        assert_eq!(list.to_string(), "[1 2]", "the pushes have swapped places");
        Ok(())
    });
}

#[test]
#[should_panic = "the repeat has deleted a later add"]
fn a_deadline_request_that_is_repeated_with_no_idempotency_key_deletes_no_later_add() {
    run(|| {
        let cluster = one_node(&[])?;
        let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
        for item in ["mug", "pen"] {
            redis.call(&format!("HSET k {item} 1"))?;
            (http.send("PUT", "/v1/carts/k/deadline", &[], br#"{"seconds": 0}"#)?).json()?;
        }
        assert_eq!(
            redis.say("HGET k pen")?,
            "1",
            "the repeat has deleted a later add"
        );
        Ok(())
    });
}
