/** Follows the head, and verifies one old record, from the options in the page's query. */

import loadModule, { LightClient, verifyRecord } from "./wasm/cassowary.js";

const REQUEST_TIMEOUT_MS = 30_000;
const RETRY_INTERVAL_MS = 1000;
const MAX_HEAD_AGE_SLOTS = 6n;

const options = new URLSearchParams(location.search);

/** @type {(id: string, text: string) => void} */
const showText = (id, text) => document.getElementById(id)?.replaceChildren(text);

/** @type {(milliseconds: number) => Promise<void>} */
const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/**
 * Returns the body, or undefined if the chain has no such object. Retries what can succeed later.
 * @param {string} path
 */
async function fetchJson(path) {
  const url = options.get("api")?.replace(/\/$/, "") + path;
  for (;;) {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    const response = await fetch(url, { signal }).catch(() => undefined);
    const body = await response?.json().catch(() => undefined);
    if (response?.ok && body) return body;
    if (response?.status === 404) return undefined;
    if (response?.status === 400) throw new Error(body?.message);
    const cause = body?.message ?? "no answer; the node needs --api-allow-origin";
    showText("problem", `Retrying ${path}: ${cause}`);
    await sleep(RETRY_INTERVAL_MS);
  }
}

/** @type {(path: string) => Promise<string>} */
const fetchData = async (path) => JSON.stringify((await fetchJson(path))?.data) ?? "";

/** @param {string} root */
async function followHead(root) {
  const prefix = "/eth/v1/beacon/light_client";
  const genesis = (await fetchJson("/eth/v1/beacon/genesis")).data;
  const slotMs = Number((await fetchJson("/eth/v1/config/spec")).data.SLOT_DURATION_MS);
  const readSlot = () => BigInt(Math.floor((Date.now() - genesis.genesis_time * 1000) / slotMs));
  const bootstrap = await fetchData(`${prefix}/bootstrap/${root}`);
  const client = new LightClient(root, genesis.genesis_validators_root, bootstrap);
  for (;;) {
    const period = client.getRequiredPeriod(readSlot());
    if (period !== undefined) {
      const [update] = await fetchJson(`${prefix}/updates?start_period=${period}&count=1`);
      if (update) client.processUpdate(JSON.stringify(update.data), readSlot());
      if (client.getRequiredPeriod(readSlot()) !== period) continue;
    }
    const finalityUpdate = await fetchData(`${prefix}/finality_update`);
    if (finalityUpdate) client.processFinalityUpdate(finalityUpdate, readSlot());
    const optimisticUpdate = await fetchData(`${prefix}/optimistic_update`);
    if (optimisticUpdate) client.processOptimisticUpdate(optimisticUpdate, readSlot());

    const [head, finalized] = [client.getOptimisticHeader(), client.getFinalizedHeader()];
    showText("head", `Slot ${head.slot}, root ${head.root}`);
    showText("finalized", `Slot ${finalized.slot}, root ${finalized.root}`);
    const age = readSlot() - head.slot;
    showText("problem", age > MAX_HEAD_AGE_SLOTS ? `The head is ${age} slots old.` : "");
    await sleep(slotMs);
  }
}

/**
 * @param {string} slot
 * @param {string} root
 */
async function showRecord(slot, root) {
  const text = await fetchData(`/cassowary/v1/history/${slot}?trusted_root=${root}`);
  const record = JSON.parse(verifyRecord(text, BigInt(slot), root));
  const payload = record.payload_included
    ? `payload ${record.block.bid.payload_hash}`
    : "no payload";
  showText("record", `Verified: slot ${slot} has ${record.block ? payload : "no block"}`);
}

for (const input of document.querySelectorAll("input")) input.value = options.get(input.name) ?? "";
const [root, slot] = [options.get("root"), options.get("slot")];
await loadModule();
if (root) followHead(root).catch((error) => showText("problem", `Stopped. ${error}`));
if (root && slot) showRecord(slot, root).catch((error) => showText("record", `Rejected. ${error}`));
