# Filters with `IS TRUE` and `IS FALSE` are not proven disjoint

**Found by** a model developer, who wrote the reproduction of this known issue.

**Symptom.** The second of two such splits needed `--assume-disjoint-filters`.

**Cause.** The proof treated each test as an independent expression.

**Fix.** A test is a comparison of its argument with `true` or `false`, whose negation also accepts NULL.

**Rejected, by reading.** Inverting the converted argument. The conversion ranks a NULL constant as a value, which is safe only without a negation: `(id < NULL) IS NOT TRUE` would have seemed disjoint from `id = 1`.
For the same reason, `IS [NOT] DISTINCT FROM` is a comparison only with a literal other than NULL.

**Cost.** None.

**Test.** `migration/boolean_test_filters_are_not_proven_disjoint` and `overlap_check_compares_filters`.

`migration/distinctness_filters_are_not_proven_disjoint` has `IS DISTINCT FROM`.
