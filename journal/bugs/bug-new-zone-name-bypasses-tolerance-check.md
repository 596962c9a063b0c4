# A new zone name bypasses the check of the tolerance

- **Found by:** an independent model tester (zones).
- **Symptom:** `member set-zones` changed a, a, b, c into a, a, x, x, which survives no zone.
- **Cause:** A critical zone was refused only if its name had been tolerated.
- **Fix:** A critical zone with a new name is also refused if fewer zones are tolerated afterwards. Renaming one stays possible.
- **Cost:** None.
- **Test:** `replication/new_zone_name_bypasses_tolerance_check` and `FailureToleranceTest`.
