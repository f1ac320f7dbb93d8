# K8: a restored node on a slow clock reports an older head

A test on processes restored a cut-off node with a clock two slots slow. Its first head was two slots older than its last.

A quick restart awaited a block of its start slot, which it read from the slow clock. That slot now comes from the [boot clock](K2-restore-with-clock-set-back.md), and a node with a copied record awaits a block of the second slot after its start.

The simulator then found a relative: an old data directory beside a current keys directory whose `last_current` a power loss had taken. A node now also awaits a new block after a reboot.

Tests: `restore_on_a_slow_clock_reports_no_older_head`, `old_data_directory_after_a_power_loss_reports_no_older_head`. In the rerun the node stayed silent. Cost: up to two slots before the first report after a restore or a reboot.
