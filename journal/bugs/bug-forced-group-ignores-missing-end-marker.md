# `force-new-group` omitted the damaged last batch of a survivor without an end marker

## Found by

An independent model tester (runbooks).

## Symptom

The last batch of a survivor of release 0.2.0 was damaged before the node had applied it. The command exited with 0, without that commit or a warning.

## Cause

It required an end marker only of the source of `--append-log`.

## Fix

It reports a survivor without a usable marker, and with `--confirm` fails before any change, unless `--accept-missing-end-marker` is given.
The refusal recovers no bytes.

## Failed attempts

None.

## Cost

Every survivor that last ran release 0.2.0 or earlier, or has lost its marker, needs the option, even if its log is intact.

## Tests

`consensus/forced_group_omits_damaged_last_batch`.
