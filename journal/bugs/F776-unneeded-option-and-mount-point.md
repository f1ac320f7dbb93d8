# F776: An unneeded option stopped a start, and a file that is a mount point could not be saved

An independent model-run test found it on release 0.6.0. These are what remained of F418 and F420.

**Cause.** The parser of `--checkpoint-url` loaded the CA certificates, although only a new node uses that URL. And no rename replaces a mount point, such as a state file that is bound into a container.

**Fix.** Missing certificates fail only a request to that URL. After `EBUSY`, a save reserves the space and overwrites the file.

**Cost.** A crash can tear such a file. Its reader then refuses it.

**Tests.** `checkpoint_url_needs_certificates_only_at_a_start_that_uses_it`, and `mount_point_is_overwritten_and_any_other_failed_rename_keeps_the_file`, which supplies the error, since a mount needs privileges.
