# A STRICT function returns NULL as a NOT NULL domain

## Found by

An independent model tester (queries).

## Symptom

With `f(a int) RETURNS not_null_domain STRICT` and the body `SELECT a`, `f(column)` is NULL for a NULL column. PostgreSQL gives 23502.

## Cause

PostgreSQL inlines the body, and the domain's check with it. Its own result depends on the plan: `EXECUTE` of `SELECT f($1)` with NULL returns NULL with
a custom plan, and 23502 with `plan_cache_mode = force_generic_plan`. It also returns and stores NULL for `f(NULL)`, and for a function with a `SET` clause.

## Fix

None: NULL is the result that `STRICT` specifies. The manual lists the case among the results that depend on the plan.

## Failed attempts

None was built. Inlining the body would fail the bound parameter that PostgreSQL accepts.

## Cost

None.

## Tests

None, because the behavior is unchanged.
