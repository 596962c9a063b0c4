# JSON containers with millions of members exceeded the memory bound

## Found by

The review of [decoded arrays](bug-decoded-arrays-exceed-memory-bound.md).

## Symptom

Functions on an array of 4.4 MB took a node with a bound of 224 MB to 247 MB.

## Cause

`SplitJsonContainer` listed all members, with 32 bytes for a member of two.

## Fix

Functions read the members from the text (`JsonMemberReader`), and edits splice it. Only the sort of an object's keys and the elements of a populated array need a list, which is charged as a large value.

## Cost

A `jsonb` object with very many keys can fail with 53200: from about 300,000 keys with a budget of 128 MB. `@>` of two arrays of 4,000 strings takes 301 instead of 127 ms; six operations on small documents are within 27% of their earlier time. 34,500 random calls gave the results of the earlier code.

## Tests

`resources/json_members_exceed_memory_bound`.
