//! Lines that move between two carts at chosen moments of an export.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::{Result, ensure};

use crate::transfer::run;
use crate::{NODE, one_node, redis};

/// Both carts have a note, and the `LAST` in the export's order has a mug. Each pass runs its commands between its two reads.
fn export_with(passes: &[&[&str]]) -> Result<String> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    redis.pipeline(&["HSET a note x", "HSET b note x"])?;
    run(&cluster, &["export", "order"])?;
    let order = fs::read_to_string(cluster.dir().join("order"))?;
    let order = Vec::from_iter(order.lines().filter_map(|line| line.split('"').nth(3)));
    let named = |it: &&str| it.replace("FIRST", order[0]).replace("LAST", order[1]);
    redis.call(&named(&"HINCRBY LAST mug 1"))?;
    let passes = passes
        .iter()
        .rev()
        .map(|it| Vec::from_iter(it.iter().map(named)));
    let shopper = Arc::new(Mutex::new((redis, Vec::from_iter(passes))));

    let node = cluster.node(NODE).http_addr;
    let proxy = TcpListener::bind((node.ip(), 0))?;
    let address = format!("--addr={}", proxy.local_addr()?);
    let (cue, shared) = (format!("GET /v1/carts/{}?", order[1]), shopper.clone());
    let relay = move |client: TcpStream| -> Result<()> {
        let mut server = TcpStream::connect(node)?;
        server.set_nodelay(true)?;
        let (mut from, mut to) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || std::io::copy(&mut from, &mut to));
        for line in BufReader::new(client).lines() {
            let (line, (redis, passes)) = (line? + "\r\n", &mut *shared.lock().unwrap());
            if let Some(commands) = passes.pop_if(|_| line.starts_with(&cue)) {
                redis.pipeline(&commands)?;
            }
            server.write_all(line.as_bytes())?;
        }
        Ok(())
    };
    thread::spawn(move || {
        for client in proxy.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay(client));
        }
    });
    run(&cluster, &["export", "out", "--parallel=1", &address])?;
    ensure!(shopper.lock().unwrap().1.is_empty(), "a pass was not made");
    Ok(fs::read_to_string(cluster.dir().join("out"))?)
}

#[test]
fn an_export_has_a_line_that_leaves_a_cart_which_gains_another() -> Result<()> {
    let second = ["CART.MERGE FIRST LAST ITEMS 1 mug", "HINCRBY LAST pen 1"];
    let exported = export_with(&[&["PING"], &second])?;
    assert!(
        exported.contains("mug") && exported.contains("pen"),
        "{exported}"
    );
    Ok(())
}

/// The first pass has made its listing before there is a third cart, and the second looks for new keys last.
#[test]
fn an_export_has_a_line_that_moves_twice() -> Result<()> {
    let exported = export_with(&[
        &["CART.MERGE {FIRST}later LAST ITEMS 1 mug"],
        &["CART.MERGE FIRST {FIRST}later"],
    ])?;
    assert_eq!(exported.matches("mug").count(), 1, "{exported}");
    Ok(())
}

#[test]
fn an_export_has_a_line_that_leaves_a_cart_which_gains_another_in_the_last_pass() -> Result<()> {
    let third = ["CART.MERGE FIRST LAST ITEMS 1 mug", "HINCRBY LAST pen 1"];
    let exported = export_with(&[&["PING"], &["PING"], &third])?;
    assert_eq!(exported.matches("mug").count(), 1, "{exported}");
    Ok(())
}

#[test]
fn an_export_has_the_later_deadline_of_a_cart_that_is_renewed_meanwhile() -> Result<()> {
    let exported = export_with(&[
        &["PEXPIREAT LAST 4000000000000"],
        &["PEXPIREAT LAST 5000000000000"],
    ])?;
    assert!(exported.contains("5000000000000"), "{exported}");
    Ok(())
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the mug is in 0 carts"]
    fn an_export_has_a_line_that_moves_twice_to_a_cart_which_loses_another() {
        let exported = export_with(&[
            &["CART.MERGE {FIRST}later LAST ITEMS 1 mug"],
            &["CART.MERGE FIRST {FIRST}later", "HDEL FIRST note"],
        ]);
        let carts = exported.unwrap().matches("mug").count();
        assert!(carts == 1, "the mug is in {carts} carts");
    }

    #[test]
    #[should_panic = "the mug is in 2 carts"]
    fn an_export_has_a_line_that_moves_in_only_one_cart() {
        let exported = export_with(&[&["PING"], &["CART.MERGE FIRST LAST ITEMS 1 mug"]]).unwrap();
        let carts = exported.matches("mug").count();
        assert!(carts == 1, "the mug is in {carts} carts");
    }
}
