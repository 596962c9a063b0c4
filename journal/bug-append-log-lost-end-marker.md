# `--append-log` did not report a possible loss in its source

## Found by

An independent model tester (commands and repair).

## Symptom

`consensus/append_log_ignores_lost_end_marker`: the source lacks its end marker and has a damaged last batch. The command omitted an acknowledged commit without a message.

## Cause

A read-only `Log::Open` ignores a lost marker. `force-new-group` checked the marker of its own log only.

## Fix

It also reports the possible loss for the source, with or without `--confirm`. This fixes only the missing report: the commit's only copy is damaged,
and stays lost. The first fix did not report a log of release 0.2.0, which never had a marker.

No command can prevent that loss, or refuse only when it occurs:

| Run | The source's last batch |
|---|---|
| 1 | Is synced and acknowledged. The other voter that holds it is destroyed, and one of its sectors later reads as zeros |
| 2 | Is being written at a power cut, and that sector does not reach the disk. Nobody has acknowledged it |

Without a marker, both leave the same `log/`. Run 2 must succeed, and in run 1 no copy of the lost bytes exists.

## Failed attempts

None. A refusal was rejected: it would also lose the source's intact entries.

## Cost

None.

## Tests

The reproduction and `consensus/append_log_does_not_report_log_without_marker`. `consensus/append_log_omits_damaged_last_batch` shows the loss, and is open.
