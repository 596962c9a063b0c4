# A changed setting invalidates some caches of an open query

## Problem

A stable expression without columns was computed once per execution, so a cursor or a `FOR` loop ignored a later `SET`, even in a policy.

## Options

| Option | Result |
|---|---|
| Cache only immutable expressions | Every query would evaluate its stable expressions for each row |
| Disable all caches after `SET` | [Undone](../bugs/bug-cursor-keeps-setting.md): it repeated one-time filters and changed sorted cursors |
| The planner lists the caches that PostgreSQL evaluates for each row (chosen) | `invariant_caches.cc` omits one-time filters, index bounds, stored keys and the outputs of a sort |

The listed caches are invalidated between two fetches, never during one: two functions with `SET` clauses would invalidate each other for every row.
A cache whose value changes is disabled, so that its memory is bounded. Each fetch of a cursor evaluates its stable expressions once. Speed was not measured.

## Wrong guess

A `FOR` loop seemed to be among the statements that `SET` notifies. It has its own execution, which the loop now refreshes. In a function PostgreSQL
reads 10 and then 50 rows ahead, so a loop with a stable expression now does too. Otherwise a short loop would skip rows that PostgreSQL returns.
