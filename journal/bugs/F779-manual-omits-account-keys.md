# F779: the manual did not say to back up an account key (fixed in part)

An independent model-run reading found it. `operating.md` and `staking.md` now say so. The same reading listed twelve contradictions between pages, which have not all been resolved.
