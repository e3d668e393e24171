//! A command in a pipeline waits for earlier ones on its own keys, and for no others.

use std::io::Write;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};

use crate::resp::Redis;
use crate::{BINARY, NODE, redis, three_nodes};

#[test]
fn a_command_does_not_wait_for_the_reply_to_another_keys() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    cluster.cut_off(&cluster.names_in("east"))?;
    let mut redis = redis(&cluster)?;
    redis.call("HINCRBY first mug 1")?;
    // The scan waits ten seconds for the other data centers, and every reply waits behind its error.
    redis.send(b"SCAN 0\r\nHINCRBY a mug 1\r\nEXPIRE a 1000\r\nHINCRBY b mug 1\r\nDEL b c\r\nHINCRBY b pen 1\r\n")?;
    cluster.wait_for("the last commands to run", |cluster| {
        let cart = |key| cluster.client(NODE).cart(key)?.json();
        ensure!(cart("a")?["expires_at"].is_number() && cart("b")?["items"]["pen"] == 1);
        Ok(())
    })?;
    redis.0.get_ref().set_nonblocking(true)?;
    assert!(redis.receive().is_err(), "they ran only after the scan");
    Ok(())
}

/// The pipeline has no memory to spare, and the node learns only from its first reads that the cart is large. One at a time, they
/// would take five minutes.
#[test]
fn reads_of_a_large_cart_overlap_in_a_deep_pipeline() -> Result<()> {
    const READS: usize = 3000;
    let mut cluster = three_nodes()?;
    let mut redis = redis(&cluster)?;
    for (key, hundreds) in [("middling", 0..6), ("large", 0..40)] {
        let lines = |hundred| (0..100).map(move |it| format!(" item-{hundred:05}-{it:05} 1"));
        let fill = |it| format!("HSET {key}{}", String::from_iter(lines(it)));
        let mut west = Redis::connect(cluster.node("west-1").redis_addr)?;
        west.pipeline(&Vec::from_iter(hundreds.map(fill)))?;
    }
    cluster.slow_down(&[NODE], Duration::from_millis(50))?;
    for key in ["middling", "large"] {
        let (began, mut sender) = (Instant::now(), redis.0.get_ref().try_clone()?);
        let reads = format!("HGET {key} item-00000-00000\r\n").repeat(READS);
        thread::spawn(move || sender.write_all(reads.as_bytes()));
        for done in 0..READS {
            assert_eq!(redis.receive()?.to_string(), "1");
            ensure!(
                began.elapsed() < Duration::from_secs(60),
                "only {done} of {key}"
            );
        }
    }
    Ok(())
}

mod known_issues {
    use super::*;

    /// Each batch makes one write, and begins only when the one before is saved. The last reply waits for them all.
    #[test]
    #[should_panic = "the last reply has waited for"]
    fn a_hot_carts_pipeline_holds_up_its_connection_for_at_most_two_writes() {
        crate::known_issues::run(|| {
            let cluster = crate::one_node(&[])?;
            let writes = || cluster.client(NODE).metric("cartwheel_writes_total", &[]);
            let batches = |adds: usize| -> Result<f64> {
                let (before, mut redis) = (writes()?, redis(&cluster)?);
                redis.send(("HINCRBY hot mug 1\r\n".repeat(adds) + "HLEN other\r\n").as_bytes())?;
                (0..adds).try_for_each(|_| redis.receive().map(drop))?;
                ensure!(redis.receive()?.to_string() == ":0");
                Ok(writes()? - before)
            };
            assert_eq!(batches(20)?, 1.0);
            let batches = batches(5000)?;
            assert!(
                batches <= 2.0,
                "the last reply has waited for {batches} writes"
            );
            Ok(())
        });
    }
}
