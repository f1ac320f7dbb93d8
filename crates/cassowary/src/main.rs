//! The `cassowary` command line.

mod commands;
mod config_file;
mod key_files;
mod log_queue;
mod logging;
mod payload_input;
mod shutdown;
mod slot_count;

use std::process::ExitCode;

use clap::error::{ContextKind, ContextValue};
use clap::{CommandFactory, Parser};

/// A beacon-style chain node with separate payloads and provable history.
#[derive(Parser)]
#[command(version)]
struct CommandLine {
    #[command(subcommand)]
    command: commands::Command,
    /// Format of the log lines on standard error. RUST_LOG selects their level.
    #[arg(long, global = true, default_value = "text")]
    log_format: logging::LogFormat,
}

/// Hides what precedes an `@` in the arguments that `error` quotes, since it can be a password.
fn redact_credentials(mut error: clap::Error) -> clap::Error {
    for kind in [ContextKind::InvalidArg, ContextKind::InvalidValue, ContextKind::InvalidSubcommand]
    {
        if let Some(ContextValue::String(text)) = error.get(kind)
            && let Some((_, address)) = text.rsplit_once('@')
        {
            error.insert(kind, ContextValue::String(format!("***@{address}")));
            error.remove(ContextKind::Suggested);
        }
    }
    error
}

fn run_command_line() -> anyhow::Result<()> {
    let argv =
        config_file::expand_arguments(CommandLine::command(), std::env::args_os().collect())?;
    let command_line =
        CommandLine::try_parse_from(argv).unwrap_or_else(|error| redact_credentials(error).exit());
    logging::install_subscriber(command_line.log_format, command_line.command.is_real_time())?;
    commands::run(command_line.command)
}

/// Joins the causes of `error`, except those that an outer message already quotes.
fn format_error(error: &anyhow::Error) -> String {
    error.chain().skip(1).fold(error.to_string(), |message, cause| {
        let cause = cause.to_string();
        if message.contains(&cause) { message } else { format!("{message}: {cause}") }
    })
}

fn main() -> ExitCode {
    cassowary_node::configure_allocator();
    let (last_text, exit_code) = match run_command_line() {
        Ok(()) => (String::new(), ExitCode::SUCCESS),
        Err(error) => (format!("error: {}\n", format_error(&error)), ExitCode::FAILURE),
    };
    logging::finish_log(&last_text);
    exit_code
}

#[cfg(test)]
mod tests {
    use cassowary_storage::StorageError;

    #[test]
    fn each_cause_is_printed_once() {
        let error = anyhow::Error::from(StorageError::Io(std::io::Error::other("no space")));
        let message = super::format_error(&error.context("cannot start"));
        assert_eq!(message, "cannot start: disk operation failed: no space");
    }
}
