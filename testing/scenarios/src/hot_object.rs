//! Siblings of one object: few when clients read before they write, and all kept when they do not.

use std::collections::BTreeSet;

use anyhow::Result;
use cartwheel_harness::{Client, Cluster};
use serde_json::Value;

use crate::copies::in_parallel;
use crate::findings::Findings;
use crate::metrics::{CPU_SECONDS, Watch};
use crate::stage::{Stage, addresses};

const BLIND_CLIENTS: usize = 100;
/// The blind puts are made in this many equal parts, whose costs are compared.
const PARTS: usize = 10;

#[derive(clap::Args)]
#[group(id = "hot-object")]
pub struct Args {
    /// Clients that read, then write with the read's context
    #[arg(long, default_value_t = 32)]
    clients: usize,
    /// How often each does
    #[arg(long, default_value_t = 200)]
    rounds: usize,
    #[arg(long, default_value_t = 100_000)]
    blind_puts: usize,
    #[command(flatten)]
    pub stage: Stage,
}

pub fn run(args: &Args) -> Result<Findings> {
    let cluster = args.stage.start(3, 0)?;
    let mut findings = Findings::new("A hot object".into());

    let siblings = with_clients(&cluster, args.clients, |client, number| {
        let mut most = 0;
        for round in 0..args.rounds {
            let read = client.object("careful")?.json()?;
            most = most.max(Client::values(&read["versions"])?.len());
            client
                .put(
                    "careful",
                    &read["context"],
                    format!("{number}.{round}").as_bytes(),
                )?
                .json()?;
        }
        Ok(most)
    })?;
    let most = siblings.into_iter().max().unwrap_or(0);
    let what = format!(
        "Most siblings that {} read-then-write clients saw",
        args.clients
    );
    findings.count(
        &what,
        most.to_string(),
        &args.clients.to_string(),
        (1..=args.clients).contains(&most),
    );

    let (each, mut watch) = (
        args.blind_puts.div_ceil(PARTS * BLIND_CLIENTS),
        Watch::default(),
    );
    let (mut put, mut micros) = (BTreeSet::new(), Vec::new());
    for part in 0..PARTS {
        let before = watch.sample(&cluster, 0.0);
        let values = with_clients(&cluster, BLIND_CLIENTS, |client, number| {
            let values: Vec<_> = (0..each)
                .map(|n| format!("{part}.{number}.{n}").into_bytes())
                .collect();
            values
                .iter()
                .try_for_each(|value| client.put("blind", &Value::Null, value)?.json().map(drop))?;
            Ok(values)
        })?;
        put.extend(values.into_iter().flatten());
        let seconds = watch.sample(&cluster, 0.0).since(&before, CPU_SECONDS, &[]);
        micros.push((1e6 * seconds / (each * BLIND_CLIENTS) as f64).round());
    }
    let what = "Server CPU for a blind put in each tenth of them, µs";
    findings.time(
        what,
        format!("{micros:.0?}"),
        "last ≤ 2 × first",
        micros[PARTS - 1] <= 2.0 * micros[0],
    );

    let (mut client, mut key, mut kept) = (
        Client::new(addresses(&cluster)[0]),
        "blind".to_string(),
        Vec::new(),
    );
    loop {
        let page = client.object(&key)?.json()?;
        kept.extend(Client::values(&page["versions"])?);
        let Some(next) = page["next"].as_str() else {
            break;
        };
        key = format!("blind?page={next}");
    }
    kept.sort();
    findings.count(
        "Blind puts read back",
        kept.len().to_string(),
        &put.len().to_string(),
        kept.iter().eq(&put),
    );
    Ok(findings)
}

/// Runs clients side by side, spread over the nodes.
fn with_clients<T: Send>(
    cluster: &Cluster,
    count: usize,
    work: impl Fn(&mut Client, usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let clients = addresses(cluster).into_iter().cycle().zip(0..count);
    in_parallel(clients, |(address, number)| {
        work(&mut Client::new(address), number)
    })
}
