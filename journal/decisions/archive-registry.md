# Archives are registered before their first use

## Problem

`restore` without a target must read every archive that continues a backup, or fail. In release 0.3.0 a node used a new archive at once, and told its former
one "as soon as that is available". Other nodes polled for it (`ArchiveObserver`), and `ArchiveSet` inferred the rest from progress records. After about twenty
patches, a restore still exited with 0 and 1 of 100 payments (`restore_omits_archive_changed_while_unmounted`), and three reproductions showed needless
refusals, one for every voter that was down during a backup.

## Options

| Option | Result |
|---|---|
| A log entry for each change | The entry is in the omitted archive. Not sufficient |
| `restore` demands proof that a node kept its archive | A node that was lost leaves no proof, and that is the ordinary disaster. Used only for backups from before group format 4 |
| A node refuses to start until the repository records its new archive | Not built. A lost backup volume would stop payments, and the remedy, a new backup, needs a running node. Nodes also cannot write to the repository of a backup host |
| **The node serves, but writes no entry to an archive that a restore cannot find** | Chosen. That state is the existing one of an unavailable archive: the log is kept, and the lag alert fires |

Each node has one replicated row: its archive, whether that is *reachable*, and its former archive. It becomes reachable if no backup exists, the newest backup
lists it, a voter already uses the same directory, or a successor file names it. The node writes that file to its former archive or to all registered
repositories, and every voter writes one to its own archive. Without the last rule, a new member with its own archive would keep its whole log until the next backup.

A backup reads the rows after its own registration, so it also lists members that are down. `restore` reads that list and the successor files.
Deleted: `ArchiveObserver` with its two peer calls, `ArchiveMarker` with its two local files, and the search for the voters of old backups.

## Wrong guesses

- That the repository id identifies a directory. A moved repository must stay reachable and a copy must not, but both keep the id. The row therefore has a fingerprint
  with the inode number and change time of the `id` file. If it changes without a copy, as after `chown`, the result is at worst a wait or a refusal.
- That `backup` could write the members' rows. Reader credentials can take backups, and could then stop a node's archiving. A backup only lists fingerprints now.
- That the former archive no longer matters once a backup lists the new one. A daily backup into a second repository does that too, so the node keeps trying.
- That a registration can always commit. A lost archive fills the disk, which refused the row of its replacement, so the log could never be purged. Rows of the group state now pass that check, within its byte limit.
- That any registered backup should make a new archive wait. After `upgrade finalize`, every archive is new. Only backups that have read the rows count.

## Unmounted volumes and replaced machines

An undeclared mount point is an ordinary directory, and a machine that has lost every file equals a new one. Both defaults now refuse, with `--allow-local-repository`
and `--allow-unarchived-group` as overrides. Only creation is checked, so an existing local repository needs no step at an upgrade.

The check of fstab, systemd and autofs stays. The new rule does not cover a mount point on a third file system, such as `/var/backups` with a separate `/var`.

## Replacing an unavailable repository

A repository is unmounted, the operator takes a backup into a new one, and the old one returns only after the node is lost. Its files equal those of a group that was lost at the time of the
unmount, for which `restore` must succeed. So a restore of the replaced repository exits with 0 at its last entry.

That argument holds for `restore`, but the first design wrongly concluded that nothing could refuse. The primary knows, at the new backup, that another repository lists only other
archives. The new archive now keeps waiting, and `backup` completes its copy and exits with 1, until that repository returns or the operator passes `--abandon-other-repositories`.
A refusal before the copy was rejected: it would stop the daily backups just when nothing is archived. Reader credentials cannot abandon a repository, except by creating another at its path.

The loss remains only for a restore of a repository that the operator has abandoned in one of these two ways.

[A later decision](later-commit-search.md) adds a check without the registry. `chown`, the third file system and the reader's new repository have since been fixed.
