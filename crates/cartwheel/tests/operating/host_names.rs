//! A host name stands for several addresses, and they change.

use std::fs;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_harness::{Client, wait_for};
use serde_json::json;
use tempfile::TempDir;

use crate::{BINARY, free_port};

const PATIENCE: Duration = Duration::from_secs(60);

/// Gives a name the addresses that are in the file of that name, and asks nobody else.
const RESOLVER: &str = r#"
#include <arpa/inet.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    FILE *file = fopen(name, "r");
    char ip[16];
    *found = NULL;
    while (file && fscanf(file, "%15s", ip) == 1) {
        struct addrinfo *entry = malloc(sizeof *entry);
        struct sockaddr_in *addr = malloc(sizeof *addr);
        *addr = (struct sockaddr_in){.sin_family = AF_INET, .sin_addr.s_addr = inet_addr(ip)};
        *entry = (struct addrinfo){.ai_family = AF_INET, .ai_addrlen = sizeof *addr, .ai_addr = (void *)addr, .ai_next = *found};
        *found = entry;
    }
    if (file) fclose(file);
    return *found ? 0 : EAI_NONAME;
}
void freeaddrinfo(struct addrinfo *list) {}
"#;

/// Nodes that share their ports. Node `n` is at 127.0.77.`n`, and in the data center `n % 3`.
struct Site {
    dir: TempDir,
    peer_port: u16,
    http_port: u16,
    nodes: Vec<Child>,
}

impl Site {
    fn new() -> Result<Self> {
        let dir = tempfile::tempdir()?;
        fs::write(dir.path().join("resolver.c"), RESOLVER)?;
        for (program, words) in [
            ("cc", "-shared -fPIC -o resolver.so resolver.c"),
            (BINARY, "init --datacenters 0,1,2 cluster.toml"),
        ] {
            let mut command = Command::new(program);
            command.current_dir(&dir).args(words.split(' '));
            ensure!(command.output()?.status.success(), "{command:?} failed");
        }
        Ok(Self {
            dir,
            peer_port: free_port()?,
            http_port: free_port()?,
            nodes: Vec::new(),
        })
    }

    fn publish(&self, name: &str, nodes: &[u8]) -> Result<()> {
        let lines = Vec::from_iter(nodes.iter().map(|n| format!("127.0.77.{n}\n")));
        let draft = self.dir.path().join("draft");
        fs::write(&draft, lines.concat())?;
        Ok(fs::rename(draft, self.dir.path().join(name))?)
    }

    fn start(&mut self, nodes: &[u8], flags: &str) -> Result<()> {
        let (peer, http) = (self.peer_port, self.http_port);
        for n in nodes {
            let words = format!(
                "node --cluster cluster.toml --name n{n} --dc {} --data-dir n{n} --peer-addr 127.0.77.{n}:{peer} \
                 --http-addr 127.0.77.{n}:{http} --seed all.test:{peer} --stop-with-stdin --log-level error {flags}",
                n % 3
            );
            let mut command = Command::new(BINARY);
            command.current_dir(&self.dir).stdin(Stdio::piped());
            command.env("LD_PRELOAD", self.dir.path().join("resolver.so"));
            self.nodes
                .push(command.args(words.split_whitespace()).spawn()?);
        }
        Ok(())
    }

    fn kill_all(&mut self) {
        for mut node in self.nodes.drain(..) {
            _ = node.kill().and_then(|()| node.wait());
        }
    }

    fn client(&self, n: u8) -> Client {
        Client::new(([127, 0, 77, n], self.http_port).into())
    }

    fn settle(&self, nodes: &[u8]) -> Result<()> {
        wait_for("the nodes to settle", PATIENCE, || {
            nodes.iter().try_for_each(|n| {
                let status = self.client(*n).status()?;
                let members = status["members"].as_array().into_iter().flatten();
                let reached = members.filter(|it| it["reachable"] == true).count();
                ensure!(
                    status["settled"] == true && reached == nodes.len(),
                    "{status}"
                );
                Ok(())
            })
        })
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.kill_all();
    }
}

#[test]
fn new_nodes_found_no_cluster_while_other_addresses_of_their_seed_are_silent() -> Result<()> {
    let (mut site, new, old) = (Site::new()?, [1, 2, 3], [4, 5, 6]);
    let all = [new, old].concat();
    // The name is published late.
    site.start(&old, "")?;
    wait_for("a node to start", PATIENCE, || site.client(4).status())?;
    site.publish("all.test", &old)?;
    site.settle(&old)?;
    site.client(4).add("ada?w=3", "mug", 1)?.json()?;
    site.kill_all();

    site.publish("all.test", &all)?;
    site.start(&new, "")?;
    // A node stores for its peers before it lets clients in.
    for n in new {
        wait_for("a node to start", PATIENCE, || site.client(n).status())?;
    }
    wait_for("the new nodes to meet", PATIENCE, || {
        site.client(1).add("bob?w=3", "pen", 1)?.json()
    })?;
    for n in new.into_iter().cycle().take(60) {
        std::thread::sleep(Duration::from_millis(50));
        assert_eq!(site.client(n).status()?["founded"], false);
    }
    site.start(&old, "")?;
    site.settle(&all)?;
    let cart = site.client(1).cart("ada?strict=true")?.json()?;
    assert_eq!(cart["items"], json!({"mug": 1}));
    Ok(())
}

#[test]
fn a_node_whose_own_name_was_stale_at_its_start_gets_in_and_keeps_its_writes() -> Result<()> {
    let mut site = Site::new()?;
    site.publish("all.test", &[1, 2, 3])?;
    site.start(&[1, 2, 3], "")?;
    site.settle(&[1, 2, 3])?;

    site.publish("four.test", &[44])?;
    site.start(
        &[4],
        &format!("--advertise-peer four.test:{}", site.peer_port),
    )?;
    wait_for("the node to start", PATIENCE, || site.client(4).status())?;
    site.client(4).add("ada?w=1", "mug", 1)?.json()?;
    site.publish("four.test", &[4])?;
    site.settle(&[1, 2, 3, 4])?;
    let cart = site.client(1).cart("ada?r=3")?.json()?;
    assert_eq!(cart["items"], json!({"mug": 1}));
    Ok(())
}
