# Damage that stopped the node for good

## Problem

Three kinds of damage made every start fail, although peers had the data. A second reading of the
storage code against Linux's rules found them and a few lesser mismatches.

## A preamble without a checksum

A flipped bit in the version or the genesis root of one chain file read as another release or network.

| Option | Result |
| --- | --- |
| Add a checksum | A new format, and the released files would still have none. |
| Let the majority of files decide | Fails when the same byte is damaged in each file, and with one file left. |
| Compare with the expected root byte by byte, and refuse only what two files repeat (chosen) | Another network's hash shares half of its bytes with a probability of 2^-99. |

The price is that one file of a later version reads as damage, since 1 and 3 differ by a bit. A test
that expected a refusal for one such file now changes two. The simulator had removed such directories
on the node's behalf, and now requires the node to start.

## Unreadable blocks

History items were already withdrawn on any read error, which was wrong twice. `ENOMEM` also took back
verified slots. And the replacement went into the gap that the item left, on top of the bad block: a
write to a part of a page reads it first, fails, and stops the node, again after each restart.

| Option | Result |
| --- | --- |
| Remember bad ranges | The list must be durable, or the next start reuses the gap. |
| Never reuse space | Each flipped bit leaks a chunk. |
| Read a gap before reusing it (chosen) | No state, and one read for a rare event. |

The same rule applies elsewhere. Manifests are padded to whole blocks. Anchors and keys
are truncated first. The chain log no longer truncates a torn end but starts a new
segment, which also keeps the records behind an error that turns out to be transient.

`MemoryDisk` models such a block. On real processes, `strace -e inject=pread64:error=EIO` on the
history data, the manifest and the chain log each ended with a synced node and complete history. That
injects read errors only; no device with real bad sectors was tested.

### Payload files

An append writes to two existing disk blocks: one of the table, and the file's last. If either was unreadable, the
file was truncated, which lost up to 1,024 payloads. A truncation by one byte likewise withdrew the whole last chunk.

| Option | Result |
| --- | --- |
| Append at the next block boundary | Does not help the table, and a file system may read the old last block to extend the file. |
| Copy the readable payloads to a new file | Needs a rename or a second name in the format, and copies 130 MB. |
| Overwrite the unreadable block with zeros (chosen) | A write of a whole block needs no read. The store then withdraws the payloads whose entry is gone or whose extent reaches the block. |

A block of the table still costs the 256 payloads that it indexes, although their bytes are intact: an envelope has
no header from which a scan could find it.

## A block that does not replay

Its checksums hold, so recovery kept it and `Chain::open` failed. The chain now drops it with its
descendants and starts over. The first guess, that damaged states, keys and finality records had no
repair either, was wrong: the start-up already downloaded the checkpoint again. It only lacked a test,
which now damages each file in four ways.

## Repair while running

A node that read a damaged block or a full head's payload exited, and needed a supervisor although a start repairs both.

| Option | Result |
| --- | --- |
| Fetch the one block and retry | Not built: every caller would need a state that waits for it, and finality could not advance meanwhile. |
| Remove the branch from fork choice | Not built: fork choice cannot forget a block or payload, and the error may have left it half updated. |
| Restore the chain, pools and sync in place, as at a start (chosen) | It reuses the start's code and its gate, and keeps the signing record and the connections. |

Request identifiers continue, so that an old response is ignored. The log moves to a new segment first: a start reads a
segment only up to a damaged header, and would lose the refetched blocks behind it. A lost finalized state still ends the
process, because the checkpoint download belongs to the driver's start-up.

The simulator allows one repair for each damaged file, so a repair cannot hide a bug that reports damage. In 120 `damage`
seeds from 1,000, nodes repaired themselves 12 times and exited once.

## Lesser mismatches

| Finding | Change |
| --- | --- |
| A history worker started log segments, with two fsyncs under the lock that the head needs. It also removed files under that lock, and under another that state writes needed. | Only the writer rotates. Removal holds no lock, and spares the state of any held block. |
| Each 8 MiB segment held a descriptor, without bound while finality stalls. | The newest 16 do. |
| A segment with a zeroed preamble was never removed. | It is reclaimed like any other. |
| A failed fsync of a directory was forgotten, so a retry could succeed without effect. | It fails every later fsync, like that of a file. No test makes a directory's fsync fail. |
| A kill between `mkdir` and the parent's fsync was never repaired. | An empty directory's parent is synced. Syncing every ancestor was tried first, and added about ten fsyncs to a first start. No test covers it. |
| A key file that was cut short by a full disk blocked every retry. | A failed write removes it. |
