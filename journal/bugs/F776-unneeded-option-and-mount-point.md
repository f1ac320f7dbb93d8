# F776: an unneeded option stops a start, and a file that is a mount point cannot be saved (open)

An independent model-run test found it on release 0.6.0. These are what remains of F418 and F420.

**Likely cause.** A start checks options that it does not use, and a save replaces its file by a rename.

No fix has been tried. `unneeded_checkpoint_url_stops_a_start_without_certificates` shows the first part. The second has no test, since a mount needs privileges.
