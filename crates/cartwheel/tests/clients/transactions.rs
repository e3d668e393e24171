//! The commands after `MULTI` are applied together or not at all.

use anyhow::Result;

use crate::resp::Redis;
use crate::{assert_has, one_node, redis};

/// The last reply, whether the commands are pipelined or each waits for the reply before.
fn last_reply(redis: &mut Redis, commands: &[&str]) -> Result<String> {
    let pipelined = redis.pipeline(commands)?.pop().unwrap().to_string();
    let one_by_one = commands.iter().map(|command| redis.say(command)).collect::<Result<Vec<_>>>()?;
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
    for unsupported in ["HINCRBY other mug 1", "DEL k other", "NONSENSE", "HSET k", "WATCH k", "OBJ.PUT k v"]
    {
        assert_has(last_reply(&mut client, &["MULTI", add, unsupported, add, "EXEC"])?, "-EXECABORT ");
    }
    assert_has(client.say("EXEC")?, "-ERR EXEC without MULTI");
    assert_has(client.say("DISCARD")?, "-ERR DISCARD without MULTI");

    // Longer than one read, cut between two commands, and more than one write can hold.
    client.send(format!("{:15}\n{}EXEC\n", "MULTI", "HINCRBY k pen 1\n".repeat(1500)).as_bytes())?;
    (0..1501).try_for_each(|_| client.receive().map(drop))?;
    assert_has(client.receive()?, "-EXECABORT ");

    redis(&cluster)?.pipeline(&["MULTI", add, "QUIT"])?;
    assert_eq!(client.say("EXISTS k other")?, ":0");
    Ok(())
}
