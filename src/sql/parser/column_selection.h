#pragma once

#include <set>
#include <string>

#include "sql/parser/parser.h"

namespace tallydb::sql {

// Counts the items of the select list that are * or table.*.
int64_t CountStarTargets(const PgQuery__SelectStmt& query);

// How the query of a view selects columns.
struct ColumnSelection {
  std::set<std::string, std::less<>> names;
  bool has_column_aliases = false;
  bool has_unnamed_columns = false;  // By * or NATURAL.
  bool can_read_whole_row = false;
};

ColumnSelection InspectColumnSelection(const std::string& query);

}  // namespace tallydb::sql
