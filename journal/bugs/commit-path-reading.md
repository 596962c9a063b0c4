# An independent reading of the request and commit paths

Epoch probes, the stage pool, expedited groups, lock-free prefixes and prefetch lists had passed their tests. A model that had written none
of them listed each shortcut with its precondition. The first pass found three defects and six planted bugs that the simulators missed. No
defect lost data or gave a wrong answer. A second pass over these paths found nothing.

Next to them, one answer differed from PostgreSQL's: a `STABLE` function saw the rows of a write that had just reached the row limit of its
Execute message. It now gets 0A000, as a direct read does.

## Preconditions that nothing checked

| Shortcut | Precondition | Effect without it | Fix |
|---|---|---|---|
| A quarter of the descriptors is kept for the log and the engine | Event loops and probe connections take few | With a limit of 256 and 16 loops, clients took the last descriptor, and the primary stepped down | The reserve grows with the loops. Probes take at most 1/128 of the limit |
| `bench` records a latency at each commit | Every due arrival starts before the run ends | After a stall of 1 s at the end, it reported a p99 of 6 ms | Waiting arrivals count with their age |
| The stage pool starts a thread in `Post` | The caller has the normal priority | The `staging` thread could create a `commit` thread with nice 8. Only read | Threads start with their stages |

## Planted bugs that the simulators missed

The first five passed 3,000 seeds of the transaction simulator, and the last passed 1,500 seeds of the group simulator.

| Bug | Why it was missed | Change |
|---|---|---|
| A read joins a probe in flight; a late response confirms later reads | Each client had its own loop. Sharing one was not enough: no response outlived a failover | Shared confirmations, delayed responses and idle connections |
| An entry from before the request confirms it | A deposed primary published at once, and entries confirmed no round | Both are modeled |
| A prefix ignores omitted records; it includes later ones | The model accepted any state since the published view, and no scan was nested | A nested read must lie within the prefix's last entry |
| Any replica is a witness | No fault left a deposed primary connected to one replica | `IsolatePrimaryWithOneReplica` |

All six are now detected. The rarest, a read that an earlier entry confirms, escaped 20,000 seeds again after an unrelated change. So 30% of the
failovers now stall the old primary's apply until after its successor has committed, and 5 of 6,000 seeds detect it. Seed 3091 then failed through a defect
of the client model: a request that had arrived before the failover chose its transaction id after it.

One seed failed to replace a degraded primary. The scenario was wrong: an earlier handover ended during its pause, so the new fault
began within the successor's hold-down. The pause now covers that handover too, and the deadline is unchanged.

## Planted bugs in the fault audit

Its checker had only been tested with falsified histories. These are audits of 50 s, with one seed, of servers that had one bug each:

| Bug | Result |
|---|---|
| `promotion_omits_row_locks` (`exclusive`) | 1,249 violations |
| `holder_bounds_ignore_new_delta` (`escrow`) | None, because busy balances were rarely near a bound. With the new `payer` clients, 102 |
| `promotion_omits_deltas` (`escrow`) | None, [also with those clients](test-strictness.md#planted-bugs-that-were-missed-or-barely-detected). `test_prepared_reservations.py` missed it too, and now detects it |

## Preconditions that hold

| Shortcut or retained state | Why it is safe |
|---|---|
| A witness answers from a copy of its epoch | The copy precedes every log write and message of that epoch, and a reopened pipeline has a new nonce |
| A response is compared with the witnesses at its arrival | If the nonce was confirmed after the response was sent, that majority round confirms the read itself |
| `confirmed_round` outlives an epoch | Round numbers never restart, and the epoch is read last |
| An idle stage waits for the task that posted to it | Only apply can block after posting, and its disk timer is still running then |
| A prefix reads a bucket while a record is added | It skips writes beyond its record count before it reads their record |
| A prefetch list keeps freed addresses | It never dereferences them, and a refresh reads only objects that live as long as the session |

A counter was read 120,000 times through 160 pauses, partitions, restarts and membership changes, on three, four and five voters, and no
read was stale. ThreadSanitizer reported nothing in an audit of 80 s or in `test_sequenced_prefix_under_load.py`.
