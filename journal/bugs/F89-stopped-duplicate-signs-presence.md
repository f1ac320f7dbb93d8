# F89: a node that has stopped for duplicate keys still signs presence

An independent test of the core let a restarting node reach only a stopped duplicate, and it became current on that node's stake.

Presence was signed outside the signer, which holds the stop. It now checks the stop too.

Test: `stopped_duplicate_signs_no_presence`. In the rerun the restarting node kept waiting.
