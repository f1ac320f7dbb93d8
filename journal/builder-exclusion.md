# Builders that never reveal

## Problem

Bids are not paid, so a registered builder that bid the maximum and never revealed won 70 of 70 slots. Gossip forwarded only the
highest bid, so a proposer that ignored this builder would not have received another.

## Options

| Option | Verdict |
| --- | --- |
| Charge the bid in the state | Not built: it changes the state transition of existing chains. |
| Build locally after several empty slots, whoever won them | Not built: one attacker would shut out all honest builders. |
| Count only payloads that never arrive | Not built: a builder that always reveals after the deadline does the same harm. |
| A miss count per builder with growing exclusions, and the best 4 bids in gossip (chosen) | Local to each proposer, so nodes need not agree. |

The first miss is free and a timely payload halves the count, so a builder that is late in every third slot is never excluded. The longest
exclusion is 64 slots: it bounds what an honest builder loses after an outage, and leaves an attacker 1.5% of the slots per key.

Keeping only the best bid of a builder that is not excluded would have kept the traffic as it was. But bids for the next slot arrive before
this slot's outcome is known, so the slot after each exclusion would have had no other bid.

## Results

One run of each scenario, on an 8-core machine with four runs side by side:

| Scenario | Builders | Result |
| --- | --- | --- |
| `withholding-builder` | One never reveals; one is late in a tenth of the slots | The first won 6 of 96 slots, the second all others |
| `flapping` | Half of the reveals are around the deadline | Proposers built 59 of 1,000 payloads themselves |
| `late-messages` | 30% late and 10% withheld | Proposers built 39 of 184 payloads themselves |

The last two rows bound the cost: a self-built payload is empty, and those builders miss a quarter of their payloads.

## Credit for timely payloads

The last row was too high a price. Two misses in a row caused an exclusion whatever came before, and at a miss rate of a third, that is frequent. With both
builders excluded, proposers replaced payloads that had two chances in three by empty ones.

| Option | Verdict |
| --- | --- |
| Take an excluded builder's bid if there is no other | Not built: a lone builder that never reveals would win every slot again. |
| Up to 8 credits for timely payloads, each of which cancels a miss (chosen) | An attacker gains 8 slots once. It could already withhold every second payload without an exclusion. |

One run of `late-messages` each, with the same seed:

| Build | Self-built payloads | Builders' payloads on time; late; withheld |
| --- | --- | --- |
| Before | 28 of 184 | 98; 43; 15 |
| After | 0 | 112; 54; 18 |

More branches end empty (70 against 56), since a self-built payload is never late.
