/** The example light client at PAGE_URL, whose query names a node behind a TLS proxy. */

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { chromium } from "playwright-core";

const pageUrl = process.env.PAGE_URL ?? "";
const apiUrl = new URL(pageUrl).searchParams.get("api");
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_PATH });
after(() => browser.close());
// The test's certificate is self-signed.
const context = await browser.newContext({ ignoreHTTPSErrors: true });
context.setDefaultTimeout(120_000);

test("follows the head from an old root, and verifies an old record", async () => {
  const page = await context.newPage();
  await page.goto(pageUrl);
  await page.locator("#record").getByText("Verified: slot 5 has").waitFor();
  const head = page.locator("#head").getByText("root 0x");
  const [, slot, root] = /(\d+), root (.*)/.exec(await head.innerText()) ?? [];
  assert.ok(Number(slot) >= Number(process.env.FIRST_LIVE_SLOT));
  const response = await context.request.get(`${apiUrl}/eth/v1/beacon/headers/${root}`);
  assert.equal((await response.json()).data.header.message.slot, slot);
  await head.filter({ hasNotText: root }).waitFor();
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
