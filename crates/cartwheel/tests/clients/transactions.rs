//! The commands after `MULTI` are applied together or not at all.

use anyhow::Result;

use crate::resp::Redis;
use crate::{NODE, assert_has, one_node, redis};

/// The last reply, whether the commands are pipelined or each waits for the reply before.
fn last_reply(redis: &mut Redis, commands: &[&str]) -> Result<String> {
    let pipelined = redis.pipeline(commands)?.pop().unwrap().to_string();
    let one_by_one = commands
        .iter()
        .map(|command| redis.say(command))
        .collect::<Result<Vec<_>>>()?;
    assert_eq!(one_by_one.last(), Some(&pipelined));
    Ok(pipelined)
}

#[test]
fn a_transaction_that_is_discarded_refused_or_left_open_applies_nothing() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut client = redis(&cluster)?;
    let add = "HINCRBY k mug 1";
    assert_eq!(last_reply(&mut client, &["MULTI", add, "DISCARD"])?, "+OK");
    assert_eq!(last_reply(&mut client, &["MULTI", "MULTI", "EXEC"])?, "[]");
    for unsupported in [
        "HINCRBY other mug 1",
        "DEL k other",
        "NONSENSE",
        "HSET k",
        "WATCH k",
        "OBJ.PUT k v",
        "SET other v EX 1",
        "HEXPIRE k 1 FIELDS 1 mug",
        "HINCRBY k mug 1000001",
    ] {
        assert_has(
            last_reply(&mut client, &["MULTI", add, unsupported, add, "EXEC"])?,
            "-EXECABORT ",
        );
    }
    assert_has(client.say("EXEC")?, "-ERR EXEC without MULTI");
    assert_has(client.say("DISCARD")?, "-ERR DISCARD without MULTI");

    // Longer than one read, cut between two commands, and more than one write can hold.
    client
        .send(format!("{:15}\n{}EXEC\n", "MULTI", "HINCRBY k pen 1\n".repeat(1500)).as_bytes())?;
    (0..1501).try_for_each(|_| client.receive().map(drop))?;
    assert_has(client.receive()?, "-EXECABORT ");

    redis(&cluster)?.pipeline(&["MULTI", add, "QUIT"])?;
    assert_eq!(client.say("EXISTS k other")?, ":0");
    Ok(())
}

#[test]
fn a_transaction_on_one_key_is_one_write() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut client = redis(&cluster)?;
    let count = |name| cluster.client(NODE).metric(name, &[]);
    let adds = [
        "MULTI",
        "HINCRBY k mug 2",
        "HINCRBY k pen 1",
        "HINCRBY k mug 3",
        "EXEC",
    ];
    assert_eq!(client.pipeline(&adds)?[4].to_string(), "[:2 :1 :5]");
    assert_eq!(
        [
            count("cartwheel_reads_total")?,
            count("cartwheel_writes_total")?
        ],
        [0.0, 1.0]
    );

    let mixed = [
        "MULTI",
        "HGET k mug",
        "DEL k",
        "HSET k tea 1",
        "HINCRBY k tea 1",
        "HGETALL k",
        "EXEC",
    ];
    assert_eq!(
        client.pipeline(&mixed)?[6].to_string(),
        "[5 :1 :1 :2 [tea 2]]"
    );
    assert_eq!(
        [
            count("cartwheel_reads_total")?,
            count("cartwheel_writes_total")?
        ],
        [1.0, 2.0]
    );
    assert_eq!(client.say("HGETALL k")?, "[tea 2]");
    Ok(())
}

#[test]
fn a_large_transaction_is_within_the_budget_or_applies_nothing() -> Result<()> {
    let cluster = one_node(&["--client-buffer-mib=32"])?;
    let mut client = redis(&cluster)?;
    let buffered = || {
        cluster
            .client(NODE)
            .metric("cartwheel_client_buffered_bytes", &[])
    };
    let set = format!("HSET k large {}", "x".repeat(1 << 20));
    let get = |times| format!("HMGET k{}", " large".repeat(times));
    client.pipeline(&["MULTI", &set, &get(10)])?;
    assert!(buffered()? >= f64::from(1 << 20));
    assert_eq!(client.call("EXEC")?.parts()[1].parts().len(), 10);

    assert_has(
        last_reply(
            &mut client,
            &["MULTI", "HDEL k other", &get(1000), "DEL k", "EXEC"],
        )?,
        "-EXECABORT ",
    );
    assert_has(
        last_reply(
            &mut client,
            &["MULTI", "DEL k", &set, &set, &set, &set, &set, "EXEC"],
        )?,
        "-EXECABORT ",
    );
    assert_eq!(client.say("HLEN k")?, ":1");
    assert_eq!(buffered()?, 0.0);
    Ok(())
}
