//! Other people's programs against a running cluster.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec};
use serde_json::json;

use crate::redirects::cluster_port;
use crate::resp::{Redis, frame};
use crate::security::{Guarded, new_token, wait_until_it_answers};
use crate::{BINARY, NODE, assert_has, connect, one_node};

pub fn with_client(client: &str) -> Command {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut command = Command::new(root.join("scripts/with-client"));
    command.current_dir(root).arg(client);
    command
}

/// Killed when dropped.
pub struct Program(Child, BufReader<ChildStdout>);

impl Program {
    pub fn start(command: &mut Command) -> Result<Self> {
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let output = BufReader::new(child.stdout.take().unwrap());
        Ok(Self(child, output))
    }

    pub fn tell(&mut self, line: &str) -> Result<()> {
        Ok(writeln!(self.0.stdin.as_ref().unwrap(), "{line}")?)
    }

    pub fn hear(&mut self) -> Result<String> {
        let mut line = String::new();
        ensure!(self.1.read_line(&mut line)? > 0, "it has exited");
        Ok(line.trim().into())
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

const CARTS: usize = 20;
const ADDS: usize = 300;

/// Runs a recipe through the hash commands, then kills the node that it was started on while it adds.
fn shop_through_a_crash(client: &str, program: &[&str]) -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY))?;
    let address = cluster.node(NODE).redis_addr.to_string();
    let mut shopper = Program::start(with_client(client).args(program).arg(address))?;
    let edit = |shopper: &mut Program| -> Result<()> {
        let story = [
            ("add @ mug 2", "mug=2"),
            ("set @ thé 5", "mug=2 thé=5"),
            ("remove @ mug", "thé=5"),
            ("clear @", ""),
        ];
        for (cart, (order, expected)) in (0..CARTS).flat_map(|cart| story.map(|step| (cart, step)))
        {
            shopper.tell(&order.replace('@', &cart.to_string()))?;
            assert_eq!(shopper.hear()?, expected, "after {order}");
        }
        Ok(())
    };
    edit(&mut shopper)?;
    assert_has(crate::redis(&cluster)?.say("INFO server")?, "proxies:0");

    (0..ADDS).try_for_each(|n| shopper.tell(&format!("add {} pen 1", n % CARTS)))?;
    for n in 0..ADDS {
        assert_eq!(
            shopper.hear().with_context(|| format!("add {n}"))?,
            format!("pen={}", n / CARTS + 1)
        );
        if n == CARTS {
            cluster.kill(NODE)?;
        }
    }
    for cart in 0..CARTS {
        assert_eq!(
            cluster.client("west-1").cart(&cart.to_string())?.json()?["items"],
            json!({"pen": ADDS / CARTS})
        );
        shopper.tell(&format!("clear {cart}"))?;
        assert_eq!(shopper.hear()?, "");
    }
    edit(&mut shopper)
}

/// Runs a recipe, with a token, through a proxy that loses the reply to every other add.
fn add_once_though_replies_are_lost(client: &str, program: &[&str]) -> Result<()> {
    let cluster = Guarded::plan()?;
    let (node, token) = (
        cluster.node(NODE).redis_addr,
        new_token(&cluster.dir().join("tokens"), "write")?,
    );
    let proxy = TcpListener::bind((node.ip(), 0))?;
    let (address, adds) = (
        proxy.local_addr()?.to_string(),
        Arc::new(AtomicUsize::new(0)),
    );
    let guarded = Guarded::start(
        cluster,
        &["--tokens-file=tokens", "--advertise-redis", &address],
    )?;
    wait_until_it_answers(&guarded.cluster, &token)?;
    let counter = adds.clone();
    thread::spawn(move || {
        for (client, adds) in proxy.incoming().flatten().zip(std::iter::repeat(counter)) {
            thread::spawn(move || relay(client, node, &adds));
        }
    });

    let mut shopper = Program::start(
        with_client(client)
            .env("CARTWHEEL_TOKEN", token)
            .args(program)
            .arg(address),
    )?;
    for mugs in 1..=5 {
        shopper.tell("add alice mug 1")?;
        assert_eq!(shopper.hear()?, format!("mug={mugs}"));
    }
    assert!(
        adds.load(SeqCst) >= 10,
        "each add must have been sent twice"
    );
    Ok(())
}

fn relay(client: TcpStream, node: SocketAddr, adds: &AtomicUsize) -> Result<()> {
    let (mut client, mut node) = (
        Redis(BufReader::new(client)),
        BufReader::with_capacity(1 << 16, connect(node)?),
    );
    loop {
        let words: Vec<_> = client
            .receive()?
            .parts()
            .iter()
            .map(ToString::to_string)
            .collect();
        node.get_ref()
            .write_all(&frame(words.iter().map(String::as_bytes)))?;
        // One command is under way at a time, so all that the node has sent is its reply.
        node.fill_buf()?;
        if words[0].eq_ignore_ascii_case("cart.add") && adds.fetch_add(1, SeqCst).is_multiple_of(2)
        {
            return Ok(());
        }
        client.send(node.buffer())?;
        node.consume(node.buffer().len());
    }
}

fn try_recipe(client: &str, program: &[&str]) -> Result<()> {
    add_once_though_replies_are_lost(client, program)?;
    shop_through_a_crash(client, program)
}

#[test]
fn redis_py() -> Result<()> {
    try_recipe("python", &["examples/recipes/python/cart.py"])
}

#[test]
fn ioredis() -> Result<()> {
    try_recipe("node", &["examples/recipes/node/cart.mjs"])
}

#[test]
fn node_redis() -> Result<()> {
    try_recipe("node", &["examples/recipes/node/node-redis.mjs"])
}

#[test]
fn lettuce() -> Result<()> {
    try_recipe(
        "java",
        &[
            "-Dfile.encoding=UTF-8",
            "examples/recipes/java/Lettuce.java",
        ],
    )
}

#[test]
fn go_redis() -> Result<()> {
    try_recipe("go", &[])
}

#[test]
fn go_redis_goes_on_through_a_restart() -> Result<()> {
    let mut cluster = one_node(&[])?;
    let address = cluster.node(NODE).redis_addr.to_string();
    let mut shopper = Program::start(with_client("go").arg(address))?;
    shopper.tell("add alice mug 1")?;
    assert_eq!(shopper.hear()?, "mug=1");
    cluster.stop(NODE)?;
    shopper.tell("set alice pen 2")?;
    // The library's own tries are over by then.
    thread::sleep(Duration::from_secs(3));
    cluster.restart(NODE)?;
    assert_eq!(shopper.hear()?, "mug=1 pen=2");
    Ok(())
}

#[test]
fn jedis() -> Result<()> {
    try_recipe(
        "java",
        &["-Dfile.encoding=UTF-8", "examples/recipes/java/Cart.java"],
    )
}

#[test]
fn redis_benchmark_runs_without_a_warning() -> Result<()> {
    let cluster = crate::one_node(&[])?;
    let address = cluster.node(NODE).redis_addr;
    let flags = format!(
        "-h {} -p {} -t hset,set,get -n 200 -r 50 -q",
        address.ip(),
        address.port()
    );
    let output = with_client("redis-benchmark")
        .args(flags.split(' '))
        .output()?;
    assert_eq!(
        (
            output.status.success(),
            String::from_utf8(output.stderr)?.as_str()
        ),
        (true, "")
    );
    assert_eq!(
        String::from_utf8(output.stdout)?
            .matches("requests per second")
            .count(),
        3
    );
    Ok(())
}

#[test]
fn redis_cli() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY))?;
    let url = format!("redis://{}", cluster.node(NODE).redis_addr);
    let cli = |words: &str| -> Result<String> {
        let output = with_client("redis-cli")
            .args(["-c", "-u", &url])
            .args(words.split(' '))
            .output()?;
        Ok(String::from_utf8(output.stdout)?.trim().into())
    };
    assert_has(cli("CLUSTER INFO")?, "cluster_known_nodes:3");
    assert_has(cli("-3 INFO cluster")?, "cluster_enabled:1");
    (0..10).for_each(|cart| assert_eq!(cli(&format!("HINCRBY {cart} mug 2")).unwrap(), "2"));
    cluster.kill("east-2")?;
    (0..10).for_each(|cart| {
        assert_eq!(
            cli(&format!("--json HGETALL {cart}")).unwrap(),
            r#"{"mug":"2"}"#
        )
    });
    Ok(())
}

#[test]
fn a_client_that_is_generated_from_the_openapi_document_can_shop() -> Result<()> {
    let cluster = one_node(&[])?;
    let url = format!("http://{}", cluster.node(NODE).http_addr);
    let program = "crates/cartwheel/tests/clients/generated_client.py";
    let output = with_client("openapi")
        .args([program, &url])
        .arg(cluster.dir())
        .output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8([output.stdout, output.stderr].concat())?
    );
    Ok(())
}

#[test]
fn a_go_client_that_is_generated_from_the_openapi_document_compiles_and_can_shop() -> Result<()> {
    let cluster = one_node(&[])?;
    let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/clients/generated_go/run");
    let output = Command::new(program)
        .arg(format!("http://{}", cluster.node(NODE).http_addr))
        .arg(cluster.dir().join("go"))
        .output()?;
    ensure!(
        output.status.success(),
        "{}",
        String::from_utf8(output.stderr)?
    );
    Ok(())
}

#[test]
fn schemathesis_finds_the_openapi_document_true() -> Result<()> {
    // It removes every member that it hears of, and the last cannot be removed.
    let mut cluster = one_node(&[])?;
    let url = format!("http://{}/openapi.json", cluster.node(NODE).http_addr);
    let mut schemathesis = with_client("schemathesis");
    schemathesis.current_dir(cluster.dir()).args([
        "run",
        &url,
        "--max-examples=30",
        "--generation-deterministic",
    ]);
    // No schema can say which strings are contexts, or that a quorum is at most N.
    let output = schemathesis
        .args(["--checks=all", "--exclude-checks=positive_data_acceptance"])
        .output()?;
    ensure!(
        output.status.success(),
        "{}{}",
        String::from_utf8(output.stdout)?,
        String::from_utf8(output.stderr)?
    );
    cluster.check_alive()
}

/// A browser window on the storefront.
struct Window {
    client: Client,
    path: String,
    page: String,
}

impl Window {
    fn open(url: &str) -> Result<Self> {
        let (address, dc) = url
            .trim_start_matches("http://")
            .split_once('/')
            .context("not a URL")?;
        Ok(Self {
            client: Client::new(address.parse()?),
            path: format!("/{dc}"),
            page: String::new(),
        })
    }

    fn reload(&mut self) -> Result<&str> {
        self.page = String::from_utf8(self.client.get(&self.path)?.body)?;
        Ok(&self.page)
    }

    /// Presses a button on the page as it was last loaded.
    fn press(&mut self, label: &str, item: &str) -> Result<()> {
        let is_it = |form: &&str| {
            let names_it = item.is_empty() || form.contains(&format!("\"{item}\""));
            form.contains(&format!(">{label}<")) && names_it
        };
        let form = self
            .page
            .split("<form")
            .find(is_it)
            .with_context(|| format!("no such button in {}", self.page))?;
        let inputs = form
            .split("name=")
            .skip(1)
            .map(|input| input.split('"').collect::<Vec<_>>());
        let fields: BTreeMap<_, _> = inputs.map(|parts| (parts[1], parts[3])).collect();
        let body = fields
            .iter()
            .map(|(name, value)| format!("{name}={value}"))
            .collect::<Vec<_>>()
            .join("&");
        let answer = self.client.send("POST", &self.path, &[], body.as_bytes())?;
        ensure!(
            answer.status == 303,
            "{}",
            String::from_utf8_lossy(&answer.body)
        );
        Ok(())
    }
}

#[test]
fn two_windows_of_the_storefront_edit_one_cart_across_a_cut() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY))?;
    let fronts =
        ["east", "west"].map(|dc| format!("{dc}={}", cluster.node(&format!("{dc}-1")).redis_addr));
    let mut shop = Program::start(
        with_client("python")
            .args(["examples/storefront/shop.py", "127.0.0.1:0"])
            .args(fronts),
    )?;
    let (mut east, mut west) = (Window::open(&shop.hear()?)?, Window::open(&shop.hear()?)?);

    east.reload()?;
    east.press("Wish", "teapot")
        .and(east.press("Wish", "biscuits"))?;
    east.press("Add", "mug").and(east.press("Add", "mug"))?;
    assert_has(west.reload()?, "1 × mug");
    cluster.wait_for("west to have the mug", |cluster| {
        let copies = cluster.client(NODE).replicas("carts/shop:alice")?;
        ensure!(copies.iter().all(|(_, items)| *items == json!({"mug": 1})));
        let copies = cluster
            .client(NODE)
            .get("/v1/admin/replicas/carts/shop:alice:wishes")?
            .json()?;
        ensure!((0..3).all(|it| copies["replicas"][it]["cart"]["set"][1].is_object()));
        Ok(())
    })?;

    cluster.cut_off(&cluster.names_in("west"))?;
    assert_has(west.reload()?, "cut off");
    west.press("Remove", "mug").and(west.press("Add", "tea"))?;
    east.reload()?;
    east.press("Wish", "teapot")?;
    west.press("Forget", "teapot")
        .and(west.press("Forget", "biscuits"))?;
    east.press("Add", "mug")?;
    assert_has(east.reload()?, "2 × mug");
    assert!(!west.reload()?.contains("× mug"));

    cluster.heal()?;
    cluster.wait_for("both windows to show one cart", |_| {
        for page in [east.reload()?, west.reload()?] {
            ensure!(
                page.contains("1 × mug") && page.contains("1 × tea") && !page.contains("cut off"),
                "{page}"
            );
            ensure!(
                page.contains("♥ teapot") && !page.contains("♥ biscuits"),
                "{page}"
            );
        }
        Ok(())
    })
}

/// Each side logs a guest in, edits, wishes and buys, while another window adds what she has not seen.
fn make_a_whole_journey_on_both_sides_of_a_cut(
    address: fn(&Cluster, &str) -> String,
) -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY))?;
    let fronts =
        ["east", "west"].map(|dc| format!("{dc}={}", address(&cluster, &format!("{dc}-1"))));
    let arguments = ["examples/storefront/shop.py", "127.0.0.1:0"];
    let mut shop = Program::start(with_client("python").args(arguments).args(fronts))?;
    let urls = [shop.hear()?, shop.hear()?];
    cluster.cut_off(&cluster.names_in("west"))?;
    for (url, [item, other]) in urls.iter().zip([["mug", "teapot"], ["tea", "biscuits"]]) {
        let (mut window, mut phone) = (Window::open(url)?, Window::open(url)?);
        let steps = [
            ("Add as a guest", item),
            ("Add", item),
            ("Add", item),
            ("Log in", ""),
        ];
        for (label, item) in
            steps
                .into_iter()
                .chain([("One fewer", item), ("Wish", item), ("Add", other)])
        {
            window.reload()?;
            window.press(label, item)?;
        }
        assert_has(window.reload()?, &format!("2 × {item}<"));
        phone.reload()?;
        phone.press("Add", other)?;
        window.press("Buy", item).and(window.press("Buy all", ""))?;
        window.press("Buy all", "")?;
    }
    cluster.heal()?;
    cluster.wait_for("both windows to show what is left", |_| {
        for url in &urls {
            let page = Window::open(url)?.reload()?.to_owned();
            let orders = ["mug: 2", "tea: 2", "teapot: 1", "biscuits: 1"];
            let left = ["1 × teapot", "1 × biscuits", "♥ mug", "♥ tea<"];
            ensure!(
                orders.iter().chain(&left).all(|it| page.contains(it)),
                "{page}"
            );
            ensure!(
                page.matches('×').count() == 2 && !page.contains("Log in"),
                "{page}"
            );
        }
        Ok(())
    })
}

#[test]
fn the_storefront_sells_on_both_sides_of_a_cut_through_redis() -> Result<()> {
    make_a_whole_journey_on_both_sides_of_a_cut(|it, node| it.node(node).redis_addr.to_string())
}

#[test]
fn the_storefront_sells_on_both_sides_of_a_cut_over_http() -> Result<()> {
    make_a_whole_journey_on_both_sides_of_a_cut(|it, node| {
        format!("http://{}", it.node(node).http_addr)
    })
}

#[test]
fn the_storefront_drops_no_unit_of_a_line_that_both_sides_of_a_cut_sell() -> Result<()> {
    let mut cluster = Cluster::start(Spec::new(BINARY))?;
    let fronts =
        ["east", "west"].map(|dc| format!("{dc}={}", cluster.node(&format!("{dc}-1")).redis_addr));
    let arguments = ["examples/storefront/shop.py", "127.0.0.1:0"];
    let mut shop = Program::start(with_client("python").args(arguments).args(fronts))?;
    let mut windows = [Window::open(&shop.hear()?)?, Window::open(&shop.hear()?)?];
    crate::redis(&cluster)?.call("CART.ADD shop:alice mug 1 W 3")?;
    cluster.cut_off(&cluster.names_in("west"))?;
    for window in &mut windows {
        window.reload()?;
        window.press("Add", "mug")?;
        assert_has(window.reload()?, "2 × mug");
        window.press("Buy", "mug")?;
    }
    assert_has(windows[0].reload()?, "mug: 2 ordered, and up to 1 more");
    Ok(())
}

#[test]
fn the_storefront_stays_up_in_a_rolling_restart() -> Result<()> {
    let mut cluster = Cluster::start(Spec {
        nodes_per_dc: 2,
        ..Spec::new(BINARY)
    })?;
    let front = format!("east={}", cluster.node("east-2").redis_addr);
    let mut shop = Program::start(with_client("python").args([
        "examples/storefront/shop.py",
        "127.0.0.1:0",
        &front,
    ]))?;
    let mut window = Window::open(&shop.hear()?)?;
    let owners = cluster.client(NODE).replicas("carts/shop:alice")?;
    let mut nodes = [NODE, "east-2"];
    nodes.sort_by_key(|name| owners.iter().all(|(owner, _)| owner != name));
    let [owner, other] = nodes;
    // It takes longer than the pause between two redirects for one slot.
    let mut browse = || -> Result<()> {
        for _ in 0..15 {
            assert_eq!(window.client.get(&window.path)?.status, 200);
            thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    };
    cluster.stop(owner)?;
    browse()?;
    let mut bystander = Redis::connect(cluster_port(&cluster, other))?;
    bystander.call("PING")?;
    cluster.restart(owner)?;
    cluster.settle()?;
    cluster.wait_for("the return to be announced", |_| {
        ensure!(bystander.say("HLEN bob")?.starts_with("-MOVED"));
        Ok(())
    })?;
    browse()?;
    cluster.stop(other)?;
    browse()
}
