# A repository was created below an unmounted mount point

## Found by

The manual stated the limit. An independent model tester (payments) wrote the reproduction.

## Symptom

`payments/known_a4_repository_in_unmounted_volume`: backups and the archive went to the local disk, and the mounted volume later hid them.

## Cause

`CheckVolumeIsMounted` knew only `/etc/fstab`.

## Fix

It also reads systemd mount units, and the master and direct maps of autofs, with their `+` includes and the types `file:` and `dir:`.
Maps from LDAP, NIS or a program are not read.

A mount point that nothing declares stays open. In one run, `/backup` is an empty directory on the disk that the operator means to use. In the other, someone
runs `mount` on it later. Until then every file and system call result is equal, and the manual promises that the first run succeeds. After the
mount, the node reports a missing repository and keeps its log, and the earlier files are intact below the mount point.

## Failed attempts

The first version missed includes, map types and the units in `/usr/lib`, as an independent model tester (backup fixes) showed.

## Cost

None.

## Tests

`MountCheckTest.KnowsSystemdUnitsAndAutofsMaps`. The reproduction declares nothing, and stays open.
