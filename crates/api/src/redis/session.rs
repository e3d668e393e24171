//! What a connection remembers from one command to the next, and the commands that concern only that.

use super::commands::{self, Args, Chore, Command, Spec, Work, is, unknown_subcommand, wrong_arity};
use super::frame::{Limits, NoFrame};
use super::pipeline::Pipeline;
use super::reply::{Protocol, Reply};
use super::{quote, syntax};
use crate::auth::{Proof, Role};
use crate::check::{MAX_REQUEST_BYTES, MAX_VALUE_BYTES, Wrong};
use crate::limits::Rejection;
use crate::listener::Shared;

/// The Redis whose replies ours are shaped after. Clients pick their features by it.
const REDIS_VERSION: &str = "7.0.0";
const MAX_NAME_BYTES: usize = 256;

pub struct Session<'a> {
    shared: &'a Shared,
    id: u32,
    name: Option<Vec<u8>>,
    protocol: Protocol,
    proof: Option<Proof>,
    is_unordered: bool,
    /// The client sent `MULTI`, and may not have heard yet that it was refused. It thinks that the
    /// writes that follow are all or nothing, so they must be nothing.
    pub is_in_multi: bool,
    /// No more commands are to be taken.
    pub is_over: bool,
}

impl<'a> Session<'a> {
    pub fn new(shared: &'a Shared) -> Self {
        Self {
            shared,
            id: rand::random(),
            name: None,
            protocol: Protocol::Resp2,
            proof: None,
            is_unordered: false,
            is_in_multi: false,
            is_over: false,
        }
    }

    pub fn role(&self) -> Option<Role> {
        self.shared.credentials.role_of(self.proof)
    }

    pub fn limits(&self) -> Limits {
        if self.role().is_some() { Limits::AUTHENTICATED } else { Limits::STRANGER }
    }

    /// `length` is the size of the command's words.
    pub fn start(&mut self, name: &[u8], args: Args, length: usize, pipeline: &mut Pipeline) {
        let mut reply = Reply::new(self.protocol);
        match self.admit(name, args, &mut reply) {
            Ok(Some(work)) => return pipeline.start(work, self.protocol, length),
            Ok(None) => {}
            Err(wrong) => _ = reply.error("ERR", wrong),
        }
        pipeline.answer(reply);
        if self.is_unordered {
            pipeline.number_from_now_on();
        }
    }

    /// The last reply of a connection whose bytes cannot be followed any further.
    pub fn give_up(&mut self, why: NoFrame) -> Reply {
        self.is_over = true;
        let mut reply = Reply::new(self.protocol);
        match why {
            NoFrame::Malformed(rule) => {
                self.reject(Rejection::BadFrame, "ERR", &format!("Protocol error: {rule}"), &mut reply)
            }
            _ if self.role().is_none() => self.reject_stranger(&mut reply),
            _ => {
                let detail = format!(
                    "Protocol error: too large; a command may have {MAX_REQUEST_BYTES} bytes, and a value {MAX_VALUE_BYTES}"
                );
                self.reject(Rejection::TooLarge, "ERR", &detail, &mut reply);
            }
        }
        reply
    }

    /// Gives the work that is left to do, or else writes the reply.
    fn admit(&mut self, name: &[u8], args: Args, reply: &mut Reply) -> Result<Option<Work>, Wrong> {
        let Some(spec) = Spec::find(name) else { return self.unknown(name) };
        let role = self.role();
        if role < spec.role {
            match role {
                None => self.reject_stranger(reply),
                Some(_) => self.reject(
                    Rejection::Forbidden,
                    "NOPERM",
                    "this needs a token with the write role",
                    reply,
                ),
            }
            return Ok(None);
        }
        if self.is_in_multi && spec.role == Some(Role::Write) {
            return syntax("not run, because it was sent in a transaction");
        }
        match spec.parse(&self.shared.store.checker, args)? {
            Command::Node(work) => Ok(Some(work)),
            Command::Session(chore) => self.answer(chore, args, reply).map(|()| None),
        }
    }

    fn unknown<T>(&mut self, name: &[u8]) -> Result<T, Wrong> {
        // A web page can make a browser post to this port, with commands for a body.
        if is(name, "post") || is(name, "host:") {
            self.shared.meters.count(Rejection::ForeignOrigin);
            self.is_over = true;
            return syntax("this port speaks the Redis protocol; send HTTP to the node's --http-addr");
        }
        let advice = if ["multi", "exec", "discard"].iter().any(|keyword| is(name, keyword)) {
            self.is_in_multi = is(name, "multi");
            "there are no transactions, but the changes of one CART.WRITE apply together"
        } else {
            "Cartwheel stores carts and objects, and COMMAND lists what it has"
        };
        syntax(format!("unknown command {}; {advice}", quote(name)))
    }

    fn answer(&mut self, chore: Chore, args: Args, reply: &mut Reply) -> Result<(), Wrong> {
        match (chore, args) {
            (Chore::Ok, _) | (Chore::Select, [b"0"]) => _ = reply.status("OK"),
            (Chore::Select, _) => return syntax("SELECT is not allowed in cluster mode; use database 0"),
            (Chore::Ping, []) => _ = reply.status("PONG"),
            (Chore::Ping | Chore::Echo, [message]) => _ = reply.bulk(message),
            (Chore::Ping | Chore::Echo, _) => return wrong_arity("ping"),
            (Chore::Auth, [secret] | [_, secret]) => {
                if self.authenticate(secret, reply) {
                    reply.status("OK");
                }
            }
            (Chore::Auth, _) => return wrong_arity("auth"),
            (Chore::Quit, _) => {
                self.is_over = true;
                reply.status("OK");
            }
            (Chore::Hello, _) => self.hello(args, reply)?,
            (Chore::Client, _) => self.client(args, reply)?,
            (Chore::Command, _) => commands::describe(args, reply)?,
            (Chore::Info, _) => _ = reply.text(&self.info(args)),
        }
        Ok(())
    }

    /// A node with no tokens takes any password, so that clients can be given theirs first.
    fn authenticate(&mut self, secret: &[u8], reply: &mut Reply) -> bool {
        let proof = Some(Proof::of(secret));
        let is_known = self.shared.credentials.role_of(proof).is_some();
        match is_known {
            true => self.proof = proof,
            false => self.reject(
                Rejection::Unauthenticated,
                "WRONGPASS",
                "the password must be one of this node's tokens",
                reply,
            ),
        }
        is_known
    }

    fn hello(&mut self, args: Args, reply: &mut Reply) -> Result<(), Wrong> {
        let (protocol, mut options) = match args {
            [] => (self.protocol, args),
            [b"2", options @ ..] => (Protocol::Resp2, options),
            [b"3", options @ ..] => (Protocol::Resp3, options),
            _ => {
                reply.error("NOPROTO", "unsupported protocol version; use 2 or 3");
                return Ok(());
            }
        };
        while !options.is_empty() {
            options = match options {
                [word, _, secret, rest @ ..] if is(word, "auth") => match self.authenticate(secret, reply) {
                    true => rest,
                    false => return Ok(()),
                },
                [word, name, rest @ ..] if is(word, "setname") => self.set_name(name).map(|()| rest)?,
                _ => return syntax("syntax error; use HELLO [2|3 [AUTH user token] [SETNAME name]]"),
            };
        }
        if self.role().is_none() {
            self.reject_stranger(reply);
            return Ok(());
        }
        (self.protocol, *reply) = (protocol, Reply::new(protocol));
        reply.map(7).bulk("server").bulk("cartwheel").bulk("version").bulk(REDIS_VERSION);
        reply.bulk("proto").integer(protocol as u8).bulk("id").integer(self.id);
        reply.bulk("mode").bulk("cluster").bulk("role").bulk("master").bulk("modules").array(0);
        Ok(())
    }

    fn client(&mut self, args: Args, reply: &mut Reply) -> Result<(), Wrong> {
        match args {
            [what] if is(what, "id") => reply.integer(self.id),
            [what] if is(what, "getname") => reply.optional(self.name.as_ref()),
            [what, name] if is(what, "setname") => self.set_name(name).map(|()| reply.status("OK"))?,
            [what] if is(what, "unordered") => {
                self.is_unordered = true;
                reply.status("OK")
            }
            [what, _, _] if is(what, "setinfo") => reply.status("OK"),
            _ => return unknown_subcommand(args[0], "CLIENT", "ID, GETNAME, SETNAME, SETINFO and UNORDERED"),
        };
        Ok(())
    }

    fn set_name(&mut self, name: &[u8]) -> Result<(), Wrong> {
        if name.len() > MAX_NAME_BYTES {
            return syntax(format!("a client's name may have at most {MAX_NAME_BYTES} bytes"));
        }
        self.name = (!name.is_empty()).then(|| name.to_vec());
        Ok(())
    }

    fn info(&self, wanted: Args) -> String {
        let (version, uptime) = (env!("CARGO_PKG_VERSION"), self.shared.started.elapsed().as_secs());
        let server = format!(
            "redis_version:{REDIS_VERSION}\r\nredis_mode:cluster\r\nserver_name:cartwheel\r\n\
             cartwheel_version:{version}\r\nuptime_in_seconds:{uptime}"
        );
        let clients = format!("connected_clients:{}", self.shared.meters.read().redis_connections);
        let sections = [
            ("Server", server.as_str()),
            ("Clients", &clients),
            ("Persistence", "loading:0"),
            ("Replication", "role:master\r\nconnected_slaves:0\r\nmaster_repl_offset:0"),
            ("Cluster", "cluster_enabled:1"),
        ];
        let is_named = |name: &str| wanted.iter().any(|word| is(word, name));
        let wants_all = wanted.is_empty() || ["all", "default", "everything"].into_iter().any(is_named);
        let sections = sections.into_iter().filter(|(title, _)| wants_all || is_named(title));
        sections.map(|(title, lines)| format!("# {title}\r\n{lines}\r\n")).collect::<Vec<_>>().join("\r\n")
    }

    fn reject_stranger(&self, reply: &mut Reply) {
        let detail = "Authentication required. Give one of this node's tokens as the password";
        self.reject(Rejection::Unauthenticated, "NOAUTH", detail, reply);
    }

    fn reject(&self, rejection: Rejection, code: &str, detail: &str, reply: &mut Reply) {
        self.shared.meters.count(rejection);
        reply.error(code, detail);
    }
}
