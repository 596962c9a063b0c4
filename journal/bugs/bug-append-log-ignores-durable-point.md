# `--append-log` omitted a commit that the source's durable point records

## Found by

An independent model tester (review of the operator fixes).

## Symptom

The end of a log of release 0.2.0 read as zeros. `force-new-group --append-log` exited with 0 without a commit that the source's engine held.

## Cause

The command read only `identity` and `log/` of the source.

## Fix

It fails before any change if the source's `durable_point` is readable and later than the end of both logs, even with `--accept-missing-end-marker`.
The runbook copies that file too.

## Failed attempts

None.

## Cost

To continue without those commits, the operator must pass a copy without `durable_point`.

## Tests

`consensus/append_log_ignores_durable_point_of_source`.
