// The notices and tiles at the top of the page, which need only the status route.

/** @import { Checkpoint, HistoryStatus, Status } from "./api.js" */
/** @import { Child } from "./dom.js" */
import { SLOTS_PER_CHUNK, SLOTS_PER_EPOCH } from "./api.js";
import { createHtml, createId, formatInteger, setChildren } from "./dom.js";

/** A healthy chain finalizes two epochs behind the clock, and three at an epoch's start. */
const MAX_FINALITY_LAG_EPOCHS = 4;
const DISK_WARNING_DAYS = 7;

/** The backfill's remaining seconds, in the last polls. */
let recentEstimates = [0, 0, 0, 0, 0];

/** @type {(count: string | number, noun: string) => string} */
const formatCount = (count, noun) =>
  `${formatInteger(count)} ${noun}${Number(count) === 1 ? "" : "s"}`;

/** @type {(seconds: number) => string} */
function formatDuration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/**
 * Returns whether the last estimates agree within a factor of 2. A download's first rates do not.
 * @param {number} seconds 0 without an estimate.
 */
function recordEstimate(seconds) {
  recentEstimates = [...recentEstimates.slice(1), seconds];
  return Math.max(...recentEstimates) < 2 * Math.min(...recentEstimates);
}

/** @type {(history: HistoryStatus) => string} */
function describeBackfill({ backfill }) {
  const missing = [
    formatCount(backfill.missing_chunk_count, "chunk"),
    formatCount(backfill.missing_period_count, "period"),
    formatCount(backfill.missing_payload_count, "payload"),
  ];
  const byteCount = Number(backfill.downloaded_bytes);
  const mbitPerSecond = 8e-6 * Number(backfill.bytes_per_second);
  const rate = mbitPerSecond > 0 ? ` at ${mbitPerSecond.toFixed(1)} Mbit/s` : "";
  const parts = [
    `Backfill: ${missing.join(", ")} missing`,
    `${(byteCount / 1e6).toFixed(1)} MB downloaded${rate}`,
  ];
  if (!backfill.has_source) parts.push("waiting for peers that have them");
  else if (!rate) parts.push("nothing arrives from the peers that announce them");
  if (recordEstimate(Number(backfill.remaining_seconds)))
    parts.push(`about ${formatDuration(Number(backfill.remaining_seconds))} left`);
  return parts.join(" · ");
}

/** @type {(label: string, value: string, ...details: Child[]) => HTMLElement} */
function createTile(label, value, ...details) {
  const rows = [
    createHtml("dd", { class: "value" }, value),
    ...details.map((detail) => createHtml("dd", { class: "note" }, detail)),
  ];
  return createHtml("div", {}, createHtml("dt", {}, label), ...rows);
}

/** @type {(history: HistoryStatus) => HTMLElement} */
function createRecordTile({ complete, verified_slot_count, anchor_slot, backfill }) {
  if (anchor_slot === null) return createTile("Records", "–", "no checkpoint yet");
  const detail = `${formatCount(verified_slot_count, "slot")} verified`;
  if (complete) return createTile("Records", "Complete", detail);
  if (Number(backfill.missing_chunk_count) + Number(backfill.missing_period_count) === 0)
    return createTile(
      "Records",
      "100%",
      `${formatCount(backfill.missing_payload_count, "payload")} missing`,
    );
  const verifiedCount = Number(verified_slot_count);
  const slotCount = verifiedCount + SLOTS_PER_CHUNK * Number(backfill.missing_chunk_count);
  const percent = Math.min(99, Math.floor((100 * verifiedCount) / Math.max(1, slotCount)));
  return createTile("Records", `${percent}%`, detail);
}

/** @type {(history: HistoryStatus) => HTMLElement} */
function createShareTile({ share, share_complete, segments, backfill }) {
  const stored = `${formatInteger(segments.stored_count)} of ${formatCount(segments.share_count, "segment")}`;
  const details = [stored, share_complete ? "complete" : "incomplete"];
  if (Number(backfill.missing_block_chunk_count) > 0)
    details.push(`blocks of ${formatCount(backfill.missing_block_chunk_count, "chunk")} missing`);
  if (Number(segments.surplus_count) > 0)
    details.push(`${formatInteger(segments.surplus_count)} await other holders`);
  return createTile(
    "History share",
    `${Number((100 * Number(share)).toPrecision(3))}%`,
    ...details,
  );
}

/** @type {(byteCount: string) => string} */
const formatBytes = (byteCount) =>
  Number(byteCount) < 1e9
    ? `${Math.round(Number(byteCount) / 1e6)} MB`
    : `${(Number(byteCount) / 1e9).toFixed(1)} GB`;

/** @type {(history: HistoryStatus) => HTMLElement} */
function createDiskTile({ disk }) {
  if (!disk) return createTile("Disk left", "–");
  const free = `${formatBytes(disk.available_bytes)} free`;
  if (!disk.growth_measured)
    return createTile("Disk left", disk.at_reserve ? "0 days" : "–", free, "measuring the growth");
  const rate = `${formatBytes(disk.bytes_per_day)} a day`;
  return createTile("Disk left", formatCount(disk.remaining_days, "day"), free, rate);
}

/** @type {(status: Status, checkpoint: Checkpoint) => number} */
const getLagEpochs = (status, { epoch }) =>
  Math.floor(Number(status.clock_slot) / SLOTS_PER_EPOCH) - Number(epoch);

/** @type {(status: Status) => HTMLElement[]} */
function createNotices(status) {
  const { readiness, head, finalized, validators, history } = status;
  const lagEpochs = finalized ? getLagEpochs(status, finalized) : 0;
  /** @type {[string, string][]} */
  const notices = [];
  if (readiness.state !== "synced") notices.push([head ? "bad" : "warning", readiness.description]);
  else if (lagEpochs > MAX_FINALITY_LAG_EPOCHS)
    notices.push(["warning", `Finality is ${formatCount(lagEpochs, "epoch")} behind the clock`]);
  // Without a head, the first notice covers that reason. A node learns its signer's keys from the signer.
  if (validators.description && (head || validators.reason !== "node_not_current")) {
    const { count, not_signing_count, description } = validators;
    const subject = count === "0" ? "Validators" : formatCount(not_signing_count, "validator");
    notices.push(["bad", `${subject} not signing: ${description}`]);
  }
  if (history.anchor_slot !== null && !history.complete)
    notices.push(["verified", describeBackfill(history)]);
  if (history.disk?.at_reserve)
    notices.push([
      "bad",
      "The disk is at its reserve: the node keeps only the new segments that too few others keep",
    ]);
  else if (history.disk?.growth_measured && Number(history.disk.remaining_days) < DISK_WARNING_DAYS)
    notices.push(["warning", "The disk reaches its reserve within a week"]);
  return notices.map(([className, text]) => createHtml("p", { class: className }, text));
}

/** @type {(status: Status) => void} */
export function showSummary(status) {
  const { head, clock_slot, stored_finalized, validators } = status;
  /** @type {(label: string, checkpoint: Checkpoint | null, fallback: string) => HTMLElement} */
  const createCheckpointTile = (label, checkpoint, fallback) =>
    checkpoint
      ? createTile(
          label,
          formatInteger(checkpoint.epoch),
          createId(checkpoint.root),
          `${formatCount(getLagEpochs(status, checkpoint), "epoch")} behind`,
        )
      : createTile(label, "–", fallback);
  const headAge = formatCount(Math.max(0, Number(clock_slot) - Number(head?.slot)), "slot");
  const isPayloadPending =
    head?.payload_status === "empty" && Number(head.slot) >= Number(clock_slot);
  const payloadText = isPayloadPending ? "payload pending" : (head?.payload_status ?? "");
  const signingCount = Number(validators.count) - Number(validators.not_signing_count);
  setChildren("notices", ...createNotices(status));
  setChildren(
    "summary",
    createTile("Clock slot", formatInteger(clock_slot), head ? `head is ${headAge} old` : ""),
    head
      ? createTile("Head slot", formatInteger(head.slot), createId(head.root), payloadText)
      : createTile("Head slot", "–", "not caught up"),
    createCheckpointTile("Justified epoch", status.justified, ""),
    createCheckpointTile(
      "Finalized epoch",
      status.finalized,
      stored_finalized ? `${formatInteger(stored_finalized.epoch)} on disk` : "",
    ),
    createRecordTile(status.history),
    createShareTile(status.history),
    createDiskTile(status.history),
    createTile(
      "Validators signing",
      formatInteger(signingCount),
      `of ${formatInteger(validators.count)}`,
    ),
  );
}
