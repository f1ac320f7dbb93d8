# F900: A position file skipped the first slots of another network

**Found by** an independent model-run test, `position_file_skips_slots_of_another_network`. After a second launch, the same command exited with 0 and restored no stream.

**Cause.** The file had only slots.

**Fix.** It also has the first and last block of the output. Each start proves those blocks first, and refuses the file if they differ. Checking only under another trusted root missed a second launch of one genesis state, as a further test found. Starting anew, as `--state` does, would repeat everything after each renewal of an expired root.

**Cost.** Up to two requests. A file of 0.6.0 is checked only after its next write.

**Test.** `position_file_continues_from_another_root_only_on_its_own_network`.
