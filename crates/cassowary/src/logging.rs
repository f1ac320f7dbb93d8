//! Log output on standard error.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write, stderr};
use std::sync::{Arc, OnceLock};

use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

use crate::log_queue::LogQueue;

const DEFAULT_FILTER: &str = "error,cassowary=info";

/// Set in a process that must not wait for the reader of its log.
static QUEUE: OnceLock<Arc<LogQueue>> = OnceLock::new();

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    /// One JSON object per line.
    Json,
}

/// With `is_real_time`, a slow reader loses lines. Otherwise it slows the process.
pub fn install_subscriber(format: LogFormat, is_real_time: bool) -> std::io::Result<()> {
    let writer = if is_real_time { start_queue()? } else { BoxMakeWriter::new(stderr) };
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| DEFAULT_FILTER.into());
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_target(false)
        .with_writer(writer)
        .log_internal_errors(false);
    match format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}

fn start_queue() -> std::io::Result<BoxMakeWriter> {
    let queue = LogQueue::start(stderr())?;
    // The default hook writes to standard error, where it could block the abort.
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let mut text = format!("thread '{}' {panic}\n", thread.name().unwrap_or_default());
        if backtrace.status() == BacktraceStatus::Captured {
            text += &backtrace.to_string();
        }
        finish_log(&text);
    }));
    Ok(BoxMakeWriter::new(Arc::clone(QUEUE.get_or_init(|| queue))))
}

/// Writes `last_text` after the queued lines. Call it before the process exits.
pub fn finish_log(last_text: &str) {
    match QUEUE.get() {
        Some(queue) => {
            _ = (&**queue).write_all(last_text.as_bytes());
            queue.wait_until_drained();
        }
        None => _ = stderr().write_all(last_text.as_bytes()),
    }
}
