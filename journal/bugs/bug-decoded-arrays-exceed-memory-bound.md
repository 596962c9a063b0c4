# Arrays of millions of elements exceeded the memory bound

## Found by

A review of the element loops. A new test of 27 statements then found the key ranges of `= ANY`.

## Symptom

`array_to_string` of 17.5 million booleans exceeded the bound. `id = ANY(...)` took a node with a bound of 439 MB to 1,070 MB.

## Cause

A decoded element has 16 bytes, and a key range 32, where the array needs one.

## Fix

Loops read the encoded array (`ElementRange`). Code that needs all elements at once checks their size against the limit of large values first. The highest peak of the test is 143 MB.

The members of a large JSON container have [their own entry](bug-json-members-exceed-memory-bound.md).

## Cost

With default settings, `= ANY` on an index takes at most 12 million elements.

## Tests

`resources/decoded_array_exceeds_memory_bound`, `resources/array_functions_exceed_memory_bound`.
