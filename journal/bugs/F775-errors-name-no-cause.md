# F775: two errors named a wrong cause or none

An independent model-run test found them. The connector blamed its JWT for a refused host, which [F749](F749-connector-repeats-a-request.md) fixes and tests. `keys import` now reads keystores that Windows saved as `.json.txt`, and names a history in UTF-16.
