# Deterministic simulator

## Problem

Tests on real processes run a few faults per second, and cannot repeat a failure. The bugs that
remain after directed tests need two or three faults at exact moments.

## Design

| Question | Options | Choice |
|---|---|---|
| Oracle | Decode the nodes' logs and replay them; or record what clients send | Client side. Each transaction writes its number to one row, so a view names its own expected content, and the check shares no apply code with the product |
| Unit of interleaving | A task; or every disk operation, with fibers | A task. The log holds a mutex across some disk operations, which one thread cannot interleave. A crash can still strike at any disk operation, and `commit/pipeline/concurrency_test.cc` covers real threads |
| Isolation of seeds | One process; or worker processes | Workers, so that a failed `CHECK` or a deadlock in product code fails one seed |

## Sensitivity

Planted bugs measure the simulator. The numbers are the first failing seed; lower is better.

| Planted bug | Faults at random times; only client checks | With the addition in the last column | Addition |
|---|---|---|---|
| Two votes in one epoch | None of 3,000 | 58 | A check of the votes in sent messages |
| No vote embargo after a restart | None of 2,700 | 17 | A restart of all replicas; a check that no lease overlaps a later primary |
| Lease longer than the embargo | 162 | 1 | The same check |
| A truncated write counts as durable | 2,378 | 187 | Faults right after election steps |
| Commit on two of four voters (safe without an old disk) | 4,729 (with the additions above) | 20 | An old disk inside a minimal quorum |

The additions of the first four rows were made together, so their attribution is by reasoning.
Two planted bugs stayed undetected and were dropped as nearly equivalent to the original. Publishing
before the replay has passed the engine's highest index is also prevented by the catch-up index.
Ignoring the boot nonce in a repeated vote is masked by the pre-vote, which teaches the node its
forgotten epoch; a [later scenario](../bugs/simulator-coverage-review.md) avoids the pre-vote, and detects it.

## What it found

| Bug | Seeds that failed | Effect |
|---|---|---|
| An elected node refused to export a seed until it had recovered, which needed the seeded nodes | 20 of 5,000 | The group never committed again |
| A node did not campaign while its removal was uncommitted | 3 of 40,000 | No primary |
| The abort of a large write was dropped during a switchover that was then refused | 9 of 40,000 | Chunks stayed until the next epoch |
| Identities of a repeatedly erased node filled the member list | 3 of 150,000 | The node could not join |

All four are liveness or space bugs. No seed has shown a lost commit or a wrong read.

A wrong guess of the checker: it first required the last view to hold no chunk rows, but a node
deletes them just after it publishes that view. It now logs one more entry and checks the next view.

## Extent in release 0.1.0

100,000 seeds took 6.8 minutes on an 8-core virtual machine, and covered about 55 million acknowledged transactions, 500,000 elections and
1.1 million power losses.
