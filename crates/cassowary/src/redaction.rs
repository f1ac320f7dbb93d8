//! Keeps the password and the path of a URL, either of which can be a secret, out of errors and logs.

use clap::builder::{OsStringValueParser, TypedValueParser};
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::{Arg, Command};

const PLACEHOLDER: &str = "***";
/// The value names of the options that take a URL, and that never log its secrets.
const URL_VALUE_NAMES: [&str; 2] = ["URL", "ORIGIN"];

/// Returns whether `text` begins with `USER:PASSWORD@` or `TOKEN@HOST:PORT`, as a URL without its scheme can.
fn has_credentials(text: &str) -> bool {
    let Some((start, rest)) = text.split_once(':') else { return false };
    let has_token = start.contains('@') && rest.starts_with(|it: char| it.is_ascii_digit());
    !start.contains('/') && (has_token || rest.contains('@'))
}

/// Fails if `value` is a URL and `argument` takes none, since a path or an address is logged whole.
pub fn check_url_usage(argument: &Arg, value: &str) -> Result<(), &'static str> {
    let names = argument.get_value_names().unwrap_or_default();
    let takes_url = names.iter().any(|name| URL_VALUE_NAMES.contains(&name.as_str()));
    match value {
        _ if takes_url => Ok(()),
        _ if value.contains("://") => Err("this option takes no URL"),
        _ if names == ["ADDRESS"] && value.contains('@') => Err("this option takes no URL"),
        _ if has_credentials(value) => Err("this option takes no URL; begin such a path with ./"),
        _ => Ok(()),
    }
}

/// Returns `command` with `check_url_usage` as the only check of each value.
pub fn create_url_checker(command: Command) -> Command {
    let replace_parser = |argument: Arg| {
        if !argument.get_action().takes_values() {
            return argument;
        }
        argument.clone().value_parser(
            OsStringValueParser::new()
                .try_map(move |value| check_url_usage(&argument, &value.to_string_lossy())),
        )
    };
    command.mut_args(replace_parser).mut_subcommands(create_url_checker)
}

/// Replaces each word of `message` that has a URL with more than its origin. An error can quote one
/// from a file.
pub fn redact_message(message: &str) -> String {
    let redact_word = |word: &str| {
        let is_secret = match word.split_once("://") {
            Some((_, rest)) => rest.contains(['@', '/', '?', '#']),
            None => has_credentials(word),
        };
        if is_secret { word.replace(word.trim_end(), PLACEHOLDER) } else { word.into() }
    };
    message.split_inclusive(char::is_whitespace).map(redact_word).collect()
}

/// Replaces each argument that `error` quotes and that can be a URL.
pub fn redact_urls(mut error: clap::Error) -> clap::Error {
    let get_text = |error: &clap::Error, kind| error.get(kind).map(ToString::to_string);
    let option = get_text(&error, ContextKind::InvalidArg).unwrap_or_default();
    let is_unexpected =
        matches!(error.kind(), ErrorKind::UnknownArgument | ErrorKind::InvalidSubcommand);
    for kind in [ContextKind::InvalidArg, ContextKind::InvalidValue, ContextKind::InvalidSubcommand]
    {
        let text = get_text(&error, kind).unwrap_or_default();
        // The scheme of a URL is optional. Other options keep their paths and multiaddrs.
        let is_url_expected =
            is_unexpected || (kind == ContextKind::InvalidValue && option.contains("<URL>"));
        if text.contains('@')
            || text.contains("://")
            || (is_url_expected && text.contains(['/', '?', '#']))
        {
            error.insert(kind, ContextValue::String(PLACEHOLDER.into()));
            error.remove(ContextKind::Suggested);
        }
    }
    error
}
