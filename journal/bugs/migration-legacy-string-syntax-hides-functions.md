# `standard_conforming_strings = off` hides functions from `migrate`

**Found by** an independent model tester (clients), by reading.

**Symptom.** With that setting in a PostgreSQL database, `start` accepted an ordinary role's function in a partition key. The searches for the indexes to rebuild and for the collations of a filter had the same mistake.

**Cause.** The server removed the backslashes from the literals of their regular expressions.

**Fix.** The expressions use bracket classes, and have no backslash.

**Rejected, by reading.** Setting the option in the command's sessions. That would also change the literals in the users' functions, which the rebuild of an index runs.

**Not tested.** A row filter with a backslash in a literal, under that setting. PostgreSQL then prints it doubled, which a group would read as two characters.

**Cost.** None.

**Test.** `migration/legacy_string_syntax_hides_functions`.
