# Paid bids

## Problem

Under version 1 a bid costs nothing, so one builder can win every slot and withhold. Gloas's payments are the model, and had four bugs.

## Design

Gloas leaves the value in the builder's balance, and subtracts pending payments wherever it reads that. Here the value *moves* to an escrow list at inclusion, and from there
to one recipient. No later step can spend it twice, and the supply is a plain sum.

| Gloas's bug | Here |
| --- | --- |
| An equivocator counted twice toward the quorum | Only newly set target flags count, and a validator has one an epoch |
| A proposer that was slashed for a vote kept its payment | Settlement reads the slashed flag, whatever set it |
| A builder's exit ran before a refund | A withdrawal moves what the balance holds, in every epoch |
| Top-ups of exited builders slowed withdrawals | They are refused |

## Choices

- **Payment at the end of the epoch.** Paying in the child block would rehash a validator's balance for each proposer without an owner: 3,906 chunk roots at 2,000,000
  validators, in every block. Fees wait likewise.
- **A late child.** Gloas's ring forgets a payment after two epochs, and then charges the builder directly. Here the latest block's bid stays in escrow until it has a child.
- **The quorum is a share of the average committee.** The real committee's weight would need a pass over its members, and fork choice also uses the average. With very uneven stakes, a light committee
  cannot reach it, and withholding in that slot is free.
