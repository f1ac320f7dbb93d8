//! Times the delivery of head events to many subscribers.

use std::ops::Range;
use std::time::Duration;

use cassowary_api::client::{ApiClient, Event, EventStream};
use cassowary_api::schema::EventTopic;
use cassowary_types::{Timestamp, read_system_time};
use tokio::sync::watch;
use tokio::task::JoinSet;

pub const EVENTS_ROUTE: &str = "/eth/v1/events?topics=head_v2";

/// Open event streams, which discard their events until the measurement starts.
pub struct Subscribers {
    tasks: JoinSet<Vec<f64>>,
    interval: watch::Sender<Range<Timestamp>>,
}

/// Returns the milliseconds from each event within `interval` to its arrival.
async fn read_events(
    mut stream: EventStream,
    interval: watch::Receiver<Range<Timestamp>>,
) -> Vec<f64> {
    let mut latencies_ms = Vec::new();
    while let Ok(Some(Event::Head(event))) = stream.read_event().await {
        let (time, interval) = (Timestamp::from_micros(event.unix_time_us), interval.borrow());
        if time >= interval.end {
            return latencies_ms;
        } else if time >= interval.start {
            latencies_ms.push(read_system_time().saturating_sub(time).as_secs_f64() * 1e3);
        }
    }
    latencies_ms.push(f64::INFINITY);
    latencies_ms
}

impl Subscribers {
    pub async fn open_streams(client: &ApiClient, stream_count: usize) -> anyhow::Result<Self> {
        let (mut tasks, interval) =
            (JoinSet::new(), watch::Sender::new(Timestamp::MAX..Timestamp::MAX));
        for _ in 0..stream_count {
            tasks.spawn(read_events(
                client.subscribe(&[EventTopic::HeadV2]).await?,
                interval.subscribe(),
            ));
        }
        Ok(Self { tasks, interval })
    }

    /// Returns a latency for each stream and event. That of an event that a stream lacks is infinite.
    pub async fn measure_latencies_ms(self, duration: Duration) -> Vec<f64> {
        let start_time = read_system_time();
        self.interval.send_replace(start_time..start_time + duration);
        let mut latencies_ms = self.tasks.join_all().await;
        let event_count = latencies_ms.iter().map(Vec::len).max().unwrap_or(0);
        latencies_ms.iter_mut().for_each(|samples| samples.resize(event_count, f64::INFINITY));
        latencies_ms.concat()
    }
}
