# Finalizing an upgrade

**Problem.** Release 0.1.0 ignores unknown catalog fields, so it would skip a trigger silently. New formats must stay off until no node
can run that release, and that release must then refuse the data, although it has no code for this.

| Where the version is | Outcome |
|---|---|
| A row in the engine | 0.1.0 ignores it, and Raft cannot see it, although joint memberships depend on it |
| A state file on each node | Needs its own path through seeds and backups |
| The version of the membership entry | Chosen. It is already in the log, the durable point, seeds and checkpoints, and 0.1.0 refuses an unknown one at its start |

A restore by 0.1.0 skips membership entries, so archive files and backup descriptions carry the group's version too.

`row_locking` can be set before finalization, because 0.1.0 ignores it, and takes effect with the finalizing entry. Its `ALTER TABLE` waits
for no writer and no prepare. The first plan was to apply it at once, so that a busy table would not be exclusive from the first upgraded
primary until finalization. That lost prepared updates; see [storage-reading.md](../bugs/storage-reading.md).
