# `force-new-group` on a cut-off member blocked the restores of the live group

## Found by

An independent model tester (backup fixes).

## Symptom

`restores/forced_former_member_blocks_restore_of_live_group`.

## Cause

The record of the fork in the shared archive applied forever.

## Fix

It is void if the newest backup is registered by the old group, ends after the archive's end at the fork, and does not list that member.

## Failed attempts

None.

## Cost

None.

## Tests

The reproduction.
