# A change stream ended if its node failed during the open transactions

- **Found by:** an independent model tester (replication).
- **Symptom:** `log dump --follow --from-now` exited if its node restarted while it printed the chunks that precede the stream.
- **Cause:** It printed each chunk as it read it from one node's snapshot, so no other node could continue.
- **Fix:** It writes those lines to a temporary file first, and starts again on another node after a failure. If that file cannot be written, it prints directly, as before. The first line appears only after all are read.
- **Test:** `tests/bugs/change_stream/follower_exits_if_node_fails_during_early_chunks.py`.
