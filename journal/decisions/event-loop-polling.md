# Fibers, polling and priority on the event loops

## Fibers

Statements wait for locks, disks, commits and full sockets, and 3,000 threads were not an option. C++20 coroutines would have
made every function from the protocol down to the cursor a coroutine. With stackful fibers the SQL layer is ordinary code. A
connection borrows a stack only while it has input, and waits for its commit without one, so a few stacks stay in the cache.
Coroutines were not built, so there is no comparison. `jump_fcontext` is 0.7% of all CPU samples at 100,000 transfers/s.

## Problem

`transfer_returning` ran at 27,000 to 29,000 commits/s with most cores idle: the busy row was held for about 420 µs, across
one lock handoff and two client round trips. The four nodes also used 253 µs of CPU per transfer at 40,000/s and 201 µs at
saturation. Both point to thread wakeups, which are slow in a virtual machine.

## Options

32-core AMD EPYC virtual machine, four nodes and the client, 10,000,000 accounts, 3,000 connections. These are single runs of
5 s; the first two rows had 5 to 9% CPU steal, which exaggerates their distance from the others.

| Design | `transfer`/s | `transfer_returning`/s | p99 ms at 40,000/s | Server CPU µs per transfer at 40,000/s |
|---|--:|--:|--:|--:|
| Sleep in `epoll_wait` | 88,976 | 27,272 | 13.6 | 253 |
| Priority: poll the socket of a contended lock's holder before any other work, for up to 500 µs | 86,336 | 38,704 | 8.1 | 245 |
| Priority, and poll for 50 µs before sleeping | 106,206 | 45,729 | 6.0 | 302 |
| Priority, 300 µs | 106,456 | 49,886 | 5.2 | 399 |
| Priority, transparent huge pages in jemalloc | 104,421 | 44,263 | 15.4 | 224 |
| The same with 22 loops instead of 16 | 80,744 | 39,951 | 6.1 | 239 |
| Priority, 300 µs, huge pages, 12 loops | 101,557 | 55,806 | 5.3 | 335 |

Repeated three times in alternation on a quieter machine, with the chosen 100 µs, polling by itself gains less than those single
runs suggested:

| `busy_poll_us` | `transfer`/s | `transfer_returning`/s | p99 ms at 40,000/s |
|---|---|---|---|
| 0 | 82,788, 104,269, 96,616 | 37,876, 42,024, 40,383 | 9.4, 6.0, 5.3 |
| 100 | 74,895, 104,377, 97,750 | 40,008, 45,338, 41,904 | 5.9, 4.8, 5.6 |

## Decision

Priority is on. Polling is on at 100 µs for its 4 to 8% on the contended chain and its steadier p99; it does nothing for
saturated throughput. A loop polls only while its recent idle periods were short, and yields its core between polls, so idle
nodes and crowded machines do not pay. Huge pages for the whole heap are off: the gain was within the noise, and an idle node
must stay below 48 MB.

Wrong guess: more loops would raise the saturated rate. With the client on the same cores, 22 loops were slower than 16.

## One connection

A lone commit passes through four threads on the primary and two on each replica, all asleep, and a single connection was no faster
than on PostgreSQL. Polling for 1 ms in every such thread confirmed the cause (one node: 0.85 to 0.94 ms per transfer, then 0.51 to
0.66), but under load it would burn a dozen cores for nothing. The threads therefore poll only while the log sees a run of small
writes less than 2.5 ms apart, and stop as soon as a yield runs another thread. Running the stages inline on one thread was not built:
it would change the threading of the commit path, where polling changes only the timing.

Four nodes on one 8-core virtual machine, 10,000 accounts, `transfer`, commits/s in three alternating runs:

| Server | 1 connection | 8 connections |
|---|---|---|
| `busy_poll_us = 0` | 404, 379, 644 | 2,567, 2,430, 4,371 |
| Default | 544, 517, 734 | 2,751, 3,205, 3,936 |
| PostgreSQL 15, one synchronous replica | 392, 414, 478 | 2,164, 3,058 |
