# An independent reading of storage, Raft and backups

The repair, seeding, membership, handover, archive and change stream code had passed its tests and the simulator. A model that had written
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
- A new node whose archive volume is not mounted creates a repository in the mount point. The other nodes supply the shared archive.
- `--from-index` names no history, so a resumed stream does not notice that its whole group has returned to a snapshot.
- A running copy of a replica's directory at another address counts as that replica after an election timeout of silence. It is an old disk.
- With two voters, or three of which one is down, commits wait while a voter is rebuilt.

## A second reading: read confirmation, GnuTLS, caches, memory and fleets

Another reading covered the later changes, and had 8 findings. Each has a test. Five were reproduced with the running program, and the
planted bug by matching its pattern; the two marked "only read" were not reproduced.

| Shortcut or retained state | Precondition | Effect without it | Fix |
|---|---|---|---|
| `fleet reconcile --match xa` cuts a gid at its second underscore | Every gid is an XA id | **It committed `pay_eu_2` because `pay_eu_1` was committed** | A gid without an integer format id is only reported |
| It counts each stored rollback | The rollback binds the branch's role | Another role's rollback of an unknown gid gave a false state, which blocks `--commit` | Ignored where that group has the branch |
| A round that starts at a request's arrival confirms its reads | No read uses a view of a later epoch | Until the step-down is reported, such a view could mix with the old row cache. The barrier used to stop that reply. Only read | A view has its epoch, which the former primary checks |
| Replies are tentative while a transaction is open | A commit leaves none open | The reply of `COMMIT AND CHAIN` was dropped before a fatal error. Only read | That reply is final |
| GnuTLS's `NORMAL` equals OpenSSL's defaults | | **`verify-full` accepted RSA keys of 1,024 bits**, also in the root, and the server started with one | 112 bits on both sides |
| The same | The key usage includes `digitalSignature` | The server silently used TLS 1.2 without forward secrecy, or failed each handshake | The server ignores its key usage |
| `repository expire --archive` keeps what its own backups need | The archive has no backups | It deleted the entries after those backups | They count too |
| A planted bug is a text pattern | It occurs once | One occurred twice, so no planted bug of the transaction simulator ran | `make test` checks all patterns |

Seventeen kinds of certificate were compared with release 0.1.0, as client and as server. Three differences remain. The client refuses a
key usage without `digitalSignature`, and ignores the common name beside an IP alternative name. The server loads a certificate signed with SHA-1.

| Shortcut or retained state | Why it is safe |
|---|---|
| Two of four voters confirm a read | Voters change only through a joint entry, and a primary reads only after a commit of its epoch, which completes a change by 0.1.0 |
| A replica suspects the primary early | Only after requests that waive the lease, which those of 0.1.0 never do |
| The row cache loader stores rows of a snapshot | `CacheRow` checks write bounds, entries and compact locks under the shard's mutex |
| A repeated lookup uses the buffer of its read | File identity, offset and size match, and table files are immutable |
| Memtable prefetches check no version | A split stores the children before the count |
| A lock passes to a waiter of the same loop | Same mode, no waiting upgrade, at most 64 bypasses |
| The governor refuses growth | Not that of the log or the engine, and a decision that fails does so with 08006 |
| A voter discards its engine after asking the others | Intent, answers and the discard run on one executor |
| A hold for a restore point expires | The commit that passes it invalidates the point, and so does a new epoch |

Unchecked: a gid such as `2027_01_15` looks like an XA id. A role's rollback still counts in a group that has no branch of that gid.

Three fault tests had been corrected. `!IsJoint()` is stricter. `StartLoadOnEqualMachines` keeps its assertions, and excludes slow
processes and the hold-down, where the expected result differs. The hour of stalls had lost all overlapping pauses; a new test has
those that keep a majority.

## Operations and the last repair changes

A reading of the log discard, the recheck of damaged files, restore points, reconciliation, repositories, reader credentials, reloads and
diagnosis. The first pass had five findings, one of them a wrong answer. The second, on the runbooks' failure cases, had one. The third ran the
commands of the 0.1.0 manual, and found that a new member lacked an archive inside its own directory.

| Shortcut | Precondition | Without it | Now |
|---|---|---|---|
| A restore point is its marker's entry | No later record shares that entry | **A restored fleet had a debit without its credit** | [The preceding index](../decisions/fleet-restore.md#the-model) |
| Checksums protect an encrypted repository | Nobody modifies it deliberately | Descriptions, restore points and names were unprotected. Only read | [AES-GCM](../decisions/backup.md#encryption) |
| Lock views show keys to a role with `SELECT` | No row security | They showed other tenants' keys. Only read | NULL |
| A reader can register a backup | Its index exists, and paths are few | A future index suppressed the gap alert, and the registry had no bound. Only read | Both are checked |
| Only commands create an archive | Each founding command does | A new fleet neither archived nor purged before its first backup, and `init --join` was silent | Created; a warning |
| `reconcile --after-restore` exits with 0 | It has decided every payment | Old or unmatched prepares stayed, and so were missing from a total | Exit code 1 |

| Shortcut or retained state | Why it is safe |
|---|---|
| Two nodes ask to discard their logs at once | A node without a pipeline or with lost entries refuses, so two of four logs remain |
| A refuted report reopens an old engine | A restart of the log discards the engine first, and recovery checks the durable point |
| A reader's certificate is checked once per handshake | Peers use no session tickets |
| Two attempts use one point name | The steps of a node run on one thread, which waits for the marker's publication |

Unchecked: corrupted logs on two voters, with an old disk on a third and a lagging fourth, can lose a commit. Export ids are consecutive, so a
modified reader program could cancel another client's seed or backup, and nothing limits its open snapshots or exports.

The fault tests' log comparison ignores `resume_token`. It is as strict as before: the field is new, and only `--follow` prints it.
