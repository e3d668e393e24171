//! PHP's client, phpredis, with its default settings. It gives `false` for most errors, as for a missing key.

use anyhow::Result;

use crate::security::stdout;
use crate::stock::with_client;
use crate::{NODE, assert_has, one_node, redis, three_nodes};

fn php(settings: &[&str], program: &str) -> Result<String> {
    let settings = settings.iter().map(|setting| format!("-d{setting}"));
    stdout(
        with_client("php")
            .args(settings)
            .args(["-r", program])
            .output()?,
    )
}

/// What a call on `$redis` gives or throws.
fn outcome(connecting: &str, call: &str) -> Result<String> {
    let program = format!(
        "{connecting}; try {{ var_export($redis->{call}); }} catch (Exception $e) {{ echo 'thrown'; }}"
    );
    php(&[], &program)
}

#[test]
fn a_read_that_fails_does_not_look_like_a_missing_key() -> Result<()> {
    let mut cluster = three_nodes()?;
    let address = cluster.node(NODE).redis_addr;
    let connecting = format!("$redis = new RedisCluster(null, ['{address}'])");
    redis(&cluster)?.call("SET cart mug")?;
    assert_eq!(outcome(&connecting, "get('cart')")?, "'mug'");
    assert_eq!(outcome(&connecting, "get('none')")?, "false");

    cluster.kill_all(&["central-1", "west-1"])?;
    for call in ["get('cart')", "hGet('cart', 'mug')", "mGet(['cart'])"] {
        assert_eq!(outcome(&connecting, call)?, "thrown", "{call}");
    }
    // Here the read is answered, and the write that goes with it is not confirmed.
    let mut redis = redis(&cluster)?;
    redis.call("CART.STALE ON")?;
    assert_has(
        redis.say("GETEX cart EX 1000")?,
        "-CLUSTERDOWN_UNCONFIRMED ",
    );
    Ok(())
}

/// Redisson sends it again if the error begins with `CLUSTERDOWN`, and a checkout then finds its own empty cart.
#[test]
fn an_unconfirmed_transaction_throws_with_an_error_that_no_client_resends_on() -> Result<()> {
    let mut cluster = three_nodes()?;
    let (mut redis, address) = (redis(&cluster)?, cluster.node(NODE).redis_addr);
    redis.call("CART.ADD ada mug 1 W 3")?;
    redis.call("CART.ADD bob mug 1 W 3")?;
    cluster.kill_all(&["central-1", "west-1"])?;
    let replies = redis.pipeline(&["CART.STALE ON", "MULTI", "HGETALL ada", "DEL ada", "EXEC"])?;
    assert_has(&replies[4], "-UNCONFIRMED ");

    let connecting = format!(
        "$redis = new RedisCluster(null, ['{address}']); $redis->rawCommand('bob', 'CART.STALE', 'ON')"
    );
    let checkout = "$redis->multi()->hGetAll('bob')->del('bob')->exec()";
    let program = format!(
        "{connecting}; try {{ {checkout}; }} catch (Exception $e) {{ echo 'thrown ', $redis->getLastError(); }}"
    );
    assert_has(php(&[], &program)?, "thrown UNCONFIRMED ");
    Ok(())
}

#[test]
fn a_client_that_ignores_a_failed_select_stays_out_of_database_0() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, address) = (redis(&cluster)?, cluster.node(NODE).redis_addr);
    let (ip, port) = (address.ip(), address.port());
    let connecting =
        format!("$redis = new Redis(); $redis->connect('{ip}', {port}); $redis->select(2)");
    redis.call("SET cart mug")?;
    for call in ["get('cart')", "set('cart', 'pen')", "del('cart')"] {
        assert_eq!(outcome(&connecting, call)?, "thrown", "{call}");
    }

    let replies = redis.pipeline(&[
        "SELECT 2", "MULTI", "DEL cart", "EXEC", "PING", "SELECT 0", "GET cart",
    ])?;
    for (reply, expected) in replies.iter().zip([
        "-ERR",
        "+OK",
        "-WRONGDB",
        "-EXECABORT",
        "+PONG",
        "+OK",
        "mug",
    ]) {
        assert_has(reply, expected);
    }
    let replies = redis.pipeline(&["MULTI", "SELECT 2", "EXEC", "GET cart"])?;
    assert_has(&replies[3], "-WRONGDB");
    Ok(())
}

#[test]
fn every_page_of_a_session_that_is_locked_is_saved() -> Result<()> {
    let cluster = three_nodes()?;
    let path = format!(
        "session.save_path=\"tcp://{}\"",
        cluster.node(NODE).redis_addr
    );
    let settings = [
        "session.save_handler=redis",
        &path,
        "redis.session.locking_enabled=1",
        "redis.session.lock_expire=1000",
    ];
    let page =
        "session_id('ada'); session_start(); $_SESSION['mugs'] = ($_SESSION['mugs'] ?? 0) + 1;";
    for _ in 0..3 {
        php(&settings, page)?;
    }
    assert_eq!(
        redis(&cluster)?.say("GET PHPREDIS_SESSION:ada")?,
        "mugs|i:3;"
    );
    Ok(())
}

#[test]
fn another_script_or_wrong_arguments_release_no_lock() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    redis.call("SET lock mine")?;
    let unlock = r#"if redis.call("get",KEYS[1]) == ARGV[1] then return redis.call("del",KEYS[1]) else return 0 end"#;
    assert_eq!(
        crate::scripts::eval(&mut redis, unlock, "1 lock theirs")?,
        ":0"
    );
    for (command, reply) in [
        ("EVALSHA # 1 lock", ":0"),
        ("EVALSHA # 2 lock mine", ":0"),
        ("EVALSHA 0# 1 lock mine", "-NOSCRIPT "),
        ("EVAL return(2) 1 lock mine", ":2"),
        ("EVALSHA # 1 lock mine", ":1"),
    ] {
        let command = command.replace('#', "b70c2384248f88e6b75b9f89241a180f856ad852");
        assert_has(redis.say(&command)?, reply);
    }
    Ok(())
}
