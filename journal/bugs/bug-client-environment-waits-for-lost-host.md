# `client.env` waited for a lost first host

- **Found by:** an independent model tester (operator).
- **Symptom:** With `client.env` or a fleet's `<group>.env`, psql had not reached the new primary after 40 s if the first host was paused or dropped packets. The manual's pgJDBC URL needed up to 10.7 s.
- **Cause:** Neither had a connect timeout, and libpq has none by default.
- **Fix:** The files export `PGCONNECT_TIMEOUT=5`, and the URL has `connectTimeout` and `socketTimeout`. The manual's 2 s were not chosen for the files, because the timeout also covers the login, and libpq 15 rounds it down by up to a second.
- **Cost:** A login that takes longer fails. The test harness omits the variable, so that its tests keep their timeouts. Existing files stay as they are, until `fleet init` rewrites those of a fleet.
- **Test:** `cli/client_environment_hangs_on_lost_first_host`, `test_init_founds_group_of_several_voters`.
