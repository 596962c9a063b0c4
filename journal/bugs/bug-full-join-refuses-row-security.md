# A `FULL JOIN` refuses a table with row security

- **Found by:** not recorded; it was a known issue without a test.
- **Symptom:** The query fails with 0A000. PostgreSQL applies the policy before the join.
- **Cause:** `ApplySourcePolicies` adds a policy to the query's filter or to the condition of a left join. For an input of a full join, neither is right.
- **Not fixed:** No attempt was made, for lack of time. The input would have to become a subquery, which the hint tells the user to write.
- **Test:** Open, and expected to fail: `access/full_join_refuses_table_with_row_security`.
