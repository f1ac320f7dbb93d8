//! The signals that ask a process to stop.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use tokio::signal::unix::{Signal, SignalKind, signal};

/// True until the command waits for the signals itself.
static EXITS_ON_SIGNAL: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// The kernel gives process 1, which a container's command is, no default action for a signal. This supplies it.
pub fn exit_on_signal_as_process_1() -> std::io::Result<()> {
    for signal in [libc::SIGINT, libc::SIGTERM].into_iter().filter(|_| std::process::id() == 1) {
        let condition = Arc::clone(&EXITS_ON_SIGNAL);
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, condition)?;
    }
    Ok(())
}

/// Resolves on SIGINT or SIGTERM.
pub async fn wait_for_shutdown_signal() -> std::io::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    EXITS_ON_SIGNAL.store(false, Ordering::SeqCst);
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

/// Handles SIGHUP, unless the process was started with that signal ignored, as by `nohup`.
pub fn subscribe_to_hangup() -> std::io::Result<Option<Signal>> {
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    let is_ignored = status.is_ok_and(|status| status.sigign & (1 << (libc::SIGHUP - 1)) != 0);
    (!is_ignored).then(|| signal(SignalKind::hangup())).transpose()
}

/// Is `wait_for_shutdown_signal` for a foreground command with child processes to stop. It also
/// resolves on the SIGHUP of `subscribe_to_hangup`.
#[cfg(feature = "testing")]
pub async fn wait_for_shutdown_or_hangup() -> std::io::Result<()> {
    let Some(mut hangup) = subscribe_to_hangup()? else { return wait_for_shutdown_signal().await };
    tokio::select! {
        result = wait_for_shutdown_signal() => result,
        _ = hangup.recv() => Ok(()),
    }
}
