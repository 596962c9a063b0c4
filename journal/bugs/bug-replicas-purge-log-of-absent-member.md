# Replicas purged the log that an absent member needed

## Found by

An independent model tester (runtime).

## Symptom

After any change of primary, the member needed a seed: `runtime/replicas_purge_log_of_absent_member`.

## Cause

Only the primary knew the members' positions.

## Fix

Each append request has the optional field `retained_index`, which a replica obeys if `log_retention_seconds` is not set. Earlier releases ignore it; under their primaries, replicas purge as before.

## Failed attempts

None.

## Cost

While a member is absent, the log of every node can grow to `log_retention_size_mb`. A request has up to 12 more bytes; not measured.

## Tests

The reproduction, and `RebuildTest.ReplicasRetainTheLogOfAnAbsentMemberUntilItReturns`.
