# A busy primary kept its role on a stalling disk

- **Found by:** an independent model tester (load and large transactions).
- **Symptom:** Queries used the primary's core, and its disk stalled for 0.6 s of each 0.85 s. It did not hand over in 20 s. Before [the fix for a used-up CPU](bug-busy-primary-hands-over.md), it did after 2.3 s.
- **Cause:** With a saturated CPU, one fast log write discarded the evidence of all others, however long they were.
- **Fix:** `LoadMonitor` measures the longest lateness of its timer in 2 s. The time in disk writes of over four times that lateness is evidence that no fast write discards. The handover came after 2.4 s. In a trace, the lateness was 1 to 4 ms on a saturated core. Under a quota of 15% it was 50 to 250 ms, and the longest sample of a write was 192 ms.
- **Rejected:** The heartbeat's lateness: its interval equals the usual period of a quota, so it can be punctual in a process that is throttled for 95 of each 100 ms.
- **Cost:** Under a used-up quota, stalls of under four times the lateness count only if every write has one.
- **Tests:** `resources/busy_primary_keeps_role_on_stalling_disk`, `HandoverTest.SaturatedCpuDoesNotHideStallsThatExceedCpuWait`. The unit test and the simulator's scenario of a saturated CPU now state the wait that they inject; without it, they describe this fault.
