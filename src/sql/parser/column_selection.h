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
  std::set<std::string, std::less<>> field_names;  // As in (value).field.
  bool has_natural_join = false;
  bool has_join_alias = false;
  bool has_join_column_aliases = false;
  bool can_read_whole_row = false;
  bool can_expand_record = false;  // As (value).* and unnest in FROM do.

  // False if a whole row can have the current columns of its table, also in a restored dump.
  bool RequiresFixedRowType() const { return can_expand_record || has_join_alias; }
};

ColumnSelection InspectColumnSelection(const std::string& query);

}  // namespace tallydb::sql
