# F210: a second removal of keys hides the first

An independent test of [F209](F209-split-keys-lack-confirmation.md)'s fix removed 75% of a node's keys, and more keys 80 slots later, before the first ones had started elsewhere. Their new node waited in `intact_evidence` until it got `--waive-evidence`. Release 0.5.0 resumes.

The former node answered queries from the list for its unrequested sample, which had only the removed keys that voted last. It now answers from its signing record, which has every removed key. The sample and its list are gone, since every release that reads it also sends queries.

Test: `former_node_confirms_a_removal_after_a_later_one`.
In the rerun on processes, finality resumed after 158 slots, as with release 0.5.0.

Cost: a confirmation always takes two status exchanges.
