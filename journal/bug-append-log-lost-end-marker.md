# `--append-log` did not report a possible loss in its source

## Found by

An independent model tester (commands and repair).

## Symptom

`consensus/append_log_ignores_lost_end_marker`: the source lacks its end marker and has a damaged last batch. The command omitted an acknowledged commit without a message.

## Cause

A read-only `Log::Open` ignores a lost marker. `force-new-group` checked the marker of its own log only.

## Fix

It also reports the possible loss for the source, with or without `--confirm`. This fixes only the missing report: the commit's only copy is damaged,
and stays lost. Without the marker, a power cut during an unacknowledged write can leave the same bytes.

## Failed attempts

None. A refusal was rejected: it would also lose the source's intact entries.

## Cost

None.

## Tests

The reproduction.
