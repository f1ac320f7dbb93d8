//! The fetches in flight. Each class has its own `RequestTracker`, so a fetch for the head's chain never
//! waits for the requests, the backoffs or the turns of a fork.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cassowary_history::download::{
    Failure, NewRequest, Offer, PayloadAssemblies, RequestTracker, Selection, TrackerEvent,
};
use cassowary_types::p2p::{NetworkCommand, PeerId, RequestId};
use cassowary_types::{Root, Timestamp};

use super::fetch_class::{Encoding, FetchClass, FetchRequest};
use super::limits::{MAX_RESPONSE_BYTES, RESPONSE_TARGET_BYTES};
use super::requester::Requester;
use super::survey::SourceSurvey;
use crate::import::Context;

/// The first request to a peer asks for what any peer has lately delivered in this time. So does each one for
/// the head's blocks: they come one response after another, and a busy peer takes long whatever the size.
const SHARED_RESPONSE_TIME: Duration = Duration::from_millis(900);

#[derive(Clone, Debug)]
pub struct Fetch {
    pub id: RequestId,
    pub peer: PeerId,
    pub class: FetchClass,
    pub subject: FetchRequest,
    /// Whether the peer has claimed data of the class again since the request.
    pub has_later_offer: bool,
    pub encoding: Encoding,
    send_time: Timestamp,
    /// The response's length and latency, once it has arrived.
    response: (usize, Duration),
}

impl cassowary_history::download::RequestedData for Fetch {
    fn overlaps(&self, other: &Self) -> bool {
        self.subject.overlaps(&other.subject)
    }
}

struct ClassState {
    tracker: RequestTracker<Fetch>,
    /// The mean size of the items in the last response.
    item_bytes: usize,
    /// See `SHARED_RESPONSE_TIME`.
    shared_target_bytes: usize,
    assemblies: PayloadAssemblies<Root>,
    /// When a header or a piece last arrived, until the retry delay has passed. Meanwhile, no 0.5.3 peer is asked
    /// for a payload that is being assembled.
    piece_time: Option<Timestamp>,
}

pub struct Fetches {
    classes: [ClassState; FetchClass::ALL.len()],
    /// The peers that have refused `ChainRequest::Payloads`, as release 0.5.3 does.
    legacy_peers: BTreeSet<PeerId>,
    pub survey: SourceSurvey,
    retry_delay: Duration,
}

impl Fetches {
    pub fn new(requester: &mut Requester) -> Self {
        let classes = FetchClass::ALL.map(|class| ClassState {
            tracker: RequestTracker::new(class.get_tracker_options(requester)),
            item_bytes: usize::MAX,
            shared_target_bytes: 0,
            assemblies: PayloadAssemblies::new(class.get_max_assembly_count()),
            piece_time: None,
        });
        let (legacy_peers, survey) = Default::default();
        Self { classes, legacy_peers, survey, retry_delay: requester.get_retry_delay() }
    }

    pub fn get_tracker(&mut self, class: FetchClass) -> &mut RequestTracker<Fetch> {
        &mut self.classes[class as usize].tracker
    }

    pub fn get_assemblies(&mut self, class: FetchClass) -> &mut PayloadAssemblies<Root> {
        &mut self.classes[class as usize].assemblies
    }

    /// Call it when `fetch` has brought the header or a piece of the payload `root`. Other requests that start
    /// with that payload would bring the header again, or from a 0.5.3 peer the same bytes as the pieces.
    pub fn cancel_whole_fetches(&mut self, fetch: &Fetch, root: Root) {
        let is_obsolete = |other: &Fetch| matches!(&other.subject, FetchRequest::Payloads(it) if it.first() == Some(&root));
        let (class, now) =
            (&mut self.classes[fetch.class as usize], fetch.send_time + fetch.response.1);
        class.tracker.cancel_requests(is_obsolete, now);
        class.piece_time = Some(now);
    }

    pub fn iter_trackers(&mut self) -> impl Iterator<Item = &mut RequestTracker<Fetch>> {
        self.classes.iter_mut().map(|class| &mut class.tracker)
    }

    pub fn remove_peer(&mut self, peer: PeerId, now: Timestamp) {
        self.legacy_peers.remove(&peer);
        self.survey.remove_peer(peer);
        self.iter_trackers().for_each(|tracker| tracker.remove_peer(peer, now));
        self.invalidate_offers();
    }

    /// Asks `peer` only for whole payloads from now on.
    pub fn mark_legacy(&mut self, peer: PeerId, now: Timestamp) {
        for class in [FetchClass::HeadPayloads, FetchClass::OtherPayloads] {
            self.get_tracker(class).add_source(peer, now);
            self.get_tracker(class).allow_oversized_response(peer, MAX_RESPONSE_BYTES);
        }
        self.legacy_peers.insert(peer);
    }

    /// Makes offers to the connected `peer` in `class` until it has nothing left.
    pub fn add_offer(
        &mut self,
        peer: PeerId,
        class: FetchClass,
        round_trip: Duration,
        now: Timestamp,
    ) {
        let tracker = self.get_tracker(class);
        tracker.add_source(peer, now);
        tracker.set_round_trip(peer, round_trip);
        tracker.iter_in_flight().for_each(|(id, fetch)| fetch.has_later_offer |= id == peer);
    }

    /// What one class imports can unblock any other.
    pub fn invalidate_offers(&mut self) {
        self.iter_trackers().for_each(RequestTracker::invalidate_offers);
    }

    pub fn get_deadline(&self) -> Option<Timestamp> {
        let list_times = |class: &ClassState| {
            [class.tracker.get_deadline(), class.piece_time.map(|time| time + self.retry_delay)]
        };
        self.classes.iter().flat_map(list_times).flatten().min()
    }

    /// Returns the time from which no fetch in flight is expected to end soon.
    pub fn get_idle_time(&self) -> Timestamp {
        self.classes.iter().map(|it| it.tracker.get_idle_time()).max().unwrap_or_default()
    }

    /// Returns the fetch `id`, whose response has `byte_count` bytes. `end_fetch` must follow.
    pub fn handle_response(
        &mut self,
        id: RequestId,
        byte_count: usize,
        now: Timestamp,
    ) -> Option<Fetch> {
        let mut trackers = self.iter_trackers();
        let fetch =
            trackers.find_map(|it| it.handle_response(id, [byte_count; 2], now).cloned())?;
        Some(Fetch { response: (byte_count, now.saturating_sub(fetch.send_time)), ..fetch })
    }

    /// Records that the response to `fetch` has `item_count` whole items.
    pub fn record_item_count(&mut self, fetch: &Fetch, item_count: usize) {
        let (class, (byte_count, latency)) =
            (&mut self.classes[fetch.class as usize], fetch.response);
        class.item_bytes = byte_count.div_ceil(item_count.max(1)).max(1);
        let target_bytes = byte_count as f64 * SHARED_RESPONSE_TIME.div_duration_f64(latency);
        class.shared_target_bytes = (target_bytes as usize)
            .max(class.shared_target_bytes / 8 * 7)
            .min(RESPONSE_TARGET_BYTES);
    }

    /// Returns the time from which the peer may be asked again in that class.
    pub fn end_fetch(
        &mut self,
        fetch: &Fetch,
        failure: Option<Failure>,
        now: Timestamp,
    ) -> Timestamp {
        self.invalidate_offers();
        let tracker = self.get_tracker(fetch.class);
        match failure {
            None => tracker.handle_verified(fetch.id, now),
            Some(failure) => tracker.handle_failure(fetch.id, failure, now),
        };
        tracker.get_ready_time(fetch.peer)
    }

    /// Cancels the fetches and assemblies of payloads that have arrived from another peer or as gossip. A
    /// second copy would take the link from the next payload.
    pub fn cancel_obsolete_fetches(&mut self, is_missing: impl Fn(Root) -> bool, now: Timestamp) {
        for ClassState { tracker, assemblies, .. } in &mut self.classes {
            assemblies.retain(|root| is_missing(*root));
            let is_obsolete = |fetch: &Fetch| match &fetch.subject {
                FetchRequest::Payloads(roots) => !roots.iter().any(|root| is_missing(*root)),
                FetchRequest::PayloadPiece(piece) => {
                    !assemblies.get(&piece.root).is_some_and(|it| it.is_missing(piece.index))
                }
                _ => false,
            };
            tracker.cancel_requests(is_obsolete, now);
        }
    }

    /// `select_subject` gets the most items to ask for, and the subjects that are reserved.
    pub fn send_fetches(
        &mut self,
        mut select_subject: impl FnMut(
            PeerId,
            FetchClass,
            usize,
            &[&FetchRequest],
        ) -> Selection<FetchRequest>,
        requester: &mut Requester,
        context: &mut Context,
    ) {
        let (now, mut in_flight_count) = (context.now, 0);
        // What a class is fetching is reserved in the later ones, until its request is late.
        let mut earlier_subjects = Vec::new();
        for (class, state) in FetchClass::ALL.into_iter().zip(&mut self.classes) {
            let ClassState { tracker, item_bytes, shared_target_bytes, assemblies, piece_time } =
                state;
            if piece_time
                .take_if(|time| !(*time..*time + self.retry_delay).contains(&now))
                .is_some()
            {
                tracker.invalidate_offers();
            }
            let (min_count, max_count) = class.get_item_counts().into_inner();
            tracker.send_requests(now, |offer: &Offer<Fetch>| {
                let is_legacy = self.legacy_peers.contains(&offer.peer);
                let is_shared = offer.target_bytes == 0 || class == FetchClass::HeadBlocks;
                let target_bytes =
                    offer.target_bytes.max(*shared_target_bytes * usize::from(is_shared));
                let item_count =
                    (target_bytes.min(RESPONSE_TARGET_BYTES) / *item_bytes).min(max_count);
                // Responses of one size would end together, and leave the link idle for a round trip.
                // The head's blocks have one request at a time.
                let jitter = if offer.reserved.is_empty() || class == FetchClass::HeadBlocks {
                    0
                } else {
                    requester.draw_jitter(item_count / 2)
                };
                // A saturated host answers late whatever the size, and the blocks of a short response are too few
                // for a cover. Only the first one is short, so that its import proves a peer without a job.
                let is_surveyed = class == FetchClass::HeadBlocks
                    && *shared_target_bytes > 0
                    && self.survey.is_compressing(offer.peer);
                let item_count =
                    if is_surveyed { max_count } else { (item_count - jitter).max(min_count) };
                // Shards may be arriving, and each further sender would take more of the downlink from them. So
                // one peer sends a payload until a piece of it has arrived.
                let others = offer.reserved.iter().filter(|fetch| fetch.peer != offer.peer);
                let roots = others.filter_map(|fetch| fetch.subject.get_first_payload());
                let is_new = |root: &Root| assemblies.get(root).is_some_and(|it| !it.has_pieces());
                let new_payloads = FetchRequest::Payloads(roots.filter(is_new).collect());
                let mut select = |fetches: &[&[&Fetch]]| {
                    let own = fetches.iter().copied().flatten().map(|fetch| &fetch.subject);
                    let reserved =
                        Vec::from_iter(own.chain(&earlier_subjects).chain([&new_payloads]));
                    select_with_pieces(
                        assemblies,
                        (is_legacy, piece_time.is_some()),
                        reserved,
                        |reserved| select_subject(offer.peer, class, item_count, reserved),
                    )
                };
                let selection = match select(&[offer.reserved, offer.slow]) {
                    Selection::Blocked if !offer.slow.is_empty() => select(&[offer.reserved]),
                    selection => selection,
                };
                selection.map(|subject| {
                    let encoding = match subject {
                        FetchRequest::FinalizedBlocks(_)
                            if self.survey.is_compressing(offer.peer) =>
                        {
                            Encoding::Compressed
                        }
                        _ if is_legacy => Encoding::Legacy,
                        _ => Encoding::Plain,
                    };
                    let (peer, request) = (offer.peer, subject.encode_request(encoding));
                    tracing::trace!(%peer, ?class, ?subject, "sending a fetch");
                    let max_bytes = request.2;
                    let id = requester.send_request(peer, subject.get_name(), request, context);
                    let (has_later_offer, response) = Default::default();
                    let subject = Fetch {
                        id,
                        peer,
                        class,
                        subject,
                        has_later_offer,
                        encoding,
                        send_time: now,
                        response,
                    };
                    NewRequest { id, subject, max_bytes }
                })
            });
            for event in tracker.take_events() {
                if let TrackerEvent::Cancelled(id) = event {
                    metrics::counter!("cassowary_sync_requests_cancelled_total").increment(1);
                    context.commands.push(NetworkCommand::CancelRequest(id));
                }
            }
            for (_, fetch) in tracker.iter_in_flight() {
                let (subject, duration) = match &fetch.subject {
                    FetchRequest::PayloadPiece(piece) => {
                        (FetchRequest::Payloads(vec![piece.root]), requester.get_slot_duration())
                    }
                    subject => (subject.clone(), self.retry_delay),
                };
                earlier_subjects.extend((now < fetch.send_time + duration).then_some(subject));
                in_flight_count += 1;
            }
        }
        metrics::gauge!("cassowary_sync_requests_in_flight").set(f64::from(in_flight_count));
    }
}

/// Replaces the payloads that `select` returns with a next piece, if the header of one has arrived.
fn select_with_pieces(
    assemblies: &PayloadAssemblies<Root>,
    (is_legacy, are_pieces_arriving): (bool, bool),
    reserved: Vec<&FetchRequest>,
    select: impl FnOnce(&[&FetchRequest]) -> Selection<FetchRequest>,
) -> Selection<FetchRequest> {
    let mut next_pieces = BTreeMap::new();
    for (&root, assembly) in assemblies.iter() {
        let mut pieces =
            assembly.iter_missing_indices().map(|index| FetchRequest::new_piece(root, index));
        let is_free = |piece: &FetchRequest| !reserved.contains(&piece);
        let is_blocked = is_legacy
            && (are_pieces_arriving
                || reserved.iter().any(|it| matches!(it, FetchRequest::PayloadPiece(_))));
        next_pieces.insert(root, pieces.find(is_free).filter(|_| !is_blocked));
    }
    let blocked_roots = next_pieces.iter().filter(|(_, piece)| piece.is_none());
    let blocked = FetchRequest::Payloads(blocked_roots.map(|(root, _)| *root).collect());
    select(&[&reserved[..], &[&blocked]].concat()).map(|subject| match subject {
        FetchRequest::Payloads(roots) if !is_legacy => {
            let piece = roots.iter().find_map(|root| next_pieces.remove(root)?);
            piece.unwrap_or(FetchRequest::Payloads(roots))
        }
        subject => subject,
    })
}
