//! Waits for a cluster on other machines to settle.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cartwheel_admin_client::Client;
use cartwheel_harness::{wait_for, wait_for_each};
use rand::seq::SliceRandom;

const TIMEOUT: Duration = Duration::from_secs(4);

#[derive(clap::Args)]
pub struct Args {
    /// Any node's HTTP address
    #[arg(value_name = "HOST:PORT")]
    address: String,
    /// How many members the cluster should have
    count: usize,
    /// How long to wait for the members to appear, and then again for them to settle
    #[arg(default_value_t = 120)]
    seconds: u64,
}

pub fn run(args: &Args) -> Result<()> {
    let (start, limit) = (Instant::now(), Duration::from_secs(args.seconds));
    let full_status = |client: &Client| {
        let status = client.status()?;
        ensure!(
            status.members.len() == args.count,
            "it lists {} members",
            status.members.len()
        );
        Ok(status)
    };
    let first = Client::new(&args.address, TIMEOUT);
    let mut members = wait_for("every member to be listed", limit, || full_status(&first))?.members;
    wait_for_each("every member to settle", limit, &members, |member| {
        ensure!(
            full_status(&first.at(&member.http_addr))?.settled,
            "{} has not settled",
            member.name
        );
        Ok(())
    })?;
    eprintln!(
        "{} members settled in {:.1} s",
        args.count,
        start.elapsed().as_secs_f64()
    );

    // The recorder gives its clients to the first few nodes, which should not all be in one place.
    members.shuffle(&mut rand::rng());
    let list: Vec<_> = members
        .iter()
        .map(|member| format!("{}={}", member.name, member.http_addr))
        .collect();
    println!("{}", list.join(","));
    Ok(())
}
