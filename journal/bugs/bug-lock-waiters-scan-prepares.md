# Each lock waiter visited every prepared holder once a second

## Found by

An independent model tester (limits).

## Symptom

3,000 sessions waited for a row whose foreign key lock 50,000 prepares held. Unrelated payments fell from 1,000 a second to 1.

## Cause

The deadlock search visited all holders under the mutex of the shard, to find the oldest. Waiters for a table lock visited all owners likewise, and copied their gids.

## Fix

A search moves the holders that it finds prepared into an ordered set, and then visits only the oldest of each mode. The table locks keep the connected owners in a set of their own.
The test of a priority window stops at the first old holder. The payments now stay at 974 to 1,041 a second.

One request with `NOWAIT`, and one lock timeout of a table lock, still visit each holder once.

## Cost

24 bytes for each prepared holder of a row with waiters, and one more set entry for each connection and prepare.

## Tests

`resources/lock_waiters_scan_every_prepare`, `RowHoldersTest`.
