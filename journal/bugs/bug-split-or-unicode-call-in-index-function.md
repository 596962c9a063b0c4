# Replacing a function missed three forms of call in an index's function

## Found by

An independent model tester (SQL fixes).

## Symptom

A unique index admitted a duplicate. With `U&"add_fee"($1)` or `EXECUTE 'SELECT add_fee' || '($1)'`, a replacement in another schema rebuilt
it with the wrong function. With `EXECUTE E'SELECT\nadd_fee($1)'`, no replacement rebuilt it.

## Cause

A token with the prefix `U&` has no normalized text. A dynamic call needed its name and parenthesis in one literal. The letter of an escape
sequence counted as a part of the name.

## Fix

In a body that has the name, any unqualified `U&` call counts, and so does the name at the end of a literal or before a format specifier. A
whitespace escape separates names.

## Failed attempts

None.

## Cost

Beside `EXECUTE`, a message that ends with the name can cause 55000. A name that is itself escaped or computed still needs `REINDEX`, as the
manual says.

## Tests

`schema/rebuild_path_check_misses_split_or_unicode_call`.
