# Black-box fault testing

## Problem

The promises had to be checked from outside, by code that does not share the server's assumptions. The suite was written from
the design and the manual, before the server ran. Its author later read the engine's cursor code to fix scan problems, but not
the commit, replication or transaction logic.

## Decisions

- **Stopping at a commit stage.** Fault points in the server would test a different binary. A hung request in the FUSE file
  system stops the real one at the same boundaries. One hung log write catches few transactions, because the primary prepares
  only about 8 groups ahead of its log. Hanging the engine's write first, and then the log's, put 2,995 and 3,000 of 3,000
  committers between the engine prepare and the log.
- **An in-memory file system.** A pass-through one needs an undo log on a real disk; in memory, a cut replays a subset of the
  unsynced changes onto the durable image. The cost is memory: the 500 MB tests need about 18 GB each.
- **The weakest POSIX model, not ext4's.** It found bug 4, which ext4's ordered journal would have hidden.
- **A proxy for partitions.** Network namespaces need privileges, and dropping one direction at the IP level stops TCP in both.
  The proxy holds one direction's bytes, which is a true one-way fault.
- **List appends.** Every read names its version, so dirty reads, stale reads and dependency cycles are all checked from one
  history with a topological sort.

## What it found

| # | Symptom | Found by | Cause |
|---|---|---|---|
| 1 | A deposed, isolated primary returned an old balance and an empty `pg_prepared_xacts` | `test_deposed_primary_gives_no_stale_answer` | A session that had run no statement yet continued as a replica session |
| 2 | Every scan of uncached data failed with 58030 | Every scenario | A RocksDB iterator keeps the error of a refused cache-only read |
| 3 | A node did not start after a power cut: "Write batch content corrupted" | 1 of 24 combined runs; 1 of 1,000 cuts; a one-hour run | After a lost sector, RocksDB's skip mode rejects the next intact record |
| 4 | A node did not start after a cut during recovery | 1 of 1,000 cuts | `CURRENT` was renamed before the new MANIFEST's name was durable |
| 5 | Scanning 500 MB took minutes on FUSE under load | The 500 MB cuts | Without `RWF_NOWAIT`, each block cost a new iterator and a thread change |
| 6 | `log dump` names a dropped table's rows differently depending on where it starts | The log comparison | It decodes with the catalog that it has seen. The comparison now omits that table |

Bugs 3 and 4 were rare, so `test_file_operation_power_cuts.py` aims cuts at flush, recovery and seeding. No run lost an acknowledged
commit.

## Wrong guesses and harness faults

- Bug 3 looked like two record fragments spliced across the hole. It was a stale checksum state.
- A random cut leaves only 500 to 1,500 of the 3,000 committers with an unknown outcome. The guess was that the others had not
  reconnected yet, and the test now waits for 3,000 sessions, but the number did not rise: the others are earlier in their
  transactions. Only the two-step hang above reaches 3,000.
- The tests assumed that ports below 32768 are never ephemeral; on some machines the range starts at 16384.
- The log check held every row of the large transactions in memory, and was killed at 11 GB. It now hashes them.
- The log check took over eight minutes after long runs. Parsing was blamed first; the cause was a `min` inside a comprehension.
- The file system kept the files of removed directories until the next cut, so a primary that was never cut reached 9.6 GB.
