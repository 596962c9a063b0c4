# A node without peers never cleared a transient checksum error

## Found by

An independent model tester (storage).

## Symptom

It refused backups until a restart: `storage/checksum_error_never_cleared_without_peers`.

## Cause

The engine kept its first read error for ever, and both ways to clear a report required that it had none.

## Fix

`Engine::ClearReadDamage` resets it once the reported files are verified, and at the start of a scrub that can clear the report. An error of a flush or compaction stays.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction, and `test_only_node_takes_backups_again_after_a_transient_checksum_error`.
