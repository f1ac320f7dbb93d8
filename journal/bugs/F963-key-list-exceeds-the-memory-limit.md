# F963: Listing many keys exceeded the memory limit (fixed)

An independent model-run test found it. With 400,000 keys, one `GET /eth/v1/keystores` took a node to 823 MiB, against a limit of 466.

**Cause.** The Keymanager API built a JSON value with a map for each key, and then copied it.

**Fix.** Its three key routes serialize typed entries. The peak is 251 MiB after that request, and 404 after a deletion of all keys.

**Test.** `list_of_many_keys_stays_within_the_memory_limit`.
