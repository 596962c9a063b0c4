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

The failing command no longer changes the file of a stopped node; `fleet start` does. After a timeout, the node can have applied settings that its file lacks,
until the command is repeated.

## Tests

The reproduction.
