# F185: `history verify` failed on a volume's `lost+found`

An independent test of the operator's tools found it. The audit opened every entry of the directory as a file. A disk now lists no directory.

Test: `subdirectory_is_not_listed`. In the rerun, the command passed. Cost: none.
