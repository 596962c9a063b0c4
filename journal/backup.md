# Backup design

## Problem

A backup must be consistent, incremental and verified, must come from any node at peak load, and must not touch the commit
path.

## Consistency

| Option | Outcome |
|---|---|
| Stop the applier at an entry boundary, flush, link the files | Commits would wait for a whole memtable flush. Rejected |
| RocksDB's `Checkpoint` or `BackupEngine` | With two-phase commit they include write-ahead files, which can have holes and hold undecided branches (H30, H37). `BackupEngine` also needs the destination on the node. Rejected |
| Link the table files while writers run, and add the log entries since the last flush | Chosen. Entries are final row images, so replay repairs the partial entries. Seeding uses the same checkpoint |

## Recognizing unchanged files

| Option | Outcome |
|---|---|
| By file name | Wrong after a seed or an old disk: the name recurs with other content |
| By a checksum of the content | The node would read all its data for every backup |
| By size and a checksum of the last 4 KiB | Chosen. The table properties there hold a random session id and the file number |

Shared files are hard links rather than a pool with reference counts, so retention is `rm -r` and needs no code.

**Surprise:** the second backup of a new, idle node shared nothing. RocksDB had rewritten the only table file once, right
after the first backup. Under load, compactions likewise limit the sharing to the lower levels.

## Who archives

| Option | Outcome |
|---|---|
| Every node, always | Four copies in a shared directory |
| Only the primary | A replica with its own directory could never purge |
| The primary, and a replica when the archive has stopped growing | Chosen. Committed entries are identical everywhere, so overlapping files are harmless |

## Network file systems

Two faults came from reading the code against `rename(2)` and mount semantics. A backup with the index of an existing one replaced it with
`RENAME_EXCHANGE`, which not every file system supports; it now gets a suffix. The archiver created a missing repository at every round, so
an unmounted one was replaced by a local directory and the log was purged into it; a marker in the data directory now prevents that.
