# Sanitizers before release 0.5.0

No run found a defect of the product. Both builds used GCC 12 at 83506de2, on x86-64, on ten cores of a saturated machine. The data was on tmpfs, except where stated.
ThreadSanitizer had RocksDB 7.8.3 compiled with `-O1 -fsanitize=thread -DNDEBUG`, and **no suppressions**. AddressSanitizer had UBSan, leak detection and Debian's RocksDB, whose own accesses it does not check.

| Run | AddressSanitizer | ThreadSanitizer |
|---|---|---|
| The 1,482 unit tests of 13 executables | All passed | 1,481 passed |
| Load: transfers committed | 88,337 | 76,344 |
| Load: commits in the 2 s before each kill | 1,928, 1,465, 2,128 | 348, 266, 377 |
| Load: transfers whose outcome the client did not learn | 54 | 52 |
| Migration to a group, and to PostgreSQL 15: transfers | 8,224 and 8,067 | 3,600 and 3,708 |
| `test_lookups_on_disk.py`, on a disk | 10 passed | 10 passed |
| The quick tests of faults, isolation, backups, operations, the change stream and logical replication | Not run | 335 passed |
| Other short fault tests, for 8 minutes | Not run | 87 of 88 passed |
| Reproductions without flags that changed after 320b5043 | 142 of 145 passed | Not run |
| At 6c1ee09f: reproductions that changed after 83506de2 | 25 passed | The 14 without flags passed |
| At 6c1ee09f: migration to a group | Not run | 3,664 transfers |
| Reports | None | 4, of one kind |

**Load.** Four voters with an archive ran `mix` from 48 connections through the proxy, which used TLS, and another group subscribed. Each of three rounds had a transaction of 15 MB, a concurrent index build, and a SIGKILL and restart of the primary under load.
The rounds also had a key rotation, a backup and a switchover, and the subscriber was killed once. The ledger check passed, and the subscriber had equal rows.

**Migration.** Four voters ran transfers with prepares through `start`, a kill of their primary and `compare`. Then came a cutover, writes, another kill, a return and `finish`. The rows were equal after both cutovers.

Both scenarios raised `election_timeout_ms` to 3,000, `disk_timeout_ms` to 30,000 and `max_primary_delay_ms` to 2,000, and ended with a clean stop for the leak check.

## The reports

All four are between `load` and `store` of a `std::atomic<std::shared_ptr>`: two in a key rotation, and two in a reload of the configuration. In libstdc++ 12, `load` reads the pointer under a lock bit, and clears that bit with relaxed order.
So it is more than the missing annotation that [we assumed](long-tests-0.4.0.md#sanitizers): by the language's rules it is a race inside the library. On x86-64 the unlock is `lock sub`, a full barrier, and the disassembly of one call site has the read before it.
The suppression stays. A processor with weaker ordering could pair the new pointer with the old reference count; none was tested.

No report matched a suppression for RocksDB, which confirms that those hide only false ones in these runs.

## Failures without a report

| Test | Cause |
|---|---|
| `FiltersFitIntoALoweredMemoryBudget`, ThreadSanitizer | Its compactions of 2 million rows exceeded the wait of 60 s |
| `test_crash_with_a_large_write_ahead_file`, ThreadSanitizer | The file did not reach 72 MiB, which needs 3.5 MB/s |
| `import_loop_keeps_plan_of_empty_table`, `json_members_exceed_memory_bound` | Their limits of time and memory |
| `later_backup_is_ignored_after_clock_step` | AddressSanitizer refuses to start behind another preloaded library |
| `LookupsBeyondThePinningLimitReadOnlyPartitionedFilters` | It fails on tmpfs without a sanitizer too. It and eight tests that skip tmpfs passed on a disk, and count as passed above |
| `overlap_check_compares_filters` | It needed 162 s, and the first run allowed 150. Counted as passed |
| `view_ignores_column_privileges` | `MonitoredServer` limited the data segment unless the executable's path contained `asan`, so the sanitizer could not map memory. It now detects the runtime. Counted as passed |

Commits after 6c1ee09f, the simulators and the fuzzers did not run under a sanitizer.
