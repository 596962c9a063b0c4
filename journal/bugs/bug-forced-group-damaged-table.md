# A forced group started from a damaged table file

## Found by

An independent model tester (repaircheck).

## Symptom

The new group could not read acknowledged rows, and its credentials excluded the intact survivor: `consensus/forced_group_accepts_damaged_table_file`.

## Cause

`force-new-group` knew only the damage that the node had already reported.

## Fix

With `--confirm`, it verifies the engine's checksums before any change, and its error names `--append-log`. `--accept-damaged-engine` omits the check, for a last survivor.

## Failed attempts

None.

## Cost

The command reads the whole engine once; not measured.

## Tests

The reproduction.
