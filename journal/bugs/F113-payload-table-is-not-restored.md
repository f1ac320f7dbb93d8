# F113: a payload table with flipped bits was not restored

Found by an independent test of the fix for K17. Reads fell back to the table's copy, but nothing repaired or reported the damage, so a
later loss of the copy cost 241 intact payloads.

A start filled only blank or unreadable entries. Where the two tables differ, it now keeps the entry whose first page has the right
checksum, logs the damage, and fails that run of `history verify`.

Cost: one page is read for each entry that differs.

Test: `damage_to_either_payload_table_loses_no_payload` in `cassowary-storage`.

On the rerun of the first case, all 241 payloads were served.
