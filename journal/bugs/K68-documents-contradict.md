# K68: the documents contradicted each other in twelve places

A review of the documents found them.

| ID | Subject | The statement that holds now |
| --- | --- | --- |
| D1 | P5's least slot duration | The stronger one, 500 ms. [K10](K10-heal-with-short-slots.md) has the case that missed it. |
| D2 | A finality floor that no peer serves | The node imports blocks from an older trusted state (F19). It keeps asking only for `--checkpoint`. |
| D3 | Bounded memory | The stronger one. [K40](K40-old-forks-grow-memory.md) has the case that breaks it. |
| D4, D5 | The builder's HTTPS and restarts | The [stronger ones](D4-D5-builder-documents.md). |
| D6 | What to back up | Only `validator_keys.json` is irreplaceable. `signing_record.*` must never be removed. |
| D7 | When moved validators vote | From the next epoch, where the start counts as two slots later. |
| D8 | A new block after a restart | The stronger one: every node that has reported before awaits it (K6). |
| D9 | 404 for a future slot | The stronger one: 404 needs a proof, and a future slot gets 503. |
| D10 | nginx's body limit | `21m`. |
| D11 | `isolated` | The API also uses it for a node without peers. |
| D12 | File writes on the head thread | None while the disk keeps up. [K30](K30-stalled-disk-stops-head.md) has the stalled disk. |
