# Release build and batches of proxy channels

## Problem

A commit's CPU time is spread over thousands of functions, and Debian's RocksDB is a shared library with assertions. No single function is worth tuning.
Separately, an event loop opens one transaction per poll, so the replies to a proxy's channels no longer shared a write.

## Options

| Option | Verdict |
|---|---|
| Make the optimized build the default | Rejected: it takes 104 CPU minutes and a training run |
| Commit a profile | Rejected: it is outdated by each change, and is a generated file |
| `make release`: instrument, train, rebuild with ThinLTO, including RocksDB from Debian's source package | Chosen. `make package` ships it, and `make test-release` tests it |

The training has ten workloads of `tallydb bench`, four application suites in three protocol modes, and the reports, with a budget small enough for compactions and disk reads.
It omits sysbench. The first training failed because the ledger workloads have conflicting tables; each now reloads them.

A loop now opens up to 64 transactions of channels per poll. Direct sockets keep one, since a prototype cost them 19% more CPU time.

## Measurements

The primary's CPU time per commit in µs, in three alternating runs of 5 s with 1,000 TLS connections and two event loops (`run.py proxy_cost`, now `commit_cost`). The twelve cores were shared
with compilers, so only the order is reliable. The last two columns have the same source, which includes the batches.

| Case | 0.3.0 | `make` | `make release` |
|---|---|---|---|
| `mix` | 373, 358, 313 | 433, 287, 338 | 291, 268, 259 |
| `mix` through the proxy | 196, 154, 152 | 164, 160, 137 | 124, 122, 91 |
| `ledger_function` | 228, 188, 136 | 198, 135, 142 | 138, 126, 113 |

An earlier series with 7 to 28% steal showed no gain of the batches. [performance-0.4.0.md](../measurements/performance-0.4.0.md) has the runs on a quiet machine.

## Tests of the executable

On the source of release 0.4.0 and a quiet host, `make test-release` passed 2,443 tests, with 48 expected failures, and failed one: 900 `UNION ALL` exceed the stack depth limit.
Inlining has probably enlarged the frames of that recursion; we have not measured them.

An earlier attempt did not finish. On a host with 45 to 60% CPU steal it did 66 of 2,466 tests in five minutes, and was stopped. Of those, 42 passed, and 24 share one fixture in
`tests/audit/test_checker.py`, which failed. In both logs that were read, the primary had handed over because a sync and a round trip took 340 to 450 ms.

The tests in which a compiler matters most then ran on the executable of `dcbeb1d4`. All 508 of `tests/differential` passed. `test_debian_package_runs_the_demo` failed, and so did the
demo when run by hand: the primary changed while `tallydb bench` loaded the accounts, and that load is not repeated. A fiber stays on its thread, so ThinLTO may keep the address of a `thread_local` across a switch.

Callgrind counted the SQL thread's instructions for three application patterns, with GCC, against release 0.3.0: 0.99 for `card_authorization`, 0.95 for `optimistic_versions` and 0.91 for
`duplicate_requests`. A first count over all threads showed 1.46, and was mostly a compaction.
