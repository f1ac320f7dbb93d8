// Deploys a counter with ethers, calls it COUNT times with up to BATCH calls pending, and prints its address.
// Each call has DATA_BYTES zero bytes.
// usage: wallet.ts RPC_URL COUNT BATCH DATA_BYTES
import { setTimeout as sleep } from "node:timers/promises";
import { ContractFactory, JsonRpcProvider, Wallet, getCreateAddress } from "ethers";

// Adds 1 to storage slot 0, and stores the parent's BLOCKHASH in slot 1, so that each block depends on its branch.
const RUNTIME_CODE = "5f546001015f556001430340600155";
const DEPLOYMENT_CODE = `0x6e${RUNTIME_CODE}5f52600f6011f3`;
// execution-genesis.json funds this key.
const SECRET_KEY = `0x${"1".padStart(64, "0")}`;
const POLL_INTERVAL_MS = 200;
const RESEND_INTERVAL_MS = 5000;

const url = process.argv[2];
const [count, batchLength, dataBytes] = process.argv.slice(3).map(Number);
const provider = new JsonRpcProvider(url, 1337, { staticNetwork: true, cacheTimeout: -1 });
const wallet = new Wallet(SECRET_KEY, provider);
const address = getCreateAddress({ from: wallet.address, nonce: 0 });
const fees = { maxFeePerGas: 10n ** 10n, maxPriorityFeePerGas: 1n };

async function sendTransaction(nonce: number): Promise<void> {
  if (nonce === 0) {
    await new ContractFactory([], DEPLOYMENT_CODE, wallet).deploy({ nonce, gasLimit: 100_000, ...fees });
  } else {
    const data = `0x${"00".repeat(dataBytes)}`;
    await wallet.sendTransaction({ to: address, nonce, data, gasLimit: 70_000 + 10 * dataBytes, ...fees });
  }
}

// A killed client loses its pool, and EthereumJS forgets the transactions of an orphaned block.
let [nextNonce, finalizedNonce, minedNonce, progressTime] = [0, 0, 0, Date.now()];
while (finalizedNonce <= count) {
  try {
    const nonce = await wallet.getNonce("latest");
    if (nonce > minedNonce || Date.now() - progressTime > RESEND_INTERVAL_MS) {
      if (nonce > minedNonce) console.log(`mined ${nonce}`);
      nextNonce = nonce > minedNonce ? Math.max(nextNonce, nonce) : nonce;
      [minedNonce, progressTime] = [nonce, Date.now()];
    }
    for (; nextNonce <= Math.min(count, nonce + batchLength); nextNonce++) {
      await sendTransaction(nextNonce);
    }
    finalizedNonce = await wallet.getNonce((await provider.getBlock("finalized"))?.number ?? 0);
  } catch (error) {
    console.error(`nonce ${nextNonce} failed: ${String(error).slice(0, 200)}`);
    nextNonce += Number(/already in the TxPool/.test(String(error)));
  }
  await sleep(POLL_INTERVAL_MS);
}
console.log(`contract ${address}`);
provider.destroy();
