# Two zone scenarios of the simulator rarely ran, and a third had a false alarm

## Found by

An independent model tester (operator tools), as the second reader of c45b982f. Seed 31976 showed the false alarm.

## Symptom

With the scenarios forced in 80 seeds, 6 instead of 35 seeds detected the planted bug `handover_waits_for_commit`, and 3 instead of 8 detected `handover_only_to_engine`.
`RequireLimitedPurge` failed in about one seed of 20,000 without a purge beyond the limit.

## Cause

The scenarios forced a purge with 0 free bytes. Since c45b982f, a log-only voter then accepts no entry, so the purge never reached its index, and the scenarios returned without a check. No counter showed that.

A voter that falls behind a purge point starts a new log. The purge check exempted that only if the process had never purged a segment, and then exempted everything.

## Fix

Those scenarios leave 32 MiB, which still forces the purge, and both have a coverage counter. One of the counters was 0 in 500 seeds even then, so that scenario now also has a step of its own; it completes 5 times.

The purge check samples each log every 20 ms, and accepts a new start only if it follows the former end without a purge. Seed 31976 passed with this change alone.

## Cost

The seeds draw other histories. No scenario asserts the space limit of a log-only voter; scripts in `tests/bugs` do.

## Tests

`simulator` with `--require-coverage`.
