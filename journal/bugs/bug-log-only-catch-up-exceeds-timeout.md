# A catch-up from a log-only voter pauses commits without a limit

## Found by

An independent model tester (replication and backups).

## Symptom

With a slow voter that was paused every 30 s, commits stopped for 75 of 120 s beside four healthy voters. No release had this bug.

## Cause

One election timeout of silence restarted both timeouts of the catch-up.

## Fix

Silence suspends the total timeout instead.

## Cost

Such a voter is seeded earlier. Until then, the catch-up still pauses commits and ends sessions for up to 60 election timeouts, also with only one full voter of three down.

## Tests

`replication/log_only_catch_up_pauses_commits_beyond_total_timeout`.
