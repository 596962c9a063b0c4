#include "sql/parser/column_selection.h"

#include <algorithm>

#include "sql/parser/offloading.h"
#include "sql/parser/tree_walker.h"

namespace tallydb::sql {

int64_t CountStarTargets(const PgQuery__SelectStmt& query) {
  const auto is_star_target = [](const ParseNode* target) {
    const ParseNode& value = *target->res_target->val;
    return value.node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
           PARSE_LIST(*value.column_ref, fields).back()->node_case == PG_QUERY__NODE__NODE_A_STAR;
  };
  return std::ranges::count_if(PARSE_LIST(query, target_list), is_star_target);
}

ColumnSelection InspectColumnSelection(const std::string& query) {
  const auto tree = ParseTree::Parse(query);
  if (!tree.IsOk()) return {.has_column_aliases = true};
  ColumnSelection selection;
  std::vector<std::string_view> aliases;
  int64_t row_star_count = 0;  // Those outside a select list, as in to_jsonb(accounts.*).
  const auto visit = [&](const ProtobufCMessage& message) {
    if (message.descriptor == &pg_query__a__star__descriptor) {
      selection.has_unnamed_columns = true;
      ++row_star_count;
    } else if (message.descriptor == &pg_query__select_stmt__descriptor) {
      const auto& select = reinterpret_cast<const PgQuery__SelectStmt&>(message);
      row_star_count -= CountStarTargets(select);
    } else if (message.descriptor == &pg_query__alias__descriptor) {
      const auto& alias = reinterpret_cast<const PgQuery__Alias&>(message);
      aliases.emplace_back(alias.aliasname);
      selection.has_column_aliases |= alias.n_colnames > 0;
    } else if (message.descriptor == &pg_query__join_expr__descriptor) {
      const auto& join = reinterpret_cast<const PgQuery__JoinExpr&>(message);
      selection.has_unnamed_columns |= join.is_natural != 0;
      for (const ParseNode* name : PARSE_LIST(join, using_clause))
        selection.names.emplace(GetStringValue(*name));
    } else if (message.descriptor == &pg_query__column_ref__descriptor) {
      const auto& reference = reinterpret_cast<const PgQuery__ColumnRef&>(message);
      selection.names.emplace(GetStringValue(*PARSE_LIST(reference, fields).back()));
    }
  };
  RunBlocking([&] { VisitParseMessages((*tree)->GetStatement(0).base, visit); });
  selection.can_read_whole_row = row_star_count > 0;
  for (const std::string_view alias : aliases)
    selection.can_read_whole_row |= selection.names.contains(alias);
  return selection;
}

}  // namespace tallydb::sql
