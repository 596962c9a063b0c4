# `migrate` stores a superuser's password

## Found by

A review of the project's history by a model.

## Symptom

Each server had the other's superuser password in its catalog, and so in its log, archives and backups.

## Cause

The subscriptions used the command's connection strings.

## Fix

Each direction gets a role with `REPLICATION`, `pg_read_all_data` and a random password, which is dropped with the direction. A group has no `BYPASSRLS`, so there the role is a superuser while tables with row security are copied. The first version failed in one of two runs of a failover test: a replica did not know the new role yet, and libpq tries no other host after a failed login. The command now repeats that login for 5 s.

## Cost

The access rules must admit the role.

## Tests

`test_no_server_stores_the_password_of_a_superuser` in `tests/logical_replication/test_migrate.py`.
