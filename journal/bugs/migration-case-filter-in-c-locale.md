# A case filter lost updates in the locale C

**Found by** an independent model tester (logical replication).

**Symptom.** After a split by `lower(city) = 'évry'` and its return, the group lacked an update that PostgreSQL had acknowledged.

**Cause.** The filter check accepted a default collation with byte order. With `LC_CTYPE` C that maps only ASCII, but a group's default maps Unicode.

**Fix.** A case or regular expression function in the default collation is refused unless the database has UTF-8 and maps `É` to `é`. The remedy is `COLLATE "C"`.

**Test.** `tests/bugs/migration/case_filter_in_c_locale_loses_updates.py`.
