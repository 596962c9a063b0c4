# Simulating the transaction layer

## Problem

The [simulator](simulator.md) covered Raft and the log. Locks, early release, the reply barrier and two-phase commit ran only in real
servers, where a race of microseconds or a failover at one exact step is rare and cannot be replayed.

## Options

| Option | Result |
|---|---|
| Add the layer to the Raft simulator | Each seed would spend its steps on elections and disks, which are covered. Not built |
| Run each call to its end on one thread | Misses every race between two mutexes, such as publication before a writer installs its version. Not built |
| **The real layer above a model of the commit service, with preemption at every mutex** | 4,000 seeds in 15 s on four cores, with 449,295 commits, 40,612 failovers, 363,230 reservations and 3,731,760 checked replies |

The layer gets its clock and executors from options, and `Mutex` yields to the simulator's scheduler. SQL is not in the simulation: the
isolation tests and the fault audit cover it.

The model shares no logic with the system. It replays committed transactions serially in log order, and keeps every state.

## Planted bugs

`planted_bugs.toml` lists 34 changes that the simulator must detect. All but one fail within 110 seeds. A sequenced prefix that is not added
to the dependency needs 2,367. To expose a read that joins a confirmation round which has already started, the model delays a round's answer
after deciding its verdict, as a network does.

## Wrong guesses

| Guess | Correction |
|---|---|
| A reply shows the state at the end of a log entry | A locked reply can show a state between two transactions of one entry |
| What a replica shows is visible on the primary | A replica can publish an entry first |
| The invariants hold after a step-down too | One `CHECK` failed after a step-down. It was too strict, and would have stopped a deposed primary |
| A snapshot read shows exactly its snapshot's index | A nested statement can read a sequenced prefix beyond it |
