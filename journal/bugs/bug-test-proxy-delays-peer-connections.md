# The tests' peer proxy delays new connections by up to 15 s

## Found by

The audit, with seed 3, escrow locking and 3,000 connections of `tallydb bench`. An independent model tester (audit) diagnosed it.

## Symptom

Before any fault, `pg_prepared_xacts` failed with 57P03 on two replicas, after 5 s. All four nodes logged `the connection setup timed out` within 0.2 s.
No answer was wrong.

## Cause

The test, not the server. To block one direction of a link, `tests/faults/peer_proxy.py` finds the node that owns each new connection, and forwards
nothing until then. It called `readlink` for every descriptor of each node in turn, from up to 32 Python threads. Each call releases the interpreter lock and
waits for it again. The first reads on the primary open 48 confirmation connections (16 event loops, three replicas) just as it gets 3,000 client descriptors.
A replica's first `read_index` call queued behind these lookups. That also explains why the replica that precedes the primary in the scan had no error.

With a timer around the lookup, the same command showed the same violation at once:

| Lookup | Slowest | Lookups | Without an owner, mostly closed by then | 57P03 before a fault |
|---|---|---|---|---|
| `os.readlink` in threads | 15.1 s | 167 | 86 | 2 |
| One `find -lname` for each node | 0.3 s | 77 | 10 (administrative commands) | 0 |

## Fix

`find` reads the links in its own process. The checker, the workload, the seed and every timeout are unchanged.

## Failed attempts

None. The log lines suggested an overloaded peer event loop, but idle replicas had timed out at the same moment as the primary.

## Cost

Up to one more process for each node and new connection.

## Tests

`test_audit_finds_no_violation` with 3,000 connections. `isolate_primary` waits for a successor, so it fails if the proxy does not find the owner.
