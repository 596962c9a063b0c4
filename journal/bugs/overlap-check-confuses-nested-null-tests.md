# The overlap check takes two nested null tests for one operand

**Found by** an independent model tester (migration).

**Symptom.** `start` accepted the filters `((a OR b) IS NULL) IS TRUE` and `(a OR (b IS NULL)) IS NOT TRUE` as disjoint, and two groups accepted the row (NULL, false).

**Cause.** `OverlapSearch` identifies an operand by its text, and `DeparseExpression` omits the parentheses around the argument of a null or boolean test.

**Fix.** Operands and constants get the text of `StoredExpression::Format`, which checks that it parses back to the same tree. If it does not, the filters count as overlapping.

**Cost.** One more parse for each operand and constant.

**Test.** `migration/overlap_check_confuses_nested_null_tests`.
