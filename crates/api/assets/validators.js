// The node's own validators, one page at a time.

/** @import { LocalValidator, LocalValidators, Outcomes } from "./api.js" */
/** @import { Child } from "./dom.js" */
import { fetchData } from "./api.js";
import { createHtml, createId, formatInteger, getElement, setChildren } from "./dom.js";
import { createTable } from "./panels.js";

const PAGE_SIZE = 50;
const GWEI_PER_ETH = 1e9;
const HEADINGS = ["Index", "Key", "Status", "Balance", "Earned", "Votes", "Blocks", "Sync votes"];

let offset = 0;

/** @type {(gwei: number, signDisplay?: "auto" | "exceptZero") => string} */
const formatEth = (gwei, signDisplay = "auto") =>
  `${(gwei / GWEI_PER_ETH).toLocaleString("en-US", { minimumFractionDigits: 6, signDisplay })} ETH`;

/** @type {(duties: { rewards: string, penalties: string }) => string} */
const formatEarnings = ({ rewards, penalties }) =>
  formatEth(Number(rewards) - Number(penalties), "exceptZero");

/** @type {(text: string) => HTMLElement} */
const createProblem = (text) => createHtml("span", { class: "badge bad" }, text);

/** @type {(outcomes: Outcomes) => Child} */
function createOutcomes({ included, missed }) {
  const total = formatInteger(Number(included) + Number(missed));
  return missed === "0" ? total : createProblem(`${formatInteger(missed)} of ${total} missed`);
}

/** @type {(validator: LocalValidator) => Child[]} */
function createCells({ pubkey, index, status, balance, duplicate, duties }) {
  if (!duties) return ["", createId(pubkey), "no finalized deposit", "", "", "", "", ""];
  return [
    index ?? "",
    createId(pubkey),
    duplicate ? createProblem("stopped: duplicate") : status.replace("_", " "),
    formatEth(Number(balance)),
    formatEarnings(duties),
    ...[duties.votes, duties.blocks, duties.sync_votes].map(createOutcomes),
  ];
}

/** @param {boolean} hasValidators */
export async function updateValidators(hasValidators) {
  getElement("validator-section").hidden = !hasValidators;
  if (!hasValidators) return;
  const pageOffset = offset;
  /** @type {LocalValidators} */
  const page = await fetchData(`cassowary/v1/local_validators?offset=${offset}&count=${PAGE_SIZE}`);
  if (pageOffset !== offset) return;
  const [count, endOffset] = [Number(page.count), offset + page.validators.length];
  setChildren(
    "validator-summary",
    `${formatInteger(Math.min(offset + 1, endOffset))} to ${formatInteger(endOffset)} of ${formatInteger(count)}, ` +
      `duplicates and most misses first · ${formatEth(Number(page.balance))} · ${formatEarnings(page.duties)} since the epoch before the start`,
  );
  setChildren("validators", createTable(HEADINGS, page.validators.map(createCells), "None."));
  getElement("previous-validators").toggleAttribute("disabled", offset === 0);
  getElement("next-validators").toggleAttribute("disabled", endOffset >= count);
}

for (const [id, step] of Object.entries({ "previous-validators": -1, "next-validators": 1 })) {
  getElement(id).addEventListener("click", () => {
    offset = Math.max(0, offset + step * PAGE_SIZE);
    updateValidators(true).catch(console.warn);
  });
}
