# An interrupted backup spoiled the next one

## Found by

An independent model tester (restores).

## Symptom

`backup --full` shared files with an older backup (`restores/full_backup_keeps_links_of_interrupted_backup`). After root's backup was interrupted, the owner's failed
(`restores/interrupted_root_backup_blocks_later_backups`).

## Cause

`backups/incomplete` kept its hard links, and changed its owner only when the command ended.

## Fix

The next backup removes the links. Root's backup runs with the owner's effective ids, if the owner can reach the repository.

## Failed attempts

None.

## Cost

None.

## Tests

The reproductions, and `test_full_backup_keeps_no_link_of_an_interrupted_one`.
