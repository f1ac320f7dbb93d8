# F77: a dangling `validator_keys.json` link gives a healthy node without validators

An independent test of the operator's tools restarted a node while the volume behind that link was not mounted. The node was `synced` with no validator and no warning, and its keys then waited two epochs.

The test for an absent file followed the link. A dangling link is now an error that names the file, before the record is touched. A file that is really absent still means no validators, and the start warns if the record lists some.

Test: `a_dangling_link_to_the_validator_keys_is_refused_and_costs_no_record`. In the rerun the node refused to start, and named the file.
