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
| No fence at a restart | A matching marker | Its last slot, on both clocks | After four slots, unless other validators confirm it ([F202](bugs/F202-rollback-without-a-trace.md)) |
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
| **As above, and those signers have built a block in the last 8 slots, or all signers are two thirds** | Chosen |

A copy's justification needs two thirds of the stake, so any other third has taken part in it. For a node with over a third of the stake, half of the others have to do. Two thirds of a PTC always confirm.
A node that lacks the confirmation waits for it for four more slots, since its own keys are an answer before any nonce has been signed. The first version decided at once, by which a node with a majority would have been fenced beside running peers.
