//! Other people's session libraries, unmodified, with nodes killed under them. `examples/sessions` has the programs.

use anyhow::{Result, ensure};
use cartwheel_harness::wait_for;

use crate::stock::{Program, with_client};
use crate::{NODE, PATIENCE, assert_has, one_node, redis, three_nodes};

const SHOPPERS: usize = 20;
const ITEMS: [&str; 5] = ["mug", "pen", "tea", "pot", "cup"];

/// Whether a library can count its sessions, which it does with `SCAN`.
#[derive(PartialEq, Eq)]
enum Counts {
    Yes,
    No,
}

fn ask(program: &mut Program, order: &str) -> Result<String> {
    program.tell(order).and_then(|()| program.hear())
}

fn keep_sessions_through_crashes(client: &str, path: &str, counts: Counts) -> Result<()> {
    let mut cluster = three_nodes()?;
    let (path, address) = (
        format!("examples/sessions/{path}"),
        cluster.node(NODE).redis_addr.to_string(),
    );
    let mut shop = Program::start(with_client(client).args([path, address]))?;
    let mut redis = redis(&cluster)?;

    // Another owner dies while the orders are under way. The library must see no error at all.
    let orders =
        || (0..ITEMS.len()).flat_map(|item| (0..SHOPPERS).map(move |shopper| (item, shopper)));
    orders().try_for_each(|(item, shopper)| {
        shop.tell(&format!("save {shopper} {} 3600", ITEMS[item]))
    })?;
    for (item, shopper) in orders() {
        assert_eq!(shop.hear()?, ITEMS[..=item].join(" "));
        if (item, shopper) == (1, 0) {
            cluster.kill("central-1")?;
        }
    }
    assert_eq!(
        [ask(&mut shop, "end 0")?, ask(&mut shop, "load 0")?],
        ["", ""]
    );
    assert_eq!(ask(&mut shop, "save brief mug 1")?, "mug");
    let remaining = (SHOPPERS - 1).to_string();
    wait_for("the brief session to expire", PATIENCE, || {
        ensure!(redis.say("DBSIZE")?[1..] == remaining);
        Ok(())
    })?;
    assert_eq!(ask(&mut shop, "load brief")?, "");
    if counts == Counts::Yes {
        assert_eq!(ask(&mut shop, "count")?, remaining);
    }

    // Then the node that it is connected to dies, and comes back. The library reconnects by itself.
    cluster.restart("central-1")?;
    cluster.kill(NODE)?;
    cluster.restart(NODE)?;
    cluster.settle()?;
    wait_for("the library to reconnect", PATIENCE, || {
        ensure!(ask(&mut shop, "load 1")? == ITEMS.join(" "));
        Ok(())
    })?;
    for shopper in 1..SHOPPERS {
        assert_eq!(
            ask(&mut shop, &format!("save {shopper} jug 3600"))?,
            ITEMS.join(" ") + " jug"
        );
    }
    assert_eq!(
        [ask(&mut shop, "load 0")?, ask(&mut shop, "load brief")?],
        ["", ""]
    );
    Ok(())
}

#[test]
fn connect_redis() -> Result<()> {
    keep_sessions_through_crashes("node-libraries", "node/express.mjs", Counts::Yes)
}

#[test]
fn django_redis() -> Result<()> {
    keep_sessions_through_crashes("python-libraries", "python/with_django.py", Counts::Yes)
}

#[test]
fn flask_session() -> Result<()> {
    keep_sessions_through_crashes("python-libraries", "python/with_flask.py", Counts::No)
}

#[test]
fn spring_session() -> Result<()> {
    keep_sessions_through_crashes("java-libraries", "java/SpringSession.java", Counts::No)
}

#[test]
fn redissons_put_which_is_a_script_works() -> Result<()> {
    let cluster = one_node(&[])?;
    let address = cluster.node(NODE).redis_addr.to_string();
    let mut map = with_client("java-libraries");
    let mut map = Program::start(map.args(["examples/sessions/java/RedissonMap.java", &address]))?;
    assert_eq!(map.hear()?, "true 2");
    assert_has(map.hear()?, "put gave 2");
    assert_eq!(redis(&cluster)?.say("HGET cart mug")?, "3");
    Ok(())
}
