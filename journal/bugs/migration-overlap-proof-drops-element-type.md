# The proof of disjoint filters drops the type of array elements

**Found by** an independent model tester (migration).

**Symptom.** `day < ANY (ARRAY['2024-01-01 12:00'::timestamp])` and `day >= '2024-01-01'` counted as disjoint, and two groups accepted one row.

**Cause.** `ListConstants` printed the elements as untyped literals, which then got the column's type.

**Fix.** Each element has a cast to its own type. `format_type` with the modifier -1 prints that, because `character` would truncate the value.

**Cost.** None.

**Test.** `migration/overlap_proof_drops_type_of_array_elements`.
