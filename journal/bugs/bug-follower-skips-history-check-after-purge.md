# A follower continued in another history after a purge

## Found by

A lead of an independent model tester (clients), from reading.

## Symptom

A follower is paused. Its group returns to a volume snapshot, commits up to the follower's last index, and purges exactly that entry. The follower then continues without an error.

## Cause

`CheckOwnEntry` accepted any checksum for a purged entry.

## Fix

A node remembers the checksum of the last entry that it has purged. If it has restarted since, it refuses a follower, which then tries the other nodes. Backups and archivers get the comparison, but not that refusal.
The request for it and `hold_entries` change the peer format, so the follower uses them only from group format 5. The first version used them at every format.

## Failed attempts

The first reproduction passed on release 0.4.0, because a SIGHUP had ended the stopped follower. It now runs in its own session, and the script checks its exit code and message.

## Cost

Each purge reads one entry. A follower whose last entry every node has purged before a restart must start from a copy.

## Tests

`change_stream/follower_continues_other_history_after_purge`, and `backup/follower_uses_format_5_calls_before_finalization`.
