/** The example light client at PAGE_URL, whose query names a node behind a TLS proxy. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { after, test } from "node:test";

import { chromium, type Page } from "playwright-core";

const TIMEOUT_MS = 120_000;
const SLOTS_PER_PERIOD = 8192;
const firstLiveSlot = Number(process.env.FIRST_LIVE_SLOT);
const lastPeriodStart = firstLiveSlot - (firstLiveSlot % SLOTS_PER_PERIOD);
const pageUrl = process.env.PAGE_URL ?? "";
const apiUrl = new URL(pageUrl).searchParams.get("api");
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_PATH });
after(() => browser.close());
// The test's certificate is self-signed.
const context = await browser.newContext({ ignoreHTTPSErrors: true });
context.setDefaultTimeout(TIMEOUT_MS);

/** Waits until `page` shows a finalized header of the network's last period. */
async function waitForLastPeriod(page: Page): Promise<void> {
  const slot = `Number(/\\d+/.exec(document.getElementById("finalized").textContent))`;
  await page.waitForFunction(`${slot} >= ${lastPeriodStart}`);
}

async function removeFinalityOfPeriodUpdates(page: Page): Promise<void> {
  const zeroRoot = `0x${"0".repeat(64)}`;
  const roots = { parent_root: zeroRoot, state_root: zeroRoot, body_root: zeroRoot };
  await page.route(/light_client\/updates/, async (route) => {
    const response = await route.fetch();
    if (!response.ok()) return route.fulfill({ response });
    const json = await response.json();
    for (const { data } of json) {
      data.finalized_header.beacon = { slot: "0", proposer_index: "0", ...roots };
      data.finality_branch.fill(zeroRoot);
    }
    await route.fulfill({ response, json });
  });
}

async function replayOldFinalityUpdate(page: Page): Promise<void> {
  const path = "eth/v1/beacon/light_client/updates?start_period=0&count=1";
  const [oldUpdate] = await (await context.request.get(`${apiUrl}/${path}`)).json();
  delete oldUpdate.data.next_sync_committee;
  delete oldUpdate.data.next_sync_committee_branch;
  await page.route(/finality_update/, async (route) => {
    await route.fulfill({ response: await route.fetch(), json: oldUpdate });
  });
}

test("follows the head from an old root, and verifies an old record", async () => {
  const page = await context.newPage();
  await page.goto(pageUrl);
  await page.locator("#record").getByText("Verified: slot 5 has").waitFor();
  const head = page.locator("#head").getByText("root 0x");
  const [, slot, root] = /(\d+), root (.*)/.exec(await head.innerText()) ?? [];
  assert.ok(Number(slot) >= firstLiveSlot);
  const response = await context.request.get(`${apiUrl}/eth/v1/beacon/headers/${root}`);
  assert.equal((await response.json()).data.header.message.slot, slot);
  await head.filter({ hasNotText: root }).waitFor();
});

test("follows a root of chain version 1 only after the user has accepted its age", async () => {
  const [page, url] = [await context.newPage(), new URL(pageUrl)];
  url.searchParams.delete("accept-old-checkpoint");
  await page.goto(url.href);
  const problem = page.locator("#problem");
  await problem.getByText(/Stopped.*chain version 1/).waitFor();
  await page.getByRole("checkbox").check();
  await page.getByRole("button").click();
  await waitForLastPeriod(page);
  await page.close();
});

test("rejects a changed record", async () => {
  const page = await context.newPage();
  await page.route("**/cassowary/v1/history/*", async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    json.data.header.proposer_index += "1";
    await route.fulfill({ response, json });
  });
  await page.goto(pageUrl);
  await page
    .locator("#record")
    .getByText(/Rejected.*invalid history record/)
    .waitFor();
});

test("warns of an old head while its requests hang", async () => {
  const page = await context.newPage();
  await page.clock.install();
  await page.goto(pageUrl);
  await page.locator("#head").getByText("root 0x").waitFor();
  await page.route("**/light_client/*", () => undefined);
  await page.waitForRequest("**/light_client/*");
  await page.clock.fastForward("10:00");
  await page.getByText(/The head is \d{2,} slots old/).waitFor();
});

test("follows the head with a slow clock, and after a 404 for each route", async () => {
  const page = await context.newPage();
  await page.clock.install({ time: Date.now() - 5000 });
  const requestedUrls = new Set<string>();
  await page.route(`${apiUrl}/**`, async (route) => {
    const url = route.request().url();
    const isFirst = !requestedUrls.has(url);
    requestedUrls.add(url);
    await (isFirst ? route.fulfill({ status: 404, body: "" }) : route.continue());
  });
  await page.goto(pageUrl);
  await page.locator("#record").getByText("Verified: slot 5 has").waitFor();
  const head = page.locator("#head").getByText("root 0x");
  await head.filter({ hasNotText: await head.innerText() }).waitFor();
});

test("shows a failed request for a period's update until it succeeds", async () => {
  const page = await context.newPage();
  const pattern = /light_client\/updates/;
  await page.route(pattern, (route) => route.fulfill({ status: 503, json: { message: "busy" } }));
  await page.goto(pageUrl);
  const problem = page.locator("#problem").getByText(/updates.*HTTP 503, busy/);
  await problem.waitFor();
  await page.unroute(pattern);
  await problem.waitFor({ state: "detached" });
});

test("does not repeat a request that the node refuses for good", async () => {
  for (const status of [400, 404, 410]) {
    const page = await context.newPage();
    let requestCount = 0;
    await page.route(/v1\/history\//, (route) => {
      requestCount++;
      return route.fulfill({ status, json: { code: status, message: "never" } });
    });
    await page.goto(pageUrl);
    await page.locator("#record").getByText(`HTTP ${status}, never`).waitFor();
    await page.waitForTimeout(1500);
    assert.equal(requestCount, 1);
    await page.close();
  }
});

test("does not repeat a request after the 400 of a proxy", async () => {
  const page = await context.newPage();
  await page.route(/beacon\/genesis/, (route) => route.fulfill({ status: 400, body: "<html>" }));
  await page.goto(pageUrl);
  await page.locator("#problem").getByText(/Stopped.*HTTP 400/).waitFor();
  await page.close();
});

test("completes a URL without a scheme, and names an invalid one", async () => {
  const [page, url] = [await context.newPage(), new URL(pageUrl)];
  await page.route(`${url.protocol}//node.test:5052/**`, (route) =>
    route.fulfill({ status: 503, json: { message: "reached" } }),
  );
  for (const [api, text] of [
    ["node.test:5052", "HTTP 503, reached"],
    ["ftp://node.test", "not an http or https URL"],
  ] as const) {
    url.searchParams.set("api", api);
    await page.goto(url.href);
    await page.locator("#problem").getByText(text).waitFor();
  }
  await page.close();
});

test("warns while finality stays behind the head", async () => {
  const [page, url] = [await context.newPage(), new URL(pageUrl)];
  const checkpointUrl = `${apiUrl}/eth/v1/beacon/blocks/${lastPeriodStart - 256}/root`;
  url.searchParams.set("root", (await (await context.request.get(checkpointUrl)).json()).data.root);
  await removeFinalityOfPeriodUpdates(page);
  await replayOldFinalityUpdate(page);
  await page.goto(url.href);
  const warning = page.getByText(/Finality is \d{3,} slots behind the head/);
  await warning.waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await warning.waitFor({ state: "detached" });
  await page.close();
});

test("enters the next period without a period's update", async () => {
  const [page, url] = [await context.newPage(), new URL(pageUrl)];
  const checkpointUrl = `${apiUrl}/eth/v1/beacon/blocks/${lastPeriodStart - 64}/root`;
  url.searchParams.set("root", (await (await context.request.get(checkpointUrl)).json()).data.root);
  await page.route(/light_client\/updates/, (route) => route.fulfill({ status: 503, json: {} }));
  await page.goto(url.href);
  await waitForLastPeriod(page);
  await page.close();
});

test("crosses periods whose updates finalize none of their blocks", async () => {
  const page = await context.newPage();
  await removeFinalityOfPeriodUpdates(page);
  await page.goto(pageUrl);
  await waitForLastPeriod(page);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
});

test("follows the head with a clock that is periods behind", async () => {
  // A clock belongs to a context, so this page has its own.
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.clock.install({ time: 0 });
  await page.goto(pageUrl);
  await waitForLastPeriod(page);
  await page.close();
});

test("stops at an invalid signature unless the node shows another committee", async () => {
  const page = await context.newPage();
  await page.goto(pageUrl);
  await waitForLastPeriod(page);
  const updatesPattern = /light_client\/updates/;
  await page.route(updatesPattern, async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    json[0]?.data.next_sync_committee_branch.reverse();
    await route.fulfill({ response, json });
  });
  await page.route(/optimistic_update/, async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    if (json.data) json.data.attested_header.beacon.proposer_index = "9999";
    await route.fulfill({ response, json });
  });
  const problem = page.locator("#problem");
  await problem.getByText(/another fork.*signature is invalid/).waitFor();
  await page.route(updatesPattern, (route) => route.continue());
  await problem.getByText(/Stopped.*signature is invalid/).waitFor();
  await page.close();
});

test("ignores an invalid signature beside a finality update that a long fork can have", async () => {
  const page = await context.newPage();
  await page.goto(pageUrl);
  await waitForLastPeriod(page);
  await replayOldFinalityUpdate(page);
  await page.waitForRequest(/finality_update/);
  await page.route(/optimistic_update/, async (route) => {
    const response = await route.fetch();
    const json = await response.json();
    if (json.data) json.data.attested_header.beacon.proposer_index = "9999";
    await route.fulfill({ response, json });
  });
  await page.getByText(/The head is \d+ slots old/).waitFor();
  assert.doesNotMatch(await page.locator("#problem").innerText(), /signature is invalid/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
});

test("names the cause of a failed request", async () => {
  const server = createServer((_, response) => response.end("{}")).listen(0, "127.0.0.1");
  await once(server, "listening");
  const serverUrl = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const expectCause = async (api: string, cause: RegExp): Promise<void> => {
    const [page, url] = [await context.newPage(), new URL(pageUrl)];
    url.searchParams.set("api", api);
    await page.goto(url.href);
    for (const id of ["#problem", "#record"]) await page.locator(id).getByText(cause).waitFor();
    await page.close();
  };
  await expectCause(serverUrl, /--api-allow-origin/).finally(() => {
    server.close().closeAllConnections();
  });
  await expectCause(serverUrl, /the node is unreachable/);
  await expectCause(`${apiUrl}/wrong`, /HTTP 404.*check the URL/);
});
