//! Siblings, and the pages that they are read in.

use anyhow::Result;
use cartwheel_harness::{Client, Cluster};
use serde_json::Value;

use crate::{NO_CONTEXT, spec, texts, versions};

#[test]
fn clients_that_read_then_write_leave_one_sibling_each() -> Result<()> {
    let cluster = Cluster::start(spec(1))?;
    let mut clients: Vec<_> = cluster
        .names()
        .iter()
        .map(|name| cluster.client(name))
        .collect();
    for round in 0..10 {
        let reads = clients
            .iter_mut()
            .map(|client| client.object("key")?.json())
            .collect::<Result<Vec<_>>>()?;
        for (number, (client, read)) in clients.iter_mut().zip(reads).enumerate() {
            client
                .put(
                    "key",
                    &read["context"],
                    format!("{round}.{number}").as_bytes(),
                )?
                .json()?;
        }
    }
    assert_eq!(
        texts(&clients[0].object("key")?.json()?["versions"])?,
        versions(&["9.0", "9.1", "9.2"])
    );
    Ok(())
}

#[test]
fn blind_puts_are_all_kept_and_a_page_covers_only_itself() -> Result<()> {
    let cluster = Cluster::start(spec(2))?;
    let mut clients: Vec<_> = cluster
        .names()
        .iter()
        .map(|name| cluster.client(name))
        .collect();
    // Many small values, and a few of the largest: a page may be bounded by either.
    let size = |number: usize| {
        if number.is_multiple_of(100) {
            1 << 20
        } else {
            8
        }
    };
    let value = |number: usize| format!("{number:08}").repeat(size(number) / 8).into_bytes();
    let mut expected: Vec<_> = (0..600).map(value).collect();
    for (number, value) in expected.iter().enumerate() {
        clients[number % 6].put("pile", NO_CONTEXT, value)?.json()?;
    }

    let pages = read_pages(&mut clients)?;
    assert!(pages.len() > 1, "the pile fits on one page");
    assert!(
        values(&pages)? == expected,
        "the pages do not show each version once"
    );

    let middle = &pages[pages.len() / 2];
    clients[0].delete("pile", &middle["context"])?.json()?;
    let deleted = Client::values(&middle["versions"])?;
    expected.retain(|value| !deleted.contains(value));
    assert!(
        values(&read_pages(&mut clients)?)? == expected,
        "the delete did not take exactly its page"
    );
    Ok(())
}

/// Asks another node for each page.
fn read_pages(clients: &mut [Client]) -> Result<Vec<Value>> {
    let mut pages = vec![clients[0].object("pile")?.json()?];
    while let Some(next) = pages[pages.len() - 1]["next"].as_str() {
        pages.push(
            clients[pages.len() % clients.len()]
                .object(&format!("pile?page={next}"))?
                .json()?,
        );
    }
    Ok(pages)
}

fn values(pages: &[Value]) -> Result<Vec<Vec<u8>>> {
    let mut values = pages
        .iter()
        .map(|page| Client::values(&page["versions"]))
        .collect::<Result<Vec<_>>>()?
        .concat();
    values.sort();
    Ok(values)
}
