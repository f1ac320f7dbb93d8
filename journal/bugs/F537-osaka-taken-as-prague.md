# F537: a genesis with Osaka was taken as Prague

**Cause.** The fork was read from the genesis header, which Osaka does not change. Every `engine_getPayloadV4` then failed with -38005.

**Fix.** `eth_config` (EIP-7910) identifies Osaka, which builds with version 5. A scheduled or later fork is refused, and the error -38005 names the supported forks. A client without that method on its
engine port still counts as Prague, and gets that error.

**Tests.** `fork_is_that_of_the_genesis_block_and_no_other_may_follow`. By hand, ethrex 24 built under Osaka, and was refused with a scheduled Osaka.
