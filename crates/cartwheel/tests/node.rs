//! `cartwheel node` as an operator meets it: its settings, its refusals, and its peer port.

use std::fs;
use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::os::fd::OwnedFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec, wait_for};
use cartwheel_runtime::ClusterFile;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::json;

const CARTWHEEL: &str = env!("CARGO_BIN_EXE_cartwheel");
const NODE: &str = "node --cluster cluster.toml --name east-1 --dc east --data-dir data \
    --peer-addr 127.0.0.1:0 --http-addr 127.0.0.1:0 --stop-with-stdin";

fn cartwheel(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(CARTWHEEL);
    command
        .current_dir(dir)
        .args(line.split_whitespace())
        .stdin(Stdio::null());
    command
}

/// With no input, a node that does start stops again at once. Gives what it logged.
fn succeeds(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(output.status.success(), "{command:?} failed: {log}");
    log
}

fn fails(command: &mut Command, complaint: &str) {
    let output = command.output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && log.contains(complaint),
        "{command:?} said: {log}"
    );
}

fn three_nodes() -> Result<Cluster> {
    Cluster::start(Spec {
        nodes_per_dc: 1,
        ..Spec::new(CARTWHEEL)
    })
}

/// Only if every node can talk to both others, by datagram and by stream.
fn everyone_confirms(cluster: &Cluster) -> Result<()> {
    for name in cluster.names() {
        for size in [10, 100_000] {
            let path = format!("/v1/objects/{name}-{size}?w=3");
            cluster
                .client(&name)
                .send("PUT", &path, &[], &vec![7; size])?
                .json()?;
        }
    }
    Ok(())
}

fn log_of(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(&cluster.node(name).log).unwrap()
}

/// A node that the cluster's seeds may or may not accept. It stops when this is dropped.
fn start_outsider(cluster: &Cluster, file: &str) -> Result<Child> {
    let line = NODE
        .replace("cluster.toml", file)
        .replace("east-1", "outsider");
    let mut command = cartwheel(cluster.dir(), &line);
    command.args(
        cluster
            .nodes()
            .map(|node| format!("--seed={}", node.peer_addr)),
    );
    Ok(command
        .stdin(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()?)
}

fn expect_outsider_refused(cluster: &mut Cluster, file: &str) -> Result<()> {
    let mut outsider = start_outsider(cluster, file)?;
    cluster.wait_for("a refusal", |cluster| {
        ensure!(
            cluster
                .names()
                .iter()
                .any(|name| log_of(cluster, name).contains("refused a stranger"))
        );
        Ok(())
    })?;
    outsider.wait()?;
    cluster.settle()
}

fn write_with_fewer_partitions(cluster: &Cluster, file: &str) -> Result<()> {
    let edited = fs::read_to_string(cluster.cluster_file())?
        .replace("partitions = 16384", "partitions = 64");
    Ok(fs::write(cluster.dir().join(file), edited)?)
}

#[test]
fn a_node_with_an_edited_layout_cannot_join() -> Result<()> {
    let mut cluster = three_nodes()?;
    write_with_fewer_partitions(&cluster, "edited.toml")?;
    expect_outsider_refused(&mut cluster, "edited.toml")
}

fn admission_key_in(dir: &Path) -> Result<PathBuf> {
    let path = dir.join("cluster.toml");
    Ok(ClusterFile::load(&path)?.admission_key_path(&path))
}

#[test]
fn the_cluster_file_alone_admits_no_node() -> Result<()> {
    let mut cluster = three_nodes()?;
    fs::remove_file(admission_key_in(cluster.dir())?)?;
    expect_outsider_refused(&mut cluster, "cluster.toml")?;
    let logs: String = cluster
        .names()
        .iter()
        .map(|name| log_of(&cluster, name))
        .collect();
    assert!(
        logs.contains("not signed by this cluster's admission key") && !logs.contains("outsider")
    );

    // A node that has admitted itself does not need the key again.
    cluster.kill("east-1")?;
    cluster.restart("east-1")?;
    cluster.settle()?;
    everyone_confirms(&cluster)
}

#[test]
fn a_node_that_is_given_a_credential_joins_without_the_admission_key_on_any_disk() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.client("east-1").add("ada?w=3", "mug", 2)?.json()?;
    let dir = cluster.dir().to_owned();
    fs::rename(admission_key_in(&dir)?, dir.join("vault"))?;
    let admit = "admit --cluster cluster.toml --name east-1 --dc east east-1.toml";
    fails(&mut cartwheel(&dir, admit), "cannot read admission-");
    fails(
        cartwheel(&dir, admit).arg("--admission-key=cluster.toml"),
        "is not this cluster's admission key",
    );
    succeeds(cartwheel(&dir, admit).arg("--admission-key=vault"));
    for private in ["vault", "east-1.toml", "east-1/credential.toml"] {
        assert_eq!(
            fs::metadata(dir.join(private))?.permissions().mode() & 0o777,
            0o600
        );
    }
    let other_node = NODE.replace("east-1", "east-2") + " --credential east-1.toml";
    fails(
        &mut cartwheel(&dir, &other_node),
        "its credential is for east-1 in east",
    );

    cluster.kill("east-1")?;
    cluster.wipe("east-1")?;
    let words = cluster.command("east-1");
    let mut command = Command::new(&words[0]);
    command
        .args(&words[1..])
        .args(["--stop-with-stdin", "--credential"])
        .arg(dir.join("east-1.toml"));
    let mut node = command
        .stdin(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()?;
    let cart = wait_for("a read from every owner", Duration::from_secs(60), || {
        cluster.client("east-1").cart("ada?r=3&strict=true")?.json()
    });
    node.wait()?;
    assert_eq!(cart?["items"], json!({"mug": 2}));
    Ok(())
}

#[test]
fn a_node_whose_credential_is_damaged_admits_itself_again() -> Result<()> {
    let mut cluster = three_nodes()?;
    let kept = cluster.node("east-1").data_dir.join("credential.toml");
    let harms: [fn(&str) -> String; 2] = [
        |text| text[..200].into(),
        |text| text.replace("issued = 1", "issued = 2"),
    ];
    for harm in harms {
        cluster.kill("east-1")?;
        fs::write(&kept, harm(&fs::read_to_string(&kept)?))?;
        cluster.restart("east-1")?;
        cluster.settle()?;
    }
    assert_eq!(
        log_of(&cluster, "east-1")
            .matches("has admitted itself")
            .count(),
        3
    );
    everyone_confirms(&cluster)
}

#[test]
fn init_chooses_quorums_that_overlap_and_reads_that_need_no_clock() -> Result<()> {
    for (flags, r, w) in [
        ("--datacenters east", 1, 1),
        ("--datacenters east,west", 2, 2),
        ("--datacenters east,central,west", 2, 2),
        ("--datacenters east,central,west -w 1", 3, 1),
        ("--datacenters east,west --replicas-per-dc 2", 2, 3),
        ("--datacenters east,central,west --replicas-per-dc 2", 3, 4),
        ("--datacenters east --replicas-per-dc 6 -w 2", 5, 2),
        ("--datacenters east --replicas-per-dc 6 -r 2", 2, 5),
    ] {
        let dir = tempfile::tempdir()?;
        let line = format!("init {flags} cluster.toml");
        assert_eq!(succeeds(&mut cartwheel(dir.path(), &line)), "");
        let file = ClusterFile::load(&dir.path().join("cluster.toml"))?;
        assert_eq!((file.r, file.w), (r, w), "{flags}");
        assert_eq!(file.reads.to_string(), "quorum");
    }
    Ok(())
}

#[test]
fn quorums_that_do_not_overlap_get_a_warning_from_init_and_from_each_node() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let init = "init --datacenters east --replicas-per-dc 4 -r 2 -w 2 cluster.toml";
    for line in [init, NODE] {
        let log = succeeds(&mut cartwheel(dir.path(), line));
        assert!(log.contains("any read can miss a saved write"), "{log}");
    }
    Ok(())
}

#[test]
fn wrong_settings_are_explained_and_change_nothing() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let dir = dir.path();
    fails(&mut cartwheel(dir, NODE), "run `cartwheel init`");
    fails(
        &mut cartwheel(dir, "init --datacenters east,west -w 3 cluster.toml"),
        "w must be from 1 to 2",
    );
    succeeds(&mut cartwheel(
        dir,
        "init --datacenters east,west cluster.toml",
    ));
    fails(
        &mut cartwheel(dir, "init --datacenters east,west cluster.toml"),
        "already exists",
    );
    fs::write(dir.join("typo.toml"), "sead = 'a:1'")?;
    fs::write(dir.join("range.toml"), "row-cache-mib = 0")?;
    let taken = UdpSocket::bind("127.0.0.1:0")?;
    let at_taken_port = format!("--peer-addr {}", taken.local_addr()?);

    for (right, wrong, complaint) in [
        ("--dc east", "--dc north", "give --dc one of east, west"),
        ("east-1", "east/1", "letters, digits"),
        (
            "--peer-addr 127.0.0.1:0",
            &*at_taken_port,
            "choose another --peer-addr",
        ),
        (
            "--peer-addr 127.0.0.1:0",
            "--peer-addr 0.0.0.0:0",
            "give --advertise-peer",
        ),
        ("node", "node --seed east-2", "as HOST:PORT"),
        (
            "node",
            "node --config typo.toml",
            "no setting called `sead`",
        ),
        ("node", "node --config range.toml", "--row-cache-mib"),
        (
            "node",
            "node --config missing.toml",
            "cannot use the config file missing.toml",
        ),
    ] {
        fails(&mut cartwheel(dir, &NODE.replace(right, wrong)), complaint);
        assert!(!dir.join("data").exists());
    }
    Ok(())
}

#[test]
fn a_flag_wins_over_a_variable_and_that_over_the_file() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let dir = dir.path();
    succeeds(&mut cartwheel(
        dir,
        "init --datacenters east,central,west cluster.toml",
    ));
    fs::write(
        dir.join("node.toml"),
        "cluster = 'cluster.toml'\nname = 'from-file'\ndc = 'east'\ndata_dir = 'data'\nlog-format = 'json'\n\
         peer-addr = '0.0.0.0:0'\nhttp-addr = '127.0.0.1:0'\nseed = ['localhost:1', '127.0.0.1:2']\n\
         stop-with-stdin = true\nno-pacing = false\nrow-cache-mib = 8",
    )?;
    let variables = [
        ("CARTWHEEL_CONFIG", "node.toml"),
        ("CARTWHEEL_NAME", "from-env"),
        ("CARTWHEEL_DC", "central"),
    ];
    let log = succeeds(cartwheel(dir, "node --dc west").envs(variables));

    let lines = log
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<Vec<serde_json::Value>, _>>()?;
    let start = lines
        .iter()
        .find(|line| line["message"] == "starting")
        .unwrap();
    assert_eq!(
        (&start["name"], &start["dc"]),
        (&json!("from-env"), &json!("west"))
    );
    assert!(
        start["peer_addr"]
            .as_str()
            .unwrap()
            .starts_with("127.0.0.1:"),
        "the IP that reaches a seed"
    );
    Ok(())
}

#[test]
fn a_data_directory_serves_one_node_of_one_cluster() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.client("east-1").add("ada", "mug", 2)?.json()?;
    let (dir, intruder) = (
        cluster.dir().to_owned(),
        NODE.replace("--data-dir data", "--data-dir east-1"),
    );
    fails(&mut cartwheel(&dir, &intruder), "is in use by another node");

    assert!(cluster.stop("east-1")?.success());
    succeeds(&mut cartwheel(
        &dir,
        "init --datacenters east,central,west other.toml",
    ));
    fails(
        &mut cartwheel(&dir, &intruder.replace("cluster.toml", "other.toml")),
        "belongs to another cluster",
    );
    fails(
        &mut cartwheel(&dir, &intruder.replace("--name east-1", "--name east-2")),
        "start with --name east-1",
    );

    write_with_fewer_partitions(&cluster, "edited.toml")?;
    fails(
        &mut cartwheel(&dir, &intruder.replace("cluster.toml", "edited.toml")),
        "with 16384 partitions",
    );

    cluster.restart("east-1")?;
    cluster.settle()?;
    assert_eq!(
        cluster.client("east-1").cart("ada")?.json()?["items"],
        json!({"mug": 2})
    );
    Ok(())
}

#[test]
fn a_log_that_nobody_reads_holds_nothing_up() -> Result<()> {
    let mut cluster = three_nodes()?;
    cluster.kill("east-1")?;
    let (mut log, _unread) = UnixStream::pair()?;
    log.set_nonblocking(true)?;
    while log.write(&[0; 64]).is_ok() {}
    log.set_nonblocking(false)?;

    let words = cluster.command("east-1");
    let mut node = Command::new(&words[0])
        .args(&words[1..])
        .stderr(OwnedFd::from(log))
        .spawn()?;
    let saved = wait_for("a write", Duration::from_secs(30), || {
        cluster.client("east-1").add("ada?w=3", "mug", 1)?.json()
    });
    node.kill()?;
    node.wait()?;
    saved.map(drop)
}

#[test]
fn another_clusters_node_and_garbage_get_nowhere() -> Result<()> {
    let mut cluster = three_nodes()?;
    succeeds(&mut cartwheel(
        cluster.dir(),
        "init --datacenters east,central,west other.toml",
    ));
    expect_outsider_refused(&mut cluster, "other.toml")?;

    let (udp, mut silent) = (UdpSocket::bind("127.0.0.1:0")?, Vec::new());
    for (round, node) in
        (0..100_u8).flat_map(|round| cluster.nodes().map(move |node| (round, node)))
    {
        let garbage: Vec<u8> = (0..usize::from(round) * 40)
            .map(|n| (n as u8).wrapping_mul(round) ^ 1)
            .collect();
        udp.send_to(&garbage, node.peer_addr)?;
        TcpStream::connect(node.peer_addr)?.write_all(&garbage)?;
        silent.push(TcpStream::connect(node.peer_addr)?);
    }
    everyone_confirms(&cluster)?;
    cluster.settle()
}

#[test]
fn the_secret_rotates_with_no_write_refused_and_contexts_last_until_their_key_is_retired()
-> Result<()> {
    let mut cluster = three_nodes()?;
    let before = fs::read_to_string(cluster.cluster_file())?;
    fs::write(cluster.dir().join("before.toml"), &before)?;
    cluster.client("east-1").add("ada", "mug", 2)?.json()?;
    let context = cluster.client("east-1").cart("ada")?.json()?["context"].clone();

    let read = |cluster: &Cluster, name: &str| {
        anyhow::Ok(cluster.client(name).cart("ada")?.json()?["context"].clone())
    };
    let status_with = |cluster: &Cluster, name: &str, context: &serde_json::Value| {
        anyhow::Ok(
            cluster
                .client(name)
                .change("ada", context, json!({"op": "remove", "item": "pen"}))?
                .status,
        )
    };

    fails(
        &mut cartwheel(cluster.dir(), "secret retire cluster.toml"),
        "run `cartwheel secret use` first",
    );
    for (done, step) in ["add", "use", "retire"].into_iter().enumerate() {
        succeeds(&mut cartwheel(
            cluster.dir(),
            &format!("secret {step} cluster.toml"),
        ));
        for name in cluster.names() {
            kill(
                Pid::from_raw(cluster.node(&name).pid().unwrap() as i32),
                Signal::SIGHUP,
            )?;
            cluster.wait_for("the node to read the file", |cluster| {
                ensure!(
                    log_of(cluster, &name)
                        .matches("read the cluster's secrets again")
                        .count()
                        > done
                );
                Ok(())
            })?;
            everyone_confirms(&cluster)?;
            // Nodes are now at different steps, and each accepts what any other signs.
            for signer in cluster.names() {
                let fresh = read(&cluster, &signer)?;
                for verifier in cluster.names() {
                    assert_eq!(
                        status_with(&cluster, &verifier, &fresh)?,
                        200,
                        "{step}: {signer} to {verifier}"
                    );
                }
            }
            assert_eq!(
                status_with(&cluster, &name, &context)?,
                if step == "retire" { 400 } else { 200 }
            );
        }
    }
    expect_outsider_refused(&mut cluster, "before.toml")?;

    let context = read(&cluster, "east-1")?;
    cluster.stop("west-1")?;
    cluster.restart("west-1")?;
    cluster
        .client("west-1")
        .change("ada", &context, json!({"op": "clear"}))?
        .json()?;
    assert_eq!(
        cluster.client("east-1").cart("ada")?.json()?["items"],
        json!({})
    );

    let files = before + &fs::read_to_string(cluster.cluster_file())?;
    let keys: Vec<_> = files.split('"').filter(|word| word.len() == 44).collect();
    let logs: String = cluster
        .names()
        .iter()
        .map(|name| log_of(&cluster, name))
        .collect();
    assert!(keys.len() == 8 && !keys.iter().any(|key| logs.contains(key)));
    Ok(())
}

fn link_resets(cluster: &Cluster) -> Result<f64> {
    cluster
        .names()
        .iter()
        .map(|name| {
            cluster
                .client(name)
                .metric("cartwheel_peer_link_resets_total", &[])
        })
        .sum()
}

#[test]
fn a_short_pause_resets_no_link() -> Result<()> {
    let mut cluster = three_nodes()?;
    everyone_confirms(&cluster)?;
    let pauses = |cluster: &Cluster| {
        cluster
            .client("east-1")
            .metric("cartwheel_pauses_total", &[])
    };
    let (resets_before, pauses_before) = (link_resets(&cluster)?, pauses(&cluster)?);
    cluster.pause("east-1")?;
    std::thread::sleep(Duration::from_millis(600));
    cluster.resume("east-1")?;
    everyone_confirms(&cluster)?;
    assert!(pauses(&cluster)? > pauses_before);
    assert_eq!(link_resets(&cluster)?, resets_before);
    Ok(())
}

#[test]
fn many_large_reads_at_once_reset_no_link() -> Result<()> {
    let cluster = three_nodes()?;
    everyone_confirms(&cluster)?;
    for key in 0..200 {
        cluster
            .client("east-1")
            .send(
                "PUT",
                &format!("/v1/objects/{key}?w=3"),
                &[],
                &vec![7; 1 << 20],
            )?
            .json()?;
    }
    let before = link_resets(&cluster)?;
    std::thread::scope(|scope| {
        let clients = (0..200).map(|key| (key, cluster.client("east-1")));
        let read = |(key, mut client): (usize, Client)| {
            scope.spawn(move || client.object(&key.to_string())?.json().map(drop))
        };
        Vec::from_iter(clients.map(read))
            .into_iter()
            .try_for_each(|reader| reader.join().expect("a reader panicked"))
    })?;
    assert_eq!(link_resets(&cluster)?, before);
    Ok(())
}
