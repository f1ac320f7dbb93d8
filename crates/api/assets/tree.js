// Draws the newest part of the fork-choice tree: one column per slot, the head's chain on top.

/** @import { Head, PayloadStatus, Tree, TreeNode } from "./api.js" */
import { PTC_SIZE, SLOTS_PER_EPOCH } from "./api.js";
import { createSvg, formatInteger } from "./dom.js";

/**
 * `chosenBranch` is set on the head's chain. A block without a stored payload has no full weight.
 * @typedef {{ node: TreeNode, slot: number, row: number, chosenBranch?: PayloadStatus,
 *   weights: Partial<Record<PayloadStatus, string>> }} Block
 */

const MAX_SLOT_COUNT = 64;
const COLUMN_WIDTH = 120;
const CARD_WIDTH = 100;
const CARD_HEIGHT = 88;
const ROW_HEIGHT = 100;
const AXIS_HEIGHT = 26;
const PADDING = 5;
const BAR_WIDTH = CARD_WIDTH - 2 * PADDING;
const BRANCH_HEIGHT = 17;
const BRANCH_TOPS = { full: 21, empty: 41 };
const WEIGHT_FORMAT = new Intl.NumberFormat("en-US", {
  notation: "compact",
  maximumSignificantDigits: 3,
});

/**
 * Merges each block's pending, empty and full nodes, and marks the chain of `head`.
 * @param {Tree} tree
 * @param {Head} head
 * @returns {Map<string, Block>} By root, in slot order.
 */
function collectBlocks(tree, head) {
  /** @type {Map<string, Block>} */
  const blocks = new Map();
  for (const node of tree.fork_choice_nodes) {
    const block = blocks.get(node.block_root) ?? {
      node,
      slot: Number(node.slot),
      row: 0,
      weights: {},
    };
    if (node.payload_status !== "pending") block.weights[node.payload_status] = node.weight;
    blocks.set(node.block_root, block);
  }
  let branch = head.payload_status;
  for (let block = blocks.get(head.root); block; block = blocks.get(block.node.parent_root)) {
    block.chosenBranch = branch;
    branch = getParentBranch(block);
  }
  return blocks;
}

/** @type {(block: Block) => PayloadStatus} */
const getParentBranch = (block) => (block.node.parent_payload_status === "full" ? "full" : "empty");

/**
 * Gives each block off the head's chain its parent's row, or one that is free since the parent.
 * @param {Block[]} visibleBlocks
 * @param {Map<string, Block>} blocks
 * @returns {number} The row count.
 */
function assignRows(visibleBlocks, blocks) {
  /** @type {Block[]} */
  const rowTips = [];
  for (const block of visibleBlocks.filter((block) => !block.chosenBranch)) {
    const parent = blocks.get(block.node.parent_root);
    const candidates = [
      rowTips.findIndex((tip) => tip === parent),
      rowTips.findIndex((tip) => tip.slot < (parent?.slot ?? 0)),
    ];
    const index = candidates.find((index) => index >= 0) ?? rowTips.length;
    rowTips[index] = block;
    block.row = index + 1;
  }
  return rowTips.length + 1;
}

/** @type {(block: Block, branch: PayloadStatus) => SVGElement} */
function drawBranch(block, branch) {
  const [weight, y] = [block.weights[branch], BRANCH_TOPS[branch]];
  if (weight === undefined)
    return createSvg("text", { class: "count", x: PADDING + 4, y: y + 12 }, "no payload");
  return createSvg(
    "g",
    { class: `branch ${branch} ${block.chosenBranch === branch ? "chosen" : ""}` },
    createSvg("rect", { x: PADDING, y, width: BAR_WIDTH, height: BRANCH_HEIGHT, rx: 3 }),
    createSvg("text", { x: PADDING + 4, y: y + 12 }, branch),
    createSvg(
      "text",
      { class: "weight", x: BAR_WIDTH + 1, y: y + 12 },
      WEIGHT_FORMAT.format(Number(weight) / 1e9),
    ),
  );
}

/** @type {(block: Block) => SVGElement[]} */
function drawCard(block) {
  const presentCount = Number(block.node.payload_availability_yes_count);
  const missingCount = Number(block.node.payload_attester_count) - presentCount;
  /** @type {(name: string, firstSeat: number, seatCount: number) => SVGElement} */
  const drawSeats = (name, firstSeat, seatCount) => {
    const [x, width] = [
      PADDING + (BAR_WIDTH * firstSeat) / PTC_SIZE,
      (BAR_WIDTH * seatCount) / PTC_SIZE,
    ];
    return createSvg("rect", { class: `ptc ${name}`, x, y: 64, width, height: 5 });
  };
  return [
    createSvg(
      "title",
      {},
      `${block.node.block_root}\nPTC: ${presentCount} present, ${missingCount} missing`,
    ),
    createSvg("rect", { class: "card", width: CARD_WIDTH, height: CARD_HEIGHT, rx: 6 }),
    createSvg("text", { class: "root", x: PADDING + 4, y: 15 }, block.node.block_root.slice(0, 10)),
    drawBranch(block, "full"),
    drawBranch(block, "empty"),
    drawSeats("absent", 0, PTC_SIZE),
    drawSeats("present", 0, presentCount),
    drawSeats("missing", PTC_SIZE - missingCount, missingCount),
    createSvg(
      "text",
      { class: "count", x: PADDING, y: 81 },
      `PTC ${presentCount} : ${missingCount}`,
    ),
  ];
}

/**
 * @param {Tree} tree
 * @param {Head} head
 * @returns {SVGElement}
 */
export function drawTree(tree, head) {
  const blocks = collectBlocks(tree, head);
  const slots = [...blocks.values()].map((block) => block.slot);
  const lastSlot = Math.max(...slots);
  const firstSlot = Math.max(Math.min(...slots), lastSlot + 1 - MAX_SLOT_COUNT);
  const visibleBlocks = [...blocks.values()].filter((block) => block.slot >= firstSlot);
  const height = AXIS_HEIGHT + assignRows(visibleBlocks, blocks) * ROW_HEIGHT;
  /** @type {(slot: number) => number} */
  const getLeft = (slot) => (slot - firstSlot + 0.5) * COLUMN_WIDTH - CARD_WIDTH / 2;
  /** @type {(block: Block) => number} */
  const getTop = (block) => AXIS_HEIGHT + block.row * ROW_HEIGHT;
  const svg = createSvg("svg", { width: (lastSlot + 1 - firstSlot) * COLUMN_WIDTH, height });

  for (let slot = firstSlot; slot <= lastSlot; slot++) {
    const isEpochStart = slot % SLOTS_PER_EPOCH === 0;
    const label = isEpochStart
      ? `epoch ${formatInteger(slot / SLOTS_PER_EPOCH)}`
      : formatInteger(slot);
    const attributes = {
      class: isEpochStart ? "slot epoch" : "slot",
      x: getLeft(slot) + CARD_WIDTH / 2,
      y: 14,
    };
    svg.append(createSvg("text", attributes, label));
    const x = (slot - firstSlot) * COLUMN_WIDTH;
    if (isEpochStart) svg.append(createSvg("line", { x1: x, x2: x, y1: 0, y2: height }));
  }
  for (const block of visibleBlocks) {
    const [left, top, chainClass] = [
      getLeft(block.slot),
      getTop(block),
      block.chosenBranch ? "" : "orphaned",
    ];
    const parent = blocks.get(block.node.parent_root);
    if (parent) {
      // An edge leaves the branch of the parent that the block extends.
      const branch = getParentBranch(block);
      const [x, y] = [
        getLeft(parent.slot) + CARD_WIDTH,
        getTop(parent) + BRANCH_TOPS[branch] + BRANCH_HEIGHT / 2,
      ];
      const [gap, endY] = [COLUMN_WIDTH - CARD_WIDTH, top + 11];
      const d = `M${x},${y} C${x + gap * 0.7},${y} ${x + gap * 0.3},${endY} ${x + gap},${endY} H${left}`;
      svg.append(createSvg("path", { class: `${branch} ${chainClass}`, d }));
    }
    const className = `block ${block.node.block_root === head.root ? "head" : chainClass}`;
    svg.append(
      createSvg(
        "g",
        { class: className, transform: `translate(${left} ${top})` },
        ...drawCard(block),
      ),
    );
  }
  return svg;
}
