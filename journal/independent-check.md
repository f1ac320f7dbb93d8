# An independent check of the promises

A model that wrote none of the node recorded what clients of real processes sent and received while nodes failed, and checked the record against each promise.
The results are model-labelled. [readiness.md](readiness.md#what-attacks-changed) has the two defects that it found.
