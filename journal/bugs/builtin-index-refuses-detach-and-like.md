# An index without a user's function refused `DETACH PARTITION` and `LIKE`

**Found by** an independent model tester (index roles).

**Symptom.** On a table with a composite column, both failed with 55000 for an index that does not read that column. No release had this bug.

**Cause.** `CanIndexRunUserCode` searched the text of the expression for the column's name, the table's name or any double quote.

**Fix.** It uses the column references of the parsed expression. An expression that reads a composite column remains restricted, because the type can get an attribute of a domain later.

**Test.** `tests/bugs/access/builtin_index_refuses_detach_and_like.py` and `tallydb_index_roles.sql`.
