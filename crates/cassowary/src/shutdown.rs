//! The signals that ask a process to stop.

use tokio::signal::unix::{SignalKind, signal};

/// Resolves on SIGINT or SIGTERM.
pub async fn wait_for_shutdown_signal() -> std::io::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

/// Keeps the process running after SIGHUP, which log rotation and a closed terminal send. There is
/// nothing to reload.
pub fn ignore_hangup_signal() -> std::io::Result<()> {
    // tokio never removes a handler.
    signal(SignalKind::hangup()).map(drop)
}

/// Is `wait_for_shutdown_signal` for a foreground command with child processes to stop. It also
/// resolves on SIGHUP, unless the process was started with that signal ignored, as by `nohup`.
#[cfg(feature = "testing")]
pub async fn wait_for_shutdown_or_hangup() -> std::io::Result<()> {
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    if status.is_ok_and(|status| status.sigign & (1 << (libc::SIGHUP - 1)) != 0) {
        return wait_for_shutdown_signal().await;
    }
    let mut hangup = signal(SignalKind::hangup())?;
    tokio::select! {
        result = wait_for_shutdown_signal() => result,
        _ = hangup.recv() => Ok(()),
    }
}
