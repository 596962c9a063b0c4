# A refused `fleet reload` prevented the next start

## Found by

An independent model tester (commands and repair).

## Symptom

`upgrade/refused_fleet_reload_prevents_restart`.

## Cause

The command wrote `tallydb.toml` before the node validated it, and left it after a refusal.

## Fix

It restores the previous file unless the node confirms the reload. A command that is killed between the two steps still leaves the new file.

## Failed attempts

None.

## Cost

It caused a [regression for stopped nodes](bug-fleet-reload-of-stopped-node.md).

## Tests

The reproduction.
