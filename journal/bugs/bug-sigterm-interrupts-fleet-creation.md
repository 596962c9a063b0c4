# SIGTERM left an incomplete node directory

## Found by

An independent model tester (runtime).

## Symptom

After SIGTERM during `fleet start --create`, every repetition failed.

## Cause

The configuration is written last, and a directory with other files is refused, because it can be a damaged node.

## Fix

SIGTERM, SIGINT and SIGHUP are deferred until the directories and repositories exist. SIGKILL and a power loss are not covered.

## Failed attempts

None.

## Cost

With `--create`, no node starts until every local directory exists, so one volume that hangs delays all groups, and the signals.

## Tests

`storage/sigterm_interrupts_fleet_creation`.
