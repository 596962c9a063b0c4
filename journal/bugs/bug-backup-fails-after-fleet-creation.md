# `backup` fails directly after the creation of a fleet

- **Found by:** not recorded; it was a known issue without a test.
- **Symptom:** After `fleet start --create`, `backup` fails with "the node is recovering or shutting down" or "the node has no handler for method". It succeeds once the group serves.
- **Cause:** `fleet start` returns before the group serves, because the other machines can start later, and `backup` does not wait for its node.
- **Not fixed:** No attempt was made, for lack of time.
- **Test:** Open, and expected to fail: `fleet/backup_fails_directly_after_creation`.
