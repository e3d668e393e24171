//! A command in a pipeline waits for earlier ones on its own keys, and for no others.

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Spec};

use crate::{BINARY, NODE, redis};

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
