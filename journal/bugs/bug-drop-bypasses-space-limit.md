# A drop exempted its transaction from the space limit

## Found by

An independent model tester (disks and memory).

## Symptom

Transactions that inserted rows, and also truncated a table or had a temporary one with `ON COMMIT DROP`, filled the volume until the node stopped.

## Cause

The sequencer accepted every record with a `kDropKeyspace`, whatever else it put.

## Fix

While space is low, such a record can put 64 KiB of users' rows, plus 4 KiB per dropped keyspace, so audit triggers still work. Small records add up too,
so all of them share a 32nd of `minimum_free_space_mb`. That allowance starts again when space is sufficient, and on another primary.

## Failed attempts

None.

## Cost

Once other transactions have used the allowance, a drop whose trigger writes rows fails with 53100 until the trigger is disabled.
A rewrite of a larger table, or a `TRUNCATE` with a reload, is refused while space is low.

## Tests

`PipelineTest.LimitsTheRowsThatDropsPutWhileSpaceIsLow`, `storage/truncate_exempts_insertions_from_space_limit`.
