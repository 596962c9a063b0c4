# LISTEN and NOTIFY

## Problem

Job queues wake their workers with `NOTIFY`. A commit here returns to its session when it is sequenced, before it is durable, so delivery
at that point could announce a job that a failover removes, or that the worker's query cannot see yet.

## Options

| Option | Result |
|---|---|
| Log the notifications with the commit | Not built. It needs a new entry format and gains little: PostgreSQL does not deliver them on standbys or after a restart either |
| The sender waits for publication, and then delivers | Not built. It keeps a fiber for each waiting commit, and stalls a pipeline |
| Deliver at once with the commit's index, and let the listener's reply barrier wait | Chosen. No new wait exists, and a session that never uses notifications pays only null tests |

## What the chosen design needed

- **Order.** Sessions report their commits in any order. Each takes a ticket before it is sequenced, and the hub releases a commit, in
  index order, once every ticket that was open when it finished has finished too.
- **A lost wake-up.** A commit can be delivered before a `LISTEN` and published after the listener's first query. So `LISTEN` depends on
  the index of the last delivered commit of its epoch.
- **`LISTEN` in a block.** Two of 23 random schedules showed that PostgreSQL also delivers the new channel's notifications from during
  the block, if the session already listens on another. So `BEGIN` retains the queue for a listener.
- **A stuck listener.** PostgreSQL queues 8 GB on disk and then fails the notifying transactions. Our queue is in memory, and a payment
  with a notifying trigger must not fail because of one worker, so the listener is disconnected instead.

Later, [the ticket moved to the moment of sequencing](../bugs/bug-large-commit-holds-back-notifications.md).

Throughput with notifications was not measured.
