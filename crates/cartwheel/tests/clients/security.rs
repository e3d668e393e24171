//! Tokens, TLS, and web pages that mean harm.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Cluster, Spec, wait_for};

use crate::stock::with_client;
use crate::{BINARY, NODE, PATIENCE, assert_has, connect, last_words, one_node, redis};

pub fn stdout(output: Output) -> Result<String> {
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(String::from_utf8(output.stdout)?.trim().into())
}

pub fn new_token(file: &Path, role: &str) -> Result<String> {
    stdout(
        Command::new(BINARY)
            .args(["token", "--role", role])
            .arg(file)
            .output()?,
    )
}

/// A node that the harness cannot talk to, since it knows nothing of credentials.
pub struct Guarded {
    process: std::process::Child,
    pub cluster: Cluster,
}

/// In nanoseconds.
pub struct CpuTime {
    pub node_thread: u64,
    pub all_threads: u64,
}

impl Guarded {
    pub fn plan() -> Result<Cluster> {
        Cluster::plan(Spec {
            datacenters: vec!["east".into()],
            nodes_per_dc: 1,
            ..Spec::new(BINARY)
        })
    }

    /// It runs in the cluster's directory, and its flags may override the HTTP address.
    fn command(cluster: &Cluster, flags: &[&str]) -> Command {
        let (node, mut command) = (cluster.node(NODE), Command::new(BINARY));
        command.current_dir(cluster.dir()).args([
            "node",
            "--name",
            NODE,
            "--dc=east",
            "--data-dir=data",
        ]);
        command
            .arg("--cluster")
            .arg(cluster.cluster_file())
            .arg(format!("--peer-addr={}", node.peer_addr));
        command
            .env("CARTWHEEL_HTTP_ADDR", node.http_addr.to_string())
            .args(flags);
        command.env("CARTWHEEL_REDIS_ADDR", node.redis_addr.to_string());
        command
    }

    pub fn start(cluster: Cluster, flags: &[&str]) -> Result<Self> {
        let log = fs::File::create(&cluster.node(NODE).log)?;
        let process = Self::command(&cluster, flags)
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()?;
        let guarded = Self { process, cluster };
        wait_for("the node to listen", PATIENCE, || redis(&guarded.cluster))?;
        Ok(guarded)
    }

    /// Stops the process while `prepare` runs, so that it finds all that was sent meanwhile at once.
    pub fn while_stopped<T>(&self, prepare: impl FnOnce() -> Result<T>) -> Result<T> {
        let pid = self.process.id().to_string();
        stdout(Command::new("kill").args(["-STOP", &pid]).output()?)?;
        let prepared = prepare();
        stdout(Command::new("kill").args(["-CONT", &pid]).output()?)?;
        prepared
    }

    pub fn cpu_time(&self) -> Result<CpuTime> {
        let process = Path::new("/proc").join(self.process.id().to_string());
        let of_thread = |folder: &Path| -> Option<u64> {
            fs::read_to_string(folder.join("schedstat"))
                .ok()?
                .split(' ')
                .next()?
                .parse()
                .ok()
        };
        let threads = fs::read_dir(process.join("task"))?.flatten();
        let all_threads = threads.filter_map(|thread| of_thread(&thread.path())).sum();
        Ok(CpuTime {
            node_thread: of_thread(&process).context("no schedstat")?,
            all_threads,
        })
    }

    pub fn peak_memory_mib(&self) -> Result<u64> {
        crate::peak_memory_mib(self.process.id())
    }
}

impl Drop for Guarded {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

pub fn wait_until_it_answers(cluster: &Cluster, token: &str) -> Result<()> {
    wait_for("the node to catch up", PATIENCE, || {
        let reply = redis(cluster)?
            .pipeline(&[&format!("AUTH {token}"), "CART.GET k STRICT"])?
            .remove(1);
        ensure!(reply.to_string().starts_with('['), "{reply}");
        Ok(())
    })
}

#[test]
fn a_listener_beyond_loopback_needs_credentials() -> Result<()> {
    let cluster = Guarded::plan()?;
    for flag in ["--http-addr=0.0.0.0:0", "--redis-addr=[::]:0"] {
        let output = Guarded::command(&cluster, &[flag]).output()?;
        assert!(!output.status.success());
        assert_has(String::from_utf8(output.stderr)?, "--allow-unauthenticated");
    }
    Guarded::start(
        cluster,
        &["--http-addr=0.0.0.0:0", "--allow-unauthenticated"],
    )
    .map(drop)
}

#[test]
fn each_token_has_its_role_until_it_is_taken_away() -> Result<()> {
    let cluster = Guarded::plan()?;
    let file = cluster.dir().join("tokens");
    let [reader, writer, admin] =
        ["read", "write", "admin"].map(|role| new_token(&file, role).unwrap());
    let Guarded { cluster, .. } = &Guarded::start(cluster, &["--tokens-file=tokens"])?;
    let status = |token: &str, method, path| -> Result<u16> {
        Ok(cluster
            .client(NODE)
            .send(
                method,
                path,
                &[("authorization", &format!("Bearer {token}"))],
                b"",
            )?
            .status)
    };
    wait_until_it_answers(cluster, &reader)?;
    for (method, path, statuses) in [
        ("GET", "/health/ready", [200, 200, 200, 200]),
        ("GET", "/v1/carts/k", [401, 200, 200, 200]),
        ("GET", "/metrics", [401, 200, 200, 200]),
        ("GET", "/v1/admin/status", [401, 200, 200, 200]),
        ("PUT", "/v1/objects/k", [401, 403, 200, 200]),
        (
            "POST",
            "/v1/admin/members/nobody/remove",
            [401, 403, 403, 200],
        ),
    ] {
        assert_eq!(
            ["guess", &reader, &writer, &admin].map(|token| status(token, method, path).unwrap()),
            statuses,
            "{path}"
        );
    }

    let mut till = redis(cluster)?;
    for command in ["HGETALL k", "PING", "CLUSTER SLOTS", "HELLO 3"] {
        assert_has(till.say(command)?, "-NOAUTH ");
    }
    assert_has(
        last_words(cluster.node(NODE).redis_addr, "*1\r\n$1000000\r\n")?,
        "-NOAUTH ",
    );
    assert_has(till.say("AUTH guess")?, "-WRONGPASS ");
    let replies = till.pipeline(&[&format!("AUTH {reader}"), "HLEN k", "DEL k"])?;
    assert_has(
        format!("{} {} {}", replies[0], replies[1], replies[2]),
        "+OK :0 -NOPERM ",
    );
    assert_has(
        till.say(&format!("HELLO 3 AUTH default {writer}"))?,
        "proto :3",
    );
    assert_eq!(till.say("HINCRBY k mug 1")?, ":1");

    let next = new_token(&file, "write")?;
    let text = fs::read_to_string(&file)?;
    let writers_line = text.lines().find(|line| line.starts_with("write "));
    fs::write(&file, text.replace(writers_line.unwrap(), ""))?;
    wait_for(
        "the old token to stop working, even on an open connection",
        PATIENCE,
        || {
            ensure!(till.say("HLEN k")?.starts_with("-NOAUTH "));
            Ok(())
        },
    )?;
    assert_eq!(
        [&writer, &next].map(|token| status(token, "PUT", "/v1/objects/k").unwrap()),
        [401, 200]
    );

    // A broken line locks out nobody else, and lets nobody in.
    fs::write(&file, format!("{admin} admin\nwrite {next}"))?;
    let log = wait_for("a complaint", PATIENCE, || {
        let log = fs::read_to_string(&cluster.node(NODE).log)?;
        ensure!(log.contains("must start with read") && status(&admin, "GET", "/metrics")? == 401);
        Ok(log)
    })?;
    assert_eq!(
        ["", &next].map(|token| status(token, "PUT", "/v1/objects/k").unwrap()),
        [401, 200]
    );
    assert!(
        [reader, writer, admin, next]
            .iter()
            .all(|secret| !log.contains(secret))
    );
    Ok(())
}

#[test]
fn a_revoked_token_stops_working_whatever_else_is_wrong_with_the_file() -> Result<()> {
    let cluster = Guarded::plan()?;
    let file = cluster.dir().join("tokens");
    let [kept, revoked] = ["admin"; 2].map(|role| new_token(&file, role).unwrap());
    let Guarded { cluster, .. } = &Guarded::start(cluster, &["--tokens-file=tokens"])?;
    let get = |token: &str, path| {
        cluster.client(NODE).send(
            "GET",
            path,
            &[("authorization", &format!("Bearer {token}"))],
            b"",
        )
    };
    let write = |text: &str, mode| {
        fs::write(&file, text)
            .and_then(|()| fs::set_permissions(&file, Permissions::from_mode(mode)))
    };
    let (whole, rest) = (fs::read_to_string(&file)?, format!("admin {kept}\n"));
    for (edit, does_the_other_work) in [
        (Some((format!("{rest}oops\n"), 0o600)), true),
        (Some((rest.clone(), 0o644)), true),
        (Some((String::new(), 0o600)), false),
        (None, false),
    ] {
        write(&whole, 0o600)?;
        wait_until_it_answers(cluster, &revoked)?;
        let mut till = redis(cluster)?;
        till.call(&format!("AUTH {revoked}"))?;
        let mut upload = connect(cluster.node(NODE).http_addr)?;
        write!(
            upload,
            "PUT /v1/objects/k HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {revoked}\r\ncontent-length: 2\r\n\r\nx"
        )?;

        edit.map_or_else(|| fs::remove_file(&file), |(text, mode)| write(&text, mode))?;
        wait_for("the token to stop working", PATIENCE, || {
            ensure!(get(&revoked, "/metrics")?.status == 401);
            Ok(())
        })?;
        assert_has(till.say("HLEN k")?, "-NOAUTH ");
        let mut answer = String::new();
        upload
            .write_all(b"x")
            .and_then(|()| upload.read_to_string(&mut answer))?;
        assert_has(answer, "401 Unauthorized");
        assert_eq!(cluster.client(NODE).get("/v1/carts/k")?.status, 401);
        assert_has(
            &cluster.client(NODE).get("/health/ready")?.json()?["warning"],
            "tokens file",
        );
        assert_eq!(get(&kept, "/metrics")?.status == 200, does_the_other_work);
        if does_the_other_work {
            assert_has(
                String::from_utf8(get(&kept, "/metrics")?.body)?,
                "cartwheel_tokens_file_works 0",
            );
            assert_has(
                &get(&kept, "/v1/admin/status")?.json()?["tokens_file_fault"],
                "tokens",
            );
        }
    }
    Ok(())
}

#[test]
fn an_editor_that_empties_the_file_as_it_saves_locks_nobody_out() -> Result<()> {
    let cluster = Guarded::plan()?;
    let file = cluster.dir().join("tokens");
    let token = new_token(&file, "read")?;
    let Guarded { cluster, .. } = &Guarded::start(cluster, &["--tokens-file=tokens"])?;
    let mut till = redis(cluster)?;
    till.call(&format!("AUTH {token}"))?;
    for _ in 0..40 {
        for (text, millis) in [(String::new(), 30), (format!("read {token}\n"), 40)] {
            fs::write(&file, text)?;
            std::thread::sleep(std::time::Duration::from_millis(millis));
            assert_eq!(till.say("PING")?, "+PONG");
        }
    }
    Ok(())
}

#[test]
fn a_token_for_metrics_reads_nothing_else() -> Result<()> {
    let cluster = Guarded::plan()?;
    let token = new_token(&cluster.dir().join("tokens"), "metrics")?;
    let Guarded { cluster, .. } = &Guarded::start(cluster, &["--tokens-file=tokens"])?;
    let get = |path| {
        cluster.client(NODE).send(
            "GET",
            path,
            &[("authorization", &format!("Bearer {token}"))],
            b"",
        )
    };
    assert_eq!(get("/metrics")?.status, 200);
    for path in [
        "/v1/carts/k",
        "/v1/objects/k",
        "/v1/admin/overview",
        "/v1/admin/replicas/carts/k",
        "/metrics/../v1/carts/k",
    ] {
        assert_eq!(get(path)?.status, 403, "{path}");
    }
    let mut till = redis(cluster)?;
    assert_eq!(till.say(&format!("AUTH {token}"))?, "+OK");
    for command in [
        "HGETALL k",
        "CART.GET k",
        "OBJ.GET k",
        "EXISTS k",
        "MULTI",
        "HINCRBY k mug 1",
    ] {
        assert_has(till.say(command)?, "-NOPERM ");
    }
    Ok(())
}

#[test]
fn both_doors_speak_tls_and_take_up_a_new_certificate() -> Result<()> {
    let cluster = Guarded::plan()?;
    let (dir, http, redis) = (
        cluster.dir().to_owned(),
        cluster.node(NODE).http_addr,
        cluster.node(NODE).redis_addr,
    );
    let certify = || {
        let request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -keyout key.pem -out cert.pem -addext";
        let name = format!("subjectAltName=IP:{}", http.ip());
        stdout(
            Command::new("openssl")
                .current_dir(&dir)
                .args(request.split(' '))
                .arg(name)
                .output()?,
        )
    };
    let curl = |path: &str| {
        let url = format!("https://{http}{path}");
        stdout(
            Command::new("curl")
                .current_dir(&dir)
                .args(["-fsS", "--noproxy", "*", "--cacert", "cert.pem", &url])
                .output()?,
        )
    };
    certify()?;
    let _node = Guarded::start(cluster, &["--tls-cert=cert.pem", "--tls-key=key.pem"])?;
    wait_for("the node to answer", PATIENCE, || curl("/v1/carts/k"))?;

    let mut cli = with_client("redis-cli");
    cli.current_dir(&dir)
        .args(["--cacert", "cert.pem", "-u", &format!("rediss://{redis}")]);
    assert_eq!(
        stdout(cli.args(["HINCRBY", "k", "mug", "2"]).output()?)?,
        "2"
    );
    assert!(
        !last_words(redis, "PING\r\n")
            .unwrap_or_default()
            .contains("PONG")
    );

    certify()?;
    assert_has(
        wait_for("the new certificate", PATIENCE, || curl("/v1/carts/k"))?,
        r#"{"mug":2}"#,
    );
    Ok(())
}

#[test]
fn a_web_page_cannot_drive_a_node_that_has_no_tokens() -> Result<()> {
    let cluster = one_node(&["--allowed-host=carts.example.com"])?;
    let address = cluster.node(NODE).http_addr;
    let ask = |request: &str, host: &str, origin: &str| {
        let origin = if origin.is_empty() {
            String::new()
        } else {
            format!("origin: {origin}\r\n")
        };
        let answer = last_words(
            address,
            format!("{request} HTTP/1.1\r\nhost: {host}\r\n{origin}connection: close\r\n\r\n"),
        );
        answer.map(|answer| answer[9..12].to_owned())
    };
    let (own, remove) = (address.to_string(), "POST /v1/admin/members/nobody/remove");
    for request in [remove, "PUT /v1/objects/k", "GET /v1/admin/status"] {
        for origin in [
            "https://evil.example",
            "null",
            &format!("http://{}:1", address.ip()),
        ] {
            assert_eq!(
                ask(request, &own, origin)?,
                "403",
                "{request} from {origin}"
            );
        }
        // After DNS rebinding the page is on the node's own origin.
        assert_eq!(
            ask(request, "evil.example:80", "http://evil.example:80")?,
            "403"
        );
        assert_eq!(ask(request, "evil.example:80", "")?, "403");
        assert_eq!(ask(request, "evil", "http://evil")?, "403");
    }
    for host in [&own, "localhost:80", "[::1]:80", "carts.example.com"] {
        assert_eq!(
            ask(remove, host, &format!("http://{host}"))?,
            "200",
            "{host}"
        );
    }
    Ok(())
}

#[test]
fn a_credential_file_that_every_user_can_read_is_refused() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let path = folder.path().join("credential.toml");
    let key = cartwheel_runtime::AdmissionKey::generate().admit(NODE, "east", 0);
    cartwheel_runtime::create_credential_file(&path, &key)?;
    cartwheel_runtime::load_credential_file(&path)?;
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644))?;
    let loaded = cartwheel_runtime::load_credential_file(&path);
    assert!(loaded.is_err(), "the credential was accepted");
    Ok(())
}
