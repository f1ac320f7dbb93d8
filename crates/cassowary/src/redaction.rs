//! Keeps the password and the path of a URL, either of which can be a secret, out of errors and logs.

use std::ffi::OsString;
use std::io::ErrorKind::PermissionDenied;
use std::sync::OnceLock;

use clap::builder::{OsStringValueParser, TypedValueParser};
use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::{Arg, Command};

const PLACEHOLDER: &str = "***";
const AUTHORITY_DELIMITERS: [char; 3] = ['/', '?', '#'];
/// What a message puts around a value.
const VALUE_DELIMITERS: [char; 8] = ['"', '\'', '`', '(', ')', ':', ';', ','];
/// The value names of the options that take a URL, and that never log its secrets.
const URL_VALUE_NAMES: [&str; 2] = ["URL", "ORIGIN"];

const MAX_FILE_EXTENSION_LENGTH: usize = 5;

/// The command line, with the keys of the config file.
static ARGUMENTS: OnceLock<Vec<OsString>> = OnceLock::new();

pub fn record_arguments(arguments: &[OsString]) {
    _ = ARGUMENTS.set(arguments.to_vec());
}

/// Returns whether the user has given `text` as a value, and it does not end like a file's name.
fn is_value_without_extension(text: &str) -> bool {
    let extension = std::path::Path::new(text).extension();
    let mut arguments = ARGUMENTS.get().into_iter().flatten().filter_map(|it| it.to_str());
    extension.is_none_or(|extension| extension.len() > MAX_FILE_EXTENSION_LENGTH)
        && arguments.any(|it| it == text || it.split_once('=').is_some_and(|it| it.1 == text))
}

/// Returns whether `text` begins with `USER:PASSWORD@` or `TOKEN@HOST:PORT`, as a URL without its scheme can.
fn has_credentials(text: &str) -> bool {
    let Some((start, rest)) = text.split_once(':') else { return false };
    let has_token = start.contains("@[")
        || start.contains('@') && rest.starts_with(|it: char| it.is_ascii_digit());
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

/// Hides the token of `TOKEN@HOST` and `HOST/TOKEN`. Either is a valid path too, and can follow a
/// config file's directory, so only the first component that does not exist counts as a host.
fn redact_ambiguous_path(text: &str) -> Option<String> {
    let mut ends = text.match_indices(AUTHORITY_DELIMITERS).map(|it| it.0).chain([text.len()]);
    let is_absent =
        |path: &str| std::fs::metadata(path).is_err_and(|it| it.kind() != PermissionDenied);
    let end = ends.find(|end| *end > 0 && is_absent(&text[..*end]))?;
    let start = text[..end].rfind('/').map_or(0, |index| index + 1);
    if let Some((_, rest)) = text[start..].rsplit_once('@') {
        let host = rest.split(AUTHORITY_DELIMITERS).next()?;
        return Some(format!("{}{PLACEHOLDER}@{host}", &text[..start]));
    }
    let authority = &text[start..end];
    let is_host = authority == "localhost"
        || authority.trim_matches('.').contains(['.', ':'])
        || text[end..].starts_with('?')
        // A multiaddr starts like a path in the root directory.
        || (&text[..start] != "/" && is_value_without_extension(text));
    (is_host && end + 1 < text.len()).then(|| format!("{}{PLACEHOLDER}", &text[..=end]))
}

/// Hides the secrets of each word of `message` that can be a URL. An error can quote one from a
/// file or from an option.
pub fn redact_message(message: &str) -> String {
    let redact_word = |word: &str| match word.split_once("://") {
        Some((_, rest)) if !rest.contains(['@', '/', '?', '#']) => word.into(),
        None if !has_credentials(word) => {
            let value = word.trim_end().trim_matches(VALUE_DELIMITERS);
            redact_ambiguous_path(value).map_or(word.into(), |it| word.replace(value, &it))
        }
        _ => word.replace(word.trim_end(), PLACEHOLDER),
    };
    message.split_inclusive(char::is_whitespace).map(redact_word).collect()
}

/// Prints the help or the usage error `error` without secrets, and exits with its code.
pub fn exit_with_usage(error: clap::Error) -> ! {
    let error = redact_urls(error);
    let message = redact_message(&error.to_string());
    if error.use_stderr() && message != error.to_string() {
        clap::Error::raw(error.kind(), message.trim_start_matches("error: ")).exit();
    }
    error.exit()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_hides_a_long_token_one_with_a_slash_and_a_query() {
        for token in ["a".repeat(300), "absent/token".into()] {
            assert_eq!(redact_message(&format!("{token}@host.invalid")), "***@host.invalid");
        }
        assert_eq!(redact_message("host?token=a"), "host?***");
    }

    #[test]
    fn message_keeps_multiaddrs_and_paths_that_are_no_url() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::create_dir_all(directory.path().join("node@1/key.json.state")).unwrap();
        let path = directory.path().join("node@1/key.json.state/absent.json");
        for value in [
            path.to_str().unwrap(),
            "absent/keys/builder-0.json",
            "../absent.toml",
            ".absent/node.toml",
            "/ip4/127.0.0.1/udp/9000/quic-v1",
            "[::1]:9000",
        ] {
            let message = format!("cannot use {value}: expected '{value}'");
            assert_eq!(redact_message(&message), message);
        }
    }
}
