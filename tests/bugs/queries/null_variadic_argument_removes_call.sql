-- planner/constant_folding.cc IsOperatorOrFunctionCall treats a NULL element of a variadic array as a NULL argument.
SELECT jsonb_extract_path_text(jsonb_array_elements('[1, 2]'), 'fee');
-- expected: SELECT 2 [(None,), (None,)]
SELECT jsonb_extract_path_text(jsonb_array_elements('[1, 2]'), NULL);
-- expected: SELECT 2 [(None,), (None,)]
-- actual: SELECT 1 [(None,)]
