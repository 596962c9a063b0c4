# `migrate finish` waits for a stream that a restored group refuses

**Found by** a developer, from intermittent failures of the test below.

**Symptom.** After the active group was restored from a copy of its files, `finish` failed with a timeout unless it ran at once.

**Cause.** The group's log soon passes the position that PostgreSQL has applied, so the stream seemed able to continue. The slot still refuses that position, and PostgreSQL retries forever.

**Fix.** If PostgreSQL's worker receives nothing from a group within 12 s, `finish` compares the current rows and requires equality. No view shows the slot's limit, and PostgreSQL does not stop the subscription for this error.

**Cost.** A worker that cannot connect for another reason has the same effect, so the script then needs the confirmation if the rows differ.

**Test.** `migration/finish_misses_file_copy_of_group`, which failed in 2 of 3 runs.
