//! The command line.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec, wait_for};
use serde_json::{Value, json};

use crate::{BINARY, Run, cartwheel, expect_in, spec};

#[test]
fn a_cart_is_shown_exactly_whatever_its_names_and_numbers() -> Result<()> {
    const NAME: &str = "$serde_json::private::RawValue";
    let cluster = Cluster::start(spec(1))?;
    let details = r#"{"n":123456789012345678901234567890}"#;
    for (key, item) in [("large", "mug"), ("odd", NAME)] {
        let add = format!(
            r#"{{"changes":[{{"op":"add","item":"{item}","quantity":1,"details":{details}}}]}}"#
        );
        let path = format!("/v1/carts/{key}");
        (cluster
            .client("east-1")
            .send("POST", &path, &[], add.as_bytes())?)
        .json()?;
        for options in ["", " --json"] {
            let shown = cartwheel(&cluster, &format!("cart get {key}{options}")).text()?;
            expect_in(&shown, item);
            expect_in(&shown, details);
        }
    }
    cartwheel(&cluster, &format!("cart remove odd {NAME}")).text()?;
    expect_in(&cartwheel(&cluster, "cart get odd").text()?, "empty");
    Ok(())
}

#[test]
fn carts_and_objects_are_read_written_and_shown_on_every_owner() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let run = |words| cartwheel(&cluster, words);
    for words in [
        "add a/b mug 3",
        "add a/b pen",
        "add a/b \x1b[2J",
        "set a/b mug 2",
        "remove a/b pen",
    ] {
        cartwheel(&cluster, &format!("cart {words} -w 3")).text()?;
    }
    assert_eq!(
        run("cart get a/b").json()?["items"],
        json!({"mug": 2, "\x1b[2J": 1})
    );
    assert!(
        !run("cart get a/b").text()?.contains('\x1b'),
        "a shopper's bytes reached the terminal"
    );
    expect_in(
        &run("replicas cart a/b").text()?,
        "The 3 reachable owners agree.",
    );
    expect_in(&run("cart add a/b mug 0").complaint()?, "quantity");
    run("cart expire a/b 60000").text()?;
    expect_in(&run("cart get a/b").text()?, "It expires in ");
    run("cart persist a/b").text()?;
    assert_eq!(run("cart get a/b").json()?.get("expires_at"), None);
    run("cart clear a/b").text()?;
    expect_in(&run("cart get a/b").text()?, "empty");

    let add = json!({"op": "add", "item": "mug", "quantity": 1, "details": {"colour": "blue"}});
    cluster
        .client("east-1")
        .change("detailed", &json!(null), add)?
        .json()?;
    let mut redis = std::net::TcpStream::connect(cluster.node("east-1").redis_addr)?;
    std::io::Write::write_all(
        &mut redis,
        b"HSET detailed note gift\r\nSET blob words\r\nQUIT\r\n",
    )?;
    assert_eq!(std::io::read_to_string(redis)?, ":1\r\n+OK\r\n+OK\r\n");
    let shown = run("cart get detailed").text()?;
    ["mug", r#"{"colour":"blue"}"#, "note", "gift"]
        .iter()
        .for_each(|part| expect_in(&shown, part));
    expect_in(&run("cart get blob").text()?, "words");

    // Too much for one page.
    let values: Vec<_> = (0..7).map(|byte| vec![byte; 1 << 20]).collect();
    for value in &values {
        cluster
            .client("west-1")
            .put("big?w=3", &Value::Null, value)?
            .json()?;
    }
    assert!(cluster.client("west-1").object("big")?.json()?["next"].is_string());
    assert!(Client::values(&run("object get big").json()?["versions"])? == values);
    for owner in run("replicas object big").json()?["replicas"]
        .as_array()
        .context("no owners")?
    {
        assert!(
            Client::values(&owner["versions"])? == values,
            "{} shows other values",
            owner["node"]
        );
    }
    expect_in(&run("object get big --raw").complaint()?, "7 versions");
    run("object put big small").text()?;
    assert_eq!(run("object get big --raw").text()?, "small");
    run("object put big sibling --blind").text()?;
    assert_eq!(run("object get big").text()?.lines().count(), 2);
    run("object delete big").text()?;
    expect_in(&run("object get big").text()?, "no versions");

    cluster.kill("west-1")?;
    let owners = cluster.client("east-1").replicas("carts/a%2Fb")?;
    assert!(
        owners.contains(&("west-1".into(), Value::Null)),
        "{owners:?}"
    );
    Ok(())
}

fn shares(cluster: &Cluster) -> Result<BTreeMap<String, u64>> {
    let share = |node: &Value| Some((node["name"].as_str()?.into(), node["partitions"].as_u64()?));
    Ok(cartwheel(cluster, "ring").json()?["nodes"]
        .as_array()
        .into_iter()
        .flatten()
        .filter_map(share)
        .collect())
}

/// The shares that a change's preview foretells.
fn foretold(cluster: &Cluster, change: &str) -> Result<BTreeMap<String, u64>> {
    let mut shares = shares(cluster)?;
    let preview = cartwheel(cluster, &format!("{change} --dry-run")).json()?;
    for share in preview["shares"].as_array().context("no shares")? {
        let [gains, loses] =
            ["gains", "loses"].map(|field| share[field].as_u64().unwrap_or_default());
        let held = shares
            .entry(share["node"].as_str().context("no node")?.into())
            .or_default();
        *held = *held + gains - loses;
    }
    shares.retain(|_, held| *held > 0);
    Ok(shares)
}

fn expect_carts_on_all_owners(cluster: &Cluster) -> Result<()> {
    let mut client = cluster.client("east-1");
    for key in 0..100 {
        let owners = client.replicas(&format!("carts/{key}"))?;
        ensure!(
            owners.len() == 3 && owners.iter().all(|(_, copy)| *copy == json!({"mug": 1})),
            "{owners:?}"
        );
    }
    Ok(())
}

#[test]
fn join_watches_a_node_that_starts_just_before_its_preview() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let node = cluster.node("east-1").http_addr;
    let proxy = TcpListener::bind((node.ip(), 0))?;
    let words = format!("join west-2 --dc west --addr {}", proxy.local_addr()?);
    // It holds back the request for the preview, until the sender that it hands over is dropped.
    let (hold, held) = mpsc::channel::<mpsc::Sender<()>>();
    let relay = move |mut client: TcpStream| -> Result<()> {
        let (mut node, mut buffer) = (TcpStream::connect(node)?, [0; 4096]);
        let (mut from, mut to) = (node.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut from, &mut to));
        while let length @ 1.. = client.read(&mut buffer)? {
            if String::from_utf8_lossy(&buffer[..length]).contains("/preview") {
                let (release, released) = mpsc::channel();
                hold.send(release)?;
                _ = released.recv();
            }
            node.write_all(&buffer[..length])?;
        }
        Ok(())
    };
    thread::spawn(move || {
        for (client, relay) in proxy.incoming().flatten().zip(std::iter::repeat(relay)) {
            thread::spawn(move || relay(client));
        }
    });

    let mut join = cartwheel(&cluster, &words);
    let watcher = thread::spawn(move || join.text());
    let release = held.recv_timeout(spec(1).patience)?;
    cluster.join("west")?;
    cluster.wait_for("east-1 to hear of it", |cluster| {
        let status = cluster.client("east-1").get("/v1/admin/status")?.json()?;
        ensure!(status["members"].to_string().contains("west-2"));
        Ok(())
    })?;
    drop(release);
    expect_in(&watcher.join().unwrap()?, "west-2 has joined.");
    Ok(())
}

#[test]
fn a_change_to_the_ring_is_previewed_exactly_and_watched_until_the_data_has_moved() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let mut client = cluster.client("east-1");
    (0..100).try_for_each(|key| {
        client
            .add(&format!("{key}?w=3"), "mug", 1)?
            .json()
            .map(drop)
    })?;

    let expected = foretold(&cluster, "join west-3 --dc west")?;
    let mut watcher = cartwheel(&cluster, "join west-3 --dc west")
        .stdout(Stdio::null())
        .spawn()?;
    cluster.join("west")?;
    assert!(
        cluster
            .wait_for("the join", |_| watcher
                .try_wait()?
                .context("it is under way"))?
            .success()
    );
    assert_eq!(shares(&cluster)?, expected);
    expect_carts_on_all_owners(&cluster)?;

    expect_in(
        &cartwheel(&cluster, "leave nobody --yes").complaint()?,
        "no member is called",
    );
    expect_in(
        &cartwheel(&cluster, "leave west-1").complaint()?,
        "nothing was changed",
    );
    let expected = foretold(&cluster, "leave west-1")?;
    // Through the node that is leaving, which will not be there at the end.
    cartwheel(
        &cluster,
        &format!(
            "leave west-1 --yes --addr {}",
            cluster.node("west-1").http_addr
        ),
    )
    .text()?;
    assert!(cluster.expect_departure("west-1")?.success());
    cluster.wait_for("the ring", |cluster| {
        ensure!(shares(cluster)? == expected);
        Ok(())
    })?;
    expect_carts_on_all_owners(&cluster)?;

    let mut owners = (0..100).filter_map(|key| cluster.owners(&format!("carts/{key}")).ok());
    let doomed = owners
        .find(|owners| owners.contains(&"east-2".into()))
        .context("east-2 owns no cart")?;
    cluster.kill_all(&doomed)?;
    expect_in(
        &cartwheel(&cluster, "remove east-2").complaint()?,
        "their data is LOST",
    );
    expect_in(
        &cartwheel(&cluster, "status").text()?,
        "of the keys have no owner up",
    );
    cluster.restart_all(&Vec::from_iter(
        doomed.iter().filter(|name| *name != "east-2"),
    ))?;
    cartwheel(&cluster, "remove east-2 --yes").text()?;
    expect_carts_on_all_owners(&cluster)
}

#[test]
fn a_removal_waits_for_a_silent_node_that_is_to_get_partitions() -> Result<()> {
    a_removal_waits_for_its_silent_gainer(3)
}

#[test]
fn a_removal_waits_although_the_whole_data_center_is_silent() -> Result<()> {
    a_removal_waits_for_its_silent_gainer(2)
}

fn a_removal_waits_for_its_silent_gainer(nodes_per_dc: usize) -> Result<()> {
    let mut cluster = Cluster::start(spec(nodes_per_dc))?;
    cluster.kill_all(&["west-1", "west-2"])?;
    let mut command = cartwheel(&cluster, "remove west-2 --yes");
    let mut removal = command.stderr(Stdio::piped()).spawn()?;
    let mut said = io::BufRead::lines(io::BufReader::new(removal.stderr.take().unwrap()));
    let is_waiting = |it: String| it.starts_with("waiting for") && it.ends_with("west-1");
    assert!(said.any(|it| it.is_ok_and(is_waiting)), "it did not wait");
    cluster.restart("west-1")?;
    said.for_each(drop);
    assert!(removal.wait()?.success());
    Ok(())
}

#[test]
fn status_says_failing_before_any_read_has_if_no_owner_can_vote() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    cluster.kill_all(&cluster.names())?;
    cluster.restart_all(&["east-1", "central-1"])?;
    cluster.wait_for("the status to say so", |cluster| {
        let status = cartwheel(cluster, "status").text()?;
        ensure!(
            status.starts_with("Failing") && status.contains("2 owners that have caught up"),
            "{status}"
        );
        Ok(())
    })
}

/// Every node calls itself settled while the write is still on its way to the west.
#[test]
fn the_owners_agree_as_soon_as_a_wait_returns() -> Result<()> {
    let cluster = Cluster::start(spec(1))?;
    let mut central = cluster.client("central-1");
    let slow = json!({"links": [{"to": "west-1", "delay_ms": 700}]});
    (central.send_json("PUT", "/v1/admin/links", &[], &slow)?).json()?;
    central.add("ada", "mug", 1)?.json()?;
    cartwheel(&cluster, "status --wait").text()?;
    expect_in(
        &cartwheel(&cluster, "replicas cart ada").text()?,
        "The 3 reachable owners agree.",
    );
    Ok(())
}

#[test]
fn status_and_pacing_reach_every_node_through_any_one() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    assert_eq!(
        cartwheel(&cluster, "status --wait").json()?["health"]["level"],
        "settled"
    );

    cartwheel(&cluster, "pacing --ceiling 2MiB --tolerance 5").text()?;
    for name in cluster.names() {
        let pacing = &cluster.client(&name).status()?["pacing"];
        assert_eq!(
            (&pacing["ceiling_bytes_per_second"], &pacing["tolerance_ms"]),
            (&json!(2 << 20), &json!(5))
        );
    }
    expect_in(
        &cartwheel(&cluster, "pacing --floor 0").complaint()?,
        "always ends",
    );

    cluster.cut_off(&cluster.names_in("west"))?;
    cluster.client("east-1").add("ada", "mug", 1)?.json()?;
    cluster.wait_for("the cut to show", |cluster| {
        let status = cartwheel(cluster, "status").text()?;
        ensure!(
            status.contains("Data center west is unreachable.") && status.contains("1 hints held"),
            "{status}"
        );
        Ok(())
    })?;
    expect_in(
        &cartwheel(&cluster, "pacing --off").complaint()?,
        "west-1, west-2",
    );
    cluster.heal()?;
    cartwheel(&cluster, "status --wait").text()?;
    expect_in(
        &cartwheel(&cluster, "replicas cart ada").text()?,
        "The 3 reachable owners agree.",
    );
    Ok(())
}

#[test]
fn repair_returns_once_the_owners_agree() -> Result<()> {
    // With no fallback and no repair due, only pulls would mend the west, and the cap keeps those to many seconds.
    let mut cluster = Cluster::start(Spec {
        node_args: vec!["--repair-interval=1000000000".into()],
        ..spec(1)
    })?;
    cartwheel(&cluster, "pacing --link-cap 1024").text()?;
    cluster.cut_off(&["west-1"])?;
    let mut client = cluster.client("east-1");
    // Until the west is found silent, writes wait for it in the channel.
    client.add("first", "mug", 1)?.json()?;
    cluster.wait_for("the cut to be noticed", |_| {
        ensure!(client.metric("cartwheel_unreachable_members", &[])? == 1.0);
        ensure!(client.metric("cartwheel_channel_silent_peers", &[])? == 1.0);
        Ok(())
    })?;
    (0..100).try_for_each(|key| client.add(&key.to_string(), "mug", 1)?.json().map(drop))?;
    // These take minutes under the cap.
    for key in 0..40 {
        let noise = Vec::from_iter((0..4000).map(|_| rand::random::<u8>()));
        client
            .send("PUT", &format!("/v1/objects/{key}"), &[], &noise)?
            .json()?;
    }
    cluster.heal()?;
    assert!(expect_carts_on_all_owners(&cluster).is_err());
    cluster.wait_for("the west to take orders", |cluster| {
        cartwheel(cluster, "pacing --link-cap 1024").text()
    })?;
    // The cap is lifted only once the command reports progress, so that rows are left to be mended while it counts.
    let mut command = cartwheel(&cluster, "repair --json");
    let mut repair = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    _ = repair.stderr.as_mut().unwrap().read(&mut [0])?;
    cluster.wait_for("the west to take the order", |cluster| {
        cartwheel(cluster, "pacing --link-cap 100MB")
            .text()
            .map(drop)
    })?;
    let repair = repair.wait_with_output()?;
    assert!(repair.status.success(), "{repair:?}");
    let repair: Value = serde_json::from_slice(&repair.stdout)?;
    assert!(
        repair["nodes"] == 3 && repair["rows_mended"].as_u64() > Some(0),
        "{repair}"
    );
    let mended = cluster
        .client("west-1")
        .metric("cartwheel_rows_mended_total", &[])?;
    assert!(mended >= 140.0, "{mended}");
    expect_carts_on_all_owners(&cluster)
}

#[test]
fn a_node_with_tls_and_tokens_is_reached_with_them_and_not_without() -> Result<()> {
    let cluster = Cluster::plan(spec(1))?;
    let (node, file) = (cluster.node("east-1"), |name: &str| {
        cluster.dir().join(name).display().to_string()
    });
    Command::new("openssl")
        .args("req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout key -out cert".split(' '))
        .args([
            "-addext",
            "basicConstraints=CA:FALSE",
            "-addext",
            &format!("subjectAltName=IP:{}", node.http_addr.ip()),
        ])
        .current_dir(cluster.dir())
        .text()?;
    let token = |role| crate::add_token(&file("tokens"), role);
    let (reader, admin) = (token("read")?, token("admin")?);
    fs::write(file("admin"), admin + "\n")?;
    let mut words = cluster.command("east-1");
    for (flag, name) in [
        ("--tls-cert", "cert"),
        ("--tls-key", "key"),
        ("--tokens-file", "tokens"),
    ] {
        words.extend([flag.into(), file(name)]);
    }
    let _node = cluster.run_beside(&words)?;

    let secure = |words: &str| cartwheel(&cluster, &format!("{words} --tls-ca {}", file("cert")));
    wait_for("the node", spec(1).patience, || {
        secure("status").env("CARTWHEEL_TOKEN", &reader).text()
    })?;
    expect_in(&secure("status").complaint()?, "--token-file");
    expect_in(
        &secure("pacing --off")
            .env("CARTWHEEL_TOKEN", &reader)
            .complaint()?,
        "admin role",
    );
    secure("pacing --off")
        .env("CARTWHEEL_TOKEN_FILE", file("admin"))
        .text()?;
    let untrusted = format!("status --addr https://{}", node.http_addr);
    expect_in(
        &cartwheel(&cluster, &untrusted)
            .env("CARTWHEEL_TOKEN", &reader)
            .complaint()?,
        "certificate",
    );
    Ok(())
}

#[test]
fn bash_completes_commands() -> Result<()> {
    let script = r#"source <("$0" completions bash); COMP_WORDS=(cartwheel lea); COMP_CWORD=1
        _cartwheel cartwheel lea cartwheel; echo "${COMPREPLY[@]}""#;
    assert_eq!(
        Command::new("bash").args(["-c", script, BINARY]).text()?,
        "leave\n"
    );
    Ok(())
}

#[test]
fn a_revocation_is_reported_as_done_only_once_each_node_in_reach_has_it() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let lost = cluster.names_except(&["east-1", "east-2"]);
    cluster.kill_all(&lost)?;
    cartwheel(&cluster, "remove stolen-1 --yes").text()?;
    // Only a name that it lists can be told to leave.
    let path = "/v1/admin/members/stolen-1/leave";
    cluster
        .client("east-2")
        .send("POST", path, &[], b"")?
        .json()
        .map(drop)
}
