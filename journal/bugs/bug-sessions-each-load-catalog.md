# Each session loaded its own copy of a catalog version

## Found by
An independent tester (follow-up).

## Symptom
With 365 partitions and 3,000 clients, a failover took 23 s and 5.3 GB (`followup/concurrent_logins_each_load_catalog`), and
`ADD COLUMN` made unrelated reads fail with 53200 (`followup/each_session_reloads_catalog_after_ddl`).

## Cause
A load yields its fiber, and `CatalogCache` knew only finished loads.

## Fix
One fiber loads each version, and the others wait for its result. If it fails, one of them takes over, so a canceled statement
fails no other session. A waiter fails with 53200 once three loads have. A caller outside a fiber never waits, because it could
block the event loop of the loading session.

## Failed attempts
None.

## Cost
A session can wait for a load on a busier event loop; not measured. No format changes.

## Tests
`tests/clients/test_catalog_memory.py` and the two reproductions.
