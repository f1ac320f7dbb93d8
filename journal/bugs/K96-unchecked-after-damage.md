# K96: the simulator stops checking durability after any damage

A review of the checker found that one damaged file ended the checks of a host's finality, payloads and history for the whole run, and that catching up was unchecked if the start preceded a heal.

Damage now excuses only the store that it hit, and the chain store only until it is next opened. Catching up is checked from two slots after a heal, which is the case of [F18](F18-quick-restart-never-expires.md).
A damaged history store keeps its excuse for shrinking ranges, since damage can lie unread across restarts. Every slot that it serves is still compared with the ledger.
