# `--append-log` did not report a possible loss in its source

## Found by

An independent model tester (commands and repair).

## Symptom

`consensus/append_log_ignores_lost_end_marker`: the source lacks its end marker and has a damaged last batch. The command omitted an acknowledged commit without a message.

## Cause

A read-only `Log::Open` ignores a lost marker. `force-new-group` checked the marker of its own log only.

## Fix

With `--confirm`, the command fails before any change if the source has no usable end marker, unless `--accept-missing-end-marker` is given.
Without a marker, an acknowledged batch that was damaged later and one that a power cut interrupted leave the same `log/`, so both are refused.
The refusal recovers no bytes.

## Failed attempts

The first fix only printed a warning, and none for a log of release 0.2.0. The second warned for that log too, and still exited with 0.
An independent model tester (review of the operator fixes) showed that nothing requires the harmless case to succeed without an option.

## Cost

Every source of release 0.2.0 or earlier needs the option, even if it is intact.

## Tests

The reproduction, `consensus/append_log_does_not_report_log_without_marker` and `consensus/append_log_omits_damaged_last_batch`.
