# An independent reading of storage, Raft and backups

The repair, seeding, membership, handover, archive and change stream code had passed its tests and the simulator. A reader who had written
none of it listed each shortcut with its precondition. That gave 13 findings: all but the last have a test that failed before the fix.
A second pass found nothing.

## Preconditions that nothing checked

| Shortcut or retained state | Precondition | Effect without it | Fix |
|---|---|---|---|
| A prepare record of version 1 omits reservations | No transaction has one before finalization | **After a restart, `COMMIT PREPARED` dropped the balance updates.** The ledger check of the upgrade test found it by chance | No reservation before finalization |
| A damaged `raft_state` is reset, "like an old disk" | The number of voters is even | **A deposed primary of three voters acknowledged a commit** that the elected one would replace. The simulator damaged that file only in even groups | `has_lost_vote`: in an odd group, every voter confirms the epoch first |
| Any node's progress record extends an idle archive | All clocks agree | One clock that was ahead let a restore to a time beyond the archive succeed | Only a primary's record, and only for the last entry |
| The archive shows each step of the clock | No old file was removed | A restore included commits after its target time | Backups' end times count too |
| Only a description of version 2 names a separate archive | The upgrade is finalized | A restore silently ended at the backup | A second file, which 0.1.0 ignores |
| A repository that has reached `archived_index` is the node's archive | That index is not zero | The same, after the archive had moved | Checked |
| The scrub confirms a read error after one second | The pipeline lives that long | A compaction that needed the sector restarted the node again and again | Recovery reads the suspect files |
| A node that lacks space discards its engine when a copy starts | The donor lacks that damage | With one file damaged everywhere, as seeds of 0.1.0 leave it, each node but the last would discard its engine | The donor first verifies that file |
| A rebuild ends at the first publication | The log did not grow during the replay | With one voter down, the primary would throttle commits for the whole backlog | It ends at the commit index |
| A batch applies chunks last, and an ingestion first | The commit record repeats no key | Nodes with different memory budgets diverge. No SQL is known to cause it | One order |
| Root gives the whole directory to its owner | It holds only this program's files | Unrelated files changed their owner, even after a refusal | Only the command's files |
| `force-new-group` ranks survivors by their logs | Each has an intact engine | It hid known damage, and gave no cause for a missing engine | Both are reported |
| It counts the answers of members with the role `voter` | The membership is not joint | A leaving voter did not count. Only read | It uses the quorum |

The simulator now damages `raft_state` in odd groups, and engines during membership changes. Latent damage no longer excuses rows that differ
from the log. The damage tests have single bad sectors, and the upgrade tests seed each release from the other.

## Preconditions that hold

| Shortcut or retained state | Why it is safe |
|---|---|
| A node without an engine votes and acknowledges | It replaces its log only by a committed position that the log lacks |
| Recovery takes the log as committed as far as a seeded engine reaches | The installation checks the log's epoch there, and adopts the donor's |
| `committed_point`, and the older copy of `durable_point` | Each is used only if the log holds its position |
| An unlogged batch stores the ingested index | Only a flush makes it durable, together with every earlier write |
| Files are reused by size and tail checksum | The tail has RocksDB's session id. A backup reads them all again |
| A removal notice from a deposed primary | It has no effect once the log holds its position |
| The uptime is stored only once a minute | A failover sets it back, which keeps outcomes longer |
| File records, new message fields and the chunks' gid field | Release 0.1.0 ignores them |

## Preconditions that remain unchecked

- Nothing reads the content of an archive file before a restore. Nodes purge by the checksum in its name.
- Nodes with *different* damaged files can discard their engines at the same time, if each lacks the space for a second copy.
- A new node whose archive volume is not mounted creates a repository in the mount point. The other nodes supply the shared archive.
- `--from-index` names no history, so a resumed stream does not notice that its whole group has returned to a snapshot.
- A running copy of a replica's directory at another address counts as that replica after an election timeout of silence. It is an old disk.
- With two voters, or three of which one is down, commits wait while a voter is rebuilt.
