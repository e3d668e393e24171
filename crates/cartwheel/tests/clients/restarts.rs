//! A planned restart gives a stock client no cause to send an add twice.

use std::io::Write;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec, wait_for};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;

use crate::redirects::cluster_port;
use crate::redis::slots;
use crate::resp::Redis;
use crate::{BINARY, NODE, PATIENCE, assert_has, connect, redis, three_nodes};

/// Returns once the node has taken notice.
pub fn tell_to_stop(cluster: &Cluster) -> Result<()> {
    let node = cluster.node(NODE);
    kill(Pid::from_raw(node.process()?.id() as i32), Signal::SIGTERM)?;
    wait_for("its port to close", PATIENCE, || {
        ensure!(connect(node.redis_addr).is_err());
        Ok(())
    })
}

/// How soon the neighbour knows is left to the simulator's `a_neighbour_knows_of_closed_ports_from_the_first_word_to_the_last`.
#[test]
fn a_stopping_node_is_in_no_slot_map_once_its_port_has_closed() -> Result<()> {
    let cluster = Cluster::start(Spec::new(BINARY))?;
    let mut neighbour = Redis::connect(cluster.node("east-2").redis_addr)?;
    let address = cluster_port(&cluster, NODE).to_string();
    wait_for("a map that has the node", PATIENCE, || {
        ensure!(slots(&mut neighbour)?.contains(&address));
        Ok(())
    })?;
    // A request that never ends keeps the node running, and answering its peers.
    let mut request = connect(cluster.node(NODE).http_addr)?;
    request.write_all(b"POST /v1/carts/k HTTP/1.1\r\nHost: x\r\nContent-Type: application/json\r\nContent-Length: 9\r\n\r\n")?;
    let told = Instant::now();
    tell_to_stop(&cluster)?;
    assert!(
        told.elapsed() >= Duration::from_millis(300),
        "it gave its neighbours no time"
    );
    // The neighbour asks every member for this, and so has by then read what they had sent it.
    cluster.client("east-2").get("/v1/admin/overview")?.json()?;
    assert!(!slots(&mut neighbour)?.contains(&address));
    Ok(())
}

/// If the connection closes before the last reply, go-redis and redis-py send the whole pipeline again.
#[test]
fn a_node_that_stops_answers_the_whole_of_a_pipeline_that_it_has_begun() -> Result<()> {
    // Each waits for the one before, so the second pipeline takes longer than a stopping node serves.
    for pairs in [1000, 100_000] {
        let cluster = three_nodes()?;
        let mut redis = redis(&cluster)?;
        let mut socket = redis.0.get_ref().try_clone()?;
        let pipeline = "HINCRBY cart mug 1\r\nHLEN cart\r\n".repeat(pairs);
        let sender = thread::spawn(move || socket.write_all(pipeline.as_bytes()));
        let mut replies = vec![redis.receive()?.to_string()];
        tell_to_stop(&cluster)?;
        replies.extend(std::iter::from_fn(|| {
            Some(redis.receive().ok()?.to_string())
        }));
        assert_eq!(replies.len(), 2 * pairs);
        sender.join().unwrap()?;

        let run = replies
            .iter()
            .take_while(|reply| reply.starts_with(':'))
            .count();
        replies[run..]
            .iter()
            .for_each(|reply| assert_has(reply, "-UNAVAILABLE this node is stopping"));
        let cart = cluster.client("west-1").cart("cart")?.json()?;
        assert_eq!(cart["items"], json!({"mug": run.div_ceil(2)}));
    }
    Ok(())
}

/// Each waits a round trip for the one before, so those that the node has taken would outlast it.
#[test]
fn a_node_that_stops_answers_the_commands_that_still_wait_for_their_turns() -> Result<()> {
    const ROUNDS: usize = 200;
    let mut cluster = three_nodes()?;
    cluster.slow_down(&[NODE], Duration::from_millis(50))?;
    let mut redis = redis(&cluster)?;
    let round = [
        "HINCRBY cart mug 1\r\n",
        "HLEN cart\r\n",
        "HSET list mug 1\r\n",
        "DEL guest\r\n",
        "SET session ada\r\n",
        "MGET session\r\n",
    ];
    redis.send(round.concat().repeat(ROUNDS).as_bytes())?;
    let mut replies = vec![redis.receive()?.to_string()];
    tell_to_stop(&cluster)?;
    while let Ok(reply) = redis.receive() {
        replies.push(reply.to_string());
    }
    assert_eq!(replies.len(), ROUNDS * round.len());
    for error in replies.iter().filter(|reply| reply.starts_with('-')) {
        assert_has(error, "-UNAVAILABLE this node is stopping, and did not run");
    }

    let adds = replies.iter().step_by(round.len());
    let saved = adds.filter(|reply| !reply.starts_with('-')).count();
    let cart = cluster.client("west-1").cart("cart")?.json()?;
    assert_eq!(cart["items"], json!({"mug": saved}));
    Ok(())
}

/// They are on different keys, and so wait for no turn. But only a few at a time have the memory for what they show.
#[test]
fn a_node_that_stops_answers_the_transactions_that_still_wait_for_memory() -> Result<()> {
    const MOVES: usize = 150;
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 1,
        node_args: vec!["--client-buffer-mib=32".into()],
        ..Spec::new(BINARY)
    })?;
    cluster.slow_down(&[NODE], Duration::from_millis(100))?;
    let each = |client: usize, text: &str| {
        Vec::from_iter((0..MOVES).map(|it| text.replace("KEY", &format!("{{{client}-{it}}}"))))
    };
    let moves = "MULTI\r\nHINCRBY KEYto mug 1\r\nHGETALL KEYfrom\r\nHGETALL KEYto\r\nEXEC\r\n";
    let mut clients = Vec::new();
    for number in 0..4 {
        let mut client = redis(&cluster)?;
        client.call("PING")?;
        client.send(each(number, moves).concat().as_bytes())?;
        clients.push(client);
    }
    tell_to_stop(&cluster)?;
    let mut west = Redis::connect(cluster.node("west-1").redis_addr)?;
    for (number, client) in clients.iter_mut().enumerate() {
        let replies = Vec::from_iter(std::iter::from_fn(|| client.receive().ok()));
        assert_eq!(replies.len(), 5 * MOVES);
        let mugs = west.pipeline(&each(number, "HEXISTS KEYto mug"))?;
        for (replies, mug) in replies.chunks(5).zip(mugs) {
            let has_run = mug.to_string() == ":1";
            let due = if has_run {
                "[:1 "
            } else {
                "-UNAVAILABLE this node is stopping"
            };
            assert_has(&replies[4], due);
        }
    }
    Ok(())
}

/// Each has the key for a round trip, and has already asked the node for it when time runs out.
#[test]
fn a_node_that_stops_answers_the_commands_that_are_in_line_for_a_busy_key() -> Result<()> {
    const EACH: usize = 5;
    let mut cluster = three_nodes()?;
    cluster.slow_down(&[NODE], Duration::from_millis(40))?;
    let mut clients = Vec::new();
    for number in 0..200 {
        let mut client = redis(&cluster)?;
        client.call("PING")?;
        let rotate = |it| {
            format!(
                "MULTI\r\nLPOP {{h}}\r\nRPUSH {{h}} x\r\nHINCRBY {{h}}{number}-{it} mug 1\r\nEXEC\r\n"
            )
        };
        client.send(String::from_iter((0..EACH).map(rotate)).as_bytes())?;
        clients.push(client);
    }
    tell_to_stop(&cluster)?;
    for mut client in clients {
        assert_eq!(
            std::iter::from_fn(|| client.receive().ok()).count(),
            5 * EACH
        );
    }
    Ok(())
}

#[test]
fn a_node_that_leaves_closes_a_connection_between_its_pipelines() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let mut redis = redis(&cluster)?;
    let client = thread::spawn(move || {
        let pipelines = std::iter::from_fn(|| redis.pipeline(&["HINCRBY cart mug 1"; 3000]).ok());
        pipelines
            .flatten()
            .filter(|reply| !reply.to_string().starts_with('-'))
            .count()
    });
    cluster.leave(NODE)?;
    cluster.settle()?;
    let saved = client.join().unwrap();
    let cart = cluster.client("west-1").cart("cart?r=3")?.json()?;
    assert_eq!(cart["items"], json!({"mug": saved}));
    Ok(())
}

/// It would hold their commands until it has, which takes longer than Jedis waits.
#[test]
fn a_node_at_a_new_address_lets_no_client_in_before_it_has_its_name() -> Result<()> {
    let mut cluster = three_nodes()?;
    for keeps_its_disk in [true, false] {
        ensure!(cluster.stop(NODE)?.success());
        if !keeps_its_disk {
            std::fs::remove_dir_all(&cluster.node(NODE).data_dir)?;
        }
        cluster.move_node(NODE);
        cluster.restart(NODE)?;
        assert_eq!(
            cluster
                .client(NODE)
                .metric("cartwheel_names_taken_total", &[])?,
            1.0
        );
        cluster.settle()?;
    }
    Ok(())
}

mod known_issues {
    use cartwheel_harness::Client;

    use super::*;
    use crate::known_issues::run;

    /// Each waits a round trip for the one before.
    #[test]
    #[should_panic = "the stopping node refused a command"]
    fn a_node_that_stops_runs_a_pipeline_of_any_length() {
        run(|| {
            let mut cluster = three_nodes()?;
            cluster.slow_down(&[NODE], Duration::from_millis(50))?;
            let mut redis = redis(&cluster)?;
            redis.send("HINCRBY cart mug 1\r\nMGET cart\r\n".repeat(200).as_bytes())?;
            redis.receive()?;
            tell_to_stop(&cluster)?;
            while let Ok(reply) = redis.receive() {
                assert!(
                    !reply.to_string().contains("is stopping"),
                    "the stopping node refused a command"
                );
            }
            Ok(())
        });
    }

    /// The node has opened its ports by the time that it learns of its old address.
    #[test]
    #[should_panic = "the write was held"]
    fn a_node_whose_seeds_answer_late_saves_a_write_while_it_takes_its_name() {
        run(|| {
            let (mut cluster, seeds) = (three_nodes()?, ["central-1", "west-1"]);
            cluster.kill(NODE)?;
            std::fs::remove_dir_all(&cluster.node(NODE).data_dir)?;
            cluster.move_node(NODE);
            seeds.iter().try_for_each(|seed| cluster.pause(seed))?;
            cluster.restart(NODE)?;
            let (mut redis, mut http) = (redis(&cluster)?, cluster.client(NODE));
            seeds.iter().try_for_each(|seed| cluster.resume(seed))?;

            let has_its_name = |http: &mut Client| -> Result<bool> {
                Ok(http.metric("cartwheel_names_taken_total", &[])? > 0.0)
            };
            cluster.wait_for("the node to hear of its old address", |_| {
                ensure!(http.get("/health/ready")?.status != 200 || has_its_name(&mut http)?);
                Ok(())
            })?;
            redis.call("HINCRBY cart mug 1")?;
            assert!(!has_its_name(&mut http)?, "the write was held");
            Ok(())
        });
    }
}
