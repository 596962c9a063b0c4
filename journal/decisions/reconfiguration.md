# Changes without a restart

**Problem.** A certificate needed a restart, a backup host held the key that controls the group, and a replacement node started with default settings.

| Decision | Alternatives |
|---|---|
| A joining node copies a member's file once | Settings in the log would stay equal, but a node needs its memory budget before it can open the engine, and machines differ. Failing `init` while no member answers would break scripts that create all nodes first, so the server waits instead |
| A reader has a certificate that the group's key has signed | A second shared secret would have to reach every node first. The signature needs no stored state, and gives the audit log a name. Each call is checked, so a revocation also ends a running stream |
| A reload reaches open sessions | Pools keep connections for days, so `log_min_duration_statement` would otherwise have no effect. Comparing values cannot tell a session's own `SET` from an equal default, so each setting has a bit |
| The primary decides on a preferred primary | A flag on the preferred node is not copied to its replacement. The doubling delay bounds the conflict with a handover from a degraded node |

The settings of the commit path, the log and the engine still need a restart: their owners read them without synchronization.
