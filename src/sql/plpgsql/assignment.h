#pragma once

// Assignment to variables, to their fields and to their elements.

#include <span>

#include "sql/plpgsql/syntax_tree.h"
#include "sql/routines/frame.h"

namespace tallydb::sql::plpgsql {

Status AssignToTarget(Frame& frame, const Target& target, const TypedValue& input);

// Assigns the columns of `row`, or NULLs if it is empty. No value may be a view into a variable.
Status AssignRow(Frame& frame, const RowTarget& target, const Type& row_type,
                 std::span<const Value> row);

// Assigns the fields of `record` as the columns of a row.
Status AssignFields(Frame& frame, const RowTarget& target, const TypedValue& record);

}  // namespace tallydb::sql::plpgsql
