# A setting of the connected role hides a default

## Found by

An independent model tester (migration).

## Symptom

The application moved from SERIALIZABLE to READ COMMITTED without a refusal.

## Cause

`SET ... TO DEFAULT` includes the settings of the session's role.

## Fix

Such a setting is refused unless the database states its own default. A session of another role was rejected: the migration's role is in use during a cutover, and `pg_hba.conf` need admit no other.

## Cost

A superuser with such a setting needs one `ALTER DATABASE`.

## Tests

`migration/superuser_setting_hides_isolation_level`, `migration/remedies_permit_migration`.
