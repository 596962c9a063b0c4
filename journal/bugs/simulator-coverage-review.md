# Checks that the simulator had lost

## Problem

A model's reading of the history found planted bugs that had been deleted, and checks that had been relaxed after failing seeds.

## Verdicts

A seed is the first that detected the planted bug at the time of this review.

| Item | Verdict | Now |
|---|---|---|
| `seed_replaces_stored_log`, deleted in 4d280a1 | A gap: no check read the log after a seed, and the primary refills it. The product was right | After each recovery, the log must hold every commit that its node has acknowledged. Seed 6 |
| `seed_keeps_old_durable_point`, deleted in 4d280a1 | A gap: it needs a checkpoint older than the damaged engine, and a second seed then hides it. The product was right | Each opened engine must reach the durable point. That check alone missed it in 1,500 seeds, so a scenario stalls the donors. Seed 208 |
| No generator combined damage with an old disk | It hid [a bug](bug-log-discard-beside-old-disk.md) | `InjectDamageBesideOldDisk` and two planted bugs. The random schedule still loses one disk at a time, and corrupts logs only with an even number of voters |
| 414c314 delayed a second erasure | It hid [a bug](bug-status-shows-uncommitted-replacement.md) | Reverted. A scenario cuts the power and erases a second disk at the earliest moment. `status_shows_uncommitted_final_membership`: seed 0 |
| 286e44f required progress only after a joint change | A gap. The product was right | Convergence still requires the end of the change. A scenario also injects a lasting fault between its entries, with the usual limit of eight election timeouts: 82 times in 500 seeds |
| A repeated vote that ignores the boot nonce, dropped as masked | Not masked: a duplicate resignation starts a campaign without a pre-vote. The product was right | `RepeatCampaignOnOldDisk`, and `repeated_vote_ignores_boot_nonce`. Seed 98 |
| Publishing before the replay passes the engine's highest index, dropped as masked | Equivalent within the promises: the engine holds only entries that were committed before the recovery, and the catch-up index covers those | Not planted. `restarted_node_answers_before_catching_up` removes the catch-up index |

The new scenarios follow the earlier ones in a run, so they do not change what those draw.

## Wrong guesses

Two first versions of these scenarios required too much:

- Seed 4324 paused a voter during a demotion, 82 ms after that voter had resumed from an earlier pause. Its 559 late responses still occupied a primary
  with slow threads, which answered no vote request for 540 ms. The manual bounds the outage for one faulty machine, and this run had two:
  - By the manual's own definition that primary was [degraded](../../docs/replication.md#a-degraded-primary): it measured 97 ms against a `max_primary_delay_ms`
    of 5. Each of its tasks, and so each message, waited up to a fortieth of an election timeout. With the other voter paused, every majority included it.
  - A replay that is identical up to the second pause, and then gives only that node normal threads, keeps the backlog and commits after 70 ms. The limit is 800 ms.
  - On real processes under one writer, a pause of 32 s, a second one 0.8 s later and a demotion delayed no commit by more than 47 ms (one run).

  The first correction added an idle period to every run, which was more than this justifies. The original timing and load now apply unless the primary has slow threads.
- Seed 13 required the promotion of a node with slow threads whose log lagged by 92 entries under the load. Ending the load after eight election timeouts was weaker, as a second
  reader found. Now the load continues, and the threads regain their normal speed at that time.
