# Idle cursors slowed every spill

- **Found by:** an independent model tester (load and large transactions).
- **Symptom:** Beside 180 held cursors with small spill files, a spilling report took 2.7 to 4.8 times as long at 3,000 IOPS.
- **Cause:** Above [16 MiB of partial steps](bug-small-spill-files-accumulate-dirty-pages.md), each append wrote its own. Idle files never append, so the total never fell.
- **Fix:** The append writes the longest partial steps of other files until the total is within the limit. The report took 1.7 s, against 1.5 s without the cursors.
- **Rejected:** One partial write for each file and step would leave the later blocks of many small files dirty without a bound.
- **Cost:** Each such write searches the open spill files. The blocks of such an end are freed at once with the file.
- **Tests:** `resources/idle_cursors_slow_every_spill`, `SpillFileLimitsTest.ManySmallFilesLeaveFewDirtyPages`.
