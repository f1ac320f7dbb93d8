//! `--config FILE`: a TOML file whose keys are the subcommand's flags.
//!
//! The file becomes arguments in front of the command line's, so both have one parser. A key that a
//! flag overrides is checked and left out.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail};
use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{ArgAction, ArgMatches, Command};
use toml::Value;

use crate::redaction::{check_url_usage, redact_urls};

/// The argument whose flags add to its key.
const ADDITIVE_ID: &str = "peers";
/// Pairs of a key, and another flag than its own that it would defeat or conflict with.
const RIVAL_IDS: [(&str, &str); 3] = [
    ("no_listen", "listen"),
    ("checkpoint_url", "checkpoint_file"),
    ("checkpoint_file", "checkpoint_url"),
];

/// Matches the arguments before the first error in `argv`.
pub fn match_leniently(command: Command, argv: &[OsString]) -> ArgMatches {
    command.ignore_errors(true).try_get_matches_from(argv).unwrap_or_default()
}

fn is_overridden(id: &str, flags: &ArgMatches) -> bool {
    let has_flag = |id| flags.value_source(id) == Some(ValueSource::CommandLine);
    (id != ADDITIVE_ID && has_flag(id))
        || RIVAL_IDS.iter().any(|(key, rival)| *key == id && has_flag(rival))
}

/// The error has a line number and not the line, which can contain a password.
fn parse_table(text: &str) -> anyhow::Result<toml::Table> {
    text.parse().map_err(|error: toml::de::Error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = text.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1;
        anyhow!("invalid TOML in line {line_number}: {}", error.message())
    })
}

/// Returns the arguments that stand for `value` under the flag `argument`.
fn convert_value(
    argument: &clap::Arg,
    value: &Value,
    directory: &Path,
) -> anyhow::Result<Vec<OsString>> {
    let flag = format!("--{}", argument.get_long().unwrap_or_default());
    let is_path = argument.get_value_parser().type_id() == std::any::TypeId::of::<PathBuf>();
    check_url_usage(argument, value.as_str().unwrap_or_default()).map_err(anyhow::Error::msg)?;
    let text: OsString = match (argument.get_action(), value) {
        (ArgAction::SetTrue, Value::Boolean(is_set)) => {
            return Ok(is_set.then(|| flag.into()).into_iter().collect());
        }
        (ArgAction::SetTrue, _) => bail!("expected true or false"),
        (ArgAction::Append, Value::Array(items)) => {
            let items = items.iter().map(|item| convert_value(argument, item, directory));
            return Ok(items.collect::<anyhow::Result<Vec<_>>>()?.concat());
        }
        (_, Value::String(text)) if is_path && (text.is_empty() || text.starts_with('~')) => {
            bail!("expected an absolute path, or one relative to the file")
        }
        (_, Value::String(text)) if is_path => directory.join(text).into(),
        (_, Value::String(text)) => text.into(),
        (_, Value::Integer(_) | Value::Float(_)) if !is_path => value.to_string().into(),
        _ => bail!(
            "expected a string{}, found {}",
            if is_path { "" } else { " or a number" },
            value.type_str()
        ),
    };
    Ok(vec![[OsString::from(flag + "="), text].into_iter().collect()])
}

fn read_arguments(
    subcommand: &Command,
    path: &Path,
    matches: &ArgMatches,
) -> anyhow::Result<Vec<OsString>> {
    let table = parse_table(&std::fs::read_to_string(path)?)?;
    let flags = subcommand.get_arguments().filter(|argument| {
        argument.get_long().is_some_and(|name| !["config", "help"].contains(&name))
    });
    let flags: Vec<_> = flags.collect();
    let (mut arguments, mut keys_by_id) = (Vec::new(), HashMap::new());
    for (key, value) in &table {
        let get_key =
            |argument: &clap::Arg| argument.get_long().unwrap_or_default().replace('-', "_");
        let Some(argument) =
            flags.iter().find(|argument| get_key(argument) == key.replace('-', "_"))
        else {
            bail!(
                "unknown key {key:?}, expected one of {}",
                flags.into_iter().map(get_key).collect::<Vec<_>>().join(", ")
            );
        };
        if let Some(other_key) = keys_by_id.insert(argument.get_id(), key) {
            bail!("the keys {other_key:?} and {key:?} set the same option; remove one");
        }
        let convert = || {
            let converted = convert_value(argument, value, path.parent().unwrap_or(Path::new("")))?;
            match subcommand.clone().no_binary_name(true).try_get_matches_from(&converted) {
                Err(error) if error.kind() != ErrorKind::MissingRequiredArgument => {
                    let message = redact_urls(error).to_string();
                    let first_paragraph = message.split("\n\n").next().unwrap_or_default();
                    Err(anyhow!("{}", first_paragraph.trim_start_matches("error: ")))
                }
                _ => Ok(converted),
            }
        };
        let converted = convert().with_context(|| format!("key {key:?}"))?;
        if !is_overridden(argument.get_id().as_str(), matches) {
            arguments.extend(converted);
        }
    }
    Ok(arguments)
}

/// Returns `argv` with the contents of its `--config` file, if its subcommand has one.
pub fn expand_arguments(
    mut command: Command,
    mut argv: Vec<OsString>,
) -> anyhow::Result<Vec<OsString>> {
    let matches = match_leniently(command.clone(), &argv);
    let Some((name, matches)) = matches.subcommand() else { return Ok(argv) };
    let Ok(Some(path)) = matches.try_get_one::<PathBuf>("config") else { return Ok(argv) };
    command.build();
    let subcommand = command.find_subcommand(name).context("the subcommand is unknown")?;
    let arguments = read_arguments(subcommand, path, matches)
        .with_context(|| format!("config file {}", path.display()))?;
    let index = argv
        .iter()
        .skip(1)
        .position(|argument| argument == name)
        .map_or(argv.len(), |index| index + 2);
    argv.splice(index..index, arguments);
    Ok(argv)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;
    use crate::CommandLine;

    const PATHS: &str = "network = 'network.toml'\ndata_dir = '/data'\nkeys-dir = 'keys'\n";

    fn parse_node_arguments(
        text: &str,
        flags: &[&str],
    ) -> anyhow::Result<(clap::ArgMatches, PathBuf)> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("node.toml");
        std::fs::write(&path, text)?;
        let argv = ["cassowary", "node", "--config", path.to_str().unwrap()];
        let argv = argv.iter().chain(flags).map(OsString::from).collect();
        let argv = expand_arguments(CommandLine::command(), argv)?;
        let (_, matches) =
            CommandLine::command().try_get_matches_from(argv)?.remove_subcommand().unwrap();
        Ok((matches, directory.path().into()))
    }

    #[test]
    fn flags_override_keys_and_paths_are_relative_to_the_file() {
        let text = format!(
            "\u{feff}{PATHS}target_peers = 5\r\nno_listen = true\r\npeer = ['a:1', 'b:2']\r\n"
        );
        let (matches, directory) = parse_node_arguments(&text, &["--target-peers", "7"]).unwrap();
        assert_eq!(matches.get_one::<u16>("target_peers"), Some(&7));
        assert_eq!(matches.get_one::<PathBuf>("keys_dir"), Some(&directory.join("keys")));
        assert_eq!(matches.get_one::<PathBuf>("data_dir"), Some(&PathBuf::from("/data")));
        assert_eq!(matches.get_raw("peers").unwrap().len(), 2);
        assert!(matches.get_flag("no_listen"));
    }

    #[test]
    fn errors_name_the_key() {
        for (line, expected) in [
            ("peers = []", "unknown key \"peers\""),
            ("keys_dir = 'other'", "keys \"keys-dir\" and \"keys_dir\" set the same option"),
            ("api = 5052", "key \"api\": invalid value '5052'"),
            ("no_listen = 'yes'", "key \"no_listen\": expected true or false"),
            ("target_peers = [1]", "key \"target_peers\": expected a string or a number"),
        ] {
            let error = parse_node_arguments(&format!("{PATHS}{line}"), &[]).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
