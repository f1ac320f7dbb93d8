# K55: bids were not paid, so withholding cost a builder little

Chain version 2 charges a winning bid, also if its payload is withheld; see [F409](F409-free-bids-exclude-publishers.md). Proposers still [exclude](../../docs/validators.md#excluded-builders) a builder that keeps
withholding, since a bid of 0 costs nothing, and neither does any under version 1.
