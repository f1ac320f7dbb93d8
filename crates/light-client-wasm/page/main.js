/** Follows the head, and verifies one old record, from the options in the page's query. */

import loadModule, { LightClient, verifyRecord } from "./wasm/cassowary.js";

const REQUEST_TIMEOUT_MS = 30_000;
const RETRY_INTERVAL_MS = 1000;
const SLOTS_PER_PERIOD = 8192n;
const MAX_HEAD_AGE_SLOTS = 6n;
/** A healthy chain finalizes two to three epochs before its head. */
const MAX_FINALITY_LAG_SLOTS = 5n * 32n;
/** The signers' clocks outweigh the browser's, so no update counts as one of the future. */
const MAX_SLOT = 2n ** 64n - 1n;
const GONE_CODES = [404, 410];
const ROUTE_PREFIX = "/eth/v1/beacon/light_client";
const RULES_PREFIX = "/cassowary/v1/light_client/rules";

const options = new URLSearchParams(location.search);
const apiOption = (options.get("api") ?? "").trim().replace(/\/+$/, "");
/** A URL without a scheme has that of the page. */
const apiUrl = apiOption.includes("://") ? apiOption : `${location.protocol}//${apiOption}`;
/** @type {Map<string, string>} The cause of each request that the node has refused for good. */
const refusals = new Map();

/** @type {(id: string, text: string) => void} */
function showText(id, text) {
  const element = document.getElementById(id);
  // A screen reader announces an alert at each write.
  if (element && element.textContent !== text) element.textContent = text;
}

/** @type {(milliseconds: number) => Promise<void>} */
const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/**
 * Returns why `url` gave no response. A browser raises one error for a failed connection and for a
 * refused origin, but a request without CORS fails only in the first case.
 * @param {string} url
 */
function diagnoseFailure(url) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  return fetch(url, { method: "HEAD", mode: "no-cors", signal }).then(
    () =>
      "the server does not allow this page's origin; the node needs --api-allow-origin, " +
      "or a proxy has answered in its place",
    () =>
      `the node is unreachable at ${apiUrl}` +
      (location.protocol === "https:" && url.startsWith("http:")
        ? "; a page on https can use http only for localhost"
        : ""),
  );
}

/**
 * Returns the body of a successful response, or else the cause of the failure, and whether the node
 * would refuse every repetition. A proxy's 404 has no such body, and can end.
 * @param {string} path
 */
async function requestJson(path) {
  if (refusals.has(path)) return { cause: refusals.get(path), isPermanent: true };
  const url = apiUrl + path;
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(url, { signal }).catch(() => undefined);
  const body = await response?.json().catch(() => undefined);
  if (response?.ok && body) return { body };
  if (signal.aborted) return { cause: `no answer within ${REQUEST_TIMEOUT_MS / 1000} s` };
  if (!response) return { cause: await diagnoseFailure(url) };
  const advice = response.ok || response.status === 404 ? "; check the URL and the root" : "";
  const cause = `HTTP ${response.status}, ${body?.message ?? "no JSON"}${advice}`;
  const isPermanent =
    response.status === 400 ||
    (GONE_CODES.includes(response.status) && body?.code === response.status);
  if (isPermanent) refusals.set(path, cause);
  return { cause, isPermanent };
}

/** @type {(path: string, cause?: string) => string} */
const describeFailure = (path, cause) => `Retrying ${path}: ${cause ?? "the answer has no data"}.`;

/**
 * Returns the `data` of `path`. Throws a permanent refusal. Retries any other failure, and shows it in
 * the element `problemId`.
 * @param {string} path
 */
async function fetchData(path, problemId = "problem") {
  for (;;) {
    const { body, cause, isPermanent } = await requestJson(path);
    if (body?.data) return body.data;
    if (isPermanent) throw new Error(`${path}: ${cause}`);
    showText(problemId, describeFailure(path, cause));
    await sleep(RETRY_INTERVAL_MS);
  }
}

/**
 * Applies period updates until one finalizes a committee. Returns the problem of a failed request.
 * The latest updates lead at most into the next period, so this throws if an earlier one is gone.
 * @param {LightClient} client
 * @param {bigint} currentSlot
 */
async function fetchPeriodUpdates(client, currentSlot) {
  const requiredPeriod = client.getRequiredPeriod(currentSlot);
  if (requiredPeriod === undefined) return "";
  for (let period = requiredPeriod; client.hasCommittee(period); period++) {
    const path = `${ROUTE_PREFIX}/updates?start_period=${period}&count=1`;
    const { body, cause, isPermanent } = await requestJson(path);
    if (isPermanent) {
      if (period + 1n < currentSlot / SLOTS_PER_PERIOD) throw new Error(`${path}: ${cause}`);
      return "";
    }
    if (!body?.[0]) return describeFailure(path, cause);
    client.processUpdate(JSON.stringify(body[0].data), MAX_SLOT);
    const hasAdvanced = client.getRequiredPeriod(currentSlot) !== requiredPeriod;
    if (hasAdvanced || period >= currentSlot / SLOTS_PER_PERIOD) break;
  }
  return "";
}

/**
 * Takes the next committee from a bootstrap if no period's update has supplied it. Returns the
 * problem of a failed request.
 * @param {LightClient} client
 * @param {string} update
 */
async function applyFinalityUpdate(client, update) {
  const root = client.processFinalityUpdate(update, MAX_SLOT);
  if (root === undefined) return "";
  const path = `${ROUTE_PREFIX}/bootstrap/${root}`;
  const { body, cause, isPermanent } = await requestJson(path);
  if (isPermanent) return `Waiting for a later checkpoint. ${path}: ${cause}.`;
  if (!body?.data) return describeFailure(path, cause);
  client.offerNextCommittee(JSON.stringify(body.data));
  client.processFinalityUpdate(update, MAX_SLOT);
  return "";
}

/**
 * Throws the `error` of a latest update if the node claims the client's committee. A fork of over
 * a period has its own, so this otherwise returns the problem.
 * @param {LightClient} client
 * @param {bigint} signatureSlot
 * @param {unknown} error
 */
async function throwForgery(client, signatureSlot, error) {
  const path = `${ROUTE_PREFIX}/updates?start_period=${signatureSlot / SLOTS_PER_PERIOD}&count=1`;
  const { body } = await requestJson(path);
  if (body?.[0] && !client.hasForeignCommittee(JSON.stringify(body[0].data))) throw error;
  return `Retrying, since the node may be on another fork. ${error}`;
}

/** @param {string} root */
async function followHead(root) {
  const genesis = await fetchData("/eth/v1/beacon/genesis");
  const spec = await fetchData("/eth/v1/config/spec");
  const bootstrap = JSON.stringify(await fetchData(`${ROUTE_PREFIX}/bootstrap/${root}`));
  const client = new LightClient(root, genesis.genesis_validators_root, bootstrap);
  client.proveRules(JSON.stringify(await fetchData(`${RULES_PREFIX}/${root}`)));
  if (options.has("accept-old-checkpoint")) client.acceptOldCheckpoint(Date.now());
  client.renewTrust(Date.now());
  const [genesisTime = Number(genesis.genesis_time), slotMs = Number(spec.SLOT_DURATION_MS)] =
    client.getProvenClock() ?? [];
  const readSlot = () =>
    BigInt(Math.max(0, Math.floor((Date.now() - genesisTime * 1000) / slotMs)));
  if (client.signatureScheme === "stand-in") {
    showText("scheme", "This network uses stand-in signatures, so anyone can forge its headers.");
  }
  // The head ages while a request hangs or is retried, and after a forgery.
  setInterval(
    () => {
      const age = readSlot() - client.getOptimisticHeader().slot;
      showText("age", age > MAX_HEAD_AGE_SLOTS ? `The head is ${age} slots old.` : "");
    },
    Math.min(slotMs, RETRY_INTERVAL_MS),
  );
  let signatureSlot = 0n;
  for (;;) {
    // A slow clock would select too few periods.
    const currentSlot = readSlot() > signatureSlot ? readSlot() : signatureSlot;
    const period = client.getRequiredPeriod(currentSlot);
    // A node that lacks these updates can still have the latest ones.
    const periodProblem = await fetchPeriodUpdates(client, currentSlot);
    if (client.getRequiredPeriod(currentSlot) !== period) continue;
    let update = await fetchData(`${ROUTE_PREFIX}/finality_update`);
    let updateProblem;
    try {
      updateProblem = await applyFinalityUpdate(client, JSON.stringify(update));
      signatureSlot = BigInt(update.signature_slot);
      update = await fetchData(`${ROUTE_PREFIX}/optimistic_update`);
      client.processOptimisticUpdate(JSON.stringify(update), MAX_SLOT);
    } catch (error) {
      updateProblem = await throwForgery(client, BigInt(update.signature_slot), error);
    }

    // An upgrade can have changed the trust period.
    const unprovenRoot = client.getUnprovenRulesRoot();
    const proof = unprovenRoot && (await requestJson(`${RULES_PREFIX}/${unprovenRoot}`)).body?.data;
    if (proof) client.proveRules(JSON.stringify(proof));
    client.renewTrust(Date.now());

    const [head, finalized] = [client.getOptimisticHeader(), client.getFinalizedHeader()];
    showText("head", `Slot ${head.slot}, root ${head.root}`);
    showText("finalized", `Slot ${finalized.slot}, root ${finalized.root}`);
    const lag = head.slot - finalized.slot;
    const warning = `Finality is ${lag} slots behind the head. Later blocks can still be replaced.`;
    showText("finality", lag > MAX_FINALITY_LAG_SLOTS ? warning : "");
    showText("problem", periodProblem || updateProblem);
    await sleep(slotMs);
  }
}

/**
 * @param {string} slot
 * @param {string} root
 */
async function showRecord(slot, root) {
  const data = await fetchData(`/cassowary/v1/history/${slot}?trusted_root=${root}`, "record");
  const record = JSON.parse(verifyRecord(JSON.stringify(data), BigInt(slot), root));
  const payload = record.payload_included
    ? `payload ${record.block.bid.payload_hash}`
    : "no payload";
  showText("record", `Verified: slot ${slot} has ${record.block ? payload : "no block"}`);
}

for (const input of document.querySelectorAll("input")) {
  if (input.type === "checkbox") input.checked = options.has(input.name);
  else input.value = options.get(input.name) ?? "";
}
const [root, slot] = [options.get("root"), options.get("slot")];
await loadModule();
if (root && !(URL.canParse(apiUrl) && /^https?:/i.test(apiUrl))) {
  showText("problem", `Stopped. The node API "${apiOption}" is not an http or https URL.`);
} else if (root) {
  followHead(root).catch((error) => showText("problem", `Stopped. ${error}`));
  if (slot) showRecord(slot, root).catch((error) => showText("record", `Rejected. ${error}`));
}
