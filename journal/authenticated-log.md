# A log that one scan can trust

## Problem

The headers of format version 1 had a plain CRC-32, so a builder could embed valid-looking records in a payload. After a damaged header nothing in the segment could be trusted, and four paths
verified and copied such records: at a start, on the head thread, before finality and at a rejoin. They still left [F105](bugs/F105-read-of-damaged-block-drops-branch.md),
[F164](bugs/F164-damaged-header-hides-finality.md) and [F320](bugs/F320-lost-header-costs-payloads.md) open, because a lost block had no second copy and a hidden finality record no proof.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Authentication | A random marker in each header; a MAC; fixed physical pages with their own headers | A truncated SHA-256 of secret, segment, offset and fields. It also refuses a genuine header at another offset. A constant marker keeps the search cheap. Pages would have needed a copy on every read. |
| Where the secret is | A file; each preamble | Both. A file alone would make one sector cost the whole log. |
| Second copy | Headers only; twice in one file; a second file | A second file with equal bytes. It survives a truncation, a deletion and an unreadable block, and one location names both. Without payloads the log is small, so finalized blocks are mirrored too. |
| When it is synced | Always; with finality | With finality, a new segment and a summary. Otherwise each payload would wait for a third fsync. Losing a block then needs damage and a power loss before the kernel's writeback, and a peer without it. |
| Repair | Append the record again; overwrite in place | In place. An append would change locations that a summary holds, and put finalized blocks after it. |
| Descendants of a lost block | Keep them among the stored blocks; a column of their own | A column. Every lookup of the API and of sync would otherwise have had to tell stored blocks from imported ones. They are imported again like a peer's, which is one code path with the migration's unverified records. |

## Migration

An old segment becomes the new segment with its number, under another name. The conversion is a pure function of the old file and never truncates, so it needs no progress record: a start converts whatever old file it finds.
The first version truncated the target. A removed file that a power loss brought back, or an old backup copied over the directory, would then have erased later records.

It was tried on paper to trust the records behind a damaged old header without signatures, since a forged run must end where the payload ends. That end is unknown, and a block's root does not cover its signature.
So the checks remain, in the protocol crate, and run only for a migrated log.

Old releases refuse a directory in which two files named `log-*` agree on an unknown version. The two copies and `log-secret` are such files.
