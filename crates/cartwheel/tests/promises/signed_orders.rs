//! A leave or a removal needs the admission key's signature.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Cluster, Recorder, Workload};

use crate::identity::expect_to_stay_out;
use crate::revocation::{forge_removals, hide_admission_key, run};
use crate::{expect_promises_kept, spec};

fn expect_refusal(cluster: &Cluster, words: &str, complaint: &str) {
    let said = run(cluster, words).unwrap_err().to_string();
    assert!(said.contains(complaint), "{said}");
}

#[test]
fn nodes_that_lack_the_key_follow_only_signed_orders_under_load() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    hide_admission_key(&cluster)?;
    let members = cluster.names();
    cluster.kill_all(&members)?;
    cluster.restart_all(&members)?;
    cluster.settle()?;
    let recorder = Recorder::start(cluster.targets(), Workload::default());

    fs::write(cluster.dir().join("other"), "A".repeat(43) + "=")?;
    for verb in ["leave", "remove"] {
        let words = format!("{verb} central-1 --yes");
        expect_refusal(&cluster, &words, "CARTWHEEL_ADMISSION_KEY (403)");
        expect_refusal(
            &cluster,
            &(words + " --admission-key other"),
            "not signed by this cluster's",
        );
    }
    cluster.note_dismissal("east-2");
    run(&cluster, "leave east-2 --yes --admission-key hidden")?;
    assert_eq!(cluster.expect_departure("east-2")?.code(), Some(0));
    cluster.note_removal("west-2");
    run(&cluster, "remove west-2 --yes --admission-key hidden")?;
    assert_eq!(cluster.expect_removal("west-2")?.code(), Some(3));
    expect_promises_kept(&mut cluster, recorder).map(drop)
}

/// The member is running and informed, and has not heard that the two have been stolen.
#[test]
fn refusals_without_a_genuine_order_stop_no_member() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let stolen = ["west-1", "west-2"];
    let thieves = stolen.map(|name| (cluster.command(name), cluster.client(name)));
    cluster.kill_all(&stolen)?;
    stolen
        .into_iter()
        .for_each(|name| cluster.note_removal(name));
    let mut running = Vec::new();
    for (command, client) in thieves {
        forge_removals(&mut cluster, &command, client)?;
        running.push(cluster.run_beside(&command)?);
    }
    cluster.wait_for("both to refuse the member", |cluster| {
        let log = fs::read_to_string(&cluster.node("east-1").log)?;
        ensure!(
            log.matches("a peer says that this node's credential is revoked")
                .count()
                == 2
        );
        Ok(())
    })?;
    stolen
        .into_iter()
        .try_for_each(|name| cluster.remove(name))?;
    cluster.settle()
}

/// The removal is then as unsigned as one from an earlier version. Every disk that had it is wiped, one after another.
#[test]
fn a_removal_stays_in_force_when_the_admission_key_is_replaced() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let command = cluster.command("west-1");
    cluster.kill("west-1")?;
    cluster.remove("west-1")?;
    cluster.settle()?;
    cluster.client("east-1").add("ada", "mug", 1)?.json()?;
    let members = cluster.names();
    cluster.kill_all(&members)?;
    hide_admission_key(&cluster)?;
    run(&cluster, "secret admission cluster.toml")?;
    cluster.restart_all(&members)?;
    for name in &members {
        cluster.settle()?;
        cluster.kill(name)?;
        cluster.wipe(name)?;
        cluster.restart(name)?;
    }
    cluster.settle()?;

    run(
        &cluster,
        "admit --cluster cluster.toml --name west-1 --dc west new.toml",
    )?;
    hide_admission_key(&cluster)?;
    let credential = format!("--credential={}", cluster.dir().join("new.toml").display());
    expect_to_stay_out(
        &[command, vec![credential]].concat(),
        "which revoked its credential",
    )
}

/// Most of the members that it knew have gone since, so only its seeds can tell it. Whatever it saves meanwhile is lost.
#[test]
fn a_node_that_missed_its_unsigned_removal_stops_although_few_of_its_members_remain() -> Result<()>
{
    let mut cluster = Cluster::start(spec(2))?;
    let (command, gone) = (cluster.command("west-2"), ["west-2", "east-2", "central-2"]);
    cluster.kill_all(&gone)?;
    gone.into_iter().try_for_each(|name| cluster.remove(name))?;
    cluster.settle()?;
    // The removals are on each disk by the time that this is.
    cluster.client("east-1").add("ada?w=3", "mug", 1)?.json()?;
    cluster.kill_all(&cluster.names())?;
    hide_admission_key(&cluster)?;
    run(&cluster, "secret admission cluster.toml")?;
    cluster.restart_all(&["east-1", "central-1"])?;
    run(
        &cluster,
        "admit --cluster cluster.toml --name west-2 --dc west new.toml",
    )?;
    hide_admission_key(&cluster)?;
    let credential = format!("--credential={}", cluster.dir().join("new.toml").display());
    expect_to_stay_out(
        &[command, vec![credential]].concat(),
        "which revoked its credential",
    )
}

/// East-2 missed a removal from before the key, and is told too early that every order is signed.
#[test]
fn a_revocation_is_not_reported_as_done_while_a_node_in_reach_has_another_list() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    cluster.kill("east-2")?;
    run(&cluster, "remove stolen-1 --yes")?;
    let informed = cluster.names_except(&["east-2"]);
    // The removal is on some disks by the time that this is.
    cluster.client("east-1").add("ada?w=3", "mug", 1)?.json()?;
    cluster.kill_all(&informed)?;
    hide_admission_key(&cluster)?;
    run(&cluster, "secret admission cluster.toml")?;
    let text = fs::read_to_string(cluster.cluster_file())?;
    fs::write(
        cluster.cluster_file(),
        text + "every_order_is_signed = true\n",
    )?;
    cluster.restart_all(&cluster.names())?;
    cluster.wait_for("east-2 to be in reach", |cluster| {
        let overview = cluster
            .client("east-1")
            .send("GET", "/v1/admin/overview", &[], b"")?;
        ensure!(overview.json()?["rings_agree"] == false);
        Ok(())
    })?;

    let addr = cluster.node("east-1").http_addr.to_string();
    let mut command = Command::new(env!("CARGO_BIN_EXE_cartwheel"))
        .args(["remove", "stolen-2", "--yes", "--addr", &addr])
        .stderr(Stdio::piped())
        .spawn()?;
    let mut lines = BufReader::new(command.stderr.take().unwrap()).lines();
    let is_waiting = lines.any(|line| line.is_ok_and(|it| it.contains("spreading the news")));
    assert!(
        is_waiting && command.try_wait()?.is_none(),
        "it did not wait for east-2"
    );

    run(&cluster, "remove stolen-1 --yes")?;
    let status = cluster.wait_for("the lists to agree", |_| {
        command.try_wait()?.context("it still waits")
    })?;
    assert!(status.success());
    cluster.settle()
}
