//! `cartwheel dev`, used as its own output says.

use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpStream};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, wait_for};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(120);

struct Dev {
    process: Child,
    /// What it printed up to being ready, line by line.
    greeting: Vec<String>,
    _output: BufReader<ChildStdout>,
    dir: TempDir,
}

impl Dev {
    fn start(flags: &str) -> Result<Self> {
        let dir = tempfile::tempdir()?;
        let ip = format!(
            "--ip=127.33.{}.{}",
            rand::random::<u8>(),
            rand::random_range(1..250)
        );
        let mut process = dev(&dir, flags).arg(ip).stdout(Stdio::piped()).spawn()?;
        let mut output = BufReader::new(process.stdout.take().unwrap());
        let lines = (&mut output).lines().map_while(Result::ok);
        let greeting = lines
            .map(|line| line.trim().to_owned())
            .take_while(|line| !line.starts_with("Ctrl-C"));
        Ok(Self {
            process,
            greeting: greeting.collect(),
            _output: output,
            dir,
        })
    }

    fn order(&self, order: &str) -> Result<String> {
        let output = dev(&self.dir, order).output()?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?)
    }

    fn nodes(&self) -> impl Iterator<Item = (&str, SocketAddr)> {
        self.greeting.iter().filter_map(|line| {
            let mut words = line.split_whitespace();
            Some((
                words.next()?,
                words.next()?.strip_prefix("http://")?.parse().ok()?,
            ))
        })
    }

    fn client(&self, name: &str) -> Client {
        Client::new(self.nodes().find(|(node, _)| *node == name).unwrap().1)
    }

    fn listening(&self) -> usize {
        self.nodes()
            .filter(|(_, addr)| TcpStream::connect(addr).is_ok())
            .count()
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn dev(dir: &TempDir, words: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cartwheel"));
    command
        .arg("dev")
        .args(words.split_whitespace())
        .env("CARTWHEEL_DEV_DIR", dir.path());
    command
}

#[test]
fn a_cart_survives_a_kill_and_a_cut_and_ctrl_c_stops_everything() -> Result<()> {
    let mut dev = Dev::start("--delay-ms 2")?;
    assert_eq!(dev.listening(), 9);
    let curls: Vec<_> = dev
        .greeting
        .iter()
        .filter(|line| line.starts_with("curl"))
        .map(String::as_str)
        .collect();
    let tried = Command::new("sh")
        .arg("-ec")
        .arg(curls.join("\n"))
        .env("no_proxy", "*")
        .output()?;
    assert!(String::from_utf8(tried.stdout)?.contains(r#"{"mug":2}"#));
    assert!(
        dev.order("kill north")
            .unwrap_err()
            .to_string()
            .contains("no node or data center is called north")
    );
    assert!(
        dev.order("")
            .unwrap_err()
            .to_string()
            .contains("a cluster already runs")
    );

    dev.order("kill central-1")?;
    assert_eq!(dev.listening(), 8);
    dev.order("cut west")?;
    dev.order("restart central-1")?;
    assert_eq!(dev.order("list")?.matches("cut off").count(), 3);
    dev.client("east-1").add("ada", "mug", 1)?.json()?;
    assert_eq!(
        dev.client("west-1").add("ada", "tea", 1)?.json()?["degraded"],
        true
    );
    assert_eq!(
        dev.client("central-1").cart("ada")?.json()?["items"],
        json!({"mug": 3})
    );

    dev.order("heal")?;
    wait_for("the replicas to agree", PATIENCE, || {
        let copies = dev.client("east-2").replicas("carts/ada")?;
        ensure!(
            copies
                .iter()
                .filter(|(_, items)| *items == json!({"mug": 3, "tea": 1}))
                .count()
                == 3
        );
        Ok(())
    })?;

    kill(Pid::from_raw(dev.process.id() as i32), Signal::SIGINT)?;
    assert!(dev.process.wait()?.success());
    assert_eq!(dev.listening(), 0);
    assert!(
        dev.order("heal")
            .unwrap_err()
            .to_string()
            .contains("start one with `cartwheel dev`")
    );
    Ok(())
}

#[test]
fn even_kill_9_leaves_no_node_behind() -> Result<()> {
    let mut dev = Dev::start("--nodes 4")?;
    assert_eq!(dev.listening(), 4);
    dev.process.kill()?;
    wait_for("the nodes to stop", PATIENCE, || {
        ensure!(dev.listening() == 0);
        Ok(())
    })
}

#[test]
fn a_folder_with_other_files_is_left_alone() -> Result<()> {
    let dir = tempfile::tempdir()?;
    std::fs::write(dir.path().join("cluster.toml"), "precious")?;
    assert!(!dev(&dir, "").output()?.status.success());
    assert_eq!(
        std::fs::read_to_string(dir.path().join("cluster.toml"))?,
        "precious"
    );
    Ok(())
}

#[test]
fn local_reads_stay_in_their_data_center() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let refusal = dev(&dir, "--reads local --nodes 5").output()?.stderr;
    assert!(String::from_utf8(refusal)?.contains("--nodes 6 or more"));

    let dev = Dev::start("--reads local --nodes 6")?;
    let mut client = dev.client("east-1");
    wait_for("a read under a lease", PATIENCE, || {
        (0..20).try_for_each(|it| client.cart(&format!("cart:{it}"))?.json().map(drop))?;
        ensure!(client.metric("cartwheel_leased_reads_total", &[])? > 0.0);
        Ok(())
    })
}
