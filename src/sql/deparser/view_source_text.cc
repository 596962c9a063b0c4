#include "sql/deparser/view_source_text.h"

#include <re2/re2.h>

#include <deque>

#include "sql/analyzer/query_analyzer.h"
#include "sql/analyzer/record_comparison.h"
#include "sql/analyzer/view_access.h"
#include "sql/catalog/bound_text.h"
#include "sql/deparser/restorable_text.h"
#include "sql/deparser/stored_expression.h"
#include "sql/names/object_names.h"
#include "sql/parser/column_selection.h"
#include "sql/parser/offloading.h"
#include "sql/parser/tree_walker.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

using NodeVector = std::vector<ParseNode*>;

template <typename Message>
std::vector<Message*> ListMessages(const StoredExpression& tree,
                                   const ProtobufCMessageDescriptor& descriptor) {
  std::vector<Message*> messages;
  VisitParseMessages(tree.GetNode().base, [&](const ProtobufCMessage& message) {
    if (message.descriptor == &descriptor)
      messages.push_back(reinterpret_cast<Message*>(const_cast<ProtobufCMessage*>(&message)));
  });
  return messages;
}

// Returns a reference to `column` of a star with `qualifier`, or "" if every name is ambiguous.
std::string FormatStarColumn(const Scope& scope, std::string_view qualifier,
                             const ScopeColumn& column) {
  const std::string& name = column.description.name;
  const auto has_name = [&](const ScopeColumn& other) { return other.description.name == name; };
  std::vector<const ScopeRelation*> relations;
  relations.reserve(scope.relations.size());
  for (const ScopeRelation& relation : scope.relations) relations.push_back(&relation);
  if (!qualifier.empty()) relations = {*scope.ResolveRelation(qualifier)};
  for (const ScopeRelation* relation : relations) {
    if (relation->name.empty() || std::ranges::count_if(relation->columns, has_name) != 1) continue;
    const ScopeColumn& match = *std::ranges::find_if(relation->columns, has_name);
    if (match.slot == column.slot && match.description.type == column.description.type &&
        match.relabeled_type == column.relabeled_type)
      return fmt::format("{}.{}", QuoteIdentifier(relation->name), QuoteIdentifier(name));
  }
  return qualifier.empty() && scope.FindLocalColumn(name).IsOk() ? QuoteIdentifier(name) : "";
}

class StarExpander {
 public:
  explicit StarExpander(std::set<ObjectId> widened_table_ids)
      : widened_table_ids_(std::move(widened_table_ids)) {}

  Result<std::string> ExpandStars(const Catalog& catalog, const Table& view) {
    ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(view.view_query));
    const StoredExpression query(tree->GetStatement(0));
    AnalyzedStatement statement;
    RETURN_IF_ERROR(
        AnalyzeStoredView(catalog, view, query.GetNode(), statement,
                          {.visit_star = std::bind_front(&StarExpander::RecordStar, this)}));
    for (auto* row : ListMessages<PgQuery__RowExpr>(query, pg_query__row_expr__descriptor))
      ReplaceStars(row->args, row->n_args);
    for (auto* list : ListMessages<PgQuery__List>(query, pg_query__list__descriptor))
      ReplaceStars(list->items, list->n_items);
    for (auto* select : ListMessages<PgQuery__SelectStmt>(query, pg_query__select_stmt__descriptor))
      ReplaceStars(select->target_list, select->n_target_list);
    if (!columns_by_star_.empty()) return MakeUnsupportedError("expanding a star outside a list");
    return query.Format();
  }

 private:
  Status RecordStar(const Scope& scope, const ParseNode& star, std::string_view qualifier) {
    ASSIGN_OR_RETURN(
        const std::vector<ScopeColumn> columns,
        qualifier.empty() ? scope.ExpandStar({}) : (*scope.ResolveRelation(qualifier))->columns);
    const auto can_be_widened = [&](const ScopeRelation& relation) {
      // The alias of a join hides its inputs.
      if (!relation.name.empty() && relation.source != nullptr && relation.source->IsJoin())
        return true;
      return std::ranges::any_of(relation.columns, [&](const ScopeColumn& column) {
        return widened_table_ids_.contains(column.description.table_id);
      });
    };
    if (qualifier.empty() ? std::ranges::none_of(scope.relations, can_be_widened)
                          : !can_be_widened(**scope.ResolveRelation(qualifier)))
      return {};
    NodeVector nodes;
    for (const ScopeColumn& column : columns) {
      const std::string text = FormatStarColumn(scope, qualifier, column);
      if (text.empty()) return MakeUnsupportedError("expanding a star with ambiguous column names");
      ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(text));
      nodes.push_back(CopyNode(tree->GetExpression()));
    }
    columns_by_star_[&star] = std::move(nodes);
    return {};
  }

  // `items` are expressions or the targets of a select list.
  void ReplaceStars(ParseNode**& items, size_t& item_count) {
    NodeVector& list = lists_.emplace_back();
    for (ParseNode* item : std::span(items, item_count)) {
      const bool is_target = item->node_case == PG_QUERY__NODE__NODE_RES_TARGET;
      const auto star = columns_by_star_.extract(is_target ? item->res_target->val : item);
      if (star.empty()) {
        list.push_back(item);
        continue;
      }
      for (ParseNode* column : star.mapped()) {
        list.push_back(is_target ? CopyNode(*item) : column);
        if (!is_target) continue;
        list.back()->res_target->val = column;
        // A star ignores AS.
        list.back()->res_target->name = const_cast<char*>(protobuf_c_empty_string);
      }
    }
    items = list.data();
    item_count = list.size();
  }

  ParseNode* CopyNode(const ParseNode& node) {
    return const_cast<ParseNode*>(&nodes_.emplace_back(node).GetNode());
  }

  const std::set<ObjectId> widened_table_ids_;
  std::map<const ParseNode*, NodeVector> columns_by_star_;
  std::deque<StoredExpression> nodes_;
  std::deque<NodeVector> lists_;
};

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
    for (auto* relation : ListMessages<PgQuery__RangeVar>(query, pg_query__range_var__descriptor)) {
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
      list.push_back(MakeAliasNode(names.insert(name).second ? name : GenerateUnusedName()));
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
                 std::ranges::count(list, name, [](auto* node) { return GetStringValue(*node); }) >
                     0) {
        name = GenerateUnusedName();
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

  std::string GenerateUnusedName() {
    while (true) {
      std::string name = fmt::format("unused_column_{}", ++generated_name_count_);
      const auto has_name = [&](const ViewSource& source) {
        return std::ranges::count(source.column_names, name) > 0;
      };
      if (query_.find(name) == std::string::npos &&
          std::ranges::none_of(view_.view_sources, has_name))
        return name;
    }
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
  size_t generated_name_count_ = 0;
  std::map<const void*, std::vector<ItemColumn>> columns_by_item_;  // By GetItemKey.
  std::vector<const PgQuery__JoinExpr*> joins_;
  std::deque<AliasNode> nodes_;
  std::deque<NodeVector> lists_;
};

// True if column aliases cannot hide the added or dropped columns of `table` from `query`.
bool NeedsSubquery(const Table& table, const ViewSource& source, const std::string& query,
                   bool are_stars_expanded) {
  if (!HasAddedOrDroppedColumns(table, source)) return false;
  const ColumnSelection selection = InspectColumnSelection(query);
  return table.columns.size() > source.column_names.size() &&
         (!are_stars_expanded || (selection.has_join_alias && selection.can_read_whole_row));
}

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

// Such a value has no equality, but is grouped by its text, which converts back without a change.
bool IsGroupedAsText(const GroupKey& key) {
  const Type& type = key.value->type;
  return key.is_dependent && GetElementType(type.id) == TypeId::kJson && !type.descriptor;
}

// Returns references to the columns that the query of `scope` reads through a grouped primary key.
// Omits those that GROUP BY cannot name or compare.
std::vector<std::string> ListKeyDependentColumns(const Scope& scope) {
  std::vector<std::string> references;
  for (const GroupKey& key : scope.query->group_keys) {
    if (!key.is_dependent || !(IsGroupedAsText(key) || CheckKeysComparable({&key.value, 1}).IsOk()))
      continue;
    for (const ScopeRelation& relation : scope.relations) {
      const auto column = std::ranges::find(relation.columns, key.slot, &ScopeColumn::slot);
      if (column == relation.columns.end() || column->is_dropped) continue;
      // Only the whole row reads a key of a grouping set through the primary key.
      const auto is_set_key = [&](const GroupKey& other) {
        return scope.query->has_grouping_sets && other.value->kind == ExpressionKind::kCase &&
               AreGroupingExpressionsEqual(*other.value->arguments[1], *key.value);
      };
      if (std::ranges::any_of(scope.query->group_keys, is_set_key)) {
        references.push_back(QuoteIdentifier(relation.name) + ".*");
        break;
      }
      if (std::string text = FormatStarColumn(scope, /*qualifier=*/"", *column); !text.empty()) {
        references.push_back(IsGroupedAsText(key) ? text + "::pg_catalog.text" : text);
        break;
      }
    }
  }
  return references;
}

// Casts each reference of `query` to one of `slots` to text and back. `statement` is the analysis
// of `query`, and `nodes` receives the casts.
Status ConvertColumnsThroughText(const AnalyzedStatement& statement,
                                 const std::set<SlotIndex>& slots, const StoredExpression& query,
                                 std::deque<StoredExpression>& nodes) {
  std::map<int, TypeId> types_by_location;
  for (const Expression& value : statement.expressions) {
    if (value.kind == ExpressionKind::kSlot && value.location >= 0 && slots.contains(value.index))
      types_by_location[value.location] = value.type.id;
  }
  for (ParseNode* node : ListMessages<ParseNode>(query, pg_query__node__descriptor)) {
    if (node->node_case != PG_QUERY__NODE__NODE_COLUMN_REF) continue;
    const auto type = types_by_location.find(node->column_ref->location);
    if (type == types_by_location.end()) continue;
    ASSIGN_OR_RETURN(const std::string column, DeparseExpression(*node));
    ASSIGN_OR_RETURN(const auto cast, ParseTree::ParseExpression(fmt::format(
                                          "{}::pg_catalog.text::pg_catalog.json{}", column,
                                          IsArrayType(type->second) ? "[]" : "")));
    *node = nodes.emplace_back(cast->GetExpression()).GetNode();
  }
  return {};
}

// A subquery has no primary key, so GROUP BY must list the columns that depend on its table's key.
Result<std::string> AddDependentGroupKeys(const Catalog& catalog, const Table& view,
                                          const std::string& text) {
  ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(text));
  const StoredExpression query(tree->GetStatement(0));
  std::map<const PgQuery__SelectStmt*, std::vector<std::string>> references_by_select;
  // ConvertColumnsThroughText identifies a reference by a unique location.
  for (int location = 0;
       auto* column : ListMessages<PgQuery__ColumnRef>(query, pg_query__column_ref__descriptor))
    column->location = ++location;
  std::set<SlotIndex> text_key_slots;
  const auto record_columns = [&](const Scope& scope, const PgQuery__SelectStmt& select) {
    references_by_select[&select] = ListKeyDependentColumns(scope);
    for (const GroupKey& key : scope.query->group_keys) {
      if (IsGroupedAsText(key)) text_key_slots.insert(key.slot);
    }
  };
  AnalyzedStatement statement;
  RETURN_IF_ERROR(AnalyzeStoredView(catalog, view, query.GetNode(), statement,
                                    {.visit_select = record_columns}));
  std::deque<StoredExpression> nodes;
  RETURN_IF_ERROR(ConvertColumnsThroughText(statement, text_key_slots, query, nodes));
  std::deque<NodeVector> lists;
  for (auto* select : ListMessages<PgQuery__SelectStmt>(query, pg_query__select_stmt__descriptor)) {
    NodeVector& keys =
        lists.emplace_back(select->group_clause, select->group_clause + select->n_group_clause);
    for (const std::string& reference : references_by_select[select]) {
      ASSIGN_OR_RETURN(const auto key, ParseTree::ParseExpression(reference));
      keys.push_back(const_cast<ParseNode*>(&nodes.emplace_back(key->GetExpression()).GetNode()));
    }
    select->group_clause = keys.data();
    select->n_group_clause = keys.size();
  }
  return query.Format();
}

// A stored query gives every table an alias, which is needed only after a change of the table.
void RemoveRedundantAlias(const Table& table, std::string& query) {
  const std::string reference = FormatBoundReference(table.id);
  const RE2 pattern(RE2::QuoteMeta(reference + " " + QuoteIdentifier(table.name)) +
                    R"(($|[),]| [^(]))");
  RE2::GlobalReplace(&query, pattern, reference + "\\1");
}

}  // namespace

std::string RenameDuplicateColumns(const Catalog& catalog, const Table& view) {
  auto query = RunInlineIf(false, [&] {
    return ColumnAliasWriter(catalog, view, view.view_query).RenameDuplicateColumns();
  });
  return query.IsOk() ? *std::move(query) : view.view_query;
}

Result<std::string> ExpandStarsOfWidenedTables(const Catalog& catalog, const Table& view) {
  std::set<ObjectId> table_ids;
  for (const ViewSource& source : view.view_sources) {
    if (catalog.FindTable(source.table_id)->columns.size() == source.column_names.size()) continue;
    if (std::ranges::all_of(source.column_names, &std::string::empty))
      return MakeUnsupportedError("expanding a star without columns");
    table_ids.insert(source.table_id);
  }
  if (table_ids.empty() || view.view_query.find('*') == std::string::npos) return view.view_query;
  return RunInlineIf(false, [&] { return StarExpander(table_ids).ExpandStars(catalog, view); });
}

std::string RestoreSourceColumns(const Catalog& catalog, const Table& view, std::string query,
                                 bool are_stars_expanded) {
  std::set<ObjectId> aliased_table_ids;
  std::map<ObjectId, std::string> subqueries;
  for (const ViewSource& source : view.view_sources) {
    const Table& table = *catalog.FindTable(source.table_id);
    const auto get_name = [](const Column& column) { return column.is_dropped ? "" : column.name; };
    if (std::ranges::equal(table.columns, source.column_names, {}, get_name)) continue;
    subqueries[table.id] = FormatViewSource(table, source);
    if (!NeedsSubquery(table, source, query, are_stars_expanded))
      aliased_table_ids.insert(table.id);
  }
  if (aliased_table_ids.size() < subqueries.size()) {
    auto grouped_query =
        RunInlineIf(false, [&] { return AddDependentGroupKeys(catalog, view, query); });
    if (grouped_query.IsOk()) query = *std::move(grouped_query);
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
