# A cutover rebuilds an ordinary index again behind its fence (open in part)

**Found by** an independent model tester (migration).

**Symptom.** With two owners and a function in a schema without `USAGE` for `PUBLIC`, the pause grew from 1.3 to 2.3 s at 500,000 rows.

**Cause.** The evaluation as the subscription's role parses the function's name, which the applier never does. Its 42501 counts as a difference.

**Fix.** That evaluation is omitted if no row has changed since the first rebuild. Otherwise the second rebuild remains: it costs time, and stores the right keys.

**Rejected, by reading.** A temporary grant would also apply within the function, and so hide a real difference. Parsing the expression as the operator can run a domain's check. There was no time to parse it as the owner.

**Cost.** None.

**Test.** `migration/cutover_rebuilds_ordinary_index_behind_fence`. Open, and expected to fail: `migration/cutover_rebuilds_index_of_private_schema`.
