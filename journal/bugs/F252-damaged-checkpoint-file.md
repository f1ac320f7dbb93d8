# F252: A checkpoint file's damaged epoch was stored as finalized

An independent test of the operator's tools found it. With one bit of an exported file flipped, `--checkpoint-file` stored the root of epoch 2 as finalized in epoch 3. Peers then refused the node, and an intact file did not repair it.

**Cause.** The epoch is the only part of the file that no hash covers. By reading, an export also wrote a truncated download over the previous file, since it read only the first section.

**Fix.** Without `--checkpoint`, a file's epoch must be the first that starts at or after its block. An export requires all sections. The format is unchanged: earlier releases would refuse a checksum.

**Tests.** `file_with_a_damaged_epoch_is_refused_and_an_intact_one_then_joins`, `truncated_download_does_not_replace_an_export`.

**Rerun** on processes: the damaged file is refused, and the node joins from the intact one.

**Cost.** The file of a checkpoint that follows a whole epoch without blocks needs `--checkpoint`, as the error says.
