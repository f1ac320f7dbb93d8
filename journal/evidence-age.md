# The age of evidence

## Problem

Six bugs of 0.6.0 had one cause: a fact was trusted without its time, or with the time at which the node had looked at it. This entry lists every place that renews trust or readiness. It was compiled by reading the code, and is model-labelled.

| Place | Evidence | Its time | It expires |
| --- | --- | --- | --- |
| A node's trust period | Its finalized checkpoint, or its floor | The checkpoint's epoch | After the trust period, under the shortest one of any later upgrade ([F702](bugs/F702-churn-upgrade-keeps-trust-period.md)) |
| The same, in a stall | Committee votes of over half of the finalized stake, for blocks that it holds | The slot in which that count began | As above. It was the clock of any node that had once had an answer ([F701](bugs/F701-isolated-node-never-expires.md)) |
| `trust.json` | Those votes | As above | As above. It was the clock of a reporting node ([F743](bugs/F743-fenced-node-expires.md)) |
| `--accept-old-checkpoint` | The operator | The start | With the process. It is never stored |
| The trust of a light client, wallet or builder | A header that over half of a sync committee has signed | The header's slot | As a node's |
| The answer | A majority's signatures of a nonce | The nonce, on the monotonic clock | A signature counts for four slots. The answer only bounds the past, so it needs no expiry, and it renews nothing |
| A quick restart, a launch | The marker; the clock before genesis | The start of the process | A start that lasts longer than a pause is one ([F704](bugs/F704-pause-during-start.md)) |
| No fence at a restart | A matching marker | Its last slot, on both clocks | After four slots. Other validators can confirm it for sources and finality ([F202](bugs/F202-rollback-without-a-trace.md)) |
| The quorum | Signatures of two thirds since the start | Each is recent when counted | Like the answer, it is about the past |
| Signing beside other rules | Signatures of over half | The slot in which that count began | After four epochs |
| The API's snapshot | A step of the head thread | The time before that step | After two slots |
| The same, on a slow disk | Each write that waits | When the node first saw that write wait | After two slots, or six for finality. Each fsync restarted one timer for all ([F705](bugs/F705-slow-disk-reports-old-head.md)) |
| A proof of a slow clock | An early block | Its arrival | After 32 slots, or when the clock is set forward ([F748](bugs/F748-corrected-clock-stays-behind.md)) |
| A separate signer's permit | A node's report of its answer | The report's arrival | After two slots without one |
| `keys accept-copy` | The operator | The command | At its first use, or a reboot |

## What renews trust

| Option | Result |
| --- | --- |
| A state of readiness, such as `current` | A cut-off side with a quarter of the stake is `current` for ever, and a fenced node never is |
| Any signature of a majority, as for the answer | Presence is not slashable. Validators that are withdrawing could keep an eclipsed node's trust alive at no risk, until they can forge |
| The participation in the head's state | It needs no file, but forgets a majority that has since left the chain |
| Two thirds of a PTC | It fails for a majority under two thirds, which is the only case in which finality does not renew trust |
| **Committee votes of over half** | Chosen. They are counted only while finality is over three epochs old, so a healthy node does no work |

A network in which half of the stake does not vote for a whole trust period, 9 days by default, now stops until its nodes are restarted with `--accept-old-checkpoint`. That includes one that runs on `--waive-evidence`.

## When a marker expires

| Option | Result |
| --- | --- |
| Never | A return to an original directory gets its validators slashed |
| After an epoch or two | A copy needs only the next epoch boundary to vote with a higher source |
| After four slots, always, as a reboot | Every restart in a stall would stop the node until `keys accept-copy`, which is less safe than what the node can see for itself |
| After four slots, unless a third of the stake besides its own keys answers | Two originals that return together confirm each other |
| As above, and the head is under 8 slots old or all signers are two thirds | My first version, in 457c3654. An independent model-run test slashed 30 of 52 validators: any minority builds blocks |
| **That third is in the sync aggregate of a recent block, or all signers are two thirds** | Chosen. A node that is only returning has no seat there |

The first version also let a confirmed marker lift the whole fence. The same tester cut off the copy, returned to the original beside a healthy network, and had 16 of 32 validators slashed for late votes. A confirmation says nothing about
a copy's fork, so the bounds on slots and targets now hold after every stop of over four slots.

That tester also found the cost: a stop of 8 s in a stall fenced a node with 30%, beside another 30%. A copy's votes raise its source only in the epoch after their target, so a stop that ends before then now needs no confirmation. A longer one still does,
because the copy can have justified together with the absent 40%.
At first a separate signer also got the extra epoch of a stall. Another tester slashed 12 of its 32 validators: its node was only cut off, and had kept an old answer. A node has a new one, but that can include another original whose copy has finalized elsewhere, which slashed 8 of 16. A stall now counts only if the node and the running seats have over a third of the stake, and if it is [not new](bugs/F1000-new-stall-confirms-a-marker.md).

A copy's justification needs two thirds of the stake, so any other third has taken part in it. For a node with over a third of the stake, half of the others have to do. Two thirds of a PTC always confirm.
A node that lacks the confirmation waits for it for four more slots, since its own keys are an answer before any nonce has been signed. The first version decided at once, by which a node with a majority would have been fenced beside running peers.

## What stays open

| Case | Why |
| --- | --- |
| The answer and the quorum use finalized weights, so a restored founder that has since become a minority is its own quorum | Its backup shows no later deposit. Counting all stake that the churn limit can have activated would stop a network of 64 validators after an outage of 32 epochs, and a power loss must not need an operator. The founder is also its own quorum while it still has two thirds, so this is [K1](bugs/K1-restored-majority.md). Its reports stay fenced. Not built |
| A resumed snapshot of the memory ([K2](bugs/K2-restore-with-clock-set-back.md)) | An answer that is renewed in each slot is still valid in the resumed one, and would stop every cut-off side. Not built |
