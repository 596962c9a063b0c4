# Settings and the caches of a statement

## Problem

A statement can call a function that sets the tenant for each outer row, and a policy reads that setting. Three fixes in a row each covered one cache, and testers found the next one each time.

## Rule

Rows that are stored in a correlated subplan serve another outer row only if the settings that they read are unchanged. A subplan is correlated if its query has outer slots, whether it is a subquery expression, a lateral item or a WITH query. `planner/invariant_caches.cc` applies the rule if the statement calls a volatile function.

| Cache | Lifetime |
|---|---|
| Hash table in a correlated subplan | Until its stable expressions can have other values |
| Correlated WITH query with a stable expression | One outer row, as in PostgreSQL |
| Run cache | Until any setting changes |
| Invariant expression | A stable one is not cached if the statement calls a volatile function |
| Correlated subquery, sort, aggregate, window, full join | One run |
| Subplan with side effects, `Memoize` | One row of its driving inputs: another run would repeat the side effects |
| Uncorrelated subquery, WITH query or hash join | The statement, as in PostgreSQL |

## Options

- Discarding a hash table at any change made a statement quadratic if it set an audit variable for each row and compared a column with `now()`.
- A list of functions that read no setting would miss `current_date` and `now() - interval '1 day'`, which read the time zone.
- Testing the stable condition after the lookup would evaluate keys on rows that a policy hides.
- Comparing the version of the settings in a WITH query would compute it twice for one outer row if the subquery itself changes a setting.
- Chosen: after a change, the hash table evaluates its row-independent stable expressions, and keeps its rows if the values are equal. With a routine, a subquery or a stable function of a column, it compares the role, the built-in settings and the custom ones that its inputs have read. Another reader can fill the cache of a subquery in a key, or of a correlated WITH query, so any change discards such a table.

Only the first option was built and measured: over 5 s for 3,000 outer rows and 50,000 stored rows.
