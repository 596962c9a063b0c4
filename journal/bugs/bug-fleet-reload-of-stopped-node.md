# `fleet reload` discarded the valid settings of a stopped node

## Found by

An independent model tester of the fixes for commands, repair and elections.

## Symptom

`upgrade/fleet_reload_discards_settings_of_stopped_node`: systemd restarts the node with its old settings. No release had this bug.

## Cause

The command restored the file after any error, also after a connection failure.

## Fix

If the node does not answer, the command validates the file itself, and restores it only if that fails. The error says which happened.

## Failed attempts

None.

## Cost

A changed `tls_` setting still restores the file, because the command cannot tell whether the server's user can read the key.

## Tests

The reproduction, extended with two invalid values that must not stay in the file.
