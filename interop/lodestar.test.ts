/** Unmodified Lodestar packages against the node at CASSOWARY_API_URL. `run` starts the network. */

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { routes } from "@lodestar/api";
import { LightclientEvent, type Lightclient } from "@lodestar/light-client";

import { connectToNode, createLightClient } from "./connect.js";

const SLOTS_PER_EPOCH = 32;
const SLOTS_PER_PERIOD = 8192;
const OPTIONS = { timeout: 240_000 };

const connection = await connectToNode(process.env.CASSOWARY_API_URL ?? "");
const { api, config } = connection;
/** The first slot that the running network produced. */
const firstLiveSlot = Number(process.env.CASSOWARY_FIRST_LIVE_SLOT);

type Header = ReturnType<Lightclient["getHead"]>["beacon"];

function formatRoot(root: Uint8Array): string {
  return `0x${Buffer.from(root).toString("hex")}`;
}

function computeRoot(header: Header): string {
  return formatRoot(config.getForkTypes(header.slot).BeaconBlockHeader.hashTreeRoot(header));
}

async function getRoot(blockId: number): Promise<Uint8Array> {
  return (await api.beacon.getBlockRoot({ blockId })).value().root;
}

// Lightclient.stop() leaves its event stream open.
after((): void => void setTimeout((): never => process.exit(), 100));

test("the API client reads headers", OPTIONS, async (): Promise<void> => {
  for (const blockId of ["head", "finalized", "genesis", SLOTS_PER_EPOCH]) {
    const response = await api.beacon.getBlockHeader({ blockId });
    const { root, header, canonical } = response.value();
    assert.equal(computeRoot(header.message), formatRoot(root));
    assert.ok(canonical);
    assert.equal(response.meta().finalized, blockId !== "head");
  }
  const headers = (await api.beacon.getBlockHeaders({ slot: SLOTS_PER_EPOCH })).value();
  assert.deepEqual(headers.map(({ header }): number => header.message.slot), [SLOTS_PER_EPOCH]);
});

test("the API client reads checkpoints", OPTIONS, async (): Promise<void> => {
  const response = await api.beacon.getStateFinalityCheckpoints({ stateId: "head" });
  const { finalized, currentJustified } = response.value();
  assert.ok(finalized.epoch > 0 && currentJustified.epoch > finalized.epoch);
  const block = await api.beacon.getBlockHeader({ blockId: formatRoot(finalized.root) });
  assert.ok(block.meta().finalized);
  assert.ok(block.value().header.message.slot <= finalized.epoch * SLOTS_PER_EPOCH);
});

test("the API client reads head_v2 events", OPTIONS, async (): Promise<void> => {
  const controller = new AbortController();
  const head = await new Promise<{ slot: number; block: string }>((resolve, reject): void => {
    void api.events.eventstream({
      topics: [routes.events.EventType.headV2],
      signal: controller.signal,
      onError: reject,
      onEvent: (event): void => {
        if (event.type !== routes.events.EventType.headV2) return;
        if (event.message.data.payloadStatus === "full") resolve(event.message.data);
      },
    });
  }).finally((): void => controller.abort());
  const { header } = (await api.beacon.getBlockHeader({ blockId: head.block })).value();
  assert.equal(header.message.slot, head.slot);
  assert.ok(head.slot >= firstLiveSlot);
});

test("the API client reads forks, state roots and the identity", OPTIONS, async (): Promise<void> => {
  const forks = (await api.config.getForkSchedule()).value();
  assert.deepEqual(forks.at(-1), (await api.beacon.getStateFork({ stateId: "head" })).value());
  assert.deepEqual(forks[1]?.currentVersion, config.ALTAIR_FORK_VERSION);
  const { header } = (await api.beacon.getBlockHeader({ blockId: SLOTS_PER_EPOCH })).value();
  const { root } = (await api.beacon.getStateRoot({ stateId: SLOTS_PER_EPOCH })).value();
  assert.deepEqual(root, header.message.stateRoot);
  const { peerId, p2pAddresses } = (await api.node.getNetworkIdentity()).value();
  assert.ok(p2pAddresses[0]?.endsWith(`/p2p/${peerId}`));
});

test("the API client reads committees, duties and liveness", OPTIONS, async (): Promise<void> => {
  // Early in an epoch, so that every request finds the head in the same one.
  let slot = 0;
  while (slot < firstLiveSlot + SLOTS_PER_EPOCH || ![4, 5, 6, 7].includes(slot % SLOTS_PER_EPOCH)) {
    await sleep(250);
    slot = (await api.beacon.getBlockHeader({ blockId: "head" })).value().header.message.slot;
  }
  const [stateId, epoch] = ["head", Math.floor(slot / SLOTS_PER_EPOCH)];
  const balances = (await api.beacon.postStateValidatorBalances({ stateId })).value();
  const indices = balances.map(({ index }): number => index);
  assert.ok(indices.length > 0 && balances.every(({ balance }): boolean => balance > 0));

  const { header } = (await api.beacon.getBlockHeader({ blockId: slot })).value();
  const proposers = (await api.validator.getProposerDuties({ epoch })).value();
  assert.equal(proposers[slot % SLOTS_PER_EPOCH]?.validatorIndex, header.message.proposerIndex);
  assert.deepEqual((await api.validator.getProposerDutiesV2({ epoch })).value(), proposers);

  const committees = (await api.beacon.getEpochCommittees({ stateId, epoch })).value();
  const attesters = (await api.validator.getAttesterDuties({ epoch, indices })).value();
  const members = attesters.map(
    (duty) => committees[duty.slot % SLOTS_PER_EPOCH]?.validators[duty.validatorCommitteeIndex],
  );
  assert.deepEqual(members, indices);

  const seats = (await api.beacon.getEpochSyncCommittees({ stateId })).value().validators;
  const syncDuties = (await api.validator.getSyncCommitteeDuties({ epoch, indices })).value();
  assert.deepEqual(new Set(syncDuties.map((duty): number => duty.validatorIndex)), new Set(seats));
  const ptcDuties = (await api.validator.getPtcDuties({ epoch, indices })).value();
  assert.equal(new Set(ptcDuties.map((duty): number => duty.slot)).size, SLOTS_PER_EPOCH);

  const liveness = (await api.validator.getLiveness({ epoch, indices })).value();
  const liveSlots = attesters.filter((_, index) => liveness[index]?.isLive).map((duty) => duty.slot);
  assert.ok(liveSlots.length > 0 && Math.max(...liveSlots) < (epoch + 1) * SLOTS_PER_EPOCH - 1);
});

test("the API client reads the other standard events", OPTIONS, async (): Promise<void> => {
  const { head, blockGossip, executionPayloadGossip, executionPayloadAvailable } =
    routes.events.EventType;
  const topics = new Set<routes.events.EventType>([
    head,
    blockGossip,
    executionPayloadGossip,
    executionPayloadAvailable,
  ]);
  const controller = new AbortController();
  await new Promise<void>((resolve, reject): void => {
    void api.events.eventstream({
      topics: [...topics],
      signal: controller.signal,
      onError: reject,
      onEvent: ({ type, message }): void => {
        if ("slot" in message && message.slot >= firstLiveSlot) topics.delete(type);
        if (topics.size === 0) resolve();
      },
    });
  }).finally((): void => controller.abort());
});

test("the light client crosses periods and follows finality", OPTIONS, async (): Promise<void> => {
  const errors: string[] = [];
  const ignore = (): void => undefined;
  const recordError = (message: string, _context?: unknown, error?: Error): void => {
    // The client retries a 503.
    if (error?.message.includes("not yet verified")) return;
    errors.push(`${message}: ${error?.message}`);
  };
  const logger = { error: recordError, warn: recordError, info: ignore, debug: ignore };
  const client = await createLightClient(connection, await getRoot(SLOTS_PER_EPOCH), logger);
  assert.equal(client.getFinalized().beacon.slot, SLOTS_PER_EPOCH);

  const finalizedHeaders: Header[] = [];
  const liveFinality = new Promise<void>((resolve): void => {
    client.emitter.on(LightclientEvent.lightClientFinalityHeader, ({ beacon }): void => {
      finalizedHeaders.push(beacon);
    });
    // A header that is finalized after start() has resolved arrived through the event stream.
    void client.start().then((): void => {
      client.emitter.on(LightclientEvent.lightClientFinalityHeader, ({ beacon }): void => {
        if (beacon.slot >= firstLiveSlot) resolve();
      });
    });
  });
  await liveFinality;
  client.stop();

  const periods = finalizedHeaders.map(({ slot }): number => Math.floor(slot / SLOTS_PER_PERIOD));
  assert.deepEqual([...new Set([0, ...periods])], [0, 1, 2, 3]);
  for (const header of finalizedHeaders) {
    assert.equal(computeRoot(header), formatRoot(await getRoot(header.slot)));
  }
  assert.ok(client.getHead().beacon.slot > client.getFinalized().beacon.slot);
  assert.deepEqual(errors, []);
});
