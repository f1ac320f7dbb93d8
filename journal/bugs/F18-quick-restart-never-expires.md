# F18: a node with an old data directory answers before it has caught up

An independent test of restores gave a node an old data directory and restarted it at once, cut off. After a heal over a slow link, its first head was of slot 288 while its peers were at 663, and it signed.

The keys directory made the restart quick, and a quick restart needs no evidence once the chain has the recorded head. That permission never expired, so the node became current
in the middle of its catch-up. It now ends four slots after the start, unless the chain covers the record by then.

Test: `quick_restart_expires_while_the_data_directory_lacks_the_last_head`. In the rerun the first head was of slot 761, and the peers had slot 664 at the heal. It has no cost for intact directories.
