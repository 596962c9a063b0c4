# Reading of the fast paths of release 0.4.0

An independent model tester (review) read these changes in about ten minutes, and listed each shortcut with its precondition.
The one find is [a row that a locking scan skipped](bug-converted-reservation-is-skipped.md).

| Shortcut or retained state | Precondition | Why it holds |
|---|---|---|
| A read under a backlog waits for an entry instead of a probe | The entry's publication alone confirms nothing | It only repeats the test of `IsRoundConfirmed`; a probe follows if that fails |
| | The wait ends | The index is already sequenced, and at most one above that at the request. A step-down fails the wait |
| `prefers_entry_confirmation_` stays set while a pipeline has buffered input | A stale value costs only time | A sequenced entry waits for no lock |
| A connection moves to a responder thread | No task or event remains on the old loop | `is_io_scheduled_` is tested under the mutex, and `Unwatch` clears the fetched events |
| | Its arrival precedes a shutdown or a key rotation | All are tasks of the new loop, in order |
| A responder omits the authorization | The peer is a node | A reader's connection never moves |
| The probe handler runs on several threads | Its state is shared safely, and it ends before the pipeline | Mutexes and atomics; its removal takes `loop_call_mutex_` |
| The memtable search loads slots beyond the count | They lie inside the node | The highest index is 30, and the result is masked |
| A lookup ends at a different prefix | Its caller needs one user key | No prefix extractor is configured. The end of a leaf still enters the next one |
| A varint is written as a word | Eight bytes are free | A value reserves 16, and needs at most 14 |
| A varint is read as a word | Eight bytes remain, and one ends it | Both are tested; otherwise the loop runs |
| A keyword is rejected by its first byte | Each keyword starts with a lower-case letter | True of all callers |
| DDL converts reservations | No execution is open on the table | **It did not hold** |
| `INSERT` computes rows ahead | No write changes a later row or precedes its error | Triggers, volatile functions, routines and partitions disable it; an error follows the earlier rows |
| Keys of checks are prefetched | A wrong key costs only time | The results are discarded, and the second reader of the events has its own buffer |
| Some rows stay out of the row cache | No answer needs a cached row | Only the hints for eviction and one optional insertion changed |
| A group stays open for up to three delays, without a timer | Something evaluates it again | It waits only while an entry is in flight |
| An event loop pauses between polls | Tasks and sockets are not starved | A posted task ends the pause; only the benchmark's client pauses |

A read that waits for an entry also waits for a stalled log or a slow publication. [The decision](../decisions/read-confirmation.md) accepts that.

## Tests on a running group

Four nodes with eight event loops each served 180 reading and 20 writing connections. The median read took 8 to 10 ms, and each replica's responder thread was active.
Then each connection had one request in flight during a fault. No counter shows how many of those reads waited for an entry.

| Fault | Runs | Result |
|---|---|---|
| All replicas paused | 1 | No read was answered; all connections closed within 1.1 s |
| The primary paused, a new primary wrote, the old one resumed | 2 | No stale read; all connections closed within 25 ms |

Each group then stopped within 0.1 s.

## Not read or not tested

- The memtable, the row codec, the statement scan, the prefetches, the row cache, the group delay and the event batching were only read.
- No sanitizer ran. The code behind `IsRoundConfirmed`, the publication queue and RocksDB's callers of the memtable were not read.
- Not read: the overlapped end marker, log-only voters, subscriptions, online schema changes, access rules, key rotation, the proxy's batches, the preload of filters,
  the overlapped writes of seeds and backups, and the compaction of row locks.

## Second reading

Another independent model tester (review) read the following, and found no loss or wrong answer. Its one find is [a needless serialization failure](test-changes-0.4.0.md).

| Shortcut or retained state | Precondition | Why it holds |
|---|---|---|
| The end marker's sync overlaps the next batch | An acknowledgement covers only what the marker does | The write id is taken before the marker is copied |
| | No marker is written while a segment is replaced, or after an error | Both hold `end_marker_file_mutex_`, and test the error after they have it |
| An expiry row deletes its outcome unread | No outcome is rewritten while it exists | A prepare and a decision read it under the gid's lock, which lasts until publication |
| Full scans of outcomes end | No unindexed outcome follows | A scan counts only from the step after the finalization. A later one would be kept, not lost |
| Erased keys have fingerprints | No bound is too low | A displaced write raises its bucket's bound |
| The prefetch of dependent keys suspends | The request holds no row state yet | It precedes the lock attempt |
| The subscription's prefetcher parses keys without a session | Those types use none, and its catalog is immutable | Only OID aliases use one; the catalog is a committed one; the results are discarded |
| A spill run reuses a block's buffer | No iterator holds it | `use_count` is tested, and a found write was already valid only until the next lookup |
| `sync_file_range` paces a download | Its error is not lost | It is returned, and `fdatasync` still ends each file |
| A proxy's channels extend a batch | The loop still polls | At most 56 extensions |
| Staged files are verified in smaller reads | Every byte is still read | Only the size of a step changes |
| A copy is retried after 42704 or 22023 | The round has written nothing | The snapshot precedes its first range |
| DDL refuses to convert a reservation | The guard knows every open execution | It has cursors, outer statements and partitions; tested below |
| `SetOptions` changes the backlog limit | A full disk does not fail it | `fail_if_options_file_error` is false in RocksDB 7.8 |
| At most 32 messages are in flight to a replica | A quorum never waits for that, and a loss frees them | The sequencer allows 8 entries; a probe's rejection restarts the stream |
| A recovering voter campaigns sooner | The lease is unaffected | `CanCampaign` still tests the suspension |

The overlapped checks run only after disk reads, which few tests have. A temporary build therefore suspended 78% of its point lookups as if they had read the disk, and preferred the confirmation by an entry for every read outside a transaction.

| Test against PostgreSQL 15 | Result |
|---|---|
| That build: 260 random multi-row `INSERT` statements with conflicts, late errors, foreign keys, a view and user-defined types | No difference |
| That build: the first 82 short differential tests | Passed; the machine was too busy for the others |
| The normal build: 23 kinds of execution around DDL after an escrow update, at two isolation levels | The same rows, or 55006 or 0A000 |

The end marker, the responder threads, the outcome expiry, the proxy, the staged files and the subscription's code were only read here.
