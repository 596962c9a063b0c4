# The outcome of a commit whose reply was lost

## Problem

The manual told a client to reconnect and look for its idempotency key. A lookup that found no row was not final: the commit could still be
in the old connection's socket, or sequenced and unpublished. The client could then pay twice.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Make every read wait for all sequenced entries | Slows every read, and misses a `COMMIT` that the server has not read yet |
| Store an outcome for every transaction | One more row and one later deletion for each transfer, for clients that never ask |
| Use the log index as the id | The client needs the id before it sends `COMMIT` |
| Epoch and counter, with nothing logged before the commit | A missing outcome can mean aborted, expired, or issued by the source of a restored group. `aborted` would be a guess |
| **Ids from logged ranges; an outcome only if the client has asked for the id** | One small record per minute of use. Other transactions pay nothing |

The interface is PostgreSQL's: `pg_current_xact_id` and `pg_xact_status`. `aborted` needs evidence: the range's row exists with this
group's history id, the id is not open, and it has no outcome. Without the range's row the answer is unknown, so expiry deletes a range
before any of its outcomes, and an id passes the reply barrier only after its range is published.

Range numbers ascend whatever the clock does. The clock and the history id only make it unlikely that a restored group repeats a range
that its source has used since the restore point.
