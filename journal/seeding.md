# Rebuilding a large node

## Problem

At 9.6 MB/s the default retention lasted 7.5 minutes, and copying 2 TB takes about 160. A seed therefore ended behind the purge point and started again,
beside the old data. It came from the primary, through its page cache and its link, and raised the commit p99 to 18 s at 20 GB.

## Storing the log during the copy

| Option | Result |
|---|---|
| Retain the log on the primary | 92 GB on every node that can become the primary, and a longer seed still fails |
| A second log beside the old one, with a stream of its own | Its entries must not count for commits, since votes ignore them. Freeing the old data then removes acknowledged entries, which needs a committed authorization, and a flag that stops the node's votes for hours |
| Install the checkpoint's *position* first, and its files later | Chosen |

The checkpoint's position is committed, and the log does not hold it. Replacing the log by it is Raft's ordinary installation of a snapshot, so no rule of
the protocol changes and no acknowledged entry is lost. The engine is derived state, which the protocol never reads. The same mode, a log without an engine,
repairs a damaged engine.

Two consequences needed code:

- **Such a node can have the longest log.** With four voters and one dead, it would refuse both other candidates. So it campaigns too, and resigns once
  another voter holds its log. In return, the group commits with one node dead and one rebuilding, which a non-voting receiver cannot offer.
- **A log is not a copy of the data.** If such nodes counted without limit, one engine could be the only full copy. The apply throttle therefore
  exempts only one of them, and only among four or more voters.

A seed from a candidate to a voter with a damaged log used to leave three voters without a primary, if the primary restarted just after the
installation. The voter now catches up at the start of its seed.
