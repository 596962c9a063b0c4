# Statistics within 2% of the main job

**Problem.** Nothing showed which statement was slow or who had changed a schema. A transfer has five statements, and 16 event loops run them.

| Decision | Alternatives |
|---|---|
| A table of statement counters for each event loop, with an uncontended mutex | One shared table makes the five busy entries move between all cores. One for each session needs 3,000 copies |
| The identity is a hash of the normalized text, computed once for each cached parse | libpg_query's fingerprint and normalization each parse again. The scanner alone removes every string, and so every password |
| Scan and write operators keep a pointer to their thread's counters | They are pooled for each thread, so no statement looks anything up |
| A fiber keeps a pointer to its session's wait event | A parameter would have to pass through RocksDB to reach a read |
| Audit records have a queue of their own | That of the server log has 1,024 lines, which 3,000 logins can overwrite. A table would make each login a commit, and replicas could not record theirs |

A commit returns before it is durable, so its wait is not part of any statement. It has its own wait event and its own line in the log of slow statements.

## Cost

`tools/benchmark/run.py cpu_budget --accounts 1000000`, with `mix` over TLS from 3,000 connections. Four nodes and the client shared one 8-core AMD EPYC virtual machine.
The other build lacked the timers, counters and wait events. Primary CPU time in µs for each commit, in alternating runs:

| Rate | With | Without | Difference of the means |
|---|---|---|--:|
| 9,000/s | 337, 328, 331, 333, 332, 320, 312, 307, 308, 317 | 335, 339, 337, 327, 326, 319, 299, 310, 297, 305 | 1.0% |
| 15,000/s, saturated | 246, 236, 229, 241 | 243, 246, 225, 221 | 1.8% |

The runs differ by more than that: CPU steal rose from 0 to 21% during the first series. A profile agrees, however. The new functions and all monotonic clock reads together
had 0.9% of the four nodes' samples, which is 1.2% of the primary's. Half of it is the clock.
