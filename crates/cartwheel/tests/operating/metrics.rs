//! The metrics and the alert rules, as Prometheus itself takes them.

use std::fs::{self, File};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Client, Cluster};

use crate::{Run, free_port, repository, spec};

#[test]
fn each_alert_fires_when_it_should_and_only_then() -> Result<()> {
    let stories = repository().join("deploy/prometheus/alerts.test.yml");
    Command::new("promtool")
        .args(["test", "rules"])
        .arg(stories)
        .text()
        .map(drop)
}

#[test]
fn prometheus_scrapes_a_cluster_and_raises_the_alarm() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let (dir, rules) = (
        cluster.dir().to_owned(),
        repository().join("deploy/prometheus/alerts.yml"),
    );
    let page = String::from_utf8(cluster.client("east-1").get("/metrics")?.body)?;
    fs::write(dir.join("page"), &page)?;
    Command::new("promtool")
        .args(["check", "metrics"])
        .stdin(File::open(dir.join("page"))?)
        .text()?;

    let reference = fs::read_to_string(repository().join("docs/reference.md"))?;
    let served: Vec<_> = page
        .lines()
        .filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next())
        .collect();
    for text in [fs::read_to_string(&rules)?, reference] {
        let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
        for name in words.filter(|word| word.starts_with("cartwheel_") && !word.ends_with('_')) {
            assert!(
                served.contains(&name.trim_end_matches("_bucket")),
                "no node serves {name}"
            );
        }
    }

    let targets: Vec<_> = cluster
        .nodes()
        .map(|node| node.http_addr.to_string())
        .collect();
    let config = format!(
        "global: {{scrape_interval: 500ms, evaluation_interval: 500ms}}\nrule_files: [{rules:?}]\n\
         scrape_configs: [{{job_name: cartwheel, static_configs: [{{targets: {targets:?}}}]}}]"
    );
    fs::write(dir.join("prometheus.yml"), config)?;
    let addr = format!("127.0.0.1:{}", free_port()?);
    let _server = cluster.run_beside(&[
        "prometheus".into(),
        format!("--config.file={}", dir.join("prometheus.yml").display()),
        format!("--storage.tsdb.path={}", dir.join("tsdb").display()),
        format!("--web.listen-address={addr}"),
    ])?;
    let mut prometheus = Client::new(addr.parse()?);
    let mut value_of = |query: &str| -> Result<f64> {
        let form = [("content-type", "application/x-www-form-urlencoded")];
        let answer = prometheus
            .send(
                "POST",
                "/api/v1/query",
                &form,
                format!("query={query}").as_bytes(),
            )?
            .json()?;
        Ok(answer["data"]["result"][0]["value"][1]
            .as_str()
            .with_context(|| format!("{query} is empty"))?
            .parse()?)
    };

    let mut client = cluster.client("east-1");
    let mut writes = 0.0;
    cluster.wait_for("a p99", |_| {
        client.add("ada", "mug", 1)?.json()?;
        writes += 1.0;
        ensure!(
            value_of(r#"dc_kind:cartwheel_request_duration_seconds:p99{dc="east",kind="write"}"#)?
                > 0.0
        );
        Ok(())
    })?;
    for total in [
        "cartwheel_writes_total",
        r#"cartwheel_request_duration_seconds_count{kind="write"}"#,
    ] {
        cluster.wait_for(total, |_| {
            ensure!(value_of(&format!("sum({total})"))? == writes);
            Ok(())
        })?;
    }
    let grafana: serde_json::Value = serde_json::from_slice(&fs::read(
        repository().join("deploy/grafana/cartwheel.json"),
    )?)?;
    let panels = grafana["panels"].as_array().context("no panels")?;
    for target in panels
        .iter()
        .flat_map(|panel| panel["targets"].as_array())
        .flatten()
    {
        let query = target["expr"].as_str().context("no query")?;
        cluster.wait_for("a line in each of Grafana's panels", |_| value_of(query))?;
    }
    assert_eq!(
        value_of(r#"absent(ALERTS{alertname="CartwheelWritesRefused"})"#)?,
        1.0
    );

    cluster.kill_all(&["central-1", "west-1"])?;
    assert_eq!(client.add("ada", "mug", 1)?.status, 504);
    for alert in [
        r#""CartwheelWritesRefused",alertstate="firing""#,
        r#""CartwheelDataCenterUnreachable",dc="west""#,
    ] {
        cluster.wait_for(alert, |_| value_of(&format!("ALERTS{{alertname={alert}}}")))?;
    }
    Ok(())
}
