# A test's random ports overlapped the fixed ports of its other group

- **Found by:** the full test run, in which `subscriptions_at_task_limit_abort_every_primary` once got "password authentication failed" on port 20000 for 60 s.
- **Cause (by reading):** The script starts one group on a random block of ports, and another on the fixed ports from 20000. One of the 398 blocks began at 20000, so the client reached the wrong group.
- **Fix:** The random blocks begin above those fixed ports. The product is unchanged.
