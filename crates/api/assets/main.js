// Polls the node and updates the page. Each route has its own loop, so that one which is slow or
// fails affects only its own panel.

/** @import { NodeState, Status } from "./api.js" */
import { fetchData } from "./api.js";
import { abbreviateId, createPlaceholder, getElement, setChildren } from "./dom.js";
import { showHistory, showPeers } from "./panels.js";
import { showSummary } from "./summary.js";
import { drawTree } from "./tree.js";
import { updateValidators } from "./validators.js";

/** @typedef {"good" | "warning" | "bad"} Severity */

const MIN_POLL_INTERVAL_MS = 1000;
const MAX_POLL_INTERVAL_MS = 5000;
/** The pause after a poll as a multiple of its duration, since a long unfinalized tree is large. */
const TREE_INTERVAL_FACTOR = 10;
/** The node counts as not responding while a status request is older than this. */
const MAX_STATUS_DELAY_MS = 1500;
/** @type {Record<NodeState, [string, Severity]>} */
const BADGES = {
  waiting_for_checkpoint: ["Waiting for the checkpoint", "warning"],
  catching_up: ["Catching up", "warning"],
  isolated: ["Isolated", "bad"],
  stalled: ["Stalled", "bad"],
  synced: ["Synced", "good"],
};

/** Keys that have no duties. */
const INACTIVE_REASONS = ["pending_deposit", "exited"];

/** @type {Status | null} Null while the node does not answer. */
let status = null;
/** @type {Date | undefined} */
let statusTime;

/** @type {(text: string, severity: Severity) => void} */
function showState(text, severity) {
  setChildren("state", text);
  getElement("state").className = `badge ${severity}`;
  document.querySelector("main")?.classList.toggle("stale", !status);
  document.title = `${text} · Cassowary`;
}

/** @type {(text: string) => void} */
function showOutage(text) {
  status = null;
  showState(statusTime ? `${text}: data of ${statusTime.toLocaleString()}` : text, "bad");
  setChildren("identity");
}

async function updateStatus() {
  const timer = setTimeout(showOutage, MAX_STATUS_DELAY_MS, "Not responding");
  /** @type {Status} */
  const newStatus = await fetchData("cassowary/v1/status").finally(() => clearTimeout(timer));
  [status, statusTime] = [newStatus, new Date()];
  const [text, severity] = BADGES[status.readiness.state];
  const { count, not_signing_count, reason } = status.validators;
  if (severity !== "good") showState(text, severity);
  else if (reason && !INACTIVE_REASONS.includes(reason))
    showState(`${text}, keys not signing`, not_signing_count === count ? "bad" : "warning");
  else showState(status.history.complete ? text : `${text}, backfilling`, severity);
  getElement("forgeable").hidden = !status.signatures_forgeable;
  showSummary(status);
  showHistory(status.history);
}

/** Each new slot shifts the tree, so it stays as it is while a reader points at it or has scrolled. */
function updateTreePause() {
  const tree = getElement("tree");
  const isPointedAt = matchMedia("(hover: hover)").matches && tree.querySelector(".block:hover");
  const isPaused = Boolean(isPointedAt) || tree.scrollLeft <= -1;
  getElement("resume-tree").classList.toggle("invisible", !isPaused);
  return isPaused;
}

async function updateTree() {
  if (!status || updateTreePause()) return;
  // The head is read just before the tree, which then contains it and rarely a newer one.
  /** @type {Status} */
  const { head } = await fetchData("cassowary/v1/status");
  const content = head
    ? drawTree(await fetchData("eth/v2/debug/fork_choice"), head)
    : createPlaceholder("The node shows its head once it has caught up.");
  if (!updateTreePause()) setChildren("tree", content);
}

async function updatePeers() {
  if (status) showPeers(await fetchData("cassowary/v1/peers"));
}

async function updateOwnValidators() {
  if (status) await updateValidators(Boolean(status.head) && status.validators.count !== "0");
}

async function updateIdentity() {
  if (!status || getElement("identity").textContent) return;
  /** @type {[{ version: string }, { peer_id: string }]} */
  const [{ version }, { peer_id }] = await Promise.all([
    fetchData("eth/v1/node/version"),
    fetchData("eth/v1/node/identity"),
  ]);
  setChildren("identity", `${abbreviateId(peer_id)} · ${version}`);
}

/** @type {(error: unknown) => void} */
function handleStatusError(error) {
  console.warn(error);
  showOutage("Unreachable");
}

/**
 * If the whole node has stopped answering, the panels keep their last data.
 * @type {(...ids: string[]) => (error: unknown) => Promise<void>}
 */
const createErrorHandler =
  (...ids) =>
  async (error) => {
    await updateStatus().catch(handleStatusError);
    if (status) ids.forEach((id) => setChildren(id, createPlaceholder(`Not available. ${error}`)));
  };

/**
 * Runs `update` now, and then repeatedly. A hidden page polls only the status, which its title shows.
 * @param {() => Promise<void>} update
 * @param {(error: unknown) => unknown} handleError
 * @param {number} intervalFactor
 */
async function startPolling(update, handleError, intervalFactor = 0) {
  const startTime = performance.now();
  if (!document.hidden || update === updateStatus) await update().catch(handleError);
  const intervalMs = Math.min(
    MAX_POLL_INTERVAL_MS,
    intervalFactor * (performance.now() - startTime),
  );
  setTimeout(
    startPolling,
    Math.max(MIN_POLL_INTERVAL_MS, intervalMs),
    update,
    handleError,
    intervalFactor,
  );
}

// A browser runs no timer of a frozen tab.
document.addEventListener("freeze", () => showOutage("Paused"));
getElement("resume-tree").addEventListener("click", () => getElement("tree").scrollTo(0, 0));
await startPolling(updateStatus, handleStatusError);
await Promise.all([
  startPolling(updateTree, createErrorHandler("tree"), TREE_INTERVAL_FACTOR),
  startPolling(updatePeers, createErrorHandler("peers", "bans")),
  startPolling(updateOwnValidators, createErrorHandler("validators")),
  startPolling(updateIdentity, console.warn),
]);
