//! Makes every flag of `cartwheel node` an environment variable and an entry of its `--config` file.
//!
//! `--data-dir` is also `CARTWHEEL_DATA_DIR` and `data-dir = "..."`. A flag wins over a variable, and a
//! variable over the file.

use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use cartwheel_runtime::files::text_of;
use clap::parser::ValueSource;
use clap::{ArgMatches, Command, FromArgMatches};
use toml::{Table, Value};

use super::Args;

/// Reads flags as `cartwheel node` would, with the variables and the file. It exits if they are wrong.
pub fn parse(flags: &[OsString]) -> Result<Args> {
    let node = with_variables(<Args as clap::Args>::augment_args(Command::new("node")));
    let mut args = [&["node".into()], flags].concat();
    args.extend(from_file(&node, &args)?);
    Ok(Args::from_arg_matches(&node.get_matches_from(args))?)
}

pub fn with_variables(node: Command) -> Command {
    let variable_of = |flag: &str| format!("CARTWHEEL_{}", flag.to_uppercase().replace('-', "_"));
    node.mut_args(|arg| match arg.get_long().map(variable_of) {
        Some(variable) => arg.env(variable).hide_env(true),
        None => arg,
    })
}

/// The flags that the file adds to `args`, which start with the word `node`. As flags, its entries are
/// checked like any others.
pub fn from_file(node: &Command, args: &[OsString]) -> Result<Vec<OsString>> {
    let Ok(given) = node.clone().ignore_errors(true).try_get_matches_from(args) else {
        return Ok(Vec::new());
    };
    let Some(path) = given.get_one::<PathBuf>("config") else {
        return Ok(Vec::new());
    };
    let read = || -> Result<Vec<_>> {
        let text = text_of(&fs::read(path)?);
        ensure!(
            !text.contains(char::REPLACEMENT_CHARACTER),
            "some of it is not Unicode text; save it as UTF-8"
        );
        let entries: Table = text.parse()?;
        entries
            .iter()
            .map(|(key, value)| flags_for(node, &given, key, value))
            .collect()
    };
    Ok(read()
        .with_context(|| format!("cannot use the config file {}", path.display()))?
        .concat())
}

fn flags_for(
    node: &Command,
    given: &ArgMatches,
    key: &str,
    value: &Value,
) -> Result<Vec<OsString>> {
    let flag = key.replace('_', "-");
    let Some(arg) = node
        .get_arguments()
        .find(|arg| arg.get_long() == Some(&flag))
    else {
        bail!("there is no setting called `{key}`; `cartwheel node --help` lists them");
    };
    if given
        .value_source(arg.get_id().as_str())
        .is_some_and(|source| source != ValueSource::DefaultValue)
    {
        return Ok(Vec::new());
    }
    let values = value
        .as_array()
        .map_or(std::slice::from_ref(value), Vec::as_slice);
    let flags = values
        .iter()
        .filter(|value| value.as_bool() != Some(false))
        .map(|value| match value {
            Value::Boolean(_) => Ok(format!("--{flag}").into()),
            Value::String(text) => Ok(format!("--{flag}={text}").into()),
            Value::Integer(_) | Value::Float(_) => Ok(format!("--{flag}={value}").into()),
            _ => bail!("`{key}` must be a string, a number, true or false, or a list of those"),
        });
    flags.collect()
}
