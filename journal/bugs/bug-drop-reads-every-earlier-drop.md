# Each drop of a keyspace read the rows of all earlier drops

## Found by
Two independent testers (storage, schema).

## Symptom
After 300,000 dropped keyspaces, each further drop delayed all commits by about 65 ms (`storage/drop_cost_grows_with_every_drop`,
`schema/dropped_keyspace_history_stalls_commits`).

## Cause
`RocksDbEngine::ReloadMetadata` scanned one row for every keyspace ever dropped, in each write that dropped one.

## Fix
`AddDroppedKeyspaces` merges the keyspaces of the write into the list in memory. The scan remains for the opening and for the commit
of a recovered branch, whose mutations are unknown.

## Failed attempts
None.

## Cost
No format changes. A drop still copies the list, which has 4 bytes for each dropped keyspace; not measured.

## Tests
`EngineResourceTest.DropReadsNoRowOfAnEarlierDrop` and the two reproductions.
