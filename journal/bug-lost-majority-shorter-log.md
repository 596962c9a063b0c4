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

Not covered: entries that neither log holds intact, and the closed segments of a log with a damaged manifest (`consensus/append_log_refuses_damaged_manifest`, open).
The end marker has the salt of only the last segment. Without a salt, the former content of a recycled file would pass for entries. The operator sees both positions then.

## Failed attempts

None.

## Cost

One option.

## Tests

`tests/operations/test_survivors.py`, the reproductions, `consensus/append_log_refuses_damage_in_shared_prefix`, and `LogTest.SkipsADamagedEpochStartOnlyIfTheReferenceLogHoldsThatEntry`.
