// Starts EthereumJS, with its own command line. By default it answers SYNCING to a block of over 200
// transactions instead of judging it, and no option changes that.
import { Config } from "@ethereumjs/client/dist/esm/src/config.js";

Config.ENGINE_NEWPAYLOAD_MAX_TXS_EXECUTE = Infinity;
await import("@ethereumjs/client/dist/esm/bin/cli.js");
