//! Derives each node's name, folder and ports from the machine's settings.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, bail, ensure};
use cartwheel_runtime::check_name;
use cartwheel_storage::restored_as;

use crate::node;

/// One node of the machine.
pub struct Plan {
    pub name: String,
    /// These follow the machine's own flags, and so override them.
    pub flags: Vec<OsString>,
}

/// Nodes 1 to `wanted`, and any further ones whose folders exist: they may hold the only copies of saved writes.
pub fn nodes(machine: &node::Args, wanted: u16) -> Result<Vec<Plan>> {
    let data_dir = &machine.data_dir;
    ensure!(
        !has_data(data_dir),
        "{} is a single node's data directory: run it with `cartwheel node`, or choose another --data-dir",
        data_dir.display()
    );
    let number_of = |entry: fs::DirEntry| {
        entry
            .file_name()
            .to_str()?
            .strip_prefix(&machine.name)?
            .strip_prefix('-')?
            .parse::<u16>()
            .ok()
    };
    let existing = fs::read_dir(data_dir)
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(number_of);
    let mut further: Vec<_> = existing.filter(|number| *number > wanted).collect();
    further.sort_unstable();
    further.dedup();
    let mut plans = (1..=wanted)
        .chain(further)
        .map(|number| plan(machine, number))
        .collect::<Result<Vec<_>>>()?;
    let folders = Vec::from_iter(plans.iter().map(|it| data_dir.join(&it.name)));
    ensure_none_is_passed_over(data_dir, &folders)?;
    // Nodes that have no copy belong to their neighbours' cluster, and not to the one that the old file names.
    if let Some(name) = folders.iter().find_map(|it| restored_as(it)) {
        let flag = format!("--restored-as={name}");
        (plans.iter_mut()).for_each(|it| it.flags.push(flag.clone().into()));
    }
    Ok(plans)
}

fn has_data(folder: &Path) -> bool {
    folder.join("identity").exists()
}

/// No node starts empty beside data that may have been meant for it.
fn ensure_none_is_passed_over(data_dir: &Path, planned: &[PathBuf]) -> Result<()> {
    let entries = fs::read_dir(data_dir).into_iter().flatten().flatten();
    let mut unplanned = entries
        .map(|it| it.path())
        .filter(|it| !planned.contains(it));
    if let Some(empty) = planned.iter().find(|it| !has_data(it))
        && let Some(stray) = unplanned.find(|it| has_data(it))
    {
        bail!(
            "{} holds a node's data, but no node of this machine would use it, and {} would start empty: \
             name each folder after its node, or move this one out of --data-dir",
            stray.display(),
            empty.display()
        );
    }
    Ok(())
}

pub fn node_name(machine: &str, number: u16) -> Result<String, String> {
    let name = format!("{machine}-{number}");
    check_name("a node's name", &name).map(|()| name)
}

pub fn credential_file(folder: &Path, node: &str) -> PathBuf {
    folder.join(format!("{node}.toml"))
}

fn plan(machine: &node::Args, number: u16) -> Result<Plan> {
    let name = node_name(&machine.name, number).map_err(Error::msg)?;
    let mut flags: Vec<OsString> = vec!["--stop-with-stdin".into()];
    let mut set = |flag: &str, value: OsString| flags.extend([flag.into(), value]);
    set("--name", name.clone().into());
    set(
        "--machine",
        machine.machine.as_ref().unwrap_or(&machine.name).into(),
    );
    set("--data-dir", machine.data_dir.join(&name).into());
    if let Some(folder) = &machine.credential {
        set("--credential", credential_file(folder, &name).into());
    }
    let clients = &machine.clients;
    for (flag, address) in [
        ("--peer-addr", Some(machine.peer_addr.to_string())),
        ("--http-addr", Some(clients.http_addr.to_string())),
        (
            "--redis-addr",
            clients.redis_addr.map(|addr| addr.to_string()),
        ),
        (
            "--advertise-peer",
            machine.advertise_peer.as_ref().map(ToString::to_string),
        ),
        ("--advertise-http", clients.advertise_http.clone()),
        ("--advertise-redis", clients.advertise_redis.clone()),
    ] {
        let Some(address) = address else { continue };
        let moved = with_later_port(&address, number - 1);
        set(
            flag,
            moved
                .with_context(|| format!("{flag} {address} leaves no port for {name}"))?
                .into(),
        );
    }
    if let Some(first) = clients.redis_cluster_port {
        let port = (first.checked_add(number - 1).filter(|_| first != 0))
            .with_context(|| format!("--redis-cluster-port {first} leaves no port for {name}"))?;
        set("--redis-cluster-port", port.to_string().into());
    }
    Ok(Plan { name, flags })
}

fn with_later_port(address: &str, offset: u16) -> Option<String> {
    let (host, port) = address.rsplit_once(':')?;
    let first = port.parse::<u16>().ok().filter(|port| *port != 0)?;
    Some(format!("{host}:{}", first.checked_add(offset)?))
}
