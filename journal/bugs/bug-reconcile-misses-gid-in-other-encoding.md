# `fleet reconcile` reported a rollback that had no effect

- **Found by:** an independent model tester (operator).
- **Symptom:** With a default `client_encoding` of LATIN1, the command printed `rolled back` for a non-ASCII gid and exited with 0, but the payment stayed prepared. With a default `role`, it failed with 42501.
- **Cause:** Its session took the database's defaults. The server converted the gid to another one, and the rollback of an unknown gid succeeds.
- **Fix:** The session sets the encoding and the role first. `migrate` and subscriptions already set the encoding.
- **Cost:** One round trip for each group with a decision.
- **Test:** `fleet/reconcile_misses_gid_with_default_client_encoding`.
