# K14: the documented downgrade deletes the slashing protection and the finality floor

It was reasoned from the changelog, whose steps removed `signing_record.*`. The steps now convert the record; [F21](F21-downgrade-halts-finality.md) has the fix, the test and the rerun.
