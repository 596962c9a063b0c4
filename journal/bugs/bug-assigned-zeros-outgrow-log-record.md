# Assigned zeros and their sums outgrew the log record of a commit

## Found by

An independent model tester (locks).

## Symptom

Each `COMMIT PREPARED` lost its connection after other updates had assigned zeros to 230 NULL columns of its 16,000 rows, and had incremented them.

## Cause

An assigned zero counted as 3 bytes, and its sum of 28 bytes was not counted. This was the third uncounted growth, after [assignments](bug-reserved-rows-outgrow-log-record.md) and
[large scales](bug-large-scale-enlarges-reserved-rows.md): each limit measured current sizes, and assumed a factor for the sums.

## Fix

Every limit now uses [one upper bound](../decisions/reserved-row-size-bound.md), in which a number has the size of its largest sum.

## Failed attempts

See the decision.

## Cost

A row with holders accepts assignments to at most 109 `numeric` columns.
The first reservation of a published row, or of one with under 3.5 bytes for each column, skips over its columns once more.

## Tests

`transactions/assigned_zeros_outgrow_log_record`, `ReservedRowSizeTest`, `ColumnSizeBoundTest`, `PublishedRowsCountWithTheirSizeBound`.
