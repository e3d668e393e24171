//! Machines that each run several nodes, through `cartwheel machine`.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::process::{Child, Command};

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, Cluster, wait_for};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::{BINARY, Run, expect_in, spec};

/// A running `cartwheel machine`. Its nodes stop by themselves when it is killed.
pub struct Machine(pub Child);

impl Drop for Machine {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn pid(id: u32) -> Pid {
    Pid::from_raw(id as i32)
}

impl Machine {
    /// The ids of its nodes' processes.
    pub fn nodes(&self) -> Result<Vec<u32>> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.0.id()))?.flatten();
        let lists: Vec<_> = threads
            .flat_map(|thread| fs::read_to_string(thread.path().join("children")))
            .collect();
        Ok(lists
            .join(" ")
            .split_whitespace()
            .flat_map(str::parse)
            .collect())
    }

    fn lose_power(self) -> Result<()> {
        kill(pid(self.0.id()), Signal::SIGSTOP)?;
        self.nodes()?
            .into_iter()
            .try_for_each(|node| Ok(kill(pid(node), Signal::SIGKILL)?))
    }
}

/// Each of the plan's nodes stands for a machine, and lends it its name, IP address and folder.
pub fn start(plan: &Cluster, name: &str, nodes: u16) -> Result<Machine> {
    let (machine, mut command) = (plan.node(name), Command::new(BINARY));
    let ip = machine.http_addr.ip();
    command.args([
        "machine",
        "--nodes",
        &nodes.to_string(),
        "--name",
        name,
        "--dc",
        &machine.dc,
        "--allow-faults",
    ]);
    command.args([
        format!("--peer-addr={ip}:9080"),
        format!("--http-addr={ip}:8080"),
    ]);
    command.args(
        ["east-2", "central-1", "west-1"]
            .map(|seed| format!("--seed={}:9080", plan.node(seed).http_addr.ip())),
    );
    command
        .arg("--cluster")
        .arg(plan.cluster_file())
        .arg("--data-dir")
        .arg(&machine.data_dir);
    Ok(Machine(
        command
            .stderr(
                File::options()
                    .create(true)
                    .append(true)
                    .open(&machine.log)?,
            )
            .spawn()?,
    ))
}

#[test]
fn a_machine_can_lose_its_disk_while_its_data_center_is_cut_off() -> Result<()> {
    let (plan, patience) = (Cluster::plan(spec(2))?, spec(2).patience);
    let address = |machine: &str, index: u16| {
        SocketAddr::new(plan.node(machine).http_addr.ip(), 8080 + index)
    };
    let doomed = start(&plan, "east-1", 3)?;
    let _others = [
        start(&plan, "east-2", 3)?,
        start(&plan, "central-1", 1)?,
        start(&plan, "west-1", 1)?,
    ];
    let status = || {
        Command::new(BINARY)
            .args(["status", "--addr", &address("east-2", 0).to_string()])
            .text()
    };
    let settle = || {
        wait_for("eight settled nodes", patience, || {
            let status = status()?;
            ensure!(status.matches(" settled ").count() == 8, "{status}");
            Ok(())
        })
    };
    let shape = |machine: &str, links: Value| {
        (0..3).try_for_each(|index| {
            let mut client = Client::new(address(machine, index));
            client
                .send_json("PUT", "/v1/admin/links", &[], &json!({"links": links}))?
                .json()
                .map(drop)
        })
    };
    settle()?;

    for machine in ["east-1", "east-2"] {
        shape(
            machine,
            json!([{"to": "central", "cut": true}, {"to": "west", "cut": true}]),
        )?;
    }
    // Through the machine that will be lost, whose nodes would be each other's nearest fallbacks.
    std::thread::scope(|scope| {
        let shop = |index: u16| {
            let mut client = Client::new(address("east-1", index));
            (0..100).try_for_each(|cart| {
                client
                    .add(&format!("{index}-{cart}"), "mug", 1)?
                    .json()
                    .map(drop)
            })
        };
        let shoppers = [0, 1, 2].map(|index| scope.spawn(move || shop(index)));
        shoppers
            .into_iter()
            .try_for_each(|shopper| shopper.join().expect("a shopper panicked"))
    })?;
    doomed.lose_power()?;
    fs::remove_dir_all(&plan.node("east-1").data_dir)?;
    shape("east-2", json!([]))?;
    expect_in(&status()?, "Unreachable machines: east-1.");

    let _replacement = start(&plan, "east-1", 3)?;
    settle()?;
    let mut client = Client::new(address("west-1", 0));
    for key in (0..3).flat_map(|index| (0..100).map(move |cart| format!("{index}-{cart}"))) {
        assert_eq!(
            client.cart(&format!("{key}?strict=true"))?.json()?["items"],
            json!({"mug": 1}),
            "{key}"
        );
    }
    Ok(())
}

/// They share the wrong cluster file, so they do reach each other.
#[test]
fn the_nodes_of_a_machine_that_its_peers_reject_are_not_ready_on_old_disks_or_empty_ones()
-> Result<()> {
    let (plan, patience) = (Cluster::plan(spec(2))?, spec(2).patience);
    let address =
        |machine: &str, port: u16| SocketAddr::new(plan.node(machine).http_addr.ip(), port);
    let readiness = |machine: &str, port| {
        Ok::<_, anyhow::Error>(
            Client::new(address(machine, port))
                .get("/health/ready")?
                .status,
        )
    };
    let status = || {
        Command::new(BINARY)
            .args(["status", "--addr", &address("west-1", 8080).to_string()])
            .output()
    };
    let _others = [start(&plan, "east-2", 1)?, start(&plan, "central-1", 1)?];
    let mut west = start(&plan, "west-1", 2)?;
    wait_for("four settled nodes", patience, || {
        ensure!(
            String::from_utf8(status()?.stdout)?
                .matches(" settled ")
                .count()
                == 4
        );
        Ok(())
    })?;
    let mut file = cartwheel_runtime::ClusterFile::load(&plan.cluster_file())?;
    file.secret = cartwheel_runtime::Secret::generate();
    file.replace(&plan.cluster_file())?;

    for is_wiped in [false, true] {
        kill(pid(west.0.id()), Signal::SIGTERM)?;
        west.0.wait()?;
        if is_wiped {
            fs::remove_dir_all(&plan.node("west-1").data_dir)?;
        }
        west = start(&plan, "west-1", 2)?;
        wait_for("both nodes to notice", patience, || {
            ensure!([readiness("west-1", 8080)?, readiness("west-1", 8081)?] == [503, 503]);
            ensure!(
                String::from_utf8(status()?.stdout)?.contains("Not ready (west-1-1, west-1-2)")
            );
            Ok(())
        })?;
        assert_eq!(readiness("east-2", 8080)?, 200);
    }
    Ok(())
}

#[test]
fn removing_a_machines_name_is_refused_with_the_names_of_its_nodes() -> Result<()> {
    let plan = Cluster::plan(spec(2))?;
    let _machines = [
        start(&plan, "east-2", 2)?,
        start(&plan, "central-1", 1)?,
        start(&plan, "west-1", 1)?,
    ];
    let address = SocketAddr::new(plan.node("west-1").http_addr.ip(), 8080);
    let mut client = Client::new(address);
    wait_for("four members", spec(2).patience, || {
        ensure!(client.status()?["members"][3].is_object());
        Ok(())
    })?;
    let words = ["remove", "east-2", "--yes", "--addr", &address.to_string()];
    let output = Command::new(BINARY).args(words).output()?;
    assert!(!output.status.success());
    expect_in(
        &String::from_utf8(output.stderr)?,
        "remove each of its nodes: east-2-1, east-2-2",
    );
    let answer = client.send("POST", "/v1/admin/members/east-2/remove", &[], b"")?;
    assert_eq!(answer.status, 409);
    Ok(())
}

#[test]
fn new_nodes_that_their_seeds_reject_confirm_no_write() -> Result<()> {
    let (plan, patience) = (Cluster::plan(spec(2))?, spec(2).patience);
    let first_answer = |machine: &str, method, path| {
        let address = SocketAddr::new(plan.node(machine).http_addr.ip(), 8080);
        wait_for("an answer", patience, || {
            Ok((Client::new(address).send_json(method, path, &[], &json!({})))?.status)
        })
    };
    let _seed = start(&plan, "east-2", 2)?;
    assert!(first_answer("east-2", "PUT", "/v1/objects/k")? < 300);
    let file = cartwheel_runtime::ClusterFile::load(&plan.cluster_file())?;
    file.into_restored("other").replace(&plan.cluster_file())?;
    let _west = start(&plan, "west-1", 2)?;
    assert_eq!(first_answer("west-1", "PUT", "/v1/objects/k")?, 504);
    Ok(())
}

#[test]
fn a_machine_passes_over_no_restored_folder_and_its_further_nodes_join_that_cluster() -> Result<()>
{
    let (plan, patience) = (Cluster::plan(spec(2))?, spec(2).patience);
    let (east, folder) = (plan.node("east-2"), &plan.node("east-2").data_dir);
    let run_until_up = |nodes: u16| {
        let mut machine = start(&plan, "east-2", nodes)?;
        let last = SocketAddr::new(east.http_addr.ip(), 8079 + nodes);
        wait_for("a node", patience, || {
            Ok(Client::new(last).get("/health/ready")?)
        })?;
        kill(pid(machine.0.id()), Signal::SIGTERM)?;
        anyhow::Ok(machine.0.wait()?)
    };
    run_until_up(1)?;
    let (own, misnamed) = (folder.join("east-2-1"), folder.join("node-1"));
    cartwheel_storage::mark_restored(&own, "monday")?;

    fs::rename(&own, &misnamed)?;
    let mut machine = start(&plan, "east-2", 1)?;
    wait_for("it to stop, or to start a node", patience, || {
        ensure!(machine.0.try_wait()?.is_some() || own.exists());
        Ok(())
    })?;
    expect_in(
        &fs::read_to_string(&east.log)?,
        "name each folder after its node",
    );

    fs::rename(&misnamed, &own)?;
    run_until_up(2)?;
    let further = cartwheel_storage::restored_as(&folder.join("east-2-2"));
    assert_eq!(further.as_deref(), Some("monday"));
    Ok(())
}

#[test]
fn new_nodes_whose_only_seed_is_paused_save_writes() -> Result<()> {
    let (plan, patience) = (Cluster::plan(spec(2))?, spec(2).patience);
    let first_answer = |machine: &str| {
        let address = SocketAddr::new(plan.node(machine).http_addr.ip(), 8080);
        let put = || Client::new(address).send_json("PUT", "/v1/objects/k", &[], &json!({}));
        wait_for("an answer", patience, || Ok(put()?.status))
    };
    let seed = start(&plan, "east-2", 2)?;
    first_answer("east-2")?;
    (seed.nodes()?.into_iter()).try_for_each(|it| kill(pid(it), Signal::SIGSTOP))?;
    let answer = start(&plan, "west-1", 2).and_then(|_west| first_answer("west-1"));
    seed.lose_power()?;
    assert_eq!(answer?, 200);
    Ok(())
}
