//! How `cartwheel dev kill` and its like reach the `cartwheel dev` that is running: one line of JSON
//! each way, over a socket in its private folder.

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Order;

type Outcome = Result<String, String>;

pub fn socket_in(dir: &Path) -> PathBuf {
    dir.join("dev.sock")
}

pub fn give(dir: &Path, order: &Order) -> Result<()> {
    let stream = UnixStream::connect(socket_in(dir)).with_context(|| {
        format!(
            "no cluster runs in {}; start one with `cartwheel dev`",
            dir.display()
        )
    })?;
    write(&stream, order)?;
    let outcome: Outcome = read(&stream).context("the cluster stopped before it answered")?;
    println!("{}", outcome.map_err(Error::msg)?);
    Ok(())
}

/// Carries out the next order, if one is waiting. `listener` must not block.
pub fn take(listener: &UnixListener, obey: impl FnOnce(Order) -> Result<String>) -> Result<()> {
    let stream = match listener.accept() {
        Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
        accepted => accepted?.0,
    };
    stream.set_read_timeout(Some(Duration::from_secs(5)))?;
    let outcome: Outcome = read(&stream)
        .and_then(obey)
        .map_err(|error| format!("{error:#}"));
    // Whoever gave the order may have lost interest.
    _ = write(&stream, &outcome);
    Ok(())
}

fn write(mut stream: &UnixStream, value: &impl Serialize) -> Result<()> {
    Ok(writeln!(stream, "{}", serde_json::to_string(value)?)?)
}

fn read<T: DeserializeOwned>(stream: &UnixStream) -> Result<T> {
    let mut line = String::new();
    BufReader::new(stream).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
