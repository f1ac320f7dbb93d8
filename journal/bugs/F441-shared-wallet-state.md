# F441: A killed transfer paid twice if two keys shared a state file

The state file's name replaced the key file's extension, so `key.1` and `key.2` had the same one, and a request was identified by its actions alone. After a transfer of `key.1` was killed, an equal transfer of `key.2` continued and then removed its record. The rerun with `key.1` paid again.

**Fix.** The name extends the key file's whole name, and a request's identifier covers the sender.

Two commands with different keys could still use one `--state-file` at the same time, and one overwrote the other's record. An independent model-run test, `shared_state_file_repeats_transfer`, showed it. A command now also locks `STATE_FILE.lock`, and the second one is refused. The file also names its network.

**Cost.** One more file.

**Tests.** `keys_do_not_share_a_state_file_or_a_request`, `state_file_serves_one_command_at_a_time`.
