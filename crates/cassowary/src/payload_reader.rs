//! Reads the builder's input, and tells its end from the end of a pipe whose writer a signal stopped.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use bytes::Bytes;
use tokio::signal::unix::Signal;
use tokio::sync::{mpsc, oneshot};

use crate::payload_input::InputFormat;

/// A signal for a whole pipeline can reach the writer this long before the builder.
const SIGNAL_DELAY: Duration = Duration::from_millis(500);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);
const MAX_QUEUED_PIECES: usize = 4096;

/// Follows the bytes of a pipe, and yields its end unless a signal can have caused that.
struct PipeEnd(Option<oneshot::Sender<oneshot::Sender<()>>>);

impl PipeEnd {
    fn new(mut hangup: Option<Signal>) -> Self {
        let (sender, receiver) = oneshot::channel::<oneshot::Sender<()>>();
        tokio::spawn(async move {
            let confirmation = receiver.await.ok()?;
            // SIGINT and SIGTERM end the process meanwhile.
            tokio::select! {
                biased;
                Some(()) = async { hangup.as_mut()?.recv().await } => None,
                () = tokio::time::sleep(SIGNAL_DELAY) => confirmation.send(()).ok(),
            }
        });
        Self(Some(sender))
    }
}

impl Read for PipeEnd {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        let Some(sender) = self.0.take() else { return Ok(0) };
        let (confirmation, receiver) = oneshot::channel();
        _ = sender.send(confirmation);
        let message = "the pipe ended after a signal, which may have stopped its writer; run the \
                       same command with the same input to continue";
        receiver.blocking_recv().map(|()| 0).map_err(|_| io::Error::other(message))
    }
}

/// Returns once the input has ended, or the receiver is gone.
fn read_contents(
    path: &Path,
    format: InputFormat,
    pipe_end: PipeEnd,
    sender: &mpsc::Sender<io::Result<Bytes>>,
) -> anyhow::Result<()> {
    let file = match path == "-" {
        true => io::stdin().as_fd().try_clone_to_owned().map(File::from),
        false => File::open(path),
    };
    let file = file.with_context(|| format!("cannot open {}", path.display()))?;
    let file_bytes = Some(file.metadata()?).filter(|it| it.is_file()).map(|it| it.len());
    let end = if file_bytes.is_some() { PipeEnd(None) } else { pipe_end };
    let mut log_time = Instant::now();
    for content in format.split_items(BufReader::new((&file).chain(end))) {
        // The input is read only a few payloads ahead of the bids.
        if let Some(file_bytes) = file_bytes.filter(|_| log_time.elapsed() > PROGRESS_INTERVAL) {
            let remaining_bytes = file_bytes.saturating_sub((&file).stream_position()?);
            tracing::info!(file_bytes, remaining_bytes, "reading the input");
            log_time = Instant::now();
        }
        let content = content.map_err(|(number, error)| {
            anyhow::Error::new(error)
                .context(format!("cannot read payload {number} of {}", path.display()))
        })?;
        if sender.blocking_send(Ok(content)).is_err() {
            break;
        }
    }
    Ok(())
}

/// Reads on a thread of its own, since the runtime would wait for a blocking task at its shutdown,
/// and a pipe may never end. The end of a pipe is an error after a signal of `hangup`.
pub fn spawn_reader(
    path: PathBuf,
    format: InputFormat,
    hangup: Option<Signal>,
) -> mpsc::Receiver<io::Result<Bytes>> {
    let (sender, receiver) = mpsc::channel(if format.is_packed { MAX_QUEUED_PIECES } else { 1 });
    let pipe_end = PipeEnd::new(hangup);
    std::thread::spawn(move || {
        if let Err(error) = read_contents(&path, format, pipe_end, &sender)
            && !sender.is_closed()
        {
            tracing::error!("{error:#}; exiting once the earlier ones are finalized");
            _ = sender.blocking_send(Err(io::Error::other(error)));
        }
    });
    receiver
}
