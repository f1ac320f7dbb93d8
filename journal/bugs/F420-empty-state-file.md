# F420: an empty state file stopped the light client

An empty `--state` or position file now counts as absent. The wallet's and the publisher's files do not: one that damage has emptied could make them pay or publish twice, so they get an error that names the cause. All accept a byte order mark.

Test: `empty_file_is_absent_only_where_it_is_optional_and_a_truncated_one_never`.
