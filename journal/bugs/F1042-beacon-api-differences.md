# F1042: Three differences from the Beacon API (documented)

**Found by** a model-labelled review. `docs/api.md` now states each. No change was built.

| Difference | Why it stays |
| --- | --- |
| Attestation rewards of all validators get 400 above 2,048 | As for the list of validators, one request would need tens of megabytes at 300,000. A refusal is no wrong answer |
| `active_exiting` can have the far-future `exit_epoch` | The queue schedules an exit only when finality permits, so any epoch would be invented, and `active_ongoing` would hide the request |
| `activation_eligibility_epoch` is 0 | The state does not record it. A validator is eligible once it has an index, and 0 makes a client derive the right status |
