# Root's `repository expire` locked the service out of `backups/`

- **Found by:** an independent model tester (operator).
- **Symptom:** After root had run the command on an archive without backups, `status` reported that the node does not archive, and the service's user could take no backup.
- **Cause:** `LockBackups` created `backups/` as root, with mode 0700.
- **Fix:** The command returns before the lock if that directory is missing, and gives a lock file that it has created to the repository's owner.
- **Cost:** None.
- **Test:** `backup/root_expire_locks_node_out_of_archive`.
