// The history map, the peers and the bans.

/** @import { Ban, HistoryStatus, PeerTable } from "./api.js" */
/** @import { Child } from "./dom.js" */
import { createHtml, createId, createPlaceholder, formatInteger, setChildren } from "./dom.js";

const MAX_CELL_COUNT = 512;
const PIXELS_PER_SCORE_POINT = 0.6;

/** @type {(history: HistoryStatus) => void} */
export function showHistory({ verified_ranges, anchor_slot }) {
  const slotCount = Number(anchor_slot);
  if (slotCount === 0) {
    setChildren("history-summary");
    setChildren(
      "history",
      createPlaceholder(anchor_slot ? "No slot is finalized yet." : "Waiting for the checkpoint."),
    );
    return;
  }
  const cellCount = Math.min(slotCount, MAX_CELL_COUNT);
  const ranges = verified_ranges.map(([first, last]) => ({
    start: Number(first),
    end: Number(last) + 1,
  }));
  const cells = Array.from({ length: cellCount }, (_, index) => {
    const start = Math.floor((index * slotCount) / cellCount);
    const end = Math.floor(((index + 1) * slotCount) / cellCount);
    const overlaps = ranges.map((range) =>
      Math.max(0, Math.min(end, range.end) - Math.max(start, range.start)),
    );
    const verifiedCount = overlaps.reduce((sum, count) => sum + count, 0);
    const className =
      verifiedCount === end - start ? "verified" : verifiedCount > 0 ? "partial" : "absent";
    const title = `Slots ${formatInteger(start)} to ${formatInteger(end - 1)}: ${formatInteger(verifiedCount)} verified`;
    return createHtml("span", { class: className, title });
  });
  const slotsPerCell = formatInteger(Math.round(slotCount / cellCount));
  setChildren(
    "history-summary",
    `Slots 0 to ${formatInteger(slotCount - 1)}, about ${slotsPerCell} a cell`,
  );
  setChildren("history", ...cells);
}

/** @type {(headings: string[], rows: Child[][], placeholder: string) => HTMLElement} */
export function createTable(headings, rows, placeholder) {
  if (rows.length === 0) return createPlaceholder(placeholder);
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const createRow = (tag, cells) =>
    createHtml("tr", {}, ...cells.map((cell) => createHtml(tag, {}, cell)));
  return createHtml(
    "table",
    {},
    createRow("th", headings),
    ...rows.map((cells) => createRow("td", cells)),
  );
}

/** @type {(score: number) => HTMLElement} */
function createScore(score) {
  const element = createHtml(
    "span",
    { class: `score ${score < 0 ? "bad" : "good"}` },
    score.toFixed(0),
  );
  element.style.setProperty("--width", `${2 + Math.abs(score) * PIXELS_PER_SCORE_POINT}px`);
  return element;
}

/** @type {(unixSeconds: string) => string} */
const formatTime = (unixSeconds) =>
  new Date(Number(unixSeconds) * 1000).toLocaleString([], {
    dateStyle: "short",
    timeStyle: "medium",
  });

/** @type {(ban: Ban) => HTMLElement} */
const createBan = ({ peer_id, address, reason, banned_at, expires_at }) =>
  createHtml(
    "article",
    {},
    createHtml("div", {}, createId(peer_id), " ", createHtml("code", {}, address ?? "")),
    createHtml("div", {}, reason),
    createHtml(
      "div",
      { class: "note" },
      `From ${formatTime(banned_at)} until ${formatTime(expires_at)}`,
    ),
  );

/** @type {(table: PeerTable) => void} */
export function showPeers({ peers, bans }) {
  const peerRows = peers
    .toSorted((left, right) => Number(right.score) - Number(left.score))
    .map((peer) => [
      createId(peer.peer_id),
      createHtml("code", {}, peer.address),
      peer.protected ? `${peer.direction}, protected` : peer.direction,
      peer.history,
      createScore(Number(peer.score)),
    ]);
  setChildren(
    "peers",
    createTable(
      ["Peer", "Address", "Connection", "History", "Score"],
      peerRows,
      "No peer is connected.",
    ),
  );
  const inboundCount = peers.filter((peer) => peer.direction === "inbound").length;
  setChildren("peer-summary", `${peers.length} connected, ${inboundCount} inbound`);
  const newestBans = bans.toSorted(
    (left, right) => Number(right.banned_at) - Number(left.banned_at),
  );
  setChildren(
    "bans",
    ...(bans.length > 0 ? newestBans.map(createBan) : [createPlaceholder("No peer is banned.")]),
  );
}
