# Slower compactions delayed large commits and caused refusals for lack of space

## Found by

Two independent model testers (catalog; speed changes), before any release had the bug.

## Symptom

Repeated commits of 50,000 rows took 1.4 to 1.6 s instead of 0.6. On a volume of 2,200 MB, 4% of the commits failed with 53100 while a table of 300 MB was overwritten at 30 MB/s.

## Cause

[The new pacing](../decisions/engine-stalls.md) lowered the minimum rate of compactions to 32 MiB/s, and assumed that nothing waits for them. A large commit waits until level 0 has
fewer than 12 files, and a compaction frees its input only at its end.

## Fix

`Engine::ExpediteCompactions` raises the minimum to 160 MiB/s for 3 s. A waiting large commit and a node with little free space call it, and each ingestion has the same effect.
The large commits take 0.4 to 0.75 s again.

## Failed attempts

None.

## Cost

Compactions disturb small commits more during those seconds.

## Tests

`access/paced_compactions_delay_large_commits.py` and `resources/paced_compaction_causes_space_refusals.py` in `tests/bugs`.
