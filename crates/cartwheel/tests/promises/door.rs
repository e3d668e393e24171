//! When a node lets its clients' requests in.

use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};

use crate::{keys, spec};

#[test]
fn a_starting_node_lets_no_client_in_until_a_dead_member_is_found_silent() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    cluster.kill_all(&["east-2", "west-2"])?;
    cluster.restart("east-2")?;
    let mut client = cluster.client("east-2");
    assert_eq!(client.metric("cartwheel_channel_silent_peers", &[])?, 1.0);
    Ok(())
}

#[test]
fn requests_beyond_the_limit_wait_at_the_door_however_long_the_others_take() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        node_args: vec!["--max-in-flight=4".into()],
        ..spec(1)
    })?;
    // A write now takes two round trips of a second each.
    cluster.slow_down(&["east-1"], Duration::from_millis(500))?;
    let mut watcher = cluster.client("east-1");
    scope(|threads| {
        let adds = Vec::from_iter(keys(60).map(|key| {
            let mut client = cluster.client("east-1");
            threads.spawn(move || client.add(&key, "mug", 1)?.json())
        }));
        cluster.wait_for("requests at the door", |_| {
            ensure!(watcher.metric("cartwheel_requests_waiting", &[])? > 20.0);
            Ok(())
        })?;
        for _ in 0..15 {
            let inside = watcher.metric("cartwheel_requests_in_flight", &[])?;
            ensure!(inside <= 4.0, "{inside} requests were let in");
            sleep(Duration::from_millis(100));
        }
        cluster.heal()?;
        (adds.into_iter()).try_for_each(|add| add.join().unwrap().map(drop))
    })
}
