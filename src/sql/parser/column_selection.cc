#include "sql/parser/column_selection.h"

#include <algorithm>

#include "sql/parser/offloading.h"
#include "sql/parser/tree_walker.h"

namespace tallydb::sql {
namespace {

// True if the columns of `item`, a function in FROM, can be the fields of one of its arguments.
bool CanExpandArgument(const ParseNode* item) {
  const ParseNode& call = *item->list->items[0];
  if (call.node_case == PG_QUERY__NODE__NODE_FUNC_CALL) {
    const std::string_view name = GetStringValue(*PARSE_LIST(*call.func_call, funcname).back());
    if (name == "generate_series" ||
        (name.starts_with("json") && name.find("populate") == std::string_view::npos))
      return false;
  }
  bool has_column = false;
  VisitParseMessages(call.base, [&](const ProtobufCMessage& message) {
    has_column |= message.descriptor == &pg_query__column_ref__descriptor;
  });
  return has_column;
}

}  // namespace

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
  if (!tree.IsOk()) return {.has_join_alias = true};
  ColumnSelection selection;
  std::vector<std::string_view> aliases;
  int64_t row_star_count = 0;  // Those outside a select list, as in to_jsonb(accounts.*).
  const auto visit = [&](const ProtobufCMessage& message) {
    if (message.descriptor == &pg_query__a__star__descriptor) {
      ++row_star_count;
    } else if (message.descriptor == &pg_query__a__indirection__descriptor) {
      const auto& indirection = reinterpret_cast<const PgQuery__AIndirection&>(message);
      for (const ParseNode* step : PARSE_LIST(indirection, indirection)) {
        if (step->node_case == PG_QUERY__NODE__NODE_STRING)
          selection.field_names.emplace(GetStringValue(*step));
      }
      selection.can_expand_record |=
          PARSE_LIST(indirection, indirection).back()->node_case == PG_QUERY__NODE__NODE_A_STAR;
    } else if (message.descriptor == &pg_query__range_function__descriptor) {
      const auto& relation = reinterpret_cast<const PgQuery__RangeFunction&>(message);
      selection.can_expand_record |=
          std::ranges::any_of(PARSE_LIST(relation, functions), CanExpandArgument);
    } else if (message.descriptor == &pg_query__select_stmt__descriptor) {
      const auto& select = reinterpret_cast<const PgQuery__SelectStmt&>(message);
      row_star_count -= CountStarTargets(select);
    } else if (message.descriptor == &pg_query__alias__descriptor) {
      const auto& alias = reinterpret_cast<const PgQuery__Alias&>(message);
      aliases.emplace_back(alias.aliasname);
    } else if (message.descriptor == &pg_query__join_expr__descriptor) {
      const auto& join = reinterpret_cast<const PgQuery__JoinExpr&>(message);
      selection.has_natural_join |= join.is_natural != 0;
      selection.has_join_alias |= join.alias != nullptr;
      selection.has_join_column_aliases |= join.alias != nullptr && join.alias->n_colnames > 0;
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
