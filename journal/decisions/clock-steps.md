# Ages without a wall clock

**Problem.** A step of the wall clock expired gid outcomes and purged the log, and a restored backup lost its outcomes within 15 s, after
which `ROLLBACK PREPARED` of a committed gid succeeded.

| Age of an outcome | Outcome |
|---|---|
| Wall time, with a limit on each step | A restore still looks like a step, and any limit is wrong for some outage |
| Log indexes | An idle group would keep outcomes forever, and a busy one for minutes |
| The group's uptime: a replicated row that each primary continues from its monotonic clock | Chosen |

An outcome stores the primary's current reading, not the stored one, which can be a minute old and would expire it early. A failover sets
the clock back by at most that minute, which only keeps outcomes longer. A group without outcomes does not store the clock.

A log segment ages from when the running node first saw its last entry. A restart thus keeps the log for one more retention period, within
its size limit; storing the ages would have changed the manifest's format for no gain in safety.
