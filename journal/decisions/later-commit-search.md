# Restores and forced groups search the file system for later commits

## Problem

In three releases, `restore` exited with 0 without archived commits. Each time [the registry](archive-registry.md) got another rule, and testers found another sequence of mounts,
members and backups. `force-new-group` had no comparison at all. In most reproductions the missing commits were in a readable directory beside the restored one.

The rule is now: a command exits with 0 only if nothing that it can read shows later commits or a running group.

## Options

| Option | Result |
|---|---|
| Only fix each cause | Done too, but it cannot cover an abandoned repository, which no longer learns anything |
| Read the registry of the restored state | It shares the registry's faults, and the newest row is in the omitted archive. Used for an ignored successor file, and as a second start of the search |
| Ask the members | After a disaster none answers, and `restore` has no credentials |
| Search all mounted file systems | Unbounded, and it would trigger every automount |
| **Examine each named path, and the other entries of its parent directory** | Chosen. It needs only the group id in each `group` file, and the names of the archive files |
| Use a found archive instead of refusing | Rejected: a monthly copy would silently restore to today, which was a bug of 0.3.0 |

A found repository counts if it ends at a higher index, unless its last entry is older than the result and it has a lower epoch or another checksum at the result's last index: that is a history abandoned at a return to a snapshot.
For an only voter, a backup from an earlier generation of its data directory shows that too.
One that ends at a lower index counts if it is newer, unless it has the same checksum there. The first version demanded a known, different checksum, which a backup without an archive lacks. For a survivor, whose last entries can be uncommitted, a higher epoch counts too. The search precedes the reading of the restored archive's end, so a running group does not cause a refusal.

`--archive` does not disable the check, because backups from before format 4 always need that option. The override is `--accept-missing-commits`.

## Cost

Of the existing tests, two restored a copy beside its newer original, and now need the override. The search opens one file in each neighboring directory, and waits at most 5 s for each that hangs, four at a time.

## What cannot be decided

Run 1: the archive is unmounted, the operator abandons it, the node commits into a new archive, and the node and the new archive are lost or unreadable. Run 2: the node is lost at the time of the unmount.
Every readable byte is equal, and run 2 is the ordinary disaster, for which `restore` must succeed. The same holds for a copy whose original is unreadable, and for an encrypted repository from which someone has deleted
the newest files and put back older progress records: it equals that repository at the earlier time. The deletion of entry files alone is detected, by the progress records.

The search also misses a readable repository that nothing names and that is in another parent directory.

## The generator

`tests/bugs/checkers/check_operator_histories.py` has the rule as its oracle. Half of its histories give each repository its own parent directory, so that the search cannot hide a fault of the registry.
