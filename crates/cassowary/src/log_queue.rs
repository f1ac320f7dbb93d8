//! A bounded queue in front of standard error, so that a reader that stops blocks no other thread.
//!
//! `tracing-appender` does not fit: its guard prints to a standard stream when its queue is full,
//! which blocks the exit.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Lines beyond this are dropped and counted.
const MAX_QUEUED_LOG_BYTES: usize = 1 << 20;
/// How long a process that exits waits for the reader of its log.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_millis(10);

/// Treats a failing output, such as a full disk or a non-blocking pipe, as a blocked one.
fn write_with_retries(output: &mut impl Write, mut bytes: &[u8]) {
    while !bytes.is_empty() {
        match output.write(bytes) {
            Ok(byte_count @ 1..) => bytes = &bytes[byte_count..],
            _ => std::thread::sleep(WRITE_RETRY_INTERVAL),
        }
    }
}

#[derive(Default)]
struct Backlog {
    bytes: Vec<u8>,
    is_writing: bool,
    dropped_line_count: u64,
}

#[derive(Default)]
pub struct LogQueue {
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

impl LogQueue {
    /// Starts the thread that writes to `output`.
    pub fn start(output: impl Write + Send + 'static) -> std::io::Result<Arc<Self>> {
        let queue = Arc::<Self>::default();
        let thread_queue = Arc::clone(&queue);
        let thread = std::thread::Builder::new().name("log".into());
        thread.spawn(move || thread_queue.forward_lines(output))?;
        Ok(queue)
    }

    fn forward_lines(&self, mut output: impl Write) {
        let mut backlog = self.backlog.lock();
        loop {
            self.changed.wait_while(&mut backlog, |backlog| backlog.bytes.is_empty());
            let Backlog { bytes, dropped_line_count, .. } = std::mem::take(&mut *backlog);
            backlog.is_writing = true;
            MutexGuard::unlocked(&mut backlog, || {
                write_with_retries(&mut output, &bytes);
                if dropped_line_count > 0 {
                    tracing::warn!(dropped_line_count, "standard error was not read in time");
                }
            });
            backlog.is_writing = false;
            self.changed.notify_all();
        }
    }

    /// Waits up to `DRAIN_TIMEOUT` until every queued line is written.
    pub fn wait_until_drained(&self) {
        let is_pending = |backlog: &mut Backlog| backlog.is_writing || !backlog.bytes.is_empty();
        self.changed.wait_while_for(&mut self.backlog.lock(), is_pending, DRAIN_TIMEOUT);
    }
}

/// Each call takes one whole line, and never blocks on the output.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> std::io::Result<usize> {
        let mut backlog = self.backlog.lock();
        if backlog.bytes.len() + line.len() > MAX_QUEUED_LOG_BYTES {
            backlog.dropped_line_count += 1;
            metrics::counter!("cassowary_log_dropped_lines_total").increment(1);
        } else {
            backlog.bytes.extend_from_slice(line);
            self.changed.notify_all();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read};

    use super::*;

    #[test]
    fn non_blocking_output_loses_no_queued_line() {
        let (reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        reader.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let mut filler_bytes = 0;
        while let Ok(byte_count) = (&writer).write(&[b' '; 1024]) {
            filler_bytes += byte_count;
        }
        let queue = LogQueue::start(writer).unwrap();
        (&*queue).write_all(b"first\n").unwrap();
        queue.wait_until_drained();
        let mut reader = BufReader::new(reader);
        reader.read_exact(&mut vec![0; filler_bytes]).unwrap();
        (&*queue).write_all(b"second\n").unwrap();
        assert_eq!(reader.lines().next().unwrap().unwrap(), "first");
    }

    #[test]
    fn blocked_output_drops_whole_lines_and_resumes_in_order() {
        let (reader, writer) = std::io::pipe().unwrap();
        let queue = LogQueue::start(writer).unwrap();
        let format_line = |index: usize| format!("{index:01023}");
        for index in 0..4096 {
            (&*queue).write_all((format_line(index) + "\n").as_bytes()).unwrap();
        }
        assert!(queue.backlog.lock().bytes.len() <= MAX_QUEUED_LOG_BYTES);
        let reading = std::thread::spawn(|| {
            let lines = BufReader::new(reader).lines().map(Result::unwrap);
            Vec::from_iter(lines.take_while(|line| line != "end"))
        });
        while !reading.is_finished() {
            queue.wait_until_drained();
            (&*queue).write_all(b"end\n").unwrap();
        }
        let lines = reading.join().unwrap();
        assert!((1024..4096).contains(&lines.len()), "{}", lines.len());
        assert_eq!(lines[..1024], Vec::from_iter((0..1024).map(format_line)));
        assert!(lines.is_sorted() && lines.iter().all(|line| line.len() == 1023));
    }
}
