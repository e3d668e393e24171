//! Removing a node revokes its credential, and only an operator can readmit it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Client, Cluster, Recorder, Workload};
use cartwheel_runtime::{ClusterFile, clock, create_credential_file};
use serde_json::json;

use crate::identity::expect_to_stay_out;
use crate::{each_cart, expect_on_all_owners, expect_promises_kept, spec};

const REVOKED: &str = "which revoked its credential";

pub fn run(cluster: &Cluster, words: &str) -> Result<String> {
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

/// As in production, no node has the admission key. Returns where it now is.
pub fn hide_admission_key(cluster: &Cluster) -> Result<PathBuf> {
    let is_key = |path: &PathBuf| path.extension().is_some_and(|it| it == "key");
    let mut files = fs::read_dir(cluster.dir())?.flatten().map(|it| it.path());
    let key = files.find(is_key).context("no admission key")?;
    let hidden = cluster.dir().join("hidden");
    fs::rename(key, &hidden)?;
    Ok(hidden)
}

/// The clock that dates the credentials is a day ahead of the nodes'.
#[test]
fn a_removal_revokes_an_unused_credential_whatever_its_date_and_only_its_number_readmits()
-> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let key = hide_admission_key(&cluster)?;
    let file = ClusterFile::load(&cluster.cluster_file())?;
    let tomorrow = clock::timestamp().0 + 86_400_000;
    cluster.kill("west-2")?;
    cluster.wipe("west-2")?;
    let command = cluster.command("west-2");
    // One name is a member, and the other has never joined.
    for name in ["west-2", "spare"] {
        let path = cluster.dir().join(format!("{name}.toml"));
        create_credential_file(&path, &file.admit(&key, name, "west", tomorrow)?)?;
        if name == "west-2" {
            cluster.remove(name)?;
        } else {
            run(&cluster, "remove spare --yes")?;
        }
        cluster.settle()?;
        let renamed = command.iter().map(|word| word.replace("west-2", name));
        expect_to_stay_out(&with_credential(renamed.collect(), &path), REVOKED)?;
    }

    let path = "/v1/admin/members/west-2/remove";
    let removal = &cluster
        .client("east-1")
        .send("POST", path, &[], b"")?
        .json()?["removal"];
    let admit = "admit --cluster cluster.toml --admission-key hidden --name west-2 --dc west";
    run(
        &cluster,
        &format!("{admit} --after-removal {removal} again.toml"),
    )?;
    cluster.wipe("west-2")?;
    let _node = cluster.run_beside(&with_credential(command, &cluster.dir().join("again.toml")))?;
    cluster.wait_for("the name to join again", |cluster| {
        let status = cluster.client("east-1").status()?;
        ensure!(status["members"].to_string().contains("west-2"));
        Ok(())
    })
}

/// Leaves a removal of every member on the disk of the node that `command` starts. A key of the thief's own has signed them.
pub fn forge_removals(cluster: &mut Cluster, command: &[String], mut client: Client) -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (mut file, path) = (
        ClusterFile::load(&cluster.cluster_file())?,
        dir.path().join("cluster.toml"),
    );
    let key = file.create_admission_key(&path)?;
    file.create(&path)?;
    let name = command.iter().find_map(|word| word.strip_prefix("--name="));
    let credential = dir.path().join("credential.toml");
    create_credential_file(
        &credential,
        &file.admit(&key, name.context("no name")?, "west", 0)?,
    )?;
    let mut command = with_credential(command.to_vec(), &credential);
    command.push(format!("--cluster={}", path.display()));
    let _forger = cluster.run_beside(&command)?;
    for name in cluster.names() {
        let path = format!("/v1/admin/members/{name}/remove");
        cluster.wait_for(&path, |_| client.send("POST", &path, &[], b"")?.json())?;
    }
    // The orders are on its disk by the time that this is.
    client.add("junk?w=1", "pen", 1)?.json().map(drop)
}

/// The thief's node has removed the member in its own list, so it refuses the member's credential.
#[test]
fn a_removed_machine_cannot_stop_a_member_that_was_down() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let (thief, thiefs_client) = (cluster.command("west-2"), cluster.client("west-2"));
    cluster.kill_all(&["east-2", "west-2"])?;
    cluster.remove("west-2")?;
    let informed = cluster.names_except(&["east-2"]);
    cluster.wait_for("the removal to spread", |cluster| {
        informed.iter().try_for_each(|name| {
            let status = cluster.client(name).status()?;
            ensure!(!status["members"].to_string().contains("west-2"));
            Ok(())
        })
    })?;
    informed.iter().try_for_each(|name| cluster.pause(name))?;

    forge_removals(&mut cluster, &thief, thiefs_client)?;
    let _thief = cluster.run_beside(&thief)?;
    cluster.restart("east-2")?;
    cluster.wait_for("the thief to refuse the member", |cluster| {
        let log = fs::read_to_string(&cluster.node("east-2").log)?;
        ensure!(log.contains("a peer says that this node's credential is revoked"));
        Ok(())
    })?;
    informed.iter().try_for_each(|name| cluster.resume(name))?;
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
