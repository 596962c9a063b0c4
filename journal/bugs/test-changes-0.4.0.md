# Fault tests and promises, compared with release 0.3.0

An independent model tester (review) read the diff against 37e24a99 of each file that lost lines in the guarantees, the audit, the fault and isolation tests, the models and
both simulators. It compared limits, timing, workload, seeds, assertions and promises. Files that share a row have the same verdict.

| File | Change | Verdict |
|---|---|---|
| `docs/guarantees.md` | P1 covers an old disk among three or five voters. P4 names a replica's return to a memory snapshot | P1 is stronger. P4 is narrower in its text only: an isolated replica cannot detect that return, in 0.3.0 either. **P6 omitted two new limits**, and now has them: a replacement votes once its log has caught up, and an odd group can need `member confirm` |
| `audit/clients.py`, `workload.py` | One more client, with a prepared debit | Stricter. It has the last id, so the others keep their seeds |
| `audit/run_audit.py`; `faults/client_thread.py`, `list_append_workload.py`, `prepare_workload.py`, `scenario.py` | `full_nodes` instead of `nodes` | Equal: the lists differ only with log-only voters |
| `faults/fault_group.py` | Other ports for the peer proxy | Equal. They collide with none of six nodes, and a seventh raises an error |
| `faults/peer_proxy.py` | `find` identifies a connection's owner | Equal, and fewer connections escape a partition |
| `faults/test_file_damage.py` | If a compaction deletes the damaged file unnoticed, its output is damaged, once | Equal. All rows are checked first, and the seed is still required |
| `isolation/test_invariants_under_load.py` | At SERIALIZABLE, immediate retries needed 1 commit instead of 120 | **Weaker, and it hid a defect**; see below |
| `models/node_copies.cc`, `README.md` | The check of reads moved to `restarted_voters.cc` | **Weaker**: there the resumed primary writes nothing. Restored for the majority rule, with two weakened variants |
| `models/read_confirmation.cc` | A read needs a majority instead of half of the voters | Stricter. Every safe variant remains, and the seven deleted weakened ones belong to the former rule |
| `models/membership_change.cc` | Three variants discount an unconfirmed voter | Stricter: the old disk may return at any time, and three variants are new |
| `models/raft_group.h`, `log_repair.cc` | A mark for an unconfirmed voter | Equal without that mark |
| `simulator/simulation.cc` | Moved to `group_simulation.cc`; an operator confirms nodes after 5 s | Constants, probabilities and assertions are equal. The operator is the price of [the new quorum rule](../decisions/restarted-voters.md) for odd groups |
| `simulator/combined_faults.cc`, `.h` | That operator | **Weaker**: it would have unblocked four voters too. It now requires an odd number, which held in 2,500 seeds |
| `simulator/fault_schedule.cc`, `.h`, `membership_faults.cc` | Old disks also in odd groups, and after every removal | Stricter |
| `simulator/file_damage.cc`, `coverage.h`, `run_planted_bugs.py` | Log-only voters, more counters, planted bugs for Python tests | Equal or stricter |
| `simulator/machine.cc` | A new check of the end marker after a power loss, except while a seed replaces the log | Stricter. The exemption is sound: the next start deletes that log, and `CheckAcknowledgedEntries` is unchanged |
| `simulator/planted_bugs.toml` | Two deleted, two replaced | Accepted. The deleted ones broke a guard that the quorum rule has replaced, which has its own planted bugs |
| `transaction_simulator/client.cc` | 30% of the replies prefer the confirmation by an entry | Equal in its checks, with fewer probes for each seed. All 13 planted bugs of the reply barrier are still detected; `read_joins_started_probe` only at seed 1037, and it also has a unit test |
| `transaction_simulator/main.cc`, `model_group.h`, `planted_bugs.toml` | More scenarios and planted bugs | Stricter |
| `transaction_simulator/identity_scenario.cc`, `scenario.cc`, `statement_runner.cc`, `visibility_scenario.cc` | Renamed and moved functions | Equal |
| `faults/test_large_memtable.py` (new) | Before it landed: rows of 1 MB instead of 100 kB, and a large write-ahead file on any node instead of the primary | The rows reach that size before the sync after 22 s. **"Any node" is weaker** with three nodes, and is not restored; see below |
| `test_interrupted_copy_follows_keys_beside_omitted_values` (new) | An advisory lock blocks the copy, instead of an open insertion | Equal: the same row, kill and assertions |
| `tallydb_session_differences.sql` | `USING v + 0` forces the rewrite that widening no longer needs | Equal. `test_old_snapshot_reads_its_rows_with_the_new_definition` covers the other case |
| Four fault tests that promote a seeded node | They also wait until it has applied the log | Equal: in 0.3.0, being a voter implied that |
| `bugs/access/upgrade_exposes_loopback_node.py` | No return to release 0.1.0 at the end | Accepted. The manual excludes that return, and both starts of the new release are still checked |
| `faults/test_large_transaction_faults.py` | The first 500 MB transaction must commit | Stricter |
| `faults/scenario.py`, `fault_group.py`, `support/proxy_process.py` after dcbeb1d4 | `finish` is split for new tests; further options | Equal: `finish` runs every former check |
| `operations/test_schema_repairs.py` | `USING note \|\| ''` forces a rewrite | Equal. No documented repair relies on the rewrite by `USING note` |
| `bugs/checkers/check_history.py` | Accepts dropped hash partitions | Stricter: it had raised an error before its checks |

A new random draw changes what each simulator seed does, so equal seed ranges are not equal runs. `prefix_ignores_omitted_records` and `prefix_includes_later_records` are now detected
first at seeds 2067 and 3471, so a run of the planted bugs needs its default of 20,000 seeds. The first 1,000 also miss `prefix_prefers_published_record_to_view`, for which no further seed ran.

## A commit aborted every retry until it was durable

The old bound of 120 commits in 960 attempts had been [judged to depend on the disk](grouping-and-session-reading.md), and was replaced three times. The server caused most of that dependence.
A row conflict makes the connection wait for the conflicting commit. A failed validation at SERIALIZABLE did not, so each immediate retry took a snapshot without that commit, and failed again. No answer was wrong.

A failed validation now depends on the last sequenced entry. The test requires a separate overlapping commit for each 40001 of a client, unless a prepared transaction overlaps it.
That is the old ratio of one in eight, without a duration. The literal count did not return, because a prepared transaction still aborts retries until its decision.

| Server | Result of the new check |
|---|---|
| Before | Fails in each of the three SERIALIZABLE cases that ran |
| After | All 13 cases pass. The immediate retries at SERIALIZABLE had 155, 242, 129 and 145 commits |

At a load of 250 on 32 cores, two runs lost their primary, once by a handover after a sync of 229 ms. The five affected cases then ran on tmpfs.

## Not restored: the primary's large write-ahead file

A version of `test_large_memtable.py` that waits for the primary's file ran four times with three nodes, at a load above 200. Three runs lost their primary during the set-up.
In the fourth, the file did not reach 72 MiB within 120 s; the cause is unknown. So that version has never passed here, and did not land. The two cases with one node still crash a primary with such a file.

The cause was found later. A node replaces a write-ahead file of 32 MiB or more after 22 s, so the file reaches 72 MiB only at over 3.3 MB/s. With the writer slowed to 2.3 MB/s, it
started again at 48 and at 52 MiB. At a load of about 100, it passed 72 MiB within 3 s. The weaker test also accepted a file from before the last crash. It now waits for the primary's current file.
