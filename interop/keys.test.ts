/**
 * ChainSafe's keystores and Lodestar's clients against the running node of test_keys.py, whose files are in
 * CASSOWARY_DIRECTORY.
 */

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";

import * as keystores from "@chainsafe/bls-keystore";
import { getClient } from "@lodestar/api";
import { getClient as getKeymanagerClient } from "@lodestar/api/keymanager";
import { createChainForkConfig } from "@lodestar/config";

/** Its NFKD form differs, and it has a control character. */
const PASSWORD = "\u{1d52d}ässword\u007f 🔑";

const { CASSOWARY_BINARY = "", CASSOWARY_API_URL, CASSOWARY_KEYMANAGER_URL } = process.env;
process.chdir(process.env.CASSOWARY_DIRECTORY ?? "");
writeFileSync("password", `${PASSWORD}\n`);

const config = createChainForkConfig({});
const api = getClient({ baseUrl: CASSOWARY_API_URL ?? "" }, { config });
const bearerToken = readFileSync("keys/node-0/keymanager_token", "utf8").trim();
const keymanager = getKeymanagerClient(
  { baseUrl: CASSOWARY_KEYMANAGER_URL ?? "", globalInit: { bearerToken } },
  { config },
);
const secretKeys = (
  JSON.parse(readFileSync("keys/node-0/validator_keys.json", "utf8")) as {
    validators: { secret_key: string }[];
  }
).validators.map((entry) => Buffer.from(entry.secret_key.slice(2), "hex"));
const pubkeys = (await keymanager.listKeys()).value().map((entry) => entry.validatingPubkey);

function runKeysCommand(command: string, keysDirectory: string, ...options: string[]): void {
  const common = ["--network=network.toml", `--keys-dir=${keysDirectory}`, "--password-file=password"];
  execFileSync(CASSOWARY_BINARY, ["keys", command, ...common, ...options]);
}

async function createKeystore(index: number, kdf: Pick<keystores.IKdfModule, "function" | "params">): Promise<string> {
  const publicKey = Buffer.from(pubkeys[index].slice(2), "hex");
  const path = `m/12381/3600/${index}/0/0`;
  return JSON.stringify(
    await keystores.create(PASSWORD, secretKeys[index], publicKey, path, "a key", kdf),
  );
}

test("ChainSafe decrypts an exported keystore", async () => {
  runKeysCommand("export", "keys/node-0", "--keystores=backup", `--public-key=${pubkeys[0]}`);
  const keystore = JSON.parse(readFileSync(`backup/keystore-${pubkeys[0]}.json`, "utf8")) as unknown;
  keystores.validateKeystore(keystore);
  assert.deepEqual(Buffer.from(await keystores.decrypt(keystore, PASSWORD)), secretKeys[0]);
});

test("keys import reads ChainSafe's keystores", async () => {
  writeFileSync("scrypt.json", await createKeystore(0, keystores.defaultScryptModule()));
  writeFileSync("pbkdf2.json", await createKeystore(1, keystores.defaultPbkdfModule()));
  runKeysCommand("import", "imported", "--keystores", "scrypt.json", "pbkdf2.json");
  const text = readFileSync("imported/validator_keys.json", "utf8");
  for (const key of secretKeys.slice(0, 2)) assert.ok(text.includes(key.toString("hex")));
});

test("Lodestar deletes a key, imports it with its history, and submits its exit", async () => {
  const deletion = (await keymanager.deleteKeys({ pubkeys: [pubkeys[2]] })).value();
  assert.deepEqual(deletion.statuses, [{ status: "deleted" }]);
  const result = await keymanager.importKeystores({
    keystores: [await createKeystore(2, keystores.defaultPbkdfModule())],
    passwords: [PASSWORD],
    slashingProtection: deletion.slashingProtection,
  });
  assert.deepEqual(result.value(), [{ status: "imported" }]);
  const signedVoluntaryExit = (await keymanager.signVoluntaryExit({ pubkey: pubkeys[2] })).value();
  assert.equal(signedVoluntaryExit.message.validatorIndex, 2);
  (await api.beacon.submitPoolVoluntaryExit({ signedVoluntaryExit })).assertOk();
});

type RewardEntry = Record<string, string>;

async function fetchRewards<T>(path: string): Promise<T> {
  const options = { method: "POST", headers: { "content-type": "application/json" }, body: "[]" };
  const response = await fetch(`${CASSOWARY_API_URL ?? ""}/eth/v1/beacon/rewards/${path}`, options);
  assert.equal(response.status, 200);
  return ((await response.json()) as { data: T }).data;
}

/** Rewards are signed integers in the Beacon API, but Lodestar's client rejects negative ones. */
function hasNoPenalty(entry: RewardEntry): boolean {
  return Object.values(entry).every((value) => Number(value) >= 0);
}

test("Lodestar decodes the rewards of attestations", async () => {
  while (!(await api.beacon.getAttestationsRewards({ epoch: 0 })).ok) await setTimeout(250);
  const entries = (await fetchRewards<{ total_rewards: RewardEntry[] }>("attestations/0")).total_rewards;
  const [first, second] = entries.filter(hasNoPenalty);
  const validatorIds = [Number(first.validator_index), pubkeys[Number(second.validator_index)]];
  const { totalRewards, idealRewards } = (await api.beacon.getAttestationsRewards({ epoch: 0, validatorIds })).value();
  assert.deepEqual(
    totalRewards.map((entry) => [entry.validatorIndex, entry.target]),
    [first, second].map((entry) => [Number(entry.validator_index), Number(entry.target)]),
  );
  assert.ok(idealRewards[0].target > 0);
});

test("Lodestar decodes the rewards of a block and its sync committee", async () => {
  const block = (await api.beacon.getBlockRewards({ blockId: "head" })).value();
  assert.equal(block.total, block.attestations + block.syncAggregate);
  // The key that was imported again is still fenced, so it has a penalty if it has a seat.
  const blockId = (await api.beacon.getBlockHeader({ blockId: "head" })).value().header.message.slot;
  const entries = (await fetchRewards<RewardEntry[]>(`sync_committee/${blockId}`)).filter(hasNoPenalty);
  assert.ok(entries.length > 0);
  const validatorIds = entries.map((entry) => Number(entry.validator_index));
  assert.deepEqual(
    (await api.beacon.getSyncCommitteeRewards({ blockId, validatorIds })).value(),
    entries.map((entry) => ({ validatorIndex: Number(entry.validator_index), reward: Number(entry.reward) })),
  );
});
