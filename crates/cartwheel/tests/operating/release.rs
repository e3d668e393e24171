//! The package is built and installed, and its own unit and settings run a cluster of three machines.

use std::fs::{self, File};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Cluster, wait_for};
use nix::sys::signal::{Signal, kill};
use serde_json::{Value, json};

use crate::machine::{Machine, pid};
use crate::{BINARY, Run, expect_in, repository, spec};

const DATACENTERS: [&str; 3] = ["east", "central", "west"];

/// The package, installed under a scratch root. The test's binary is packed, so nothing is compiled again.
struct Installation {
    root: PathBuf,
    /// Of each data center's one machine.
    ips: [IpAddr; 3],
    token: String,
}

impl Installation {
    fn install(dir: &Path, ips: [IpAddr; 3]) -> Result<Self> {
        let (out, root) = (dir.join("release"), dir.join("root"));
        let listing = Command::new(repository().join("scripts/release"))
            .arg(BINARY)
            .env("OUT", &out)
            .text()?;
        let package = listing
            .lines()
            .find(|line| line.ends_with(".deb"))
            .context("no package")?;
        fs::create_dir_all(root.join("var/lib/dpkg"))?;
        let mut dpkg = Command::new("dpkg");
        dpkg.env("PATH", "/usr/sbin:/usr/bin:/sbin:/bin")
            .arg(format!("--root={}", root.display()));
        // The scratch root has no C library and no shell: those are this machine's.
        dpkg.args([
            "--force-not-root",
            "--force-depends",
            "--force-script-chrootless",
            "--log=/dev/null",
        ]);
        dpkg.args(["--install", package]).text()?;

        let installed = root.join("usr/bin/cartwheel");
        assert!(fs::read(&installed)? == fs::read(out.join("image/usr/bin/cartwheel"))?);
        let sections = Command::new("objdump").arg("-h").arg(installed).text()?;
        assert!(
            sections.contains(".text") && !sections.contains(".debug_line"),
            "{sections}"
        );
        Ok(Self {
            root,
            ips,
            token: String::new(),
        })
    }

    /// The installed binary with these words, in `/etc/cartwheel`, asking the machine in the east.
    fn cartwheel(&self, words: &str) -> Command {
        let mut command = Command::new(self.root.join("usr/bin/cartwheel"));
        command
            .args(words.split(' '))
            .current_dir(self.root.join("etc/cartwheel"))
            .stdin(Stdio::null());
        command.env("CARTWHEEL_ADDR", format!("{}:8080", self.ips[0]));
        command
            .env("CARTWHEEL_TLS_CA", "cert.pem")
            .env("CARTWHEEL_TOKEN", &self.token);
        command
    }

    /// What the runbook has an operator do.
    fn make_keys(&mut self) -> Result<()> {
        let etc = self.root.join("etc/cartwheel");
        self.cartwheel("init --datacenters east,central,west cluster.toml")
            .text()?;
        self.token = self
            .cartwheel("token --role admin tokens")
            .text()?
            .trim()
            .into();
        fs::create_dir(etc.join("credentials"))?;
        for dc in DATACENTERS {
            for name in [format!("{dc}-1-1"), format!("{dc}-1-2")] {
                self.cartwheel(&format!(
                    "admit --cluster cluster.toml --name {name} --dc {dc} credentials/{name}.toml"
                ))
                .text()?;
            }
        }
        let names = format!(
            "subjectAltName={}",
            self.ips.map(|ip| format!("IP:{ip}")).join(",")
        );
        let request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -keyout key.pem -out cert.pem \
            -addext basicConstraints=CA:FALSE -addext";
        Command::new("openssl")
            .current_dir(etc)
            .args(request.split(' '))
            .arg(names)
            .text()
            .map(drop)
    }

    /// Runs the unit's command on the packaged settings, changed only in names, addresses and the root of paths.
    fn start(&self, index: usize, nodes: u16) -> Result<Machine> {
        let (dc, root) = (DATACENTERS[index], self.root.display());
        let mut settings = fs::read_to_string(self.root.join("etc/cartwheel/node.toml"))?
            .replace("\"east-1\"", &format!("\"{dc}-1\""))
            .replace("\"east\"", &format!("\"{dc}\""))
            .replace("0.0.0.0", &self.ips[index].to_string())
            .replace("\"/etc/", &format!("\"{root}/etc/"))
            .replace("\"/var/lib/cartwheel", &format!("\"{root}/var/lib/{dc}"));
        for (dc, ip) in DATACENTERS.iter().zip(self.ips) {
            settings = settings.replace(&format!("{dc}-1.example.com"), &ip.to_string());
        }
        fs::write(self.root.join(format!("etc/cartwheel/{dc}.toml")), settings)?;
        let unit = fs::read_to_string(self.root.join("usr/lib/systemd/system/cartwheel.service"))?;
        let words = unit
            .lines()
            .find_map(|line| line.strip_prefix("ExecStart=/usr/bin/cartwheel "))
            .context("no command")?;
        let mut command =
            self.cartwheel(&words.replace("/etc/cartwheel/node.toml", &format!("{dc}.toml")));
        let log = File::create(self.root.join(format!("{dc}.log")))?;
        Ok(Machine(
            command
                .env("CARTWHEEL_NODES", nodes.to_string())
                .stderr(log)
                .spawn()?,
        ))
    }

    fn wait_until_settled(&self) -> Result<()> {
        wait_for("six settled nodes", spec(1).patience, || {
            let overview = self.cartwheel("status").json()?;
            let nodes = overview["datacenters"]
                .as_array()
                .into_iter()
                .flatten()
                .flat_map(|dc| dc["nodes"].as_array());
            ensure!(
                nodes
                    .flatten()
                    .filter(|node| node["state"] == "settled")
                    .count()
                    == 6,
                "{}",
                overview["health"]
            );
            Ok(())
        })
    }
}

#[test]
fn the_installed_package_runs_machines_of_several_nodes_that_speak_only_tls() -> Result<()> {
    // Only for its private addresses and folder.
    let plan = Cluster::plan(spec(1))?;
    let ips = DATACENTERS.map(|dc| plan.node(&format!("{dc}-1")).http_addr.ip());
    let mut package = Installation::install(plan.dir(), ips)?;
    package.make_keys()?;
    let (_east, central, mut west) = (
        package.start(0, 2)?,
        package.start(1, 2)?,
        package.start(2, 2)?,
    );
    package.wait_until_settled()?;
    package.cartwheel("cart add ada mug").text()?;
    expect_in(
        &package
            .cartwheel("status")
            .env_remove("CARTWHEEL_TLS_CA")
            .complaint()?,
        "no answer",
    );
    expect_in(
        &package
            .cartwheel("status")
            .env_remove("CARTWHEEL_TOKEN")
            .complaint()?,
        "wants one of its tokens",
    );
    for driver in ["pipelined", "http"] {
        let words =
            format!("bench --driver {driver} --rate 300 --seconds 1 --warm-up 0 --carts 200");
        let counts = package.cartwheel(&words).json()?["tally"]["counts"].take();
        assert_eq!(
            ["audited_carts", "unanswered", "wrong"].map(|name| &counts[name]),
            [200, 0, 0],
            "{counts}"
        );
    }

    // A node that crashes is started again.
    let crashed = central.nodes()?[0];
    kill(pid(crashed), Signal::SIGKILL)?;
    wait_for("another process", spec(1).patience, || {
        let nodes = central.nodes()?;
        ensure!(nodes.len() == 2 && !nodes.contains(&crashed));
        Ok(())
    })?;
    package.wait_until_settled()?;

    // A machine stops as one, and is reported as one.
    kill(pid(west.0.id()), Signal::SIGTERM)?;
    assert!(west.0.wait()?.success());
    let status = package.cartwheel("status --machines").text()?;
    ensure!(
        status
            .lines()
            .any(|line| line.starts_with("west-1 ") && line.contains("0 of 2 healthy")),
        "{status}"
    );
    for line in fs::read_to_string(package.root.join("west.log"))?.lines() {
        assert!(
            serde_json::from_str::<Value>(line)?["from"].is_string(),
            "{line}"
        );
    }

    // With fewer cores than before, it still runs every node that has data.
    let _west = package.start(2, 1)?;
    package.wait_until_settled()?;
    assert_eq!(
        package.cartwheel("cart get ada").json()?["items"],
        json!({"mug": 1})
    );
    Ok(())
}
