# A repetition of `--append-log` is refused

## Found by

An independent model tester.

## Symptom

After one of its last syncs has failed, a repetition of `force-new-group --append-log` reports that the source is no member.

## Cause

The log already ends with the membership of the new group.

## Fix

None: the bug is open.

## Failed attempts

None was made.

## Cost

None.

## Tests

`consensus/append_log_refuses_repetition`, marked `open`.
