# F460: One flipped bit after a power loss lost a whole payload segment

The records of a segment are found only with its secret. The data file and the index each had a copy, but the index was first synced at the next finality. After a power loss before that, one flipped bit in the data file's preamble made every payload of the segment unreadable, also those that the node had reported full. Release 0.5.3 kept them.

**Why no test saw it.** When the index became a cache, four damage tests were changed to start from a copy with the unsynced writes, so they no longer combined damage with a power loss.

**Fix.** Writing an index anew now ends with an fsync. That is one for each 1,024 slots, in the job that prepares the segment.

**Test.** `flipped_bit_in_a_preamble_after_a_power_loss_loses_nothing`. The other three tests also run both ways again.
