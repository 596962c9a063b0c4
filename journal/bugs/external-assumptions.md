# Assumptions about RocksDB and the PostgreSQL protocol that did not hold

A model reader of the whole source listed them. The RocksDB items were checked in the source of release 7.8.3.

| Assumption | Fact | Change | Test |
|---|---|---|---|
| A flush covers all lower sequence numbers | It covers one column family. With a second one, the log would be purged ahead of unflushed rows | `DB::Open` already refuses a directory with another family. `DurabilityTracker` now also fails the engine if code has added one | `SecondColumnFamilyStopsDurableIndex` |
| Every file that RocksDB writes is needed | `SetOptions` writes an OPTIONS file and ignores a failure. `CompactionSpaceGuard` calls it when space is lowest, and the guarded file system failed the engine | The error is masked, and the incomplete file is removed | `IgnoresFailedWriteOfOptionsFile` |
| RocksDB and the node see the same free space | For root, `GetFreeSpace` returns `f_bfree`, which includes the reserved blocks | The engine uses `GetDiskSpace` | `FreeSpaceExcludesReservedBlocks` |
| A client can read an error at any time | After an error in answer to `SSLRequest`, libpq tries no other host | A step-down or shutdown waits for the `StartupMessage`. A shutdown waits at most 3 s | `test_startup_protocol.py` |
| Closing the socket ends TLS | A strict client reports an unexpected end without `close_notify` | The server sends it | The same |
| A cancel key has four bytes | From protocol 3.2 on, its length varies, and PostgreSQL compares it | A key of another length cancels nothing | The same |
| ALPN matters only for direct TLS | PostgreSQL refuses a client that offers only other protocols after `SSLRequest` too | The handshake fails with `no_application_protocol` | The same |

`SetOptions` also appends an empty record to the MANIFEST. A failure of that write still fails the engine, as any other write to that file does.

A node that refuses a socket at its connection limit still answers before it reads, because it has no descriptor to spare for the wait.
