# A failover of a PostgreSQL follower loses commits

## Found by

An independent model tester (migration).

## Symptom

After a promotion of the synchronous standby, the return exited with 0 without ten payments.

## Cause

A subscription commits asynchronously by default, so the follower confirmed changes that its standby lacked. The stream then started at the slot's later position.

## Fix

The subscription has `synchronous_commit = on` if the server has `synchronous_standby_names`. Always setting it was rejected by reading: each applied transaction would wait for a flush, and an asynchronous standby would still lose changes. The version of each table includes the server's start time, so a cutover compares all rows after a restart. The timeline would miss a restored data directory.

## Cost

A full comparison before the fence after each restart of PostgreSQL, and slower apply with a synchronous standby. Not measured.

## Tests

`migration/failover_of_postgresql_follower_loses_commits`.
