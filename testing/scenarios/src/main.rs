use std::process::ExitCode;

use cartwheel_scenarios::Scenario;
use clap::Parser;

fn main() -> ExitCode {
    match Scenario::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
