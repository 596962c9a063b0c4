# "Lost majority" chose the survivor with the shorter log

## Found by

Independent model testers (upgrade, recovery).

## Symptom

The runbook lost acknowledged commits that one of two survivors held: `upgrade/lost_majority_drops_commits_of_seeding_survivor`,
`recovery/lost_majority_rejects_survivor_with_complete_log`.

## Cause

`force-new-group` printed no position for a survivor that it refused, and advised another survivor whenever one was seeding, had a damaged engine or
`raft_state`, or had ever lost entries. None of these makes the other log more recent.

## Fix

The command prints the position first, from the end marker if the log does not open. It needs no intact `raft_state`, and does not advise a shorter log. For a seeding survivor it says to finish the seed.
`--append-log` continues one survivor's log with that of another, which has no usable engine, or damage in entries that the first one holds.

An independent tester of this fix (repaircheck) found that it refused a source that had joined after the end of the shorter log (`consensus/append_log_refuses_newer_member`).
The membership entries of the appended part now count too. If damage hides the start of an epoch, the shorter log supplies those entries, and the chain checksum of the next batch verifies them.

A second tester found that whole batches were skipped, with their intact later entries (`consensus/append_log_refuses_partly_shared_batch`). The shorter log now supplies
single entries of a batch. The chain checksum in its header verifies them, or that of the next batch if the header is damaged too.

Only the manifest holds the salts of closed segments (`consensus/append_log_refuses_damaged_manifest`). They are now read without a salt: such a segment is never empty,
so its first batch is not the old content of a recycled file, and the chain checksum links the later ones. Each ends where the next begins, which excludes truncated entries.

Not covered: entries that neither log holds intact, and further damage to the end marker or the needed closed segments of a log without a manifest.
Without a manifest, the list of files is trusted. A segment file that has vanished too goes unnoticed if it precedes the last epoch, and truncated entries of its predecessor cover its whole range.

## Failed attempts

None.

## Cost

One option.

## Tests

`tests/operations/test_survivors.py`, the reproductions, `consensus/append_log_refuses_damage_in_shared_prefix`, and `LogTest.SkipsADamagedEpochStartOnlyIfTheReferenceLogHoldsThatEntry`,
`CompletesADamagedBatchOnlyWithItsOriginalEntries` and `ReconstructedManifestOmitsTruncatedEntries`.
