# `status` counts a voter that it lists as down

- **Found by:** an independent model tester (operator).
- **Symptom:** For one election timeout after a voter's exit, `status` promised another failure. A script that waited for that sentence between two erasures lost its majority. Release 0.4.0 has the bug.
- **Cause:** The primary counted a voter until one election timeout after its last response, although its connection had been refused.
- **Fix:** The tolerance omits a voter from a failed connection to its next response. No rule of commits or elections uses that flag.
- **Cost:** None. A machine that fails silently still counts for one election timeout.
- **Test:** `replication/status_counts_voter_that_it_lists_as_down`.
