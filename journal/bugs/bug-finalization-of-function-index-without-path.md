# The finalization from 0.3.0 cannot bind some function indexes (open)

An independent model tester (indexes) found the first two cases, and a model's reading of [the bindings](../decisions/index-bindings.md#earlier-releases) the third. Groups that release 0.4.0 has finalized have none of them. Each was analyzed, and nothing was built.

| Reproduction in `ddl/` | Why it stays |
|---|---|
| `finalization_disables_index_with_writer_time_zone` | Release 0.3.0 stored no writer's setting. Entries from another time zone equal those from a callee that was replaced, and accepting the latter admits duplicates. A search of all time zones would need a stored setting in the binding, and covers no other setting |
| `finalization_refuses_writer_of_other_path` | Before the verification ends, either path can be the right one. A write with the wrong one corrupts the index, and a waiting writer can be the one that the verification awaits. A retry afterwards succeeds |
| `finalization_waits_for_prepare_of_unknown_path` | The index already has keys from two functions. Marking it stale would refuse all writes until a `REINDEX`, which waits for the same prepare. The present state refuses only the finalization |
