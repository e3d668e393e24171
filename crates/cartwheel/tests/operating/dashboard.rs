//! The dashboard, in Chromium.

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Client, Cluster, Spec, wait_for};
use serde_json::{Value, json};

use crate::{add_token, free_port, spec};

/// A WebDriver session. The browser ends with the cluster.
struct Browser {
    driver: Client,
    session: String,
    _process: Box<dyn Send>,
}

impl Browser {
    fn open(cluster: &Cluster) -> Result<Self> {
        let (port, patience) = (free_port()?, spec(1).patience);
        let process = cluster.run_beside(&["chromedriver".into(), format!("--port={port}")])?;
        let mut driver = Client::new(([127, 0, 0, 1], port).into());
        driver.timeout = patience;
        wait_for("chromedriver", patience, || driver.get("/status")?.json())?;

        let profile = format!(
            "--user-data-dir={}",
            cluster.dir().join("browser").display()
        );
        let mut args = vec![
            "--headless",
            "--window-size=1440,1000",
            &profile,
            "--disable-gpu",
            "--disable-quic",
        ];
        args.extend([
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
        ]);
        if nix::unistd::geteuid().is_root() {
            args.push("--no-sandbox");
        }
        let wanted = json!({"goog:chromeOptions": {"args": args}, "goog:loggingPrefs": {"browser": "WARNING"}});
        let answer = driver.send_json(
            "POST",
            "/session",
            &[],
            &json!({"capabilities": {"alwaysMatch": wanted}}),
        )?;
        let session = answer.json()?["value"]["sessionId"]
            .as_str()
            .context("no session")?
            .into();
        let mut browser = Self {
            driver,
            session,
            _process: Box::new(process),
        };
        browser.post(
            "url",
            json!({"url": format!("http://{}/", cluster.node("east-1").http_addr)}),
        )?;
        Ok(browser)
    }

    fn post(&mut self, command: &str, body: Value) -> Result<Value> {
        let path = format!("/session/{}/{command}", self.session);
        Ok(self.driver.send_json("POST", &path, &[], &body)?.json()?["value"].take())
    }

    fn run(&mut self, script: &str) -> Result<Value> {
        self.post("execute/sync", json!({"script": script, "args": []}))
    }

    fn act(&mut self, selector: &str, action: &str, body: Value) -> Result<Value> {
        let found = self.post(
            "element",
            json!({"using": "css selector", "value": selector}),
        )?;
        let id = found
            .as_object()
            .and_then(|found| found.values().next()?.as_str())
            .context("no element")?;
        self.post(&format!("element/{id}/{action}"), body)
    }

    fn shows(&mut self, selector: &str, wanted: &str) -> Result<()> {
        let text = self.run(&format!(
            "return document.querySelector({selector:?}).innerText"
        ))?;
        ensure!(
            text.as_str().is_some_and(|text| text.contains(wanted)),
            "{selector} shows {text}"
        );
        Ok(())
    }

    fn wait_until_shown(&mut self, selector: &str, wanted: &str) -> Result<()> {
        wait_for(wanted, spec(1).patience, || self.shows(selector, wanted))
    }
}

/// Makes the page believe in 200 nodes a data center, 16 to a machine, each a copy of a real one.
const SIX_HUNDRED: &str = "
    const real = window.fetch;
    window.fetch = async (...request) => {
        const overview = await (await real(...request)).json();
        for (const dc of overview.datacenters) {
            dc.nodes = Array.from({ length: 200 }, (_, n) => ({ ...dc.nodes[0], name: `${dc.name}-${n + 1}`, machine: `host-${n >> 4}` }));
        }
        return Response.json(overview);
    };";

#[test]
fn it_follows_a_cluster_through_an_outage_and_fits_600_nodes_on_a_screen() -> Result<()> {
    let mut cluster = Cluster::start(spec(2))?;
    let asides = |cluster: &Cluster| {
        cluster
            .client("central-1")
            .metric("cartwheel_peer_sent_bytes_total", &[r#"traffic="admin""#])
    };
    // A node that has just started asks six times for its data center's proxies, and says nothing more.
    let at_start = cluster.wait_for("silence while nobody is looking", |cluster| {
        let before = asides(cluster)?;
        std::thread::sleep(std::time::Duration::from_secs(2));
        ensure!(asides(cluster)? == before);
        Ok(before)
    })?;
    assert!(at_start < 1024.0, "nobody is looking yet: {at_start} bytes");
    let mut browser = Browser::open(&cluster)?;
    browser.wait_until_shown("#health", "Settled")?;
    assert!(asides(&cluster)? > at_start);

    // Through another node than the one that serves the page, and with a name that is markup.
    let mut shopper = cluster.client("central-2");
    cluster.wait_for("the hot key", |_| {
        (0..50).try_for_each(|_| shopper.cart("%3Cimg%20src=x%3E").map(drop))?;
        browser.shows("#hot", "<img src=x>")
    })?;
    browser.shows("#reads", "the 50 ms limit")?;

    cluster.cut_off(&cluster.names_in("west"))?;
    shopper.add("ada", "mug", 1)?.json()?;
    browser.wait_until_shown("#health", "Data center west is unreachable.")?;
    browser.wait_until_shown("#work", "1 rows")?;
    browser.wait_until_shown("#ring", "2 of 3 owners up")?;
    browser.act(".node.holding_hints", "click", json!({}))?;
    browser.shows("#chosen", "holding hints")?;
    cluster.heal()?;
    browser.wait_until_shown("#health", "Settled")?;

    browser.run(SIX_HUNDRED)?;
    browser.wait_until_shown("#datacenters", "200 of 200 up")?;
    let in_view = "return [...document.querySelectorAll('.node')].map((node) => node.getBoundingClientRect())
        .filter((box) => box.width >= 12 && box.right < innerWidth && box.bottom < innerHeight).length";
    assert_eq!(browser.run(in_view)?, 600);
    assert_eq!(
        browser.run("return document.querySelectorAll('.machine').length")?,
        3 * 13
    );
    // An asset from elsewhere would be here too, refused by the page's content security policy.
    assert_eq!(
        browser.post("se/log", json!({"type": "browser"}))?,
        json!([])
    );

    cluster.kill("east-1")?;
    browser.wait_until_shown("#health", "This node does not answer")
}

#[test]
fn it_opens_with_the_load_from_before_already_drawn() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let mut shopper = cluster.client("west-1");
    (0..90).try_for_each(|_| shopper.add("ada", "mug", 1)?.json().map(drop))?;
    cluster.wait_for("the history to hold every write", |cluster| {
        let history = cluster.client("east-1").get("/v1/admin/history")?.json()?;
        let periods = history["periods"].as_array().context("no periods")?;
        let writes = |rate: &str| {
            30.0 * periods
                .iter()
                .filter_map(|it| it.pointer(rate)?.as_f64())
                .sum::<f64>()
        };
        let counts = [
            "/writes/per_second",
            "/datacenters/2/writes/per_second",
            "/datacenters/0/writes/per_second",
        ];
        ensure!(
            counts.map(|rate| writes(rate).round()) == [90.0, 90.0, 0.0],
            "{history}"
        );
        // Until then, the live figures would draw these writes too.
        ensure!(
            cluster.client("east-1").get("/v1/admin/overview")?.json()?["writes"]["p99_ms"]
                .is_null()
        );
        Ok(())
    })?;

    let mut browser = Browser::open(&cluster)?;
    browser.wait_until_shown("#writes", "no writes just now")?;
    assert_eq!(
        browser.run("return document.querySelectorAll('#writes path.line.dc-2').length")?,
        1
    );
    Ok(())
}

#[test]
fn it_asks_for_a_token_if_the_node_does() -> Result<()> {
    let cluster = Cluster::plan(Spec {
        datacenters: vec!["east".into()],
        ..spec(1)
    })?;
    let tokens = cluster.dir().join("tokens").display().to_string();
    let token = add_token(&tokens, "status")?;
    let _node = cluster.run_beside(
        &[
            cluster.command("east-1"),
            vec![format!("--tokens-file={tokens}")],
        ]
        .concat(),
    )?;
    wait_for("the node", spec(1).patience, || {
        cluster.client("east-1").get("/health/ready")?.json()
    })?;

    let mut browser = Browser::open(&cluster)?;
    browser.wait_until_shown("#health", "asks for a token")?;
    browser.act("#token", "value", json!({"text": "a guess\n"}))?;
    browser.wait_until_shown("#health", "That token was refused.")?;
    browser.act("#token", "value", json!({"text": token + "\n"}))?;
    browser.wait_until_shown("#datacenters", "1 of 1 up")?;
    browser.wait_until_shown("#hot", "This token may not see keys.")
}
