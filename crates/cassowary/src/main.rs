//! The `cassowary` command line.

mod account_key;
mod commands;
mod config_file;
mod directory_owner;
mod key_files;
mod log_queue;
mod logging;
mod password_file;
mod payload_input;
mod payload_reader;
mod progress;
mod redaction;
mod shutdown;
mod slot_count;

use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};

use crate::redaction::{create_url_checker, exit_with_usage, redact_message};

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

fn run_command_line() -> anyhow::Result<()> {
    shutdown::exit_on_signal_as_process_1()?;
    let argv: Vec<_> = std::env::args_os().collect();
    if let Err(error) = create_url_checker(CommandLine::command()).try_get_matches_from(&argv)
        && error.kind() == ErrorKind::ValueValidation
    {
        exit_with_usage(error);
    }
    // An error in the config file is logged in the format of the flag.
    let matches = config_file::match_leniently(CommandLine::command(), &argv);
    logging::set_format(
        matches.try_get_one("log_format").ok().flatten().copied().unwrap_or_default(),
    );
    let argv = config_file::expand_arguments(CommandLine::command(), argv)?;
    redaction::record_arguments(&argv);
    let command_line =
        CommandLine::try_parse_from(argv).unwrap_or_else(|error| exit_with_usage(error));
    logging::set_format(command_line.log_format);
    logging::install_subscriber(command_line.command.is_real_time())?;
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
    let cause = run_command_line().err().map(|error| redact_message(&format_error(&error)));
    logging::finish_log(cause.as_deref());
    if cause.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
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
