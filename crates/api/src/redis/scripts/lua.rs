//! Runs one script in Luau, a dialect of Lua 5.1 that is made for code which cannot be trusted.

use std::sync::LazyLock;

use cartwheel_commands::{Protocol, Reply, Script, ScriptError, Step, Stepper};
use cartwheel_runtime::clock;
use mlua::chunk::{ChunkMode, Compiler};
use mlua::{BString, Function, Lua, LuaOptions, LuaString, MultiValue, StdLib, Table, Value};

use super::limits::{Budget, refuse};
use super::{json, msgpack, sha1_hex, stepping, values};
use crate::check::{Checker, Wrong};
use crate::redis::commands::{Args, Command, Spec, Work, is};
use crate::redis::{syntax, unsupported};

#[cfg(panic = "abort")]
compile_error!("any error in a script would abort the node: build with `panic = \"unwind\"`");

static ENVIRONMENT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let source = concat!(
        include_str!("interruptible.luau"),
        include_str!("libraries.luau"),
        include_str!("environment.luau"),
    );
    compile(source.as_bytes()).expect("it is our own")
});

pub fn compile(source: &[u8]) -> Result<Vec<u8>, String> {
    let compiled = Compiler::new().compile(source);
    compiled.map_err(|error| format!("Error compiling script: {:.200}", error.to_string()))
}

pub fn run(
    script: &Script,
    checker: &Checker,
    budget: &Budget,
    stepper: &mut Stepper,
    reply: &mut Reply,
) -> Result<(), ScriptError> {
    let Some(source) = &script.source else {
        return Err(ScriptError(
            "NOSCRIPT No matching script. Please use EVAL.".into(),
        ));
    };
    // Compiling cannot be interrupted, and a transaction may have a thousand scripts.
    budget.check().map_err(|error| explain(&error))?;
    let program = compile(source).map_err(|why| ScriptError(format!("ERR {why}")))?;
    let call = |lua: &Lua, words: MultiValue| {
        let (words, mut own) = (values::words(words)?, Reply::new(Protocol::Resp2));
        match &Vec::from_iter(words.iter().map(Vec::as_slice))[..] {
            [] => return refuse("Please specify at least one argument for this redis lib call"),
            [name] if is(name, "time") => {
                let millis = clock::timestamp().0;
                own.array(2)
                    .bulks([millis / 1000, millis % 1000 * 1000].map(|it| it.to_string()));
            }
            [name, args @ ..] => match step_of(script, checker, name, args) {
                Ok(step) => {
                    budget.spend_on(&step)?;
                    own.bytes = stepper(&step).or(refuse("a command's reply is too large"))?;
                    budget.spend_on_copy(&step, &own.bytes)?;
                    lua.set_memory_limit(budget.memory())?;
                }
                Err(wrong) => _ = own.error("ERR", wrong),
            },
        }
        values::from_reply(lua, &mut &own.bytes[..])
    };
    execute(&program, script, budget, call, reply).unwrap_or_else(|error| Err(explain(&error)))
}

fn step_of(script: &Script, checker: &Checker, name: &[u8], args: Args) -> Result<Step, Wrong> {
    let Some(spec) = Spec::find(name) else {
        return syntax(unsupported::complaint(name));
    };
    let keyed = match spec.parse(checker, args)? {
        Command::Node(Work::Keyed(key, mut command)) => Some(key).zip(command.steps.pop()),
        Command::Node(Work::Show(key, view, _)) => Some((key, Step::Show(view))),
        _ => None,
    };
    match keyed {
        Some((key, step)) if script.keys.first().is_some_and(|it| it == key.name()) => Ok(step),
        _ => syntax("a script may send only Redis's commands on one key, which is KEYS[1]"),
    }
}

/// The inner error is one that the script has raised, or has not caught.
fn execute(
    program: &[u8],
    script: &Script,
    budget: &Budget,
    call: impl FnMut(&Lua, MultiValue) -> mlua::Result<Value>,
    reply: &mut Reply,
) -> mlua::Result<Result<(), ScriptError>> {
    let libraries = StdLib::BIT | StdLib::MATH | StdLib::STRING | StdLib::TABLE;
    let (lua, timer) = (Lua::new_with(libraries, LuaOptions::new())?, budget.timer);
    lua.set_memory_limit(budget.memory())?;
    let _watch = stepping::Watch::begin(&lua, timer)?;
    let host = lua.create_table()?;
    for (name, words) in [("keys", &script.keys), ("args", &script.args)] {
        let words = words.iter().map(|it| BString::from(&it[..]));
        host.set(name, lua.create_sequence_from(words)?)?;
    }
    host.set(
        "sha1hex",
        lua.create_function(|_, it: BString| Ok(sha1_hex(&it)))?,
    )?;
    host.set("encode", lua.create_function(json::encode)?)?;
    host.set("decode", lua.create_function(json::decode)?)?;
    host.set("pack", lua.create_function(msgpack::pack)?)?;
    host.set("unpack", lua.create_function(msgpack::unpack)?)?;
    host.set("find", lua.create_function(find)?)?;
    host.set("null", Value::NULL)?;
    let load = |compiled| lua.load(compiled).set_mode(ChunkMode::Binary);
    let (is_ok, result): (bool, Value) = lua.scope(|scope| {
        host.set("call", scope.create_function_mut(call)?)?;
        let names: Table = load(&ENVIRONMENT[..]).set_name("=redis").call(host)?;
        let program = load(program)
            .set_name("=user_script")
            .set_environment(names);
        (lua.globals().get::<Function>("pcall")?).call(program.into_function()?)
    })?;
    budget.check()?;
    Ok(Err(match result {
        result if is_ok => return values::write(&result, reply, 0).map(Ok),
        Value::Error(error) => explain(&error),
        Value::Table(it) if let Some(error) = values::text_in(&it, "err") => ScriptError(error),
        Value::String(it) => ScriptError(format!("ERR {:.500}", it.to_string_lossy())),
        _ => ScriptError("ERR the script raised an error".into()),
    }))
}

/// How many bytes come before the needle. It takes linear time.
fn find(
    _: &Lua,
    (text, needle, skipped): (LuaString, LuaString, usize),
) -> mlua::Result<Option<usize>> {
    let (text, needle) = (text.as_bytes(), needle.as_bytes());
    let search = |rest| Some(skipped + memchr::memmem::find(rest, &needle)?);
    Ok(text.get(skipped..).and_then(search))
}

fn explain(error: &mlua::Error) -> ScriptError {
    match error {
        mlua::Error::CallbackError { cause, .. } => explain(cause),
        mlua::Error::RuntimeError(why) => ScriptError(format!("ERR {why:.500}")),
        other => ScriptError(format!("ERR {:.500}", other.to_string())),
    }
}
