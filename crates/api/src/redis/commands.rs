//! The table of commands. It drives both the parser and `COMMAND`, by which clients learn where the keys are.

use cartwheel_commands::{Pattern, Reply, Step, View};
use cartwheel_protocol::Request;
use cartwheel_ring::{Key, Space};
use cartwheel_runtime::meter::Kind;

use super::ask::Ask;
use super::cluster::Question;
use super::errands::Errand;
use super::freshness::Freshness;
use super::keys::{self, Counting};
use super::scan::{self, Survey};
use super::scripts::Keyless;
use super::spanning::Spanning;
use super::{
    deadlines, hashes, lists, own, quote, rename, sets, sorted_sets, strings, syntax, watch,
};
use crate::auth::{Role, Scope};
use crate::check::{Checker, MAX_CHANGES, Wrong};

/// The words after a command's name.
pub type Args<'a> = &'a [&'a [u8]];

pub enum Command {
    Node(Work),
    /// It needs nothing of the node, so the session answers it from its words, or finds its script.
    Session(Chore),
}

/// What the node must do for a command that has been checked.
pub enum Work {
    Own(Ask),
    /// One read, whose reply is about as large as the row at most.
    Show(Key, View, Freshness),
    /// A transaction, or any other command on one key.
    Keyed(Key, cartwheel_commands::Command),
    /// `DEL` or `EXISTS` of several keys.
    Count {
        counting: Counting,
        keys: Vec<Key>,
    },
    /// `MGET`.
    Strings(Vec<Key>, Freshness),
    Spanning(Spanning, Freshness),
    KeylessScript(Keyless),
    Errand(Errand),
    Survey(Survey, Scope),
    Cluster(Question),
}

impl Work {
    /// The key by which a cluster client chose this node.
    pub fn first_key(&self) -> Option<&Key> {
        match self {
            Self::Own(ask) => ask.request.key(),
            Self::Show(key, ..) | Self::Keyed(key, _) => Some(key),
            Self::Count { keys, .. } | Self::Strings(keys, _) => keys.first(),
            Self::Spanning(spanning, _) => spanning.keys().first().copied(),
            Self::Errand(errand) => Some(errand.key()),
            Self::KeylessScript(_) | Self::Survey(..) | Self::Cluster(_) => None,
        }
    }

    /// Which limit on p99 it is held to.
    pub fn kind(&self) -> Option<Kind> {
        match self {
            Self::KeylessScript(_) | Self::Survey(..) | Self::Cluster(_) => None,
            work if work.may_write() => Some(Kind::Write),
            _ => Some(Kind::Read),
        }
    }

    pub fn may_write(&self) -> bool {
        match self {
            Self::Own(ask) => matches!(ask.request, Request::Write(_)),
            Self::Keyed(_, command) => command.may_write(),
            Self::Count { counting, .. } => matches!(counting, Counting::Delete),
            Self::Spanning(spanning, _) => !matches!(spanning, Spanning::Watch(_)),
            Self::Errand(_) => true,
            Self::KeylessScript(_)
            | Self::Show(..)
            | Self::Strings(..)
            | Self::Survey(..)
            | Self::Cluster(_) => false,
        }
    }
}

pub type Parsed = Result<Work, Wrong>;

#[derive(Debug, Clone, Copy)]
pub enum Chore {
    Auth,
    Client,
    Command,
    Config,
    Discard,
    Echo,
    Eval,
    EvalSha,
    Exec,
    Hello,
    Info,
    Latency,
    Multi,
    Ok,
    Ping,
    Quit,
    Script,
    Select,
    SlowLog,
    Stale,
    Unwatch,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Keys {
    None,
    First,
    FirstTwo,
    /// After the number of keys.
    Second,
    /// After a script and the number of its keys.
    Third,
    All,
}

#[derive(Clone, Copy)]
enum Parser {
    Node(fn(&Checker, Args) -> Parsed),
    Session(Chore),
}

pub struct Spec {
    pub name: &'static str,
    /// As in Redis: the number of words, the name among them. A negative number is a minimum.
    arity: i8,
    /// `None` if it may come before `AUTH`.
    pub role: Option<Role>,
    keys: Keys,
    parser: Parser,
}

/// The busiest come first: they are searched in order.
static SPECS: &[Spec] = &[
    keyed("cart.get", -2, Role::Read, own::cart_get),
    keyed("cart.write", -3, Role::Write, own::cart_write),
    keyed("hgetall", 2, Role::Read, hashes::hgetall),
    keyed("hincrby", 4, Role::Write, hashes::hincrby),
    keyed("cart.add", -4, Role::Write, own::cart_add),
    keyed("hset", -4, Role::Write, hashes::hset),
    keyed("hdel", -3, Role::Write, hashes::hdel),
    Spec {
        keys: Keys::All,
        ..keyed("del", -2, Role::Write, keys::del)
    },
    keyed("hget", 3, Role::Read, hashes::hget),
    keyed("get", 2, Role::Read, strings::get),
    keyed("set", -3, Role::Write, strings::set),
    keyed("expire", -3, Role::Write, deadlines::expire),
    keyed("setex", 4, Role::Write, strings::setex),
    keyed("hmget", -3, Role::Read, hashes::hmget),
    keyed("hkeys", 2, Role::Read, hashes::hkeys),
    keyed("hvals", 2, Role::Read, hashes::hvals),
    keyed("hlen", 2, Role::Read, hashes::hlen),
    keyed("hexists", 3, Role::Read, hashes::hexists),
    Spec {
        keys: Keys::All,
        ..keyed("exists", -2, Role::Read, keys::exists)
    },
    keyed("hmset", -4, Role::Write, hashes::hmset),
    Spec {
        keys: Keys::All,
        ..keyed("unlink", -2, Role::Write, keys::del)
    },
    keyed("hsetnx", 4, Role::Write, hashes::hsetnx),
    keyed("hstrlen", 3, Role::Read, hashes::hstrlen),
    keyed("hscan", -3, Role::Read, hashes::hscan),
    keyed("hrandfield", -2, Role::Read, hashes::hrandfield),
    Spec {
        keys: Keys::All,
        ..keyed("mget", -2, Role::Read, strings::mget)
    },
    keyed("getdel", 2, Role::Write, strings::getdel),
    keyed("type", 2, Role::Read, keys::type_of),
    keyed("psetex", 4, Role::Write, strings::psetex),
    keyed("getex", -2, Role::Write, strings::getex),
    keyed("pexpire", -3, Role::Write, deadlines::pexpire),
    keyed("expireat", -3, Role::Write, deadlines::expireat),
    keyed("pexpireat", -3, Role::Write, deadlines::pexpireat),
    keyed("persist", 2, Role::Write, deadlines::persist),
    keyed("ttl", 2, Role::Read, deadlines::ttl),
    keyed("pttl", 2, Role::Read, deadlines::pttl),
    keyed("expiretime", 2, Role::Read, deadlines::expiretime),
    keyed("pexpiretime", 2, Role::Read, deadlines::pexpiretime),
    // The guest's key is not declared, or cluster clients would refuse two keys in different slots.
    keyed("cart.merge", -3, Role::Write, own::cart_merge),
    keyed("cart.take", -4, Role::Write, own::cart_take),
    keyed("obj.get", -2, Role::Read, own::obj_get),
    keyed("obj.put", -3, Role::Write, own::obj_put),
    keyed("obj.del", -3, Role::Write, own::obj_del),
    Spec {
        keys: Keys::Third,
        role: Some(Role::Write),
        ..chore("eval", -3, Chore::Eval)
    },
    Spec {
        keys: Keys::Third,
        role: Some(Role::Write),
        ..chore("evalsha", -3, Chore::EvalSha)
    },
    Spec {
        role: Some(Role::Write),
        ..chore("script", -2, Chore::Script)
    },
    Spec {
        keys: Keys::All,
        ..keyed("watch", -2, Role::Read, watch::watch)
    },
    chore("unwatch", 1, Chore::Unwatch),
    Spec {
        keys: Keys::FirstTwo,
        ..keyed("rename", 3, Role::Write, rename::rename)
    },
    Spec {
        keys: Keys::FirstTwo,
        ..keyed("renamenx", 3, Role::Write, rename::renamenx)
    },
    Spec {
        keys: Keys::None,
        ..keyed("scan", -2, Role::Read, scan::scan)
    },
    Spec {
        keys: Keys::None,
        ..keyed("dbsize", 1, Role::Read, scan::dbsize)
    },
    Spec {
        keys: Keys::None,
        ..keyed("cluster", -2, Role::Read, Question::parse)
    },
    Spec {
        role: None,
        ..chore("auth", -2, Chore::Auth)
    },
    Spec {
        role: None,
        ..chore("hello", -1, Chore::Hello)
    },
    Spec {
        role: None,
        ..chore("quit", -1, Chore::Quit)
    },
    chore("multi", 1, Chore::Multi),
    chore("exec", 1, Chore::Exec),
    chore("discard", 1, Chore::Discard),
    chore("ping", -1, Chore::Ping),
    chore("echo", 2, Chore::Echo),
    chore("client", -2, Chore::Client),
    chore("command", -1, Chore::Command),
    chore("info", -1, Chore::Info),
    chore("config", -2, Chore::Config),
    chore("latency", -2, Chore::Latency),
    chore("slowlog", -2, Chore::SlowLog),
    chore("select", 2, Chore::Select),
    chore("cart.stale", 2, Chore::Stale),
    // Every node is a master, to which these mean nothing. Some clients send them unasked.
    chore("readonly", 1, Chore::Ok),
    chore("readwrite", 1, Chore::Ok),
    // Any node serves any key, so this has nothing to switch.
    chore("asking", 1, Chore::Ok),
    keyed("incr", 2, Role::Write, strings::incr),
    keyed("incrby", 3, Role::Write, strings::incrby),
    keyed("decr", 2, Role::Write, strings::decr),
    keyed("decrby", 3, Role::Write, strings::decrby),
    keyed("incrbyfloat", 3, Role::Write, strings::incrbyfloat),
    keyed("setnx", 3, Role::Write, strings::setnx),
    keyed("getset", 3, Role::Write, strings::getset),
    keyed("append", 3, Role::Write, strings::append),
    keyed("setrange", 4, Role::Write, strings::setrange),
    keyed("strlen", 2, Role::Read, strings::strlen),
    keyed("getrange", 4, Role::Read, strings::getrange),
    keyed("substr", 4, Role::Read, strings::getrange),
    keyed("sadd", -3, Role::Write, sets::sadd),
    keyed("srem", -3, Role::Write, sets::srem),
    keyed("smembers", 2, Role::Read, sets::smembers),
    keyed("sismember", 3, Role::Read, sets::sismember),
    keyed("smismember", -3, Role::Read, sets::smismember),
    keyed("scard", 2, Role::Read, sets::scard),
    keyed("spop", -2, Role::Write, sets::spop),
    keyed("srandmember", -2, Role::Read, sets::srandmember),
    keyed("sscan", -3, Role::Read, sets::sscan),
    keyed("lpush", -3, Role::Write, lists::lpush),
    keyed("rpush", -3, Role::Write, lists::rpush),
    keyed("ltrim", 4, Role::Write, lists::ltrim),
    keyed("lrange", 4, Role::Read, lists::lrange),
    keyed("lrem", 4, Role::Write, lists::lrem),
    keyed("llen", 2, Role::Read, lists::llen),
    keyed("lindex", 3, Role::Read, lists::lindex),
    keyed("lpos", -3, Role::Read, lists::lpos),
    keyed("lpushx", -3, Role::Write, lists::lpushx),
    keyed("rpushx", -3, Role::Write, lists::rpushx),
    keyed("lpop", -2, Role::Write, lists::lpop),
    keyed("rpop", -2, Role::Write, lists::rpop),
    keyed("lset", 4, Role::Write, lists::lset),
    keyed("linsert", 5, Role::Write, lists::linsert),
    keyed("lmove", 5, Role::Write, lists::lmove),
    keyed("rpoplpush", 3, Role::Write, lists::rpoplpush),
    Spec {
        keys: Keys::Second,
        ..keyed("lmpop", -4, Role::Write, lists::lmpop)
    },
    keyed("zadd", -4, Role::Write, sorted_sets::zadd),
    keyed("zincrby", 4, Role::Write, sorted_sets::zincrby),
    keyed("zrem", -3, Role::Write, sorted_sets::zrem),
    keyed("zrange", -4, Role::Read, sorted_sets::zrange),
    keyed("zrevrange", -4, Role::Read, sorted_sets::zrevrange),
    keyed("zscore", 3, Role::Read, sorted_sets::zscore),
    keyed("zmscore", -3, Role::Read, sorted_sets::zmscore),
    keyed("zcard", 2, Role::Read, sorted_sets::zcard),
    keyed("zrank", -3, Role::Read, sorted_sets::zrank),
    keyed("zrevrank", -3, Role::Read, sorted_sets::zrevrank),
    keyed("zcount", 4, Role::Read, sorted_sets::zcount),
    keyed("zlexcount", 4, Role::Read, sorted_sets::zlexcount),
    keyed("zrangebyscore", -4, Role::Read, sorted_sets::zrangebyscore),
    keyed(
        "zrevrangebyscore",
        -4,
        Role::Read,
        sorted_sets::zrevrangebyscore,
    ),
    keyed("zrangebylex", -4, Role::Read, sorted_sets::zrangebylex),
    keyed(
        "zrevrangebylex",
        -4,
        Role::Read,
        sorted_sets::zrevrangebylex,
    ),
    keyed(
        "zremrangebyrank",
        4,
        Role::Write,
        sorted_sets::zremrangebyrank,
    ),
    keyed(
        "zremrangebyscore",
        4,
        Role::Write,
        sorted_sets::zremrangebyscore,
    ),
    keyed(
        "zremrangebylex",
        4,
        Role::Write,
        sorted_sets::zremrangebylex,
    ),
    keyed("zpopmin", -2, Role::Write, sorted_sets::zpopmin),
    keyed("zpopmax", -2, Role::Write, sorted_sets::zpopmax),
    keyed("zrandmember", -2, Role::Read, sorted_sets::zrandmember),
    keyed("zscan", -3, Role::Read, sorted_sets::zscan),
    Spec {
        keys: Keys::Second,
        ..keyed("zmpop", -4, Role::Write, sorted_sets::zmpop)
    },
];

const fn keyed(
    name: &'static str,
    arity: i8,
    role: Role,
    parse: fn(&Checker, Args) -> Parsed,
) -> Spec {
    Spec {
        name,
        arity,
        role: Some(role),
        keys: Keys::First,
        parser: Parser::Node(parse),
    }
}

const fn chore(name: &'static str, arity: i8, chore: Chore) -> Spec {
    Spec {
        name,
        arity,
        role: Some(Role::Read),
        keys: Keys::None,
        parser: Parser::Session(chore),
    }
}

impl Spec {
    pub fn find(name: &[u8]) -> Option<&'static Self> {
        SPECS.iter().find(|spec| is(name, spec.name))
    }

    pub fn needs_the_node(&self) -> bool {
        matches!(self.parser, Parser::Node(_)) || self.keys != Keys::None
    }

    /// Parsers may index as many words as the arity promises.
    pub fn parse(&self, checker: &Checker, args: Args) -> Result<Command, Wrong> {
        let (words, arity) = (args.len() + 1, usize::from(self.arity.unsigned_abs()));
        if words < arity || (words > arity && self.arity > 0) {
            return wrong_arity(self.name);
        }
        match self.parser {
            Parser::Node(parse) => parse(checker, args).map(Command::Node),
            Parser::Session(chore) => Ok(Command::Session(chore)),
        }
    }

    fn describe(&self, reply: &mut Reply) {
        let (flag, category) = match (self.keys, self.role) {
            (Keys::None, _) => ("fast", "@connection"),
            (_, Some(Role::Write)) => ("write", "@write"),
            _ => ("readonly", "@read"),
        };
        let (first, last, step) = match self.keys {
            Keys::None => (0, 0, 0),
            Keys::First => (1, 1, 1),
            Keys::FirstTwo => (1, 2, 1),
            Keys::Second => (2, 2, 1),
            Keys::Third => (3, 3, 1),
            Keys::All => (1, -1, 1),
        };
        reply
            .array(10)
            .bulk(self.name)
            .integer(self.arity)
            .array(1)
            .status(flag);
        reply
            .integer(first)
            .integer(last)
            .integer(step)
            .array(1)
            .status(category);
        reply.array(0).array(0).array(0);
    }
}

/// Answers `COMMAND`.
pub fn describe(args: Args, reply: &mut Reply) -> Result<(), Wrong> {
    match args {
        [what] if is(what, "count") => _ = reply.integer(SPECS.len()),
        [what, ..] if is(what, "docs") => _ = reply.map(0),
        [what, ..] if !is(what, "info") => {
            return unknown_subcommand(what, "COMMAND", "COUNT, DOCS and INFO");
        }
        [] | [_] => {
            reply.array(SPECS.len());
            SPECS.iter().for_each(|spec| spec.describe(reply));
        }
        [_, names @ ..] => {
            reply.array(names.len());
            for name in names {
                match Spec::find(name) {
                    Some(spec) => spec.describe(reply),
                    None => _ = reply.optional(None::<&str>),
                }
            }
        }
    }
    Ok(())
}

pub fn show(key: &[u8], view: View) -> Parsed {
    let key = Key::new(Space::Cart, key)?;
    Ok(Work::Show(key, view, Freshness::default()))
}

pub fn step(key: &[u8], step: Step) -> Parsed {
    let key = Key::new(Space::Cart, key)?;
    Ok(Work::Keyed(key, cartwheel_commands::Command::of(step)))
}

pub fn parse_pattern(word: &[u8]) -> Result<Pattern, Wrong> {
    let most = Pattern::MAX_BYTES;
    Pattern::new(word)
        .ok_or_else(|| Wrong::Syntax(format!("a pattern may have at most {most} bytes")))
}

pub fn each<T>(words: Args, parse: impl Fn(&[u8]) -> Result<T, Wrong>) -> Result<Vec<T>, Wrong> {
    if words.len() > MAX_CHANGES {
        return syntax(format!(
            "a command may name at most {MAX_CHANGES} keys or items; send several"
        ));
    }
    words.iter().map(|word| parse(word)).collect()
}

pub fn bad_argument<T>(error: impl Into<String>) -> Result<T, Wrong> {
    Err(Wrong::RedisArgument(error.into()))
}

pub fn is(word: &[u8], keyword: &str) -> bool {
    word.eq_ignore_ascii_case(keyword.as_bytes())
}

pub fn wrong_arity<T>(name: &str) -> Result<T, Wrong> {
    syntax(format!("wrong number of arguments for '{name}' command"))
}

pub fn unknown_subcommand<T>(word: &[u8], command: &str, known: &str) -> Result<T, Wrong> {
    syntax(format!(
        "unknown subcommand {}, or wrong arguments; of {command}, Cartwheel has {known}",
        quote(word)
    ))
}
