# F802: the remedy for a missed upgrade locked keys out (fixed)

An independent model-run test found it on processes, with just under a third of the stake down in the epoch before an upgrade. After either documented remedy, 62% of the keys waited in `source_too_low`, and finality stopped.

**Cause.** That epoch reached two thirds only with votes in a block after the upgrade, on one side. Its keys then used it as their source. The remedy dropped that block, and the votes were too old for another.

Lowering a key's recorded source is no fix: the key cannot know that the dropped side has finalized nothing.

**Fix.** In the first epoch of a period, a proposer leaves out the previous epoch's votes if they would newly justify it. A late node does not know the upgrade's epoch, so this applies to every period.

**Cost.** If the last epoch of a period reaches two thirds only with such votes, finality comes an epoch or two later, and those voters miss one reward. A proposer of an earlier release still includes them; the opposite remedy then recovers.

**Test.** `last_epoch_of_a_period_is_not_justified_by_blocks_that_an_upgrade_can_drop`.
