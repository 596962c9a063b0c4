# A primary whose table reads hang keeps its role

## Found by

Independent model testers (history, consensus, storage, runtime).

## Symptom

Nothing commits although three voters are healthy, and `/primary` returns 200: `history/hung_reads_keep_primary_role`,
`consensus/hung_primary_with_cold_rows_keeps_role`, `storage/throttled_primary_never_steps_down`,
`runtime/replica_with_hung_reads_becomes_idle_primary`.

## Cause

A node timed only its commit pipeline. A statement that hangs in a read, a writer that a hung compaction throttles, and a new
primary that hangs while it restores prepared transactions all leave the pipeline idle.

## Fix

Every table read that can wait for the disk, of any thread or fiber, is counted in one `HangDetector`. `ServiceMonitor` polls it
each second, and makes the node unfit once a read has lasted for `disk_timeout_ms`. It counts polls, so a pause of the process is
no hang. An engine that stays overloaded for six disk timeouts is unfit too, which covers hung flushes and very slow compactions.

An unfit primary hands over only if a voter is better. A node stays [recovering](bug-past-stall-prevents-handover.md) for five disk timeouts after either condition, so an
overload that the replicas share moves nothing. After 10 s, a blocked primary also accepts a marginal voter: otherwise disks that
are nearly full would disable the handover. A blocked replica fails `/replica` and `/health`.

## Failed attempts

None. A timeout for `StartPrimary` was rejected: if restoring many prepared transactions exceeded it on every node, none would
ever serve.

## Cost

Two atomic operations for each read that waits for the disk; not measured. One read of over `disk_timeout_ms` now causes a
switchover. Reads that are slow but end within that time cause none.

## Tests

`test_primary_with_hung_table_read_hands_over_and_closes_the_connection`, `HangDetectorTest`,
`HandoverTest.LastingEngineOverloadCausesHandoverUnlessReplicasShareIt`,
`HandoverTest.BlockedPrimaryHandsOverToMarginalReplicaIfNoneIsFit`, and the four reproductions.
