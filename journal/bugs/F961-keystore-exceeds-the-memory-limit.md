# F961: The memory limit left out a keystore's decryption (fixed in the limit)

An independent model-run test found it: one import through the Keymanager API took a node to 284 to 312 MiB, and it reported a limit of 256.

**Cause.** The scrypt parameters of a usual keystore need a table of 256 MiB. The manual named that cost, but the limit did not count it.

**Fix.** The limit now grows by the largest table that an import has needed. Only the holder of the API's token can cause that, and one keystore is decrypted at a time. **The memory use itself is unchanged.**
A child process would count towards the same container. Keeping a part of the table and computing the rest again needs a scrypt of our own, and was not tried.

**Test.** `memory_limit_counts_the_keys_of_the_start_and_imported_ones`.
