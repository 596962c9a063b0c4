# `migrate finish` misses a deletion that the active side has lost

**Found by** an independent model tester (migration).

**Symptom.** The active PostgreSQL was restored to before a confirmed `DELETE`. `finish` called its rows current, and the script removed the only evidence.

**Cause.** The [verification](../decisions/migration-cleanup-verification.md) accepted every superset of the old side's rows.

**Fix.** It requires equality at one position of the stream, and if the active side has lost its slot or log or the subscription is gone. The record keeps `requires_equal_rows` after a difference, because a repeated `finish` has no subscription from which to tell.

**Cost.** An insert after the loss of the slot or subscription also needs the confirmation. If the subscription is disabled or still copying and the slot is intact, a lost deletion cannot be told from a later insert, and is accepted.

**Test.** `migration/finish_misses_lost_deletion`.
