# F21: the documented downgrade ends finality

An independent test of the operator's tools followed the changelog of 0.4.0: it removed `signing_record.*` and started 0.3.0. The network never finalized again.

Without a record, 0.3.0 votes only with a source after its start epoch, and no epoch is justified if no node votes. `cassowary keys downgrade` now rewrites the record in version 1, with the finality floor and the
highest bounds of any key. It refuses a copied or incomplete record. It overwrites the newest durable copy last, so a crash leaves a whole record of either version. A downgrade to 0.4.0 needs no step, since that release ignores the stamp.

Test: `a_downgrade_keeps_the_floor_and_the_bounds_whichever_write_fails`. In the rerun, four nodes went from 0.3.0 to this code, to 0.3.0, to 0.4.0, and twice between 0.4.0 and this code: node by node, and all at once.
They finalized after each step, no node's finality decreased, and no validator was slashed.
