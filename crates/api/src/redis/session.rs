//! What a connection remembers from one command to the next, and the commands that concern only that.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Instant;

use cartwheel_commands::{Protocol, Reply};

use super::cluster::Question;
use super::commands::{
    self, Args, Chore, Command, Spec, Work, is, unknown_subcommand, wrong_arity,
};
use super::errors::Errors;
use super::frame::{Limits, MAX_WORDS, NoFrame};
use super::freshness::Freshness;
use super::info::{self, REDIS_VERSION};
use super::pipeline::{Envelope, Pipeline};
use super::redirects::{Arrival, Redirects};
use super::request_memory::RequestMemory;
use super::scan::Survey;
use super::spanning::Spanning;
use super::transaction::Transaction;
use super::watch::{self, Watched};
use super::{TOO_MANY_CONNECTIONS, observing, permission, syntax, unsupported};
use crate::auth::{Access, Proof, Role, Scope};
use crate::check::{MAX_REQUEST_BYTES, MAX_VALUE_BYTES, Wrong};
use crate::limits::{Client, Rejection};
use crate::listener::Shared;
use crate::store::Failure;

const MAX_NAME_BYTES: usize = 256;
const UNKNOWN: &str = "unknown";

pub struct Session<'a> {
    shared: &'a Shared,
    client: &'a Client,
    /// The name of the command that it is admitting.
    command: &'static str,
    protocol: Protocol,
    proof: Option<Proof>,
    // What `--redis-stale-reads` gains, for one connection, and off for the same reason. Turn it on for connections
    // that only display carts. See journal/bugs/redis-reads-were-stale-in-silence.md.
    /// From `CART.STALE ON` until `CART.STALE OFF`.
    takes_stale_reads: bool,
    has_sent_info: bool,
    /// Its last `SELECT` was refused. Some clients ignore that, and would take database 0's keys for another's.
    wants_another_database: bool,
    /// From `MULTI` until `EXEC` or `DISCARD`.
    transaction: Option<Transaction>,
    watched: Vec<Watched>,
    /// Its address, while it has sent no command but `AUTH` and `CLUSTER`.
    possible_proxy: Option<Arc<IpAddr>>,
    /// Present on the cluster port.
    redirects: Option<Redirects<'a>>,
    /// No more commands are to be taken.
    pub is_over: bool,
}

impl<'a> Session<'a> {
    pub fn new(shared: &'a Shared, client: &'a Client, redirects: Option<Redirects<'a>>) -> Self {
        Self {
            shared,
            client,
            command: UNKNOWN,
            protocol: Protocol::Resp2,
            proof: None,
            takes_stale_reads: false,
            has_sent_info: false,
            wants_another_database: false,
            transaction: None,
            watched: Vec::new(),
            possible_proxy: client.source().map(Arc::new),
            redirects,
            is_over: false,
        }
    }

    pub fn role(&self) -> Option<Role> {
        self.shared.credentials.role_of(self.proof)
    }

    fn access(&self) -> Option<Access> {
        self.shared.credentials.access_of(self.proof)
    }

    pub fn limits(&self) -> Limits {
        if self.client.is_stranger() {
            Limits::STRANGER
        } else {
            Limits::AUTHENTICATED
        }
    }

    /// The memory that an open transaction takes.
    pub fn queued_bytes(&self) -> usize {
        self.transaction.as_ref().map_or(0, Transaction::bytes)
    }

    pub fn start(
        &mut self,
        name: &[u8],
        args: Args,
        arrival: Arrival,
        mut envelope: Envelope,
        memory: &mut RequestMemory,
        pipeline: &mut Pipeline,
    ) {
        let mut reply = Reply::new(self.protocol);
        let queued_bytes = self.queued_bytes();
        let mut work = self
            .admit(name, args, envelope.bytes, &mut reply)
            .unwrap_or_else(|wrong| {
                reply.error("ERR", wrong);
                None
            });
        if let Some(redirects) = self.redirects.as_mut().filter(|it| it.has_news())
            && !redirects.is_spared(
                || self.shared.proxies.spared_until(self.client.source()?),
                Instant::now(),
            )
        {
            let slot = work.as_ref().and_then(Work::first_key).map(|it| it.slot());
            // Few clients send a transaction again.
            let arrival = match arrival {
                Arrival::Alone if is(name, "exec") || !self.watched.is_empty() => Arrival::First,
                arrival => arrival,
            };
            if let Some(to) = redirects.judge(slot, (name, args), arrival, Instant::now()) {
                reply.error("MOVED", to);
                work = None;
            }
        }
        if self.queued_bytes() == 0 {
            envelope.bytes += queued_bytes;
            envelope.permit = memory.finish(envelope.bytes);
            if envelope.permit.is_some() {
                envelope.bytes = 0;
            }
        }
        let (kind, key) = (work.as_ref()).map_or((None, None), |it| (it.kind(), it.first_key()));
        pipeline.timed = Some(self.client.begin(self.command, kind, key));
        match work {
            Some(mut work) => {
                self.freshness(&work).stamp(&mut work);
                pipeline.start(work, self.protocol, envelope)
            }
            None => pipeline.answer(reply, envelope.permit),
        }
    }

    fn freshness(&self, work: &Work) -> Freshness {
        match self.takes_stale_reads {
            true => Freshness::Waived,
            false => Freshness::by_default(&self.shared.options, work),
        }
    }

    /// The last reply of a connection whose bytes cannot be followed any further.
    pub fn give_up(&mut self, why: NoFrame) -> Reply {
        self.is_over = true;
        let mut reply = Reply::new(self.protocol);
        match why {
            NoFrame::Malformed(rule) => self.reject(
                Rejection::BadFrame,
                "ERR",
                &format!("Protocol error: {rule}"),
                &mut reply,
            ),
            _ if self.role().is_none() => self.reject_stranger(&mut reply),
            _ => reply = self.refuse_oversize(),
        }
        reply
    }

    /// The reply to a command that was too large to be read.
    pub fn refuse_oversize(&mut self) -> Reply {
        let mut reply = Reply::new(self.protocol);
        let detail = format!(
            "Protocol error: too large; a command may have {MAX_WORDS} words and {MAX_REQUEST_BYTES} bytes, and a value {MAX_VALUE_BYTES}"
        );
        self.reject(Rejection::TooLarge, "ERR", &detail, &mut reply);
        self.transaction = self.transaction.take().map(|_| Transaction::doomed());
        reply
    }

    /// The reply to a command that a stopping node has skipped.
    pub fn turn_away(&self) -> Reply {
        let mut reply = Reply::new(self.protocol);
        reply.failure(&Failure::TurnedAway);
        reply
    }

    /// Gives the work that is left to do, or else writes the reply. `bytes` is the memory that the command takes.
    fn admit(
        &mut self,
        name: &[u8],
        args: Args,
        bytes: usize,
        reply: &mut Reply,
    ) -> Result<Option<Work>, Wrong> {
        self.wants_another_database |= is(name, "select") && args != [b"0"];
        let command = self.check(name, args, reply);
        (self.possible_proxy).take_if(|_| !matches!(self.command, "auth" | "cluster"));
        if self.transaction.is_some() {
            return self.admit_in_transaction(name, command, bytes, reply);
        }
        match command? {
            Some(Command::Node(mut work)) => {
                if let Work::Spanning(Spanning::Watch(more), _) = &mut work {
                    watch::remember(&mut self.watched, more)?;
                } else if let (Work::Cluster(Question::Slots), Some(source)) =
                    (&work, &self.possible_proxy)
                {
                    self.shared.proxies.note_request(source);
                }
                Ok(Some(work))
            }
            Some(Command::Session(Chore::Script)) => self.shared.store.scripts.manage(args, reply),
            Some(Command::Session(Chore::Info)) => Ok(self.info(args, reply)),
            Some(Command::Session(chore)) => self.answer(chore, args, reply).map(|()| None),
            None => {
                // The commands that follow were meant to be all or nothing, and a token may come into force.
                self.transaction = is(name, "multi").then(Transaction::doomed);
                Ok(None)
            }
        }
    }

    /// As in Redis, any error dooms the transaction, but for a nested `MULTI` and a wrong argument of a known command.
    fn admit_in_transaction(
        &mut self,
        name: &[u8],
        command: Result<Option<Command>, Wrong>,
        bytes: usize,
        reply: &mut Reply,
    ) -> Result<Option<Work>, Wrong> {
        let mut transaction = self.transaction.take().expect("one is open");
        let queued = match command {
            Ok(Some(Command::Session(Chore::Exec))) => {
                return Ok(self.commit(transaction, reply));
            }
            Ok(Some(Command::Session(chore @ (Chore::Multi | Chore::Discard | Chore::Quit)))) => {
                self.transaction = Some(transaction);
                return self.answer(chore, &[], reply).map(|()| None);
            }
            // The client has been told that it may not, and takes the transaction to be over.
            Ok(None) if is(name, "exec") || is(name, "discard") => {
                self.watched.clear();
                return Ok(None);
            }
            Ok(Some(command)) => transaction.queue(command, bytes).map(|()| true),
            Ok(None) => Ok(false),
            Err(Wrong::RedisArgument(error)) => {
                transaction.queue_error(error, bytes).map(|()| true)
            }
            Err(wrong) => Err(wrong),
        };
        if queued == Ok(true) {
            reply.status("QUEUED");
        } else {
            transaction = Transaction::doomed();
        }
        self.transaction = Some(transaction);
        queued.map(|_| None)
    }

    /// The token may allow less than it did when the commands were queued.
    fn commit(&mut self, transaction: Transaction, reply: &mut Reply) -> Option<Work> {
        let (access, watched) = (self.access(), std::mem::take(&mut self.watched));
        let mut work = transaction.commit(access.as_ref().map(|it| it.role), watched, reply)?;
        let confine = |it: Access| permission::confine_work(&mut work, &it.scope).is_ok();
        if !access.is_some_and(confine) {
            return Transaction::doomed().commit(None, Vec::new(), reply);
        }
        Some(work)
    }

    /// Counting keys takes round trips. Clients send a bare `INFO` as they connect, and only monitors send it again.
    fn info(&mut self, wanted: Args, reply: &mut Reply) -> Option<Work> {
        let is_monitor = std::mem::replace(&mut self.has_sent_info, true) || !wanted.is_empty();
        let sees_every_key = self.access().is_some_and(|it| !it.scope.is_limited());
        let text = info::info(self.shared, wanted);
        if is_monitor && sees_every_key && info::asks_for(wanted, "keyspace") {
            return Some(Work::Survey(Survey::Info(text), Scope::Everything));
        }
        reply.text(&text);
        None
    }

    /// Parses a command. If the client may not give it, writes the reply instead.
    #[inline(always)] // A command is large, and would be copied out.
    fn check(
        &mut self,
        name: &[u8],
        args: Args,
        reply: &mut Reply,
    ) -> Result<Option<Command>, Wrong> {
        let Some(spec) = Spec::find(name) else {
            self.command = UNKNOWN;
            return self.unknown(name);
        };
        self.command = spec.name;
        let access = self.access();
        let role = access.as_ref().map(|it| it.role);
        if role < spec.role {
            match role {
                None => self.reject_stranger(reply),
                Some(Role::Metrics | Role::Status) => self.reject(
                    Rejection::Forbidden,
                    "NOPERM",
                    "this token is only for monitoring, over HTTP",
                    reply,
                ),
                Some(_) => self.reject(
                    Rejection::Forbidden,
                    "NOPERM",
                    "this needs a token with the write role",
                    reply,
                ),
            }
            return Ok(None);
        }
        // Its token may have been out of the file for a moment.
        if let Some(role) = role
            && self.client.is_stranger()
            && !self.take_place(role, reply)
        {
            return Ok(None);
        }
        if self.wants_another_database && spec.needs_the_node() {
            // Not `ERR`, for which phpredis gives `false`, as for a missing key.
            let detail = "this connection asked for a database that does not exist; use database 0, or send SELECT 0";
            reply.error("WRONGDB", detail);
            return Ok(None);
        }
        let store = &self.shared.store;
        let mut command = match spec.parse(&store.checker, args)? {
            Command::Session(Chore::Eval) => Command::Node(store.scripts.eval(args)?),
            Command::Session(Chore::EvalSha) => Command::Node(store.scripts.evalsha(args)?),
            command => command,
        };
        if let Some(Access { scope, .. }) = access.filter(|it| it.scope.is_limited())
            && let Err(why) = permission::confine(&mut command, args, &scope)
        {
            self.reject(Rejection::Forbidden, "NOPERM", why, reply);
            return Ok(None);
        }
        Ok(Some(command))
    }

    /// Moves the connection to its token's share, or ends it if there is no place for it.
    fn take_place(&mut self, role: Role, reply: &mut Reply) -> bool {
        if self.client.authenticate(self.proof, role).is_err() {
            reply.error("ERR", TOO_MANY_CONNECTIONS);
            self.is_over = true;
        }
        !self.client.is_stranger()
    }

    fn unknown<T>(&mut self, name: &[u8]) -> Result<T, Wrong> {
        // A web page can make a browser post to this port, with commands for a body.
        if is(name, "post") || is(name, "host:") {
            self.shared.limits.count(Rejection::ForeignOrigin);
            self.is_over = true;
            return syntax(
                "this port speaks the Redis protocol; send HTTP to the node's --http-addr",
            );
        }
        syntax(unsupported::complaint(name))
    }

    fn answer(&mut self, chore: Chore, args: Args, reply: &mut Reply) -> Result<(), Wrong> {
        match (chore, args) {
            (Chore::Ok, _) => _ = reply.status("OK"),
            (Chore::Stale, [word]) if is(word, "on") || is(word, "off") => {
                self.takes_stale_reads = is(word, "on");
                reply.status("OK");
            }
            (Chore::Stale, _) => return syntax("syntax error; use CART.STALE ON or OFF"),
            (Chore::Select, [b"0"]) => {
                self.wants_another_database = false;
                reply.status("OK");
            }
            (Chore::Select, _) => {
                return syntax("SELECT is not allowed in cluster mode; use database 0");
            }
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
            (Chore::Multi, _) if self.transaction.is_some() => {
                return syntax("MULTI calls can not be nested");
            }
            (Chore::Multi, _) => {
                self.transaction = Some(Transaction::default());
                reply.status("OK");
            }
            (Chore::Exec, _) => return syntax("EXEC without MULTI"),
            (Chore::Discard, _) => match self.transaction.take() {
                Some(_) => self.answer(Chore::Unwatch, args, reply)?,
                None => return syntax("DISCARD without MULTI"),
            },
            (Chore::Unwatch, _) => {
                self.watched = Vec::new();
                reply.status("OK");
            }
            (Chore::Script | Chore::Eval | Chore::EvalSha | Chore::Info, _) => {
                unreachable!("it has become work for the node")
            }
            (Chore::Hello, _) => self.hello(args, reply)?,
            (Chore::Client, _) => self.client(args, reply)?,
            (Chore::SlowLog, _) => observing::slow_log(self.shared, self.role(), args, reply)?,
            (Chore::Latency, _) => observing::latency(args, reply)?,
            (Chore::Command, _) => commands::describe(args, reply)?,
            (Chore::Config, _) => info::config(self.shared, args, reply)?,
        }
        Ok(())
    }

    /// A node with no tokens takes any password, so that clients can be given theirs first.
    fn authenticate(&mut self, secret: &[u8], reply: &mut Reply) -> bool {
        let proof = Some(Proof::of(secret));
        let role = self.shared.credentials.role_of(proof);
        match role {
            Some(_) => self.proof = proof,
            None => self.reject(
                Rejection::Unauthenticated,
                "WRONGPASS",
                "the password must be one of this node's tokens",
                reply,
            ),
        }
        role.is_some_and(|role| self.take_place(role, reply))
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
                [word, _, secret, rest @ ..] if is(word, "auth") => {
                    match self.authenticate(secret, reply) {
                        true => rest,
                        false => return Ok(()),
                    }
                }
                [word, name, rest @ ..] if is(word, "setname") => {
                    self.set_name(name).map(|()| rest)?
                }
                _ => {
                    return syntax(
                        "syntax error; use HELLO [2|3 [AUTH user token] [SETNAME name]]",
                    );
                }
            };
        }
        if self.role().is_none() {
            self.reject_stranger(reply);
            return Ok(());
        }
        (self.protocol, *reply) = (protocol, Reply::new(protocol));
        reply
            .map(7)
            .bulk("server")
            .bulk("cartwheel")
            .bulk("version")
            .bulk(REDIS_VERSION);
        reply
            .bulk("proto")
            .integer(protocol as u8)
            .bulk("id")
            .integer(self.client.id);
        reply
            .bulk("mode")
            .bulk("cluster")
            .bulk("role")
            .bulk("master")
            .bulk("modules")
            .array(0);
        Ok(())
    }

    fn client(&mut self, args: Args, reply: &mut Reply) -> Result<(), Wrong> {
        match args {
            [what] if is(what, "id") => reply.integer(self.client.id),
            [what] if is(what, "getname") => {
                let name = self.client.name.lock().unwrap();
                reply.optional(Some(&*name).filter(|it| !it.is_empty()))
            }
            [what] if is(what, "list") => {
                observing::list_clients(self.shared, self.client, self.role(), reply);
                reply
            }
            [what, filters @ ..] if is(what, "kill") => {
                return observing::kill_clients(
                    self.shared,
                    self.client,
                    self.role(),
                    filters,
                    reply,
                );
            }
            [what, name] if is(what, "setname") => {
                self.set_name(name).map(|()| reply.status("OK"))?
            }
            [what, attribute, value] if is(what, "setinfo") => {
                if let Some(redirects) = &mut self.redirects {
                    redirects.library.learn(attribute, value);
                }
                reply.status("OK")
            }
            _ => {
                return unknown_subcommand(
                    args[0],
                    "CLIENT",
                    "ID, GETNAME, SETNAME, SETINFO, LIST and KILL",
                );
            }
        };
        Ok(())
    }

    fn set_name(&mut self, name: &[u8]) -> Result<(), Wrong> {
        if name.len() > MAX_NAME_BYTES {
            return syntax(format!(
                "a client's name may have at most {MAX_NAME_BYTES} bytes"
            ));
        }
        *self.client.name.lock().unwrap() = name.to_vec();
        Ok(())
    }

    fn reject_stranger(&self, reply: &mut Reply) {
        let detail = "Authentication required. Give one of this node's tokens as the password";
        self.reject(Rejection::Unauthenticated, "NOAUTH", detail, reply);
    }

    fn reject(&self, rejection: Rejection, code: &str, detail: &str, reply: &mut Reply) {
        self.shared.limits.count(rejection);
        reply.error(code, detail);
    }
}
