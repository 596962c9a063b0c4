# The loss of the primary during the seed of the last other engine needs the operator

- **Found by:** the design of the retained engine. It was a known issue without a reproduction.
- **Symptom:** With three full voters, of which one was down, the primary failed while it seeded the third. Four voters were left, but nothing committed until `force-new-group --append-log`.
- **Cause:** No call read the entries between the retained engine and the node's new log.
- **Fix:** After 10 election timeouts without a donor, the node [fetches them and returns to that engine](../decisions/copies-in-two-zones.md#an-automatic-return-to-the-retained-engine).
- **Cost:** The outage lasts about 20 election timeouts, half of them for the failure of the download, plus the copy and the replay. It needs group format 5, and the space for a second copy of the new log.
  A crash between the retention of the engine and that of its log still needs the operator, if the donor is lost too.
- **Test:** `replication/primary_loss_during_seed_needs_operator`, the model `log_only_voters`, and the planted bug `retained_engine_is_not_restored`. The simulator cuts the power at any step.

Open, and expected to fail: `replication/unfinalized_primary_loss_during_seed_needs_operator` runs the reproduction before `upgrade finalize`.
