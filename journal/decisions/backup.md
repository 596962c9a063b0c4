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

## The identity of a history

After all nodes returned to a volume snapshot, the archiver took the abandoned entries for its own, and a restore mixed both histories.

| Option | Outcome |
|---|---|
| Compare epochs | Not enough: a single node repeats the epoch of the abandoned history. Kept only for files of 0.1.0 |
| A running hash in every entry | A new entry format, and serial work on the commit path |
| The checksum of one entry | Chosen. It covers the entry's creation time, and equal entries imply equal prefixes. Each file names the checksum before its first entry and that of its last |

The checksums and the time range are in the file's name, in a field that 0.1.0 ignores. A replica therefore checks the archive with one
listing instead of reading 10 MB a second, and the format needs no finalization. A node keeps the last archived entry for that comparison.

## Restoring to a time

| Option | Outcome |
|---|---|
| Stop at the first later entry | Returned no payments after a clock had been an hour ahead for one commit |
| Make entry times ascend | One step of a year forward would make every time of the next year useless |
| Require that the target splits the whole archive in two | Chosen. It reads only the files whose range contains the target, and refuses only the times that the clock passed twice |

An idle group proves that it was idle with a record in the archive, after a majority has confirmed its last index. A periodic log entry
would do the same, but would make every idle node of a fleet sync its log and engine.

## Who creates a repository

A node created its archive once, and remembered that in a file. A replacement node has no such file, so it created a second repository in an
empty mount point and purged its log. A replicated record would not cover groups of 0.1.0, nor the first nodes of a group. So no node creates one;
only commands do, and they consult `/etc/fstab`, the only evidence that an empty directory is a mount point.

## Compression

88.5 MB of archive from `mix`, in blocks of 4 MB, on one core of an AMD EPYC virtual machine:

| Zstandard level | Ratio | Compression | Decompression |
|--:|--:|--:|--:|
| 1 | 2.39 | 250 MB/s | 813 MB/s |
| 2 | 2.52 | 210 MB/s | 787 MB/s |
| 3 (chosen) | 2.66 | 188 MB/s | 1,265 MB/s |
| 9 | 2.77 | 32 MB/s | 897 MB/s |

I started with level 1, at which the whole archiver used 0.9% of a group's CPU time. Level 3 saves another 35 GB a day at peak for a hundredth of a core.
Table files are not compressed again: their large levels already use LZ4, and a backup stays a directory that the engine can open.

## Encryption

| Option | Result |
|---|---|
| Download, verify, then encrypt with an external tool | Needs 2 TB of plaintext scratch space. Not built |
| RocksDB's encrypted environment | Does not cover the archive, nor the files that the engine reads itself. Not built |
| A `FileSystem` with AES-256-CTR and a key for each file | Built first. Random access keeps resumed downloads and hard links working. But nothing was authenticated, and descriptions and restore points were plaintext |
| The same with one HMAC for each file | A read of a file's last 4 KiB would need all of it. Not built |
| The same with AES-256-GCM in segments of 64 KiB | Chosen; the tags add 0.024%. A `File` has no close operation, so each append encrypts the last segment again. Its size is part of the nonce, which therefore never repeats for another plaintext |

A file's key covers its group and its name, because a fleet can share one key, and a restore to a time trusts the times in names. Without state
outside the repository, the deletion of its newest files cannot be detected.

The engine cannot open such a backup, so `verify` checks each file's checksum, only a restore checks the structure, and `log dump` needs a node for the table names.
