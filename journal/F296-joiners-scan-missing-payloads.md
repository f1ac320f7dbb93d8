# F296: in a long stall, joiners spend their time searching for payloads

An independent test of the operator's tools let four empty nodes join a chain with 15,000 unfinalized blocks and 2 s slots. Some used a whole core, and imported four payloads a second.

**Cause.** After each status, the search for a peer's other payloads visited up to 16,384 missing ones, with an ancestor lookup each, only to leave them all to the fetches of head payloads.

It is open. **The attempt** postponed that search behind a backlog of 256 head payloads, and ended the search for those at the slot of the peer's head. Most joiners were then current within a minute, against none before.
But one could still import under ten payloads a second, with millions of page reads. Each search probably also visits the tombstones of the payloads that have arrived.

Expected to fail: `search_for_other_payloads_waits_for_a_backlog_of_head_payloads`.
