//! Log output on standard error.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write, stderr};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tracing::dispatcher::{Dispatch, with_default};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::{Directive, LevelFilter};
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::util::SubscriberInitExt;

use crate::log_queue::LogQueue;

const DEFAULT_FILTER: &str = "error,cassowary=info";

/// Set in a process that must not wait for the reader of its log.
static QUEUE: OnceLock<Arc<LogQueue>> = OnceLock::new();
static FORMAT: Mutex<LogFormat> = Mutex::new(LogFormat::Text);

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum LogFormat {
    #[default]
    Text,
    /// One JSON object per line.
    Json,
}

/// Sets the format of the later `install_subscriber` and `finish_log`.
pub fn set_format(format: LogFormat) {
    *FORMAT.lock() = format;
}

fn get_format() -> LogFormat {
    *FORMAT.lock()
}

fn create_writer() -> BoxMakeWriter {
    QUEUE.get().map_or(BoxMakeWriter::new(stderr), |queue| BoxMakeWriter::new(Arc::clone(queue)))
}

fn create_subscriber(filter: EnvFilter) -> Dispatch {
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_target(false)
        .with_writer(create_writer())
        .log_internal_errors(false);
    match get_format() {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).into(),
        LogFormat::Json => builder.json().flatten_event(true).into(),
    }
}

/// With `is_real_time`, a slow reader loses lines. Otherwise it slows the process.
pub fn install_subscriber(is_real_time: bool) -> std::io::Result<()> {
    if is_real_time {
        start_queue()?;
    }
    let (filter, ignored_directives) = parse_filter(&std::env::var("RUST_LOG").unwrap_or_default());
    create_subscriber(filter).init();
    for directive in ignored_directives {
        tracing::warn!(
            "ignoring `{directive}` in RUST_LOG: expected off, error, warn, info, debug, trace or TARGET=LEVEL"
        );
    }
    Ok(())
}

/// Also returns the invalid directives. A level replaces the default filter, and a target's directive adds to it.
fn parse_filter(text: &str) -> (EnvFilter, Vec<String>) {
    let is_level = |directive: &str| directive.parse::<LevelFilter>().is_ok();
    // Any other single word is more likely a misspelt level than a target.
    let is_valid = |directive: &&str| {
        (is_level(directive)
            || directive.contains(['=', ':', '['])
            || directive.starts_with("cassowary"))
            && directive.parse::<Directive>().is_ok()
    };
    let directives = text.split(',').map(str::trim).filter(|directive| !directive.is_empty());
    let (mut valid, invalid): (Vec<_>, Vec<_>) = directives.partition(is_valid);
    if !valid.iter().copied().any(is_level) {
        valid.insert(0, DEFAULT_FILTER);
    }
    (EnvFilter::new(valid.join(",")), invalid.into_iter().map(String::from).collect())
}

fn start_queue() -> std::io::Result<()> {
    _ = QUEUE.set(LogQueue::start(stderr())?);
    // The default hook writes to standard error, where it could block the abort.
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let mut text = format!("thread '{}' {panic}", thread.name().unwrap_or_default());
        if backtrace.status() == BacktraceStatus::Captured {
            text += &format!("\n{backtrace}");
        }
        finish_log(Some(&text));
    }));
    Ok(())
}

/// Writes `exit_cause` after the queued lines, whatever `RUST_LOG` selects. Call it before the
/// process exits.
pub fn finish_log(exit_cause: Option<&str>) {
    match (exit_cause, get_format()) {
        (None, _) => {}
        (Some(cause), LogFormat::Text) => {
            _ = create_writer().make_writer().write_all(format!("error: {cause}\n").as_bytes());
        }
        (Some(cause), LogFormat::Json) => {
            with_default(&create_subscriber("error".into()), || tracing::error!("{cause}"));
        }
    }
    if let Some(queue) = QUEUE.get() {
        queue.wait_until_drained();
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_a_valid_level_replaces_the_default_filter() {
        let default_filter = "cassowary=info,error";
        for (text, expected_filter, expected_invalid) in [
            ("", default_filter, &[][..]),
            (" ,", default_filter, &[]),
            ("warning", default_filter, &["warning"]),
            ("cassowary=loud", default_filter, &["cassowary=loud"]),
            ("cassowary=debug", "cassowary=debug,error", &[]),
            ("quinn=debug, verbose", "cassowary=info,quinn=debug,error", &["verbose"]),
            ("WARN", "warn", &[]),
            ("off", "off", &[]),
        ] {
            let (filter, invalid) = super::parse_filter(text);
            assert_eq!(filter.to_string(), expected_filter, "{text}");
            assert_eq!(invalid, expected_invalid, "{text}");
        }
    }
}
