# After a key rotation, `fleet start` refused a machine of a forced group

**Found by** an independent model tester (access and operations).

**Symptom.** It failed with "repository belongs to group X, not to group Y".

**Cause.** The rotated credentials lacked the line `Forced from group`.

**Fix.** `ApplyRotationStep` keeps that line.

**Test.** `tests/bugs/fleet/key_rotation_makes_fleet_start_refuse_machine.py`.
