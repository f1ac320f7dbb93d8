# K30: a stalled disk stops the head

The project's own documents listed it: once 16 MiB of records are unwritten, or a second state is due, the head thread waits for the disk.

## No fix keeps the head moving

A node may count a payload only once it is durable, and a block that builds on that payload only then. The head therefore stops at the first full parent after the stall,
long before the thread waits. To continue, a node would have to report what a power loss takes back, and keep
every payload in memory meanwhile. Dropping imports in place of the wait would free the thread and still report no newer head.

It is therefore a [limit](../../docs/promises.md#limits). `disk_that_resumes_after_a_stall_equals_one_that_loses_power` gives two nodes the same blocks, payloads and votes during a stall.
One disk resumes, and the full head is right. The other loses power, and the node lacks both payloads.

## Fixed: the old head was reported as current

While only fsyncs stalled, the thread kept running and renewed the API's snapshot, so clients got an ever older head from a `synced` node. The snapshot now expires when
a payload has waited two slots (at least 5 s), as after a pause. Test: `a_snapshot_expires_two_slots_after_a_stalled_disk_has_held_back_a_payload`.

## The documents

`docs/storage.md` said both that the head thread of a current node writes no file, and that it does if the disk stalls. The first sentence now has that condition.
