//! Scripts give what Redis gives, stay within their limits, and reach nothing but their key.

use anyhow::Result;

use crate::resp::{Redis, frame};
use crate::versus_redis::real_redis_in_mode;
use crate::{assert_has, one_node, peak_memory_mib, redis};

pub fn eval(redis: &mut Redis, script: &str, rest: &str) -> Result<String> {
    let words = ["EVAL", script].into_iter().chain(rest.split(' '));
    redis.send(&frame(words.map(str::as_bytes)))?;
    Ok(redis.receive()?.to_string())
}

#[test]
fn values_are_converted_as_on_redis() -> Result<()> {
    let cluster = one_node(&[])?;
    let ((_server, mut real), mut ours) = (real_redis_in_mode(&cluster, "no")?, redis(&cluster)?);
    for script in [
        "return",
        "return {1, 2.9, -2.9, 'a', true, false, {KEYS[1], {}}, nil, 5}",
        "return {redis.status_reply('FINE'), redis.error_reply('SOLD out')}",
        "return {10 / 2 .. '', #ARGV, tonumber(ARGV[1]) * 1e12, string.format('%.2f', 1.5), math.floor(7 / 2)}",
        "return redis.sha1hex('mug') .. table.concat({('a:12'):match('(%a+):(%d+)')}, '-')",
        "return {cjson.encode({1, 2.5, 0.1 + 0.2, 'a/b', {}, {mug = true}, cjson.null}), cjson.decode('{\"a\": [null, 7]}').a[2]}",
        "redis.call('set', KEYS[1], 1799074650123) return {redis.call('get', KEYS[1]), #redis.call('time')}",
        "return {pcall(redis.call, 'hget', KEYS[1], 'mug')}",
        "return redis.call('type', KEYS[1]).ok",
        "local it = {'mug', 'pen', 'hat'} it[2] = nil return {cjson.encode(it), cjson.encode({[10] = 1}), (pcall(cjson.encode, {[11] = 1}))}",
        "return cjson.encode({{[0] = 1}, {[1.5] = 2}, 19.99 * 100, 1e14, 2^53, 1e-7, -1e300, 12345678901230.1, 99999999999999.9})",
        "return redis.sha1hex(cjson.encode(string.char(0, 8, 31, 34, 92, 127, 255, 195, 169)))",
        "return {{double = 1.5}, {double = 3}, {map = {mug = 2}}, {set = {pen = true}}, {big_number = '12'}, {verbatim_string = {format = 'txt', string = 'hi'}}}",
        "return {redis.error_reply('sold'), redis.error_reply('-SOLD out'), redis.error_reply(5)}",
        "local all = {} for from = -9, 7 do for _, it in ipairs({'', 'b', '.', 'ab', 'x', '(a)b', '%.', '^a', 'b$', '[1]', 'x-', 1}) do \
           table.insert(all, {{('ab.ab1'):find(it, from)}, {string.find('ab.ab1', it, from, true)}}) end end return all",
        "local a, b = {'pen', 'hat', 'mug'}, {1, 3, 2} table.sort(a) table.sort(b, function(x, y) return x > y end) return {a, b}",
        "return {bit.tobit(2^32 + 5), bit.bnot(0), bit.band(-1, 255, 60), bit.bor(2^31, ARGV[1]), bit.bxor(5, 3), bit.bswap(255)}",
        "return {bit.lshift(1, 63), bit.rshift(-1, 28), bit.arshift(-256, 4), bit.rol(-2, 1), bit.ror(1, 1), bit.tohex(-2), bit.tohex(171, -4)}",
        "local it = struct.pack('dLc0>hxsB', 7, 3, 'mug', -2, 'pen', 9) return {redis.sha1hex(it), struct.size('>IHc3'), struct.unpack('dLc0>hxsB', it)}",
        "local it = cmsgpack.pack({1, -200, 2^40, 1.5, 0.1, {}, {mug = true}}, 'pen') return {redis.sha1hex(it), cmsgpack.unpack(it)}",
        "return cmsgpack.unpack(cmsgpack.pack(string.char(255))):byte()",
    ] {
        let expected = eval(&mut real, script, "1 k 3")?;
        assert_eq!(eval(&mut ours, script, "1 k 3")?, expected, "{script}");
    }
    assert_eq!(eval(&mut ours, "return ARGV[1]", "0 mug")?, "mug");
    Ok(())
}

#[test]
fn a_script_that_fails_changes_nothing_and_leaves_the_node_serving() -> Result<()> {
    let mut cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    let nested =
        |open: &str, close: &str| format!("return {}1{}", open.repeat(990), close.repeat(990));
    for (rest, error) in [
        ("error('sold out')", "sold out"),
        ("redis.call('get', KEYS[1])", "-WRONGTYPE"),
        ("redis.call('set', KEYS[2], 1)", "which is KEYS[1]"),
        (
            "redis.call('eval', 'return', 1, KEYS[1])",
            "which is KEYS[1]",
        ),
        ("redis.call('publish', 'a', 'b')", "unknown command"),
        ("redis.call('set', KEYS[1], {})", "strings or integers"),
        (
            "while true do pcall(function() while true do end end) end",
            "may run for at most",
        ),
        (
            "return ('a'):rep(200):find(('.-'):rep(30) .. 'b')",
            "may run for at most",
        ),
        // Each of the next four would overrun the time in one call.
        (
            "assert(('a'):rep(1e6):find(('a'):rep(2e5) .. 'b', 1, true), 'not found')",
            "not found",
        ),
        (
            "local t, s = {}, ('a'):rep(2e6) local two = {s .. 1, s .. 2} for n = 1, 1e5 do t[n] = two[n % 2 + 1] end table.sort(t)",
            "may run for at most",
        ),
        (
            "return ('a'):rep(2e6):match('[' .. ('b'):rep(1e6) .. 'a]*')",
            "too long",
        ),
        ("return ('a'):rep(6e6):split(('a'):rep(2e6) .. 'b')", "-ERR"),
        (
            "return math.max(unpack(table.create(200, ('0'):rep(1e6))))",
            "too long",
        ),
        ("local t = {} t[1] = t cmsgpack.pack(t)", "too deep"),
        (
            "local t = {} for _ = 1, 60 do t = {t, t} end cmsgpack.pack(t)",
            "-ERR",
        ),
        ("cmsgpack.unpack(string.char(145):rep(1e5))", "depth"),
        (
            "cmsgpack.unpack(string.char(221, 255, 255, 255, 255))",
            "-ERR",
        ),
        ("return ('a'):rep(1e8)", "memory"),
        ("local function f() return 1 + f() end f()", "-ERR"),
        ("local t = {} t[1] = t return t", "too deep"),
        (
            "local t = {} for _ = 1, 60 do t = {t, t} end return t",
            "may return at most",
        ),
        (
            "local t = {} for _ = 1, 60 do t = {t, t} end cjson.encode(t)",
            "-ERR",
        ),
        (
            "for _ = 1, 1001 do pcall(redis.call, 'hincrby', KEYS[1], 'pen', 1) end",
            "1000 changes",
        ),
        ("cjson.decode('{')", "-ERR"),
        ("total = 1", "readonly"),
        ("return (", "Error compiling"),
        (&"(".repeat(30_000), "Error compiling"),
        (&format!("error() {}", nested("{", "}")), "-ERR"),
        (
            &format!("error() {}", nested("function() return ", " end")),
            "-ERR",
        ),
        (
            &format!("error() return ARGV[1]{}", "+1".repeat(15_000)),
            "-ERR",
        ),
        (&" ".repeat(40_000), "at most 32768 bytes"),
    ] {
        let script = format!("redis.call('hset', KEYS[1], 'mug', 1); {rest}");
        assert_has(eval(&mut redis, &script, "2 k other")?, error);
        assert_eq!(redis.say("EXISTS k other")?, ":0", "{rest:.100}");
    }
    for name in "os io require print load loadstring dofile getfenv debug coroutine _G".split(' ') {
        assert_has(
            eval(&mut redis, &format!("return {name}"), "0")?,
            "nonexistent global",
        );
    }
    assert_has(redis.say("SCRIPT LOAD )")?, "-ERR Error compiling");
    cluster.check_alive()
}

/// The parser limits the chain within each pair of brackets, but not their sum.
#[test]
fn the_deepest_script_that_fits_leaves_the_node_serving() -> Result<()> {
    let mut cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    for link in [" or a", "+a", "<a", ".b", "()", "''", "{}", ":b''"] {
        let group = link.repeat(450) + ")";
        let groups = 32_700 / (group.len() + 1);
        let (open, close) = ("(".repeat(groups), group.repeat(groups));
        let script = format!("local a = ARGV[1] return {open}a{close}");
        eval(&mut redis, &script, "0 1")?;
        redis.send(&frame([&b"SCRIPT"[..], b"LOAD", script.as_bytes()]))?;
        redis.receive()?;
        assert_eq!(redis.say("PING")?, "+PONG", "{link}");
    }
    cluster.check_alive()
}

#[test]
fn what_a_script_copies_within_its_key_counts_as_its_memory() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, pid) = (redis(&cluster)?, cluster.node(crate::NODE).pid().unwrap());
    redis.call(&format!("RPUSH k {}", "x".repeat(1_000_000)))?;
    let before = peak_memory_mib(pid)?;
    let script = "for _ = 1, 1000 do redis.call('rpoplpush', KEYS[1], KEYS[1]) end";
    assert_has(eval(&mut redis, script, "1 k")?, "memory");
    let growth = peak_memory_mib(pid)?.saturating_sub(before);
    assert!(growth < 64, "it took {growth} MiB");
    Ok(())
}

#[test]
fn a_script_can_be_run_in_the_pipeline_that_loads_it() -> Result<()> {
    let cluster = one_node(&[])?;
    let mut redis = redis(&cluster)?;
    let hash = eval(&mut redis, "return redis.sha1hex('return(7)')", "0")?;
    let commands = ["SCRIPT LOAD return(7)".into(), format!("EVALSHA {hash} 0")];
    let replies = redis.pipeline(&commands)?;
    assert_eq!([0, 1].map(|at| replies[at].to_string()), [&hash, ":7"]);

    let hash = eval(&mut redis, "return redis.sha1hex(')')", "0")?;
    assert_has(redis.say("SCRIPT LOAD )")?, "-ERR Error compiling");
    assert_eq!(redis.say(&format!("SCRIPT EXISTS {hash}"))?, "[:0]");
    Ok(())
}

#[test]
fn a_script_with_no_loop_or_call_is_stopped_in_time() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, pid) = (redis(&cluster)?, cluster.node(crate::NODE).pid().unwrap());
    let script = format!(
        "local s, n = ('0'):rep(4e6), 0 {}return n",
        "n+=s ".repeat(6000)
    );
    assert_has(eval(&mut redis, &script, "0")?, "may run for at most");
    // The node's time on the processor, in hundredths of a second.
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let used: u64 = stat.split(' ').nth(13).unwrap().parse()?;
    assert!(used < 500, "it took {used}0 ms");
    Ok(())
}

#[test]
fn scripts_on_one_key_share_writes_and_each_has_its_own_limits_and_fate() -> Result<()> {
    let cluster = one_node(&[])?;
    let (mut redis, mut http) = (redis(&cluster)?, cluster.client(crate::NODE));
    let mut run = |scripts: &[&str]| -> Result<Vec<String>> {
        let eval = |it: &&str| frame(["EVAL", it, "1", "count"].map(str::as_bytes));
        redis.send(&Vec::from_iter(scripts.iter().flat_map(eval)))?;
        (scripts.iter().map(|_| Ok(redis.receive()?.to_string()))).collect()
    };
    let one = "return redis.call('incr', KEYS[1])";
    assert_eq!(
        run(&[one; 200])?,
        Vec::from_iter((1..=200).map(|it| format!(":{it}")))
    );
    let writes = http.metric("cartwheel_writes_total", &[])?;
    assert!(writes <= 50.0, "{writes} writes");

    let many =
        "for i = 1, 899 do redis.call('incr', KEYS[1]) end return redis.call('incr', KEYS[1])";
    let fails = "redis.call('incr', KEYS[1]) error('no')";
    let long = "redis.call('incr', KEYS[1]) return string.rep('x', 30000)";
    let replies = run(&[many, many, fails, one, long, "while true do end", many, one])?;
    assert_eq!(
        [0, 1, 3, 6, 7].map(|at| &replies[at]),
        [":1100", ":2000", ":2001", ":2902", ":2903"]
    );
    assert!(replies[2].starts_with("-ERR") && replies[4].len() == 30_000);
    assert_has(&replies[5], "may run for at most");
    Ok(())
}
