# K56: the slasher misses long surround votes, and offenders beyond 4,096

The project's own documents listed both limits.

**Over 4,096 offenders** broke the promise that a node detects the double votes of the last 8 epochs: one slot's committee has 9,375 members at the reference size.
Each waiting offender kept its whole vote data, hence the limit. It now keeps only the slot, and the search finds the vote in the pool, so every validator fits, in about 30 bytes.
Test: `more_than_4096_offenders_at_once_all_get_evidence`.

**A surround vote that spans over 8 epochs** breaks no promise, since detection is promised for 8. Its evidence needs every signed vote since the source, which is a database and a
new feature. A node verifies and includes such evidence from a separate slasher, whatever its span.
