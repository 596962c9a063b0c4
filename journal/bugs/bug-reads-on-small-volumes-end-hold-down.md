# Reads on very small volumes ended the hold-down

- **Found by:** an independent model tester (load and large transactions).
- **Symptom:** 16 readers on equal volumes of 100 IOPS changed the primary 10 times in 20 s.
- **Cause:** A disk counted as idle below 1 MiB/s, and a slow idle disk is exempt from [the hold-down](../decisions/load-or-fault.md). Random reads saturate such a volume with fewer bytes.
- **Fix:** A disk is not idle if any sample of the last 2 s had several reads running. One run then had three handovers; the third was for a delay of 2 s, over four times the earlier one.
- **Still open:** the script failed in the long tests, and in three of four further runs on a busy machine, each time with four handovers. The first two were for 450 to 950 ms, and the later ones for 1,978 to 2,010 ms, which ends the hold-down. We have not traced what delays the log for 2 s.
- **Rejected:** Protecting the log on such volumes, which hides a really slow one.
- **Cost:** A third slow primary with concurrent cold reads is subject to the hold-down, as in 0.4.0.
- **Tests:** `resources/reads_on_small_volumes_depose_each_primary`, `LoadMonitorTest.DiskWithQueuedReadsIsNotIdle`.
