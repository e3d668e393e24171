//! What `.cargo/profile-guided` adds to a compiler's command.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};

use crate::{Run, repository};

fn passed_on(arguments: &str) -> Result<String> {
    Command::new(repository().join(".cargo/profile-guided"))
        .arg("echo")
        .args(arguments.split(' '))
        .envs([("CARGO_PKG_NAME", "ring"), ("CARGO_PKG_VERSION", "1.2.3")])
        .env_remove("CARTWHEEL_RECORD_PROFILE")
        .text()
}

#[test]
fn a_release_build_gets_the_profile_and_symbols_that_do_not_depend_on_its_settings() -> Result<()> {
    let passed = passed_on("-C opt-level=3 -C metadata=5eed")?;
    let profile = passed
        .trim()
        .strip_prefix("-C opt-level=3 -C metadata=ring-1.2.3 -C profile-use=")
        .and_then(|rest| rest.split(" -C ").next())
        .context(passed.clone())?;
    assert!(Path::new(profile).is_file());
    Ok(())
}

#[test]
fn builds_for_tests_and_simulations_are_left_alone() -> Result<()> {
    for arguments in [
        "-C opt-level=2 -C metadata=5eed",
        "-C opt-level=3 -C debug-assertions=on -C metadata=5eed",
    ] {
        assert_eq!(passed_on(arguments)?.trim(), arguments);
    }
    Ok(())
}
