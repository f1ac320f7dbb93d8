//! Constants of the request tracker. Times without a unit are multiples of `TrackerOptions::min_delay`.

use std::time::Duration;

/// The least that a request may ask for, and the least size of a piece of a large payload.
pub const MIN_PIECE_BYTES: usize = 256 * 1024;
/// The largest piece of a payload has 1 MiB. The rest is for its framing and for zstd's overhead.
pub const MAX_PIECE_RESPONSE_BYTES: usize = 1024 * 1024 + 8 * 1024;
/// Responses of 0.5.3 peers above their tracker's `max_response_bytes` share this many bytes.
pub const MAX_OVERSIZED_BYTES: usize = 45 * 1024 * 1024;

/// A request asks for what its peer delivers in this time.
pub const TARGET_RESPONSE_TIME: Duration = Duration::from_millis(600);
/// A peer has as many requests in flight as it answers in this time, plus one.
pub const TARGET_LATENCY: Duration = Duration::from_millis(750);
pub const MAX_REQUESTS_PER_PEER: usize = 12;
/// A tracker that follows its rate has a further request in flight for each such rate, up to `MAX_EXTRA_REQUESTS`.
/// The smallest pieces then cover a round trip of a quarter of a second.
pub const BYTES_PER_SECOND_PER_REQUEST: f64 = 4.0 * MIN_PIECE_BYTES as f64;
pub const MAX_EXTRA_REQUESTS: usize = 20;
/// Limit of the requests that are in flight or being verified, as a multiple of those in flight.
pub const OPEN_REQUEST_FACTOR: usize = 3;

/// A request is overdue for a peer that would be this many times as fast.
pub const SPEEDUP_FACTOR: u32 = 2;
/// A first response takes up to this many round trips, as the congestion window opens.
pub const ROUND_TRIPS_PER_RESPONSE: u32 = 4;
/// Copies of one piece go to silent, unproven peers at this many for each `min_delay`.
pub const SILENT_COPIES_PER_DELAY: u32 = 4;
/// The same for a read, which may have to pass a hundred false holders within seconds.
pub const SILENT_READ_COPIES_PER_DELAY: u32 = 8;
/// This many of the oldest silent requests are displaced last, so that a peer of any latency can deliver.
pub const RETAINED_SILENT_REQUESTS: usize = 2;
/// One trial may run, and one more for each this many requests that are receiving.
pub const RECEIVING_REQUESTS_PER_TRIAL: usize = 6;
/// No trial starts for this time after one has only taken its bytes from the other requests.
pub const SATURATION_PAUSE: u32 = 3;
/// A trial with fewer bytes shows no rate.
pub const MIN_TRIAL_BYTES: usize = 16 * 1024;
/// A peer whose verified rate is this multiple of a request's needs no free trial to repeat it. Its trial, and
/// one with this multiple of its rival's bytes, can win on a saturated link too.
pub const CLEAR_SPEEDUP_FACTOR: usize = 4;
/// The rate of a shorter and faster response shows only the latency, and excludes no trial.
pub const MIN_MEASURED_BYTES: usize = 128 * 1024;
/// After this time, a low rate no longer excludes its peer from a trial.
pub const RATE_LIFETIME: u32 = 16;
/// After this time, a request no longer counts towards the window of sources.
pub const WINDOW_LIFETIME: u32 = 2;
/// Timers of one tracker fire at most this often in `min_delay`.
pub const TIMERS_PER_DELAY: u32 = 20;

/// The first pause after a failure is `min_delay` divided by this. It doubles up to `MAX_BACKOFF`.
pub const MIN_BACKOFF_DIVISOR: u32 = 8;
pub const MAX_BACKOFF: u32 = 12;

/// Requests that unproven peers may waste in a burst.
pub const MAX_PROBE_CREDIT: f64 = 12.0;
pub const PROBE_CREDIT_PER_RESPONSE: f64 = 0.02;
/// The charge for a probe without a response. Honest peers disconnect too.
pub const SILENT_PROBE_COST: f64 = 0.5;
/// The time without a verified response after which a download is stalled.
pub const STALL_TIME: u32 = 2;
/// With fewer proven peers, the credit grows as in a stall.
pub const MIN_SOURCE_COUNT: usize = 4;

/// Fewer senders on home links may not fill a downlink, and each one that rejoins starts with a burst.
pub const MIN_WINDOW: usize = 4;
/// A source with this rate could take over the share of another. One in a swarm on home links has less.
pub const FAST_BYTES_PER_SECOND: f64 = 1_080_000.0;
/// The window shrinks while round trips exceed their minimum by more than the senders' own target,
/// and grows while the excess is below `IDLE_QUEUEING_DELAY`.
pub const TARGET_QUEUEING_DELAY: Duration = Duration::from_millis(12);
pub const IDLE_QUEUEING_DELAY: Duration = Duration::from_millis(3);
/// Requests in flight under a download limit, plus one for each `MIN_PIECE_BYTES` a second of it.
pub const MIN_CAPPED_REQUESTS: usize = 2;
