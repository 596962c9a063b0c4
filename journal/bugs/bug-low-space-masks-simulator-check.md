# Low disk space masked a check of the simulator

- **Found by:** `simulator_planted_bugs`, in which 20,000 seeds did not detect `tolerance_ignores_log_start`.
- **Cause:** The scenario forces a purge with low disk space, and then requires a lower failure tolerance. Since `status` no longer counts a voter with low disk space, that check could not fail.
- **Fix:** The scenario returns the space before it reads the status. Seed 4 now detects the planted bug. The product is unchanged.
