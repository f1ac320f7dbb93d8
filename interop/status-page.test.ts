/** The status page of the node at CASSOWARY_API_URL, in the browser at CHROMIUM_PATH. */

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { chromium, type Page } from "playwright-core";

const TIMEOUT_MS = 120_000;
const HOSTILE_TEXT = '<img src="x" onerror="document.title = 1">';

const apiUrl = process.env.CASSOWARY_API_URL ?? "";
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_PATH });
after(() => browser.close());

/** Opens the page. The routes in `answers` get that `data` instead of the node's. */
async function openPage(answers: Record<string, object> = {}): Promise<[Page, string[]]> {
  const page = await browser.newPage();
  const problems: string[] = [];
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => problems.push(message.text()));
  page.on("request", (request) => {
    if (!request.url().startsWith(`${apiUrl}/`)) problems.push(`requested ${request.url()}`);
  });
  for (const [path, data] of Object.entries(answers)) {
    await page.route(apiUrl + path, (route) => route.fulfill({ json: { data } }));
  }
  await page.goto(apiUrl);
  return [page, problems];
}

const liveStatus = ((await (await fetch(`${apiUrl}/cassowary/v1/status`)).json()) as {
  data: { history: object; head: object };
}).data;
const backfill = {
  missing_chunk_count: "3",
  missing_block_chunk_count: "2",
  missing_period_count: "1",
  missing_payload_count: "7",
  downloaded_bytes: "2500000",
  has_source: true,
  bytes_per_second: "1000000",
  remaining_seconds: "300",
};

test("follows the live chain, and recovers from an outage", async () => {
  const [page, problems] = await openPage();
  const headTitle = page.locator(".block.head title");
  const root = (await headTitle.textContent())?.split("\n")[0];
  assert.equal((await fetch(`${apiUrl}/eth/v1/beacon/headers/${root}`)).status, 200);
  await headTitle.filter({ hasNotText: root }).waitFor({ state: "attached" });
  await page
    .locator(".block:has(.full.chosen)")
    .getByText(/^PTC [1-9]/)
    .first()
    .waitFor();
  await page.locator("#peers .score").first().waitFor();
  assert.ok((await page.locator("#history .verified").count()) > 500);
  assert.deepEqual(problems, []);

  await page.context().setOffline(true);
  await page.getByRole("status").getByText("Unreachable").waitFor();
  await page.context().setOffline(false);
  await page.getByRole("status").getByText("Synced").waitFor();
});

test("says how old its data is, also in the title of a hidden tab", async () => {
  const [page] = await openPage();
  await page.getByRole("status").getByText("Synced").waitFor();
  await page.evaluate("Object.defineProperty(document, 'hidden', { value: true })");
  await page.context().setOffline(true);
  await page.getByRole("status").getByText(/Unreachable: data of .*\d:\d\d:\d\d/).waitFor();
  assert.match(await page.title(), /^Unreachable/);
  await page.context().setOffline(false);
  await page.getByRole("status").getByText("Synced").waitFor();
  const title = await page.evaluate("document.dispatchEvent(new Event('freeze')), document.title");
  assert.match(String(title), /^Paused: data of/);
});

test("keeps the tree still while a reader has scrolled or points at a block", async () => {
  const [page] = await openPage();
  const [headTitle, resume] = [page.locator(".block.head title"), page.locator("#resume-tree")];
  await page.setViewportSize({ width: 400, height: 2000 });
  await page.locator(".block").nth(8).waitFor({ state: "attached" });
  const scroll = (): Promise<unknown> => page.evaluate("document.getElementById('tree').scrollLeft = -200");
  const point = (): Promise<void> => page.locator(".block.head").hover({ force: true });
  for (const startReading of [scroll, point]) {
    await startReading();
    await resume.waitFor();
    const text = (await headTitle.textContent()) ?? "";
    const headTile = page.locator("#summary > div", { hasText: "Head slot" }).locator(".value");
    for (let count = 0; count < 3; count++) {
      await headTile.filter({ hasNotText: await headTile.innerText() }).waitFor();
    }
    assert.equal(await headTitle.textContent(), text);
    await resume.dispatchEvent("click");
    await page.mouse.move(0, 0);
    await headTitle.filter({ hasNotText: text.split("\n")[0] }).waitFor({ state: "attached" });
  }
});

test("shows backfill and no head before the node has caught up", async () => {
  const history = {
    ...liveStatus.history,
    complete: false,
    verified_ranges: [["767", "1023"]],
    verified_slot_count: "257",
    anchor_slot: "1024",
    backfill,
  };
  const readiness = { state: "catching_up", description: "seen: 12.5% of the stake" };
  const status = { ...liveStatus, readiness, head: null, justified: null, finalized: null, history };
  const [page, problems] = await openPage({ "/cassowary/v1/status": status });
  await page.getByRole("status").getByText("Catching up").waitFor();
  await page.getByText(readiness.description).waitFor();
  await page.getByText(/7 payloads missing · 2.5 MB downloaded at .* about 5 min left/).waitFor();
  const selectors = [".block", "#history .absent", "#history .partial", "#history .verified"];
  const counts = await Promise.all(selectors.map((selector) => page.locator(selector).count()));
  assert.deepEqual(counts, [0, 383, 1, 128]);
  assert.deepEqual(problems, []);
});

test("shows isolation, validators that are not signing, missing payloads and a full disk", async () => {
  const payloadBackfill = { ...backfill, missing_chunk_count: "0", missing_period_count: "0" };
  const disk = { available_bytes: "7000000000", bytes_per_day: "20000000", remaining_days: "0", at_reserve: true };
  const status = {
    ...liveStatus,
    readiness: { state: "isolated", description: "no peer is connected" },
    validators: { count: "5", not_signing_count: "2", description: "the keys have no record" },
    history: { ...liveStatus.history, complete: false, backfill: payloadBackfill, disk },
  };
  const [page, problems] = await openPage({ "/cassowary/v1/status": status });
  await page.locator("#state.bad").getByText("Isolated").waitFor();
  await page.getByText("2 validators not signing: the keys have no record").waitFor();
  assert.match(await page.locator("#summary").innerText(), /slots? old.*100%.*7 payloads missing.*History share.*blocks of 2 chunks missing.*0 days.*7.0 GB/s);
  await page.getByText("The disk is at its reserve").waitFor();
  assert.deepEqual(problems, []);
});

test("confines a failing route to its panel, and shows a hung node", async () => {
  const [page] = await openPage();
  await page.route(`${apiUrl}/eth/v2/debug/fork_choice`, (route) => route.fulfill({ status: 500 }));
  await page.locator("#tree").getByText("answered 500").waitFor();
  await page.getByRole("status").getByText("Synced").waitFor();
  await page.route(`${apiUrl}/cassowary/v1/status`, () => undefined);
  await page.getByRole("status").getByText("Not responding").waitFor();
});

test("keeps a peer's text as text, and refuses to parse HTML", async () => {
  const times = { banned_at: "0", expires_at: "0" };
  const bans = [{ peer_id: HOSTILE_TEXT, address: null, reason: HOSTILE_TEXT, ...times }];
  const [page, problems] = await openPage({ "/cassowary/v1/peers": { peers: [], bans } });
  await page.locator("#bans").getByText(HOSTILE_TEXT, { exact: true }).waitFor();
  assert.equal(await page.locator("img").count(), 0);
  assert.deepEqual(problems, []);
  await assert.rejects(page.evaluate("document.body.innerHTML = '<b></b>'"), /TrustedHTML/);
});

test("lists the node's validators in pages, and marks their problems", async () => {
  const [none, some] = [{ included: "0", missed: "0" }, { included: "9", missed: "1" }];
  const duties = { votes: some, blocks: none, sync_votes: none, rewards: "5000", penalties: "7000" };
  const pubkey = `0x${"ab".repeat(48)}`;
  const validator = { pubkey, index: "7", status: "active_ongoing", balance: "32000000000", duties };
  const totals = { count: "51", balance: "32000000000", duties };
  const path = "/cassowary/v1/local_validators?offset";
  const [page, problems] = await openPage({
    "/cassowary/v1/status": { ...liveStatus, validators: { count: "51", not_signing_count: "0" } },
    [`${path}=0&count=50`]: { ...totals, validators: [{ ...validator, duplicate: true }] },
    [`${path}=50&count=50`]: { ...totals, validators: [{ pubkey, status: "unknown" }] },
  });
  await page.locator("#validators").getByText("stopped: duplicate").waitFor();
  assert.match(await page.locator("#validators").innerText(), /32.000000 ETH\s+-0.000002 ETH\s+1 of 10 missed/);
  await page.getByRole("button", { name: "Next" }).click();
  await page.locator("#validators").getByText("no finalized deposit").waitFor();
  assert.ok(await page.getByRole("button", { name: "Next" }).isDisabled());
  assert.deepEqual(problems, []);
});

/** Opens the page of a synced node whose status has `fields`. */
async function openStatus(fields: object): Promise<Page> {
  const readiness = { state: "synced" };
  const [page] = await openPage({ "/cassowary/v1/status": { ...liveStatus, readiness, ...fields } });
  await page.locator("#summary").getByText("Head slot").waitFor();
  return page;
}

const readTile = (page: Page, label: string): Promise<string> =>
  page.locator("#summary > div", { hasText: label }).innerText();

test("has a green badge only while every key with duties signs", async () => {
  const cases = [["5", "fence", "bad"], ["2", "fence", "warning"], ["2", "exited", "good"]];
  for (const [not_signing_count, reason, expected] of cases) {
    const page = await openStatus({ validators: { count: "5", not_signing_count, reason, description: reason } });
    assert.equal(await page.locator("#state").getAttribute("class"), `badge ${expected}`);
    await page.close();
  }
});

test("names an unreachable signer before the node has caught up", async () => {
  const readiness = { state: "catching_up", description: "waiting" };
  for (const [reason, expected] of [["signer_unreachable", 1], ["node_not_current", 0]]) {
    const validators = { count: "0", not_signing_count: "0", reason, description: "the cause" };
    const page = await openStatus({ readiness, head: null, validators });
    assert.equal(await page.getByText("Validators not signing: the cause").count(), expected);
    await page.close();
  }
});

test("forecasts the disk only from a measured growth, and warns of its end", async () => {
  for (const growth_measured of [false, true]) {
    const disk = { available_bytes: "7000000000", bytes_per_day: "9000000000", remaining_days: "0", growth_measured };
    const page = await openStatus({ history: { ...liveStatus.history, disk } });
    assert.equal((await readTile(page, "Disk left")).includes("0 days"), growth_measured);
    assert.equal(await page.getByText("reaches its reserve").count(), Number(growth_measured));
    await page.close();
  }
});

test("calls a payload empty only after its slot", async () => {
  const head = { ...liveStatus.head, slot: "100", payload_status: "empty" };
  for (const [clock_slot, expected] of [["100", /payload pending$/], ["101", /empty$/]] as const) {
    const page = await openStatus({ head, clock_slot });
    assert.match(await readTile(page, "Head slot"), expected);
    await page.close();
  }
});

test("shows no remaining time from the first rate of a download", async () => {
  const getHistory = (remaining_seconds: string): object => ({
    ...liveStatus.history,
    complete: false,
    backfill: { ...backfill, remaining_seconds },
  });
  const page = await openStatus({ history: getHistory("4920") });
  assert.doesNotMatch(await page.locator("#notices").innerText(), /82 min/);
  const data = { ...liveStatus, history: getHistory("67") };
  await page.route(`${apiUrl}/cassowary/v1/status`, (route) => route.fulfill({ json: { data } }));
  await page.getByText("about 67 s left").waitFor();
  await page.close();
});

test("keeps the last data if the node stops during a panel's request", async () => {
  const [page] = await openPage();
  await page.locator("#peers .score").first().waitFor();
  await page.route(`${apiUrl}/cassowary/v1/peers`, async (route) => {
    await page.route(`${apiUrl}/**`, (laterRoute) => laterRoute.abort());
    await route.abort();
  });
  await page.getByRole("status").getByText("Unreachable").waitFor();
  assert.equal(await page.getByText("Not available").count(), 0);
  assert.ok((await page.locator("#peers .score").count()) > 0);
  await page.close();
});
