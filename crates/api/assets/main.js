// Polls the node and updates the page.

/** @import { PeerTable, Status, Tree } from "./api.js" */
import { fetchData } from "./api.js";
import { abbreviateId, createPlaceholder, getElement, setChildren } from "./dom.js";
import { showHistory, showPeers, showSummary } from "./panels.js";
import { drawTree } from "./tree.js";

const MIN_POLL_INTERVAL_MS = 1000;
const MAX_POLL_INTERVAL_MS = 10_000;
/** The pause after a poll as a multiple of its duration, since a long unfinalized tree is large. */
const POLL_INTERVAL_FACTOR = 10;

/** @type {(text: string, severity: "good" | "warning" | "bad") => void} */
function showState(text, severity) {
  setChildren("state", text);
  getElement("state").className = `badge ${severity}`;
  document.querySelector("main")?.classList.toggle("stale", severity === "bad");
  document.title = `${text} · Cassowary`;
}

async function showIdentity() {
  /** @type {[{ version: string } | null, { peer_id: string } | null]} */
  const [version, identity] = await Promise.all([
    fetchData("eth/v1/node/version"),
    fetchData("eth/v1/node/identity"),
  ]);
  if (version && identity)
    setChildren("identity", `${abbreviateId(identity.peer_id)} · ${version.version}`);
}

async function updatePage() {
  /** @type {Status | null} */
  const status = await fetchData("cassowary/v1/status");
  if (!status) throw new Error("the status route answered 503");
  // The tree is requested after the status, so that it contains the status's head.
  /** @type {[Tree | null, PeerTable | null]} */
  const [tree, peerTable] = await Promise.all([
    status.head && fetchData("eth/v2/debug/fork_choice"),
    fetchData("cassowary/v1/peers"),
  ]);
  if (!status.head) {
    showState(status.stored_finalized ? "Catching up" : "Waiting for the checkpoint", "warning");
    setChildren(
      "tree",
      createPlaceholder("The node shows its head once it has caught up with its peers."),
    );
  } else {
    const backfill = status.history.blocks_complete ? "old payloads missing" : "backfilling";
    showState(status.history.complete ? "Synced" : `Synced, ${backfill}`, "good");
    if (tree) setChildren("tree", drawTree(tree, status.head));
  }
  getElement("forgeable").hidden = !status.signatures_forgeable;
  showSummary(status, tree, peerTable);
  showHistory(status.history);
  if (peerTable) showPeers(peerTable);
  if (!getElement("identity").textContent) await showIdentity();
}

for (;;) {
  const startTime = performance.now();
  try {
    if (!document.hidden) await updatePage();
  } catch (error) {
    console.warn(error);
    showState("Unreachable", "bad");
    setChildren("identity");
  }
  const intervalMs = Math.min(
    MAX_POLL_INTERVAL_MS,
    POLL_INTERVAL_FACTOR * (performance.now() - startTime),
  );
  await new Promise((resolve) => setTimeout(resolve, Math.max(MIN_POLL_INTERVAL_MS, intervalMs)));
}
