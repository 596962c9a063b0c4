# A rotation reveals which roles exist

## Found by

A model that read the journal.

## Symptom

After a rotation and a restart, the SCRAM salt of an unknown role changed, and that of a real role did not.

## Cause

The salt was derived from the text of `group.pem`.

## Fix

A rotation keeps the hash of the first text in a line after the PEM blocks. HMAC hashes a long key anyway, so no salt changes at the upgrade.

## Cost

A holder of the old key still knows the secret. A rotation by an earlier release drops the line.

## Tests

`test_rotation_keeps_the_salt_of_an_unknown_role`.
