# F71: Two inputs of one key counted the same payload

An independent test of the fix for K19 found it. One input was stopped just after a bid, and another with the same content began in that slot.
Both exited with 0, and the chain had the content once.

**Cause.** A bid is a function of the slot, the parent and the content, so both progress files held the same bid.

**Fix.** The builder reads the other progress files of its locked directory, and submits no bid that one of them holds. It also refuses a bid
for a slot that it has settled, with which a clock that steps back could have counted a payload twice.

**Since replaced** by a nonce in every bid; see [F107](F107-one-key-two-state-directories.md).

**Rerun** on processes: the chain has the content twice.
