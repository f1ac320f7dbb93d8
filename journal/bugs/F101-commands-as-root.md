# F101: commands that root runs leave files that the node cannot open

An independent test ran `keys accept-copy` as root on a service's directory, and the service then exited at each start. It also found that `history verify` as root failed on root's own files in another user's directory.

The first command did not drop its privileges, and the second took the directory's owner, who need not own the files. Both, and `keys downgrade`, now continue as the owner of a file that the node creates, or of the directory if there is none.
Changing the owner afterwards would make the record count as a copy.

Test: `accept_copy_creates_files_for_the_owner_of_the_keys_directory`. In the reruns the node started, and `history verify` succeeded.
