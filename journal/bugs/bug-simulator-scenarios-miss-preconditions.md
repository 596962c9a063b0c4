# Four scenarios of the simulator missed a precondition

## Found by

`simulator_long`, and the unmodified run of `simulator_planted_bugs`.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 7744 | A log-only primary did not hand over | The log's size limit was 4 KB. Two full voters were isolated, the other two synced their engines, the log-only voters purged as [documented](../../docs/zones.md), and then exactly those two engines were lost. No survivor could serve | Where such a purge is possible, the scenario fails a log-only voter instead of the second engine |
| 20033 | Two erasures changed 4 voters to 5 | The scenario began while a replaced voter was about to leave. The simulated operator then admitted that machine again as a voter | A group has not converged while a member has a successor |
| 20750 | A log had three transactions too many | Two scenarios were skipped after one had started the load, so the final power cut came 0.5 ms after an unacknowledged entry | The run converges before its final check if the load is running |
| 39712, 78125 | `status` counted a voter whose log writer hung | With a tiny size limit, that voter fell behind the purge, and a seed started its log anew. The scenario read the status less than an election timeout later, which is [the time that a lag needs to show](../../docs/zones.md) | The scenario reads the status once the log has kept its start for two election timeouts. If seeds repeat until the stall is nearly over (seed 11352), it is skipped and not counted |

The first version of the fix for seed 7744 applied to every scenario with a failover. An independent model tester found that it removed the zone loss from 55 of 77 runs of another scenario, and restricted it.

None is a bug of the product. No timeout or random draw has changed, and independent model testers have read each change.

One of them calls the skip **weaker**. With a log of a few KB, repeated seeds can keep a voter with a hung log writer in the reported tolerance for over 20 election timeouts; at least four of the first 17,000 seeds did.
That has not been shown on real processes, where a hung disk also stops the seed.
