// The API's answers, as far as the page reads them. Integers are decimal strings.

/**
 * @typedef {"full" | "empty"} PayloadStatus
 * @typedef {{ epoch: string, root: string }} Checkpoint
 * @typedef {{ slot: string, root: string, payload_status: PayloadStatus }} Head
 * @typedef {{ missing_chunk_count: string, missing_period_count: string,
 *   missing_block_chunk_count: string,
 *   missing_payload_count: string, downloaded_bytes: string, has_source: boolean,
 *   bytes_per_second: string, remaining_seconds: string | null }} Backfill
 * @typedef {{ complete: boolean, blocks_complete: boolean,
 *   verified_ranges: [string, string][], verified_slot_count: string,
 *   anchor_slot: string | null, backfill: Backfill, share: string, share_complete: boolean,
 *   segments: Segments, disk: Disk | null }} HistoryStatus
 * @typedef {{ share_count: string, stored_count: string, missing_count: string,
 *   surplus_count: string }} Segments
 * @typedef {{ available_bytes: string, bytes_per_day: string, remaining_days: string,
 *   growth_measured: boolean, at_reserve: boolean }} Disk
 * @typedef {"waiting_for_checkpoint" | "catching_up" | "isolated" | "stalled" | "synced"} NodeState
 * @typedef {{ readiness: { state: NodeState, description: string }, clock_slot: string,
 *   head: Head | null, justified: Checkpoint | null, finalized: Checkpoint | null,
 *   stored_finalized: Checkpoint | null, history: HistoryStatus,
 *   validators: { count: string, not_signing_count: string, reason: string | null,
 *     description: string | null },
 *   signatures_forgeable: boolean }} Status
 * @typedef {{ slot: string, block_root: string, payload_status: PayloadStatus | "pending",
 *   parent_root: string, parent_payload_status: PayloadStatus | "pending" | null, weight: string,
 *   payload_attester_count: string, payload_availability_yes_count: string }} TreeNode
 * @typedef {{ fork_choice_nodes: TreeNode[] }} Tree
 * @typedef {{ peer_id: string, address: string, direction: string, score: string,
 *   protected: boolean, history: string }} Peer
 * @typedef {{ peer_id: string, address: string | null, reason: string, banned_at: string,
 *   expires_at: string }} Ban
 * @typedef {{ peers: Peer[], bans: Ban[] }} PeerTable
 * @typedef {{ included: string, missed: string }} Outcomes
 * @typedef {{ votes: Outcomes, blocks: Outcomes, sync_votes: Outcomes, rewards: string,
 *   penalties: string }} DutyCounts
 * @typedef {{ pubkey: string, status: string, index?: string, balance?: string,
 *   duplicate?: boolean, duties?: DutyCounts }} LocalValidator
 * @typedef {{ count: string, balance: string, duties: DutyCounts,
 *   validators: LocalValidator[] }} LocalValidators
 */

export const SLOTS_PER_EPOCH = 32;
export const SLOTS_PER_CHUNK = 256;
export const PTC_SIZE = 512;
const REQUEST_TIMEOUT_MS = 10_000;

/**
 * Returns the `data` of a route. Throws for any failure.
 * @template T
 * @param {string} path Relative, so that the page works behind a proxy's path prefix.
 * @returns {Promise<T>}
 */
export async function fetchData(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`GET ${path} answered ${response.status}`);
  return (await response.json()).data;
}
