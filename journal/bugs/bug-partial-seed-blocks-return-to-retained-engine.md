# The files of an interrupted seed block the return to the retained engine

- **Found by:** an independent model tester (elections and seeds).
- **Symptom:** A volume held the retained engine and most of a seed, but not the missing entries too. After the loss of the donor, a majority never committed again.
- **Cause:** The extension of the retained log stops at `minimum_free_space_mb`, and nothing deleted the partial seed of a node without an engine.
- **Fix:** The node deletes the partial seed when the extension lacks space, and before it returns. `seed/` itself now always stays, because it distinguishes a discarded engine from a lost one.
- **Cost:** The outage is 10 election timeouts longer than with enough space. If the donor returns meanwhile, the seed starts from the beginning.
- **Still open:** The replay needs the missing entries in the engine too, and the return does not check for that space. With 70 MiB free and a gap of 32 MiB, the voter returned in each run whose log was read,
  but three of five runs did not commit; the two with a log had filled the volume during the replay. There was no time for an attempt.
- **Test:** `replication/return_to_retained_engine_deletes_partial_seed`, and the open `replication/partial_seed_blocks_return_to_retained_engine`.
- **A lead, checked by reading only:** `RestoreRetainedEngine` of `force-new-group` makes one pass over the `--append-log` directories. They are sorted by their last position, so a log that bridges a gap to an earlier one also
  replaces it. The exception is a damaged log, which is sorted last. Its entries stay in the retained copy, so a repetition of the refused command continues from them.
