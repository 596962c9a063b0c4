# The memory of cached plans

## Problem

Each SQL thread cached 192 KiB of statement text, on the guess that a tree and its plan take 60 times their text. A plan's size depends on the table, however.
With a budget of 128 MB and eight threads, 8,000 updates of about 50 bytes on a table with eight foreign keys raised the node's memory from 16 to 371 MiB, or about 900 times their text.
An idle thread never shrank its cache, so the node [refused statements](../bugs/bug-small-transactions-exhaust-memory-budget.md) with 53200.

## Options

| Option | Result |
|---|---|
| A fixed charge for each entry | A prototype reduced 653 MiB to 206 MiB in a similar experiment. It is wrong for any other plan size |
| One cache for all threads, or a mutex in each for the governor | Not built: every statement would take a lock |
| Measured sizes, and eviction by the cache's own thread | Chosen |

## Design

The size of a tree or plan is the growth of jemalloc's counters for the fiber that built it. Only a miss or a compilation measures, so a hit costs what it did.
The caches have equal shares of a sixteenth of the budget, multiplied by the governor's fraction. The governor posts an eviction to each event loop whose cache exceeds its share.
A share is at least 2 MiB, so that memory pressure does not make a transfer compile its statements again, and at most 64 MiB.

A plan that a session's prepared statement holds outlives its eviction. The session's memory account admits those.
