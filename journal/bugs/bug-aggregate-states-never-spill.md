# The states of grouped aggregates never spilled

## Found by

An independent model tester (executor).

## Symptom

`string_agg` with 4,000 interleaved groups of 100 KB took a node to 413 MB and failed with 53200. A grouped `stddev` failed with "cannot allocate 18446744073709551610 bytes" after a refund.

## Cause

A full hash table sent only new groups to the sorter. The growth of a state was an unsigned difference, although a state can shrink.

## Fix

When the states of a full table have grown by half, each moves into the sorter as one record. The sort is stable, so that record precedes the later rows of its group.
The growth is signed. The query now peaks at 73 MB.

Sorting all input of such aggregates was rejected, because it slows every small `string_agg`.

## Cost

One byte for each spilled row. After the move, all remaining rows are sorted.

## Tests

`resources/grouped_aggregate_states_never_spill`, `resources/grouped_stddev_fails_after_refund`, `resources/spilled_aggregate_states_keep_their_values`.
