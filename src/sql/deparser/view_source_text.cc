#include "sql/deparser/view_source_text.h"

#include <re2/re2.h>

#include <deque>

#include "sql/analyzer/query_analyzer.h"
#include "sql/catalog/bound_text.h"
#include "sql/deparser/restorable_text.h"
#include "sql/deparser/star_expansion.h"
#include "sql/deparser/stored_expression.h"
#include "sql/names/object_names.h"
#include "sql/parser/column_selection.h"
#include "sql/parser/offloading.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

using NodeVector = std::vector<ParseNode*>;

class ColumnAliasWriter {
 public:
  ColumnAliasWriter(const Catalog& catalog, const Table& view, const std::string& query)
      : catalog_(catalog), view_(view), query_(query), selection_(InspectColumnSelection(query)) {}

  Result<std::string> AddAliases(const std::set<ObjectId>& table_ids) {
    ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(query_));
    const StoredExpression query(tree->GetStatement(0));
    if (selection_.has_join_column_aliases) {
      AnalyzedStatement statement;
      RETURN_IF_ERROR(AnalyzeStoredView(
          catalog_, view_, query.GetNode(), statement,
          {.visit_from_item = std::bind_front(&ColumnAliasWriter::RecordFromItem, this)}));
    }
    for (auto* relation : query.ListMessages<PgQuery__RangeVar>(pg_query__range_var__descriptor)) {
      if (const ViewSource* source = FindSource(*relation);
          source && table_ids.contains(source->table_id))
        SetColumnAliases(*source, *relation);
    }
    // Inputs precede their join.
    for (const PgQuery__JoinExpr* join : joins_) RETURN_IF_ERROR(SetJoinAliases(*join));
    return query.Format();
  }

  // Applies only to the single table of the outermost query, whose stars can then be expanded.
  Result<std::string> RenameDuplicateColumns() {
    ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(query_));
    const StoredExpression query(tree->GetStatement(0));
    const ParseNodeList items = PARSE_LIST(*query.GetNode().select_stmt, from_clause);
    if (items.size() != 1 || items[0]->node_case != PG_QUERY__NODE__NODE_RANGE_VAR) return query_;
    const ViewSource* source = FindSource(*items[0]->range_var);
    if (source == nullptr) return query_;
    PgQuery__Alias& alias = *items[0]->range_var->alias;
    NodeVector list;
    std::set<std::string> names;
    for (std::string name : source->column_names) {
      if (name.empty()) continue;
      if (list.size() < alias.n_colnames) name = GetStringValue(*alias.colnames[list.size()]);
      list.push_back(
          MakeAliasNode(names.insert(name).second ? name : name_generator_.GenerateName()));
    }
    if (names.size() == list.size()) return query_;
    alias.colnames = list.data();
    alias.n_colnames = list.size();
    return query.Format();
  }

 private:
  struct AliasNode {
    std::string name;
    PgQuery__String string = PG_QUERY__STRING__INIT;
    ParseNode node = PG_QUERY__NODE__INIT;
  };

  // A column of a FROM item, in the view's definition or in the printed query.
  struct ItemColumn {
    std::string name;
    bool is_added = false;    // Only the printed query has it.
    bool is_dropped = false;  // Only the definition has it.
  };

  static const void* GetItemKey(const ParseNode& item) {
    if (item.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) return item.join_expr;
    if (item.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) return item.range_var;
    return &item;
  }

  Status RecordFromItem(const Scope& scope, const ParseNode& item) {
    const auto [entry, is_new] = columns_by_item_.try_emplace(GetItemKey(item));
    if (!is_new) return {};  // A subquery can be analyzed twice.
    if (item.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) {
      joins_.push_back(item.join_expr);
    } else {
      for (const ScopeColumn& column : scope.relations.back().columns)
        entry->second.push_back({column.description.name});
    }
    return {};
  }

  // Returns the columns of `join` before its aliases apply: those of USING, then those of each
  // input.
  std::vector<ItemColumn> ListJoinColumns(const PgQuery__JoinExpr& join) {
    const std::vector<ItemColumn>& left = columns_by_item_[GetItemKey(*join.larg)];
    const std::vector<ItemColumn>& right = columns_by_item_[GetItemKey(*join.rarg)];
    std::vector<ItemColumn> using_columns;
    for (const ParseNode* name : PARSE_LIST(join, using_clause))
      using_columns.push_back({std::string(GetStringValue(*name))});
    for (const ItemColumn& column : left) {
      if (join.is_natural && std::ranges::count(right, column.name, &ItemColumn::name) > 0)
        using_columns.push_back(column);
    }
    std::vector<ItemColumn> columns = using_columns;
    for (const std::vector<ItemColumn>* input : {&left, &right}) {
      std::ranges::copy_if(*input, std::back_inserter(columns), [&](const ItemColumn& column) {
        return std::ranges::count(using_columns, column.name, &ItemColumn::name) == 0;
      });
    }
    return columns;
  }

  // Moves each column alias of `join` to the current position of its column.
  Status SetJoinAliases(const PgQuery__JoinExpr& join) {
    std::vector<ItemColumn>& columns = columns_by_item_[&join] = ListJoinColumns(join);
    if (join.alias == nullptr) return {};
    PgQuery__Alias& alias = *join.alias;
    NodeVector& list = lists_.emplace_back();
    size_t alias_index = 0;
    for (ItemColumn& column : columns) {
      if (alias_index == alias.n_colnames) break;
      if (!column.is_added) column.name = GetStringValue(*alias.colnames[alias_index++]);
      if (!column.is_dropped) list.push_back(MakeAliasNode(column.name));
    }
    if (alias_index < alias.n_colnames)
      return MakeError(StatusCode::kInternalError, "join \"{}\" has more aliases than columns",
                       alias.aliasname);
    alias.colnames = list.data();
    alias.n_colnames = list.size();
    return {};
  }

  const ViewSource* FindSource(const PgQuery__RangeVar& relation) const {
    for (const ViewSource& source : view_.view_sources) {
      if (relation.schemaname == kObjectIdSchemaName &&
          relation.relname == std::to_string(source.table_id))
        return &source;
    }
    return nullptr;
  }

  void SetColumnAliases(const ViewSource& source, const PgQuery__RangeVar& relation) {
    PgQuery__Alias& alias = *relation.alias;
    std::vector<ItemColumn>& columns = columns_by_item_[&relation];
    columns.clear();
    const Table& table = *catalog_.FindTable(source.table_id);
    NodeVector& list = lists_.emplace_back();
    size_t required_count = 0;
    for (size_t index = 0, alias_index = 0; index < table.columns.size(); ++index) {
      const Column& column = table.columns[index];
      std::string name = column.name;
      if (index < source.column_names.size()) {
        name = source.column_names[index];
        if (!name.empty() && alias_index < alias.n_colnames)
          name = GetStringValue(*alias.colnames[alias_index++]);
      } else if (selection_.has_natural_join || selection_.names.contains(name) ||
                 selection_.field_names.contains(name) ||
                 std::ranges::count(list, name, [](auto* node) { return GetStringValue(*node); }) >
                     0) {
        name = name_generator_.GenerateName();
      }
      const bool is_added = index >= source.column_names.size();
      if (!column.is_dropped || (!is_added && !source.column_names[index].empty()))
        columns.push_back({name, is_added, column.is_dropped});
      if (column.is_dropped) continue;
      list.push_back(MakeAliasNode(name));
      if (name != column.name) required_count = list.size();
    }
    alias.colnames = list.data();
    alias.n_colnames = required_count;
  }

  ParseNode* MakeAliasNode(const std::string& name) {
    AliasNode& alias = nodes_.emplace_back(AliasNode{name});
    alias.string.sval = alias.name.data();
    alias.node.node_case = PG_QUERY__NODE__NODE_STRING;
    alias.node.string = &alias.string;
    return &alias.node;
  }

  const Catalog& catalog_;
  const Table& view_;
  const std::string& query_;
  const ColumnSelection selection_;
  UnusedNameGenerator name_generator_{catalog_, view_, query_};
  std::map<const void*, std::vector<ItemColumn>> columns_by_item_;  // By GetItemKey.
  std::vector<const PgQuery__JoinExpr*> joins_;
  std::deque<AliasNode> nodes_;
  std::deque<NodeVector> lists_;
};

// Returns a subquery that has the columns that `source` had when its view was created.
std::string FormatViewSource(const Table& table, const ViewSource& source) {
  std::vector<std::string> columns;
  for (auto column = table.columns.begin(); const std::string& name : source.column_names) {
    if (!name.empty())
      columns.push_back(fmt::format("{} AS {}",
                                    column->is_dropped ? "NULL" : QuoteIdentifier(column->name),
                                    QuoteIdentifier(name)));
    ++column;
  }
  return fmt::format("(SELECT {} FROM {})", fmt::join(columns, ", "),
                     FormatBoundReference(table.id));
}

// A stored query gives every table an alias, which is needed only after a change of the table.
void RemoveRedundantAlias(const Table& table, std::string& query) {
  const std::string reference = FormatBoundReference(table.id);
  const RE2 pattern(RE2::QuoteMeta(reference + " " + QuoteIdentifier(table.name)) +
                    R"(($|[),]| [^(]))");
  RE2::GlobalReplace(&query, pattern, reference + "\\1");
}

// Returns the query of `view`, with distinct names for the columns of its only table if column
// aliases have made two equal.
std::string RenameDuplicateColumns(const Catalog& catalog, const Table& view) {
  auto query = RunInlineIf(false, [&] {
    return ColumnAliasWriter(catalog, view, view.view_query).RenameDuplicateColumns();
  });
  return query.IsOk() ? *std::move(query) : view.view_query;
}

// Gives each changed table in `query` column aliases, which restore the old names and keep the
// added columns from being selected by name. Unless `are_stars_expanded`, as in a view that
// analysis refuses since the change, replaces a table that has gained columns with a subquery.
std::string RestoreSourceColumns(const Catalog& catalog, const Table& view, std::string query,
                                 bool are_stars_expanded) {
  std::set<ObjectId> aliased_table_ids;
  std::map<ObjectId, std::string> subqueries;
  for (const ViewSource& source : view.view_sources) {
    const Table& table = *catalog.FindTable(source.table_id);
    const auto get_name = [](const Column& column) { return column.is_dropped ? "" : column.name; };
    if (std::ranges::equal(table.columns, source.column_names, {}, get_name)) continue;
    subqueries[table.id] = FormatViewSource(table, source);
    if (are_stars_expanded || table.columns.size() == source.column_names.size())
      aliased_table_ids.insert(table.id);
  }
  if (!aliased_table_ids.empty()) {
    auto aliased_query = RunInlineIf(false, [&] {
      return ColumnAliasWriter(catalog, view, query).AddAliases(aliased_table_ids);
    });
    if (aliased_query.IsOk()) {
      query = *std::move(aliased_query);
      for (const ObjectId id : aliased_table_ids) subqueries.erase(id);
    }
  }
  query = ReplaceBoundReferences(query, [&](const BoundReference& reference) {
    const std::string text = FormatBoundReference(reference.oid);
    if (reference.is_literal) return QuoteLiteral(text);
    return subqueries.contains(reference.oid) ? subqueries.at(reference.oid) : text;
  });
  for (const ViewSource& source : view.view_sources)
    RemoveRedundantAlias(*catalog.FindTable(source.table_id), query);
  return query;
}

}  // namespace

std::string FormatViewQuery(const Catalog& catalog, const Table& view) {
  Table unambiguous_view = view;
  unambiguous_view.view_query = RenameDuplicateColumns(catalog, view);
  const Result<std::string> expanded = ExpandStarsOfWidenedTables(catalog, unambiguous_view);
  std::string text =
      ApplyViewColumnNames(catalog, view, expanded.IsOk() ? *expanded : view.view_query);
  text = CastOverloadedArguments(catalog, std::move(text), /*is_query=*/true);
  text = RestoreSourceColumns(catalog, view, std::move(text), expanded.IsOk());
  return fmt::format(" {};", FormatStoredText(catalog, text));
}

}  // namespace tallydb::sql
