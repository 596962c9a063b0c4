# Journal

| Directory | One file for each |
|---|---|
| [decisions/](decisions) | Design decision: the problem, every option with its figures, what failed and the wrong guesses |
| [bugs/](bugs) | Bug (`bug-*.md`) or search for bugs: how it was found, its cause and its fix |
| [measurements/](measurements) | Series of measurements, with every run |

An entry describes the source as it was then, so its file names can be outdated. The [manual](../README.md#manual) describes the current product.

## Decisions

### Commit and log

- [The commit pipeline](decisions/commit-pipeline.md)
- [Commits of a few connections](decisions/commit-latency.md)
- [How the log writes and recovers](decisions/log-writes.md)
- [The latency tail at 40,000 commits/s](decisions/latency-tail.md)
- [What makes a second slow at 40,000 to 50,000 commits/s](decisions/slow-seconds.md)
- [Threads and cores on a primary's own machine](decisions/threads-and-cores.md)
- [Where the time goes on separate machines](measurements/separate-machines-0.5.0.md)
- [The main number after the work on stalls and threads](measurements/main-number-0.5.0.md)
- [Large transactions in the commit pipeline](decisions/large-transactions.md)
- [Logical publishing](decisions/logical-publishing.md)
- [One barrier between publications and open writers](decisions/publication-barrier.md)
- [Rising positions and distinct ids in a stream](decisions/stream-positions-and-ids.md)
- [Logical subscribing](decisions/logical-subscribing.md)
- [The applier's write path](decisions/applier-write-path.md)
- [One stored record for `tallydb migrate`](decisions/migration-record.md)
- [A cutover rebuilds the indexes that another role has written](decisions/migration-stored-values.md)
- [The cleanup of a migration deletes only verified rows](decisions/migration-cleanup-verification.md)
- [The privileges with which `migrate` accesses tables](decisions/migration-privileges.md)
- [The reply barrier and the lifetimes of a transaction](decisions/reply-barrier.md)
- [The outcome of a commit whose reply was lost](decisions/transaction-ids.md)

### Replication

- [Elections and the lease](decisions/raft-elections.md)
- [Fast failover](decisions/fast-failover.md)
- [Reads on the primary: lease or confirmation](decisions/read-confirmation.md)
- [Membership changes and old disks](decisions/membership-changes.md)
- [Old, empty and damaged disks](decisions/old-disks.md)
- [Quorums with restarted voters](decisions/restarted-voters.md)
- [A record outside the volume of an only voter](decisions/commit-record.md)
- [Zones and log-only voters](decisions/zones.md)
- [Keeping the tables in two zones](decisions/copies-in-two-zones.md)
- [A primary that is alive but useless](decisions/degraded-primary.md)
- [Telling load from a fault](decisions/load-or-fault.md)
- [Replica lag](decisions/replica-lag.md)
- [Rebuilding a large node](decisions/seeding.md)
- [Peer transport](decisions/peer-transport.md)
- [A primary whose network limits packets](decisions/network-packets.md)

### Storage

- [What the engine trusts after a crash](decisions/engine-recovery.md)
- [Engine layout](decisions/engine-layout.md): memory after a lowered budget, bytes written per commit, outcome expiry
- [Large transactions, seeds and backups beside a large ledger](decisions/bulk-work.md)
- [Engine CPU per transfer](decisions/engine-cpu.md)
- [Restart, memory and disk reads with large data](decisions/large-data.md)
- [Lookups in data that exceeds memory](decisions/lookups-on-disk.md)
- [The large ledger against its targets](measurements/large-ledger.md)
- [Stalls of the storage engine](decisions/engine-stalls.md), and [the runs after their removal](measurements/engine-stalls.md)
- [The long tests of release 0.4.0](measurements/long-tests-0.4.0.md)
- [Damaged files](decisions/damaged-files.md)

### Transactions and locks

- [Where transaction state lives](decisions/transaction-state.md)
- [The order in which transactions run](decisions/transaction-scheduling.md)
- [Row locks that behave as PostgreSQL's](decisions/row-locking.md)
- [A waiter against a stream of compatible requests](decisions/lock-fairness.md)
- [From one holder of a busy row to the next](decisions/lock-handoff.md)
- [Contended rows](decisions/contended-rows.md)
- [Escrow locking](decisions/escrow.md)
- [One size bound for reserved rows](decisions/reserved-row-size-bound.md)
- [Waiting for memory and for mutexes](decisions/row-table-memory.md)
- [Ledger transactions other than the benchmark's](decisions/ledger-patterns.md)

### Queries

- [One path for a statement](decisions/statement-path.md)
- [The CPU time of point statements](decisions/point-statements.md)
- [Statements without the parser](decisions/statement-cache.md)
- [The memory of cached plans](decisions/statement-cache-memory.md)
- [The access to a dropped object on a replica](decisions/dropped-object-access.md)
- [Query planning and execution](decisions/query-execution.md)
- [Plans by cost, without stored statistics](decisions/cost-based-plans.md)
- [The row order of reopened subplans](decisions/stable-row-order.md)
- [Settings and the caches of a statement](decisions/settings-and-statement-caches.md)
- [Reports as fast as PostgreSQL's](decisions/report-execution.md)
- [SQL values and numeric arithmetic](decisions/sql-values.md)
- [A converted USING column is a cast of its input](decisions/converted-using-columns.md)
- [A changed setting invalidates some caches of an open query](decisions/settings-in-open-queries.md)
- [Regular expressions and letter case](decisions/regular-expressions.md)
- [Functions, procedures and triggers](decisions/routines.md)
- [LISTEN and NOTIFY](decisions/notifications.md)

### Schemas

- [Catalog and DDL](decisions/catalog.md)
- [Schemas, user-defined types and dependencies](decisions/names-and-types.md)
- [The text of stored expressions, and other catalog differences](decisions/expression-text.md)
- [Schema features that public projects need](decisions/schema-features.md)
- [Range partitioning and online index builds](decisions/partitioning.md)
- [Schema changes that keep the rows, and page queries](decisions/online-changes.md)
- [Index builds and bulk loads](decisions/index-builds.md)
- [Binding the names in index functions](decisions/index-bindings.md)
- [The role of an index's functions](decisions/index-roles.md)
- [Stored definitions across releases and dumps](decisions/stored-definitions.md)

### Runtime

- [Fibers, polling and priority on the event loops](decisions/event-loop-polling.md)
- [Socket I/O: epoll or io_uring](decisions/socket-io.md)
- [Cache misses and wakeups with 3,000 connections](decisions/cache-misses.md)
- [Bounding memory, temporary files and descriptors](decisions/resource-limits.md)
- [The memory of wide rows](decisions/wide-rows.md)
- [Replicas before a large commit](decisions/large-commit-readiness.md)
- [Admitting statements](decisions/statement-admission.md)
- [Ages without a wall clock](decisions/clock-steps.md)

### Operation

- [Backup design](decisions/backup.md)
- [The change stream](decisions/change-stream.md)
- [Running a fleet](decisions/fleet.md)
- [Restoring several groups together](decisions/fleet-restore.md)
- [Sync points instead of clocks in `fleet reconcile`](decisions/fleet-sync-points.md)
- [Archives are registered before their first use](decisions/archive-registry.md)
- [Restores and forced groups search for later commits](decisions/later-commit-search.md)
- [A fork record has a time, and a drill writes none](decisions/fork-record-time.md)
- [Changes without a restart](decisions/reconfiguration.md)
- [Finalizing an upgrade](decisions/upgrade-finalization.md)
- [One upgrade policy](decisions/upgrade-policy.md)
- [Statistics within 2% of the main job](decisions/diagnosis.md)
- [Audit records that survive a crash](decisions/audit-spool.md)

### Security

- [Rotation of the group key](decisions/key-rotation.md)
- [Access rules, delegated roles and the audit of data access](decisions/access-control.md)

### Build and tests

- [Build time](decisions/build-time.md)
- [Release build and batches of proxy channels](decisions/release-build.md)
- [Layers of the SQL component](decisions/sql-layers.md)
- [Deterministic simulator](decisions/simulator.md)
- [Simulating the transaction layer](decisions/transaction-simulator.md)
- [Black-box fault testing](decisions/fault-testing.md)
- [Differential testing against PostgreSQL](decisions/differential-testing.md)
- [Testing frameworks](decisions/client-sessions.md)
- [Running the long tests as a whole](decisions/long-tests.md)
- [What the fixes after release 0.4.0 cost, and what they broke](measurements/fixes-after-0.4.0.md)
- [The long tests of release 0.5.0](measurements/long-tests-0.5.0.md)
- [The fault record of release 0.5.0](measurements/final-audit-0.5.0.md)
- [Sanitizers before release 0.5.0](measurements/sanitizers-0.5.0.md)
- [Tests that were called weaker, before release 0.5.0](bugs/weakened-tests-0.5.0.md)
- [The benchmark's client](decisions/benchmark-client.md)

[Unfinished changes](decisions/unfinished-changes.md) lists reverted work that is worth finishing.
