# A slot stayed valid after a return to volume snapshots

**Found by** an independent model tester (leads).

**Symptom.** `pg_recvlogical` requests no position, so it continued and kept an abandoned payment.

**Cause.** The slot's row returns with the volumes.

**Fix.** A primary starts no stream and creates no slot until its archive has an entry of its own epoch, for at most 10 s. If the archive has another history instead, it invalidates all slots, once in a process. An unreadable archive delays nothing, and is compared later. Without an archive no trace of the later state exists, so no check is possible.

**Cost.** With an archive, the first stream after a start or promotion waits for one archiving interval. While the archive stays diverged, each new primary invalidates the slots again.

**Tests.** `publishing/known_consumer_without_position_keeps_abandoned_rows`.
