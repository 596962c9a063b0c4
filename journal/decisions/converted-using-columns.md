# A converted USING column is a cast of its input

## Problem

A `USING` column that only lost a type modifier or a domain was the slot of its input, so grouping sets confused the two. `MergeRelabelings`
imitated how PostgreSQL 15 merges casts before it matches keys. PostgreSQL 18 matches them during analysis, so it is the reference here.

## Options

| Option | Result |
|---|---|
| Release 0.3.0 | 164 of 6,000 queries of an earlier generator differ from PostgreSQL 18 |
| A computed column for every conversion (prototype) | 5 of those differ, and the column has no index |
| The same, refusing a column beside its input as keys | None differ, and 636 are refused |
| Each reference is a cast of the input's slot (chosen) | None of 50,000 queries of `grouping_queries.py` differ, and 153 are refused |

The planner already looks through such a cast for an index. A `RIGHT JOIN` selects the type before it swaps its inputs. A view of an earlier
release keeps its types and the marked slot.

## Wrong guesses

The cast alone is not enough: a key can equal a conversion for which only PostgreSQL has a node. `ImplicitCastInserter` adds those if a key has a cast.
48 of 20,000 queries still differed after that, for these reasons:

- `NULLIF` of a domain has no type modifier (33 of them).
- `CASE operand WHEN` converts a value, and a cast to a domain usually has no relabeling, so neither matches a key.
- An ungrouped column was accepted in `pg_typeof`, and in a written `COALESCE` that resembles the column of a `FULL JOIN`.
- PostgreSQL 18 still confuses expressions that become equal when it merges relabelings, such as `k::text` and `l.k::text`. They get 0A000.

Another 100,000 queries had two differences. A cast to a domain must match a key that applies the same modifier to the same type. The other was
the generator's: a group contained both 2 and 2.00, and the plan decides which is shown. Of 50,000 further queries, none differed and 190 were refused.

## Views of earlier releases in a dump

A restored view is a new definition, so the dump lost a view that reads the input of its key, and one whose placeholder has the earlier column type.

| Option | Result |
|---|---|
| Count the input of a plain key as grouped in any view | It was the first fix. It covers neither grouping sets, `GROUPING` nor the placeholder |
| Print the rules as a view option, or as a comment in the query | Not built. A dump that release 0.3.0 has written has no such mark, and PostgreSQL refuses the option |
| Analyze again with the earlier rules after 42803, or if only they keep the types of the replaced view (chosen) | Only statements that PostgreSQL rejects change. The retry after 42803 needs `check_function_bodies = off`, which every dump sets |

A view is also exempt from the 0A000 for redundant casts. It keeps the two keys distinct, as PostgreSQL's analysis does.
`generated_grouping_views_keep_results` now creates each view that release 0.3.0 accepted again.
