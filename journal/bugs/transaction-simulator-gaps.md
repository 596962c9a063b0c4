# Why 100,800 seeds missed the locking bugs

The transaction simulator preempts at every mutex, so it did run the interleavings in which a commit is half released. Its clients did not
send the requests that go wrong there, and its model accepted the wrong replies. More seeds could not have helped.

| Gap | Hid |
|---|---|
| Each reply only had to match some state after the last acknowledged commit. Nothing compared two replies of one connection | A row that seemed absent after another row of its commit had been locked |
| `KEY SHARE` replies were compared by presence, not by value | The outdated cached row |
| No row lock used `NOWAIT` or `SKIP LOCKED` | Locks of ended transactions and of duplicate insertions |
| No client moved a row or recorded a removal, and rows had no identity besides their key | Reservations on another row, and the undo of another row's lock |
| The model of the commit service replaced its view and reported the publication in one step | The lock position that preceded a snapshot |
| The constraint of a reservation never created a savepoint | The lost increment |
| It has no SQL executor, indexes, partitions or DDL | Scans with two views, both SERIALIZABLE bugs, and the dropped column |

Its planted bugs were written from the same invariants as its checks, so they could not reveal a missing invariant.

Two scenarios now cover the first six gaps, with 13 planted bugs that restore the defects. They run before the random clients of each
seed, on their own scheduler, so that workload is unchanged. The last gap remains: `check_constraints.py` and `check_history.py`
cover it on real servers.
