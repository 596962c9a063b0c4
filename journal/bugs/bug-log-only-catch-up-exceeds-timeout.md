# A catch-up from a log-only voter pauses commits without a limit

## Found by

An independent model tester (replication and backups).

## Symptom

With a slow voter that was paused every 30 s, commits stopped for 75 of 120 s beside four healthy voters. No release had this bug.

## Cause

One election timeout of silence restarted both timeouts of the catch-up.

## Fix

Silence suspends the total timeout instead. The tester then found two more ways to an endless catch-up:

- A voter that ran for 0.5 s of every 4 s. The suspension also refunded the preceding epoch of the log-only primary. Each silence now counts with up to six election timeouts.
- A full voter with the earlier log that reached only the primary: 97 handovers in 75 s. That path had no limit. It now has the same timeouts, and each full voter gets one handover before a log-only one is chosen.
  That also ends the exchange of the role with a full voter whose disk is slow, but commits still paused for 56 of 75 s in that case.

## Cost

Such a voter is seeded earlier. Until then, the catch-up still pauses commits and ends sessions for up to 60 election timeouts, also with only one full voter of three down.

## Tests

`replication/log_only_catch_up_pauses_commits_beyond_total_timeout`, `intermittent_voter_avoids_catch_up_timeout`, `slow_full_voter_exchanges_role_with_seeded_primary` and `unelectable_full_voter_causes_endless_handovers`, and the planted bug `handover_to_full_voter_has_no_limit`.
