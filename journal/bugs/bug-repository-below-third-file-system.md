# A repository was created below an unmounted volume on a separate /var

## Found by

An independent model tester (leads of earlier reviews).

## Symptom

Archive and backup went to the local disk, with exit code 0.

## Cause

Only the file systems of `/` and of the data were refused.

## Fix

Those of `/var`, `/usr` and `/home` are refused too, and so is an empty nearest directory that is local and no mount point. An undeclared mount point that holds files, on yet another
file system, equals a directory of a backup disk, and is still accepted.

## Cost

An empty directory that was made for the repository on a local backup disk needs `--allow-local-repository`.

## Tests

`backup/known_repository_below_third_file_system`.

Open, and expected to fail: `backup/repository_below_undeclared_mount_point_with_files` shows the mount point that holds files.
