//! Removing a node revokes its credential, and only an operator can readmit it.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use cartwheel_harness::{Cluster, Recorder, Workload};
use serde_json::json;

use crate::identity::expect_to_stay_out;
use crate::{each_cart, expect_on_all_owners, expect_promises_kept, spec};

const REVOKED: &str = "which revoked its credential";

fn run(cluster: &Cluster, words: &str) -> Result<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cartwheel"));
    command.current_dir(cluster.dir()).env(
        "CARTWHEEL_ADDR",
        cluster.node("east-1").http_addr.to_string(),
    );
    let output = command.args(words.split_whitespace()).output()?;
    ensure!(
        output.status.success(),
        "`{words}` failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8(output.stdout)?)
}

fn with_credential(mut command: Vec<String>, file: &Path) -> Vec<String> {
    command.push(format!("--credential={}", file.display()));
    command
}

/// Keeps a node's credential, and returns the command that starts the node with it on an empty disk.
fn steal(cluster: &mut Cluster, name: &str) -> Result<Vec<String>> {
    let stolen = cluster.dir().join("stolen.toml");
    fs::copy(cluster.node(name).data_dir.join("credential.toml"), &stolen)?;
    cluster.wipe(name)?;
    Ok(with_credential(cluster.command(name), &stolen))
}

/// On an empty disk a node would join again with its first ping, so `settle` shows that none was delivered.
#[test]
fn a_removed_machine_cannot_join_again_with_its_credential() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    cluster.kill("west-2")?;
    cluster.remove("west-2")?;
    cluster.settle()?;
    let thief = steal(&mut cluster, "west-2")?;
    expect_to_stay_out(&thief, REVOKED)?;
    cluster.settle()?;

    let members = cluster.names();
    cluster.kill_all(&members)?;
    cluster.restart_all(&members)?;
    expect_to_stay_out(&thief, REVOKED)?;
    cluster.settle()?;

    // Nor does the old credential work again when the name has been readmitted with a new one.
    cluster.rejoin("west-2")?;
    cluster.settle()?;
    cluster.kill("west-2")?;
    expect_to_stay_out(&thief, REVOKED)?;
    cluster.restart("west-2")?;
    cluster.settle()
}

#[test]
fn a_removed_node_keeps_its_disk_and_hands_it_over_once_it_is_readmitted() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    cluster.cut_off(&["west-2"])?;
    cluster
        .client("west-2")
        .add("alone?w=1", "pen", 1)?
        .json()?;
    run(&cluster, "remove west-2 --yes")?;
    cluster.heal()?;
    assert_eq!(cluster.expect_departure("west-2")?.code(), Some(3));
    assert!(fs::read_to_string(&cluster.node("west-2").log)?.contains(REVOKED));
    cluster.settle()?;
    assert_eq!(
        cluster.client("east-1").cart("alone?r=3")?.json()?["items"],
        json!({})
    );

    run(
        &cluster,
        "admit --cluster cluster.toml --name west-2 --dc west west-2.toml",
    )?;
    let readmitted = with_credential(
        cluster.command("west-2"),
        &cluster.dir().join("west-2.toml"),
    );
    expect_to_stay_out(
        &readmitted,
        "has been removed from the cluster, and stays out",
    )?;
    expect_on_all_owners(
        &mut cluster,
        each_cart(["alone".to_owned()], json!({"pen": 1})),
    )
}

#[test]
fn removing_a_node_that_has_left_revokes_its_credential() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let kept = cluster.dir().join("west-2.toml");
    run(
        &cluster,
        "admit --cluster cluster.toml --name west-2 --dc west west-2.toml",
    )?;
    cluster.leave("west-2")?;
    cluster.settle()?;
    assert!(run(&cluster, "remove west-2 --yes")?.contains("revoked"));
    run(&cluster, "status --wait")?;
    cluster.wipe("west-2")?;
    expect_to_stay_out(&with_credential(cluster.command("west-2"), &kept), REVOKED)?;
    cluster.settle()
}

/// The harness gives the order to the node itself, which must pass it on before its peers shut it out.
#[test]
fn a_running_node_is_removed_under_load_and_joins_again() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let recorder = Recorder::start(cluster.targets(), Workload::default());
    let shop = |cluster: &mut Cluster| {
        let wanted = recorder.progress().saved_writes + 200;
        cluster.wait_for("more writes", |_| {
            ensure!(recorder.progress().saved_writes > wanted);
            Ok(())
        })
    };
    shop(&mut cluster)?;
    cluster.remove("west-2")?;
    assert_eq!(cluster.expect_departure("west-2")?.code(), Some(3));
    cluster.settle()?;
    shop(&mut cluster)?;
    cluster.rejoin("west-2")?;
    cluster.settle()?;
    shop(&mut cluster)?;
    expect_promises_kept(&mut cluster, recorder).map(drop)
}
