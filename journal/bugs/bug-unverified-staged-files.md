# A large commit acknowledged files that it had not verified

## Found by

A model that listed the limits which the journal admits.

## Symptom

`storage/large_commit_ingests_unverified_files`: one changed byte in a prepared transaction's staged files, after their first 32 MiB. `COMMIT PREPARED` succeeded, and
the only node then answered XX001 for the rows.

## Cause

The ingestion verified at most 32 MiB, because all commits wait for it, and read them from the page cache. The commit then deleted the chunk rows, the only other copy.

## Fix

`LargeWriteStager::EnsureStaged` passes only files that direct reads have verified entirely, in a pass that ended at most 10 s earlier. Otherwise it verifies them,
and builds damaged ones again. Two earlier passes usually spare the applier that wait: each node's after its build, and the primary's when it admits the commit.
Damage after the last pass is ordinary damage of a table file.

## Failed attempts

None.

## Cost

Each node reads the staged files once more, and the primary twice. A replica pauses its apply to read those of an external prepare that is older than 10 s. Not measured.

## Tests

That reproduction.
