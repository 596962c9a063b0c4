# A forced purge trusts two engines of one zone

## Found by

An independent model tester (leads). The extended model then found the second cause.

## Symptom

In the recommended layout, the full voters of zones b and c were down while the log exceeded its size limit. They returned and started seeds, zone a was lost, and no copy of the tables remained.

## Causes

1. The limit of a forced purge was the second highest engine index, whatever the zones of those two engines. The model only required that a purge leaves two *machines*.
2. With that corrected, `safe/four_full_voters` still lost data after 2.3 million states. A seeded node's log starts at its checkpoint. As the primary, it ordered a seed of the last engine outside its zone,
   although every other log continued that engine. A seed deletes the engine first. Release 0.4.0 does the same on real processes.

## Fix

1. The limit is also at most the highest engine index that survives each zone. The primary computes it, so no format changes, and a primary of 0.4.0 keeps the old rule.
2. Such a primary defers that seed, and hands over to a healthy full voter with an earlier log. It does so before its first commit, which can need the lagging voter.

[The decision](../decisions/copies-in-two-zones.md) has the alternatives. [Another entry](bug-seed-ignores-log-only-voters.md) has the case without such a full voter.

## Cost

While the full voters of two zones are down, the log grows until its volume is full, and commits then fail with 53100. The second rule costs one switchover. Speed was not measured: both rules
compare at most six members for each request, and only while a voter has no engine.

## Tests

`replication/purge_trusts_two_engines_of_one_zone` and `replication/seeded_primary_discards_last_engine_of_other_zone`. The model's variants and the simulator's planted bugs `forced_purge_ignores_zones` and `seed_discards_last_zone`.
