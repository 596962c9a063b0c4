# A repetition of `--append-log` is refused

## Found by

An independent model tester.

## Symptom

After one of its last syncs has failed, a repetition of `force-new-group --append-log` reports that the source is no member.

## Cause

The log already ends with the membership of the new group.

## Fix

A former member's log is accepted if only memberships of the new group follow the old group's last entry, and the source ends at or before that entry.

## Failed attempts

Accepting every former member was rejected: a newer log that only the repetition names would be ignored, because the new membership has a higher epoch.

## Cost

None.

## Tests

`replication/append_log_refuses_repetition`.
