//! `cartwheel can-stop`: the question to ask before each step of a rolling restart.

use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_admin::api;

use crate::client::{Connection, encode};
use crate::text::{count, warn};

const PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct CanStop {
    /// The nodes or machines that would stop together
    #[arg(required = true)]
    names: Vec<String>,
    // Gains a safe moment for the next step; there is nothing to measure. Off because the answer may stay no for as long
    // as an outage lasts. Turn it on in a rolling restart. See journal/routine-work.md.
    /// Wait until they can
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    connection: Connection,
}

impl CanStop {
    pub fn run(self) -> Result<()> {
        let (client, names) = (self.connection.open()?, self.names.join(","));
        let path = format!("/v1/admin/members/{}/can-stop", encode(&names));
        let (mut answer, mut said): (api::CanStop, _) = (client.get(&path)?, Vec::new());
        while self.wait && !answer.can_stop && !answer.is_final {
            if answer.reasons != said {
                eprintln!("waiting: {}", answer.reasons.join(" "));
            }
            std::thread::sleep(PAUSE);
            (said, answer) = (answer.reasons, client.get(&path)?);
        }
        self.connection.show(&answer, |answer| {
            if answer.can_stop {
                say!("{names} can stop.");
            }
        });
        ensure!(
            answer.can_stop,
            "{names} cannot stop now. {}",
            answer.reasons.join(" ")
        );
        if answer.degraded_partitions > 0 {
            warn(format!(
                "Writes to {} partitions will be degraded meanwhile.",
                count(answer.degraded_partitions)
            ));
        }
        Ok(())
    }
}
