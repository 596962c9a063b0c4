#include "sql/deparser/star_expansion.h"

#include <deque>

#include "sql/analyzer/query_analyzer.h"
#include "sql/deparser/stored_expression.h"
#include "sql/names/object_names.h"
#include "sql/parser/offloading.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

PgQuery__Alias*& GetItemAlias(const ParseNode& item) {
  switch (item.node_case) {
    case PG_QUERY__NODE__NODE_RANGE_VAR:
      return item.range_var->alias;
    case PG_QUERY__NODE__NODE_RANGE_SUBSELECT:
      return item.range_subselect->alias;
    case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
      return item.range_function->alias;
    default:
      return item.join_expr->alias;
  }
}

bool HasUniqueName(const ScopeRelation& relation, const ScopeColumn& column) {
  return std::ranges::count_if(relation.columns, [&](const ScopeColumn& other) {
           return other.description.name == column.description.name;
         }) == 1;
}

bool IsAliasedJoin(const ScopeRelation& relation) {
  return !relation.name.empty() && relation.source != nullptr && relation.source->IsJoin();
}

class StarExpander {
 public:
  StarExpander(const Catalog& catalog, const Table& view, std::set<ObjectId> widened_table_ids)
      : catalog_(catalog), view_(view), widened_table_ids_(std::move(widened_table_ids)) {}

  Result<std::string> ExpandStars() {
    ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(view_.view_query));
    const StoredExpression query(tree->GetStatement(0));
    // The aliases of a FROM item also change the stars and whole rows that were visited earlier.
    for (size_t item_count = SIZE_MAX;
         std::exchange(item_count, aliases_by_item_.size()) != aliases_by_item_.size();) {
      AnalyzedStatement statement;
      items_by_source_.clear();
      RETURN_IF_ERROR(AnalyzeStoredView(
          catalog_, view_, query.GetNode(), statement,
          {.visit_star = std::bind_front(&StarExpander::RecordStar, this),
           .visit_from_item = std::bind_front(&StarExpander::RecordFromItem, this),
           .visit_whole_row = std::bind_front(&StarExpander::RecordWholeRow, this)}));
    }
    ReplaceWholeRows(query);
    for (auto* row : query.ListMessages<PgQuery__RowExpr>(pg_query__row_expr__descriptor))
      ReplaceStars(row->args, row->n_args);
    for (auto* list : query.ListMessages<PgQuery__List>(pg_query__list__descriptor))
      ReplaceStars(list->items, list->n_items);
    for (auto* select : query.ListMessages<PgQuery__SelectStmt>(pg_query__select_stmt__descriptor))
      ReplaceStars(select->target_list, select->n_target_list);
    if (!targets_by_star_.empty()) return MakeUnsupportedError("expanding a star outside a list");
    for (const auto& [item, alias] : aliases_by_item_) GetItemAlias(*item) = alias;
    return query.Format();
  }

 private:
  struct WholeRow {
    ParseNode* value;
    ParseNodeList targets;  // One for each field.
  };

  Status RecordFromItem(const Scope& scope, const ParseNode& item) {
    items_by_source_[scope.relations.back().source] = &item;
    return {};
  }

  bool HasNewAliases(const ScopeRelation& relation) {
    return aliases_by_item_.contains(items_by_source_[relation.source]);
  }

  Status RecordStar(const Scope& scope, const ParseNode& star, std::string_view qualifier) {
    std::span<const ScopeRelation> relations = scope.relations;
    if (!qualifier.empty()) relations = {*scope.ResolveRelation(qualifier), 1};
    const auto can_change = [&](const ScopeRelation& relation) {
      // The alias of a join hides its inputs.
      return IsAliasedJoin(relation) || HasNewAliases(relation) || relation.columns.empty() ||
             std::ranges::any_of(relation.columns, [&](const ScopeColumn& column) {
               return widened_table_ids_.contains(column.description.table_id);
             });
    };
    if (std::ranges::none_of(relations, can_change)) return {};
    ASSIGN_OR_RETURN(const std::string select,
                     FormatSelect(scope, qualifier.empty() ? nullptr : relations.data()));
    ASSIGN_OR_RETURN(targets_by_star_[&star], ParseTargets(select));
    return {};
  }

  // The fields of an anonymous record have the names of the relation's columns.
  Status RecordWholeRow(const Scope& scope, const ParseNode& reference,
                        const ScopeRelation& relation) {
    if (IsUserDefinedType(relation.row_type) ||
        !(IsAliasedJoin(relation) || HasNewAliases(relation)))
      return {};
    WholeRow& row = rows_by_reference_[&reference];
    ASSIGN_OR_RETURN(const std::string select, FormatSelect(scope, &relation));
    ASSIGN_OR_RETURN(row.targets, ParseTargets(select));
    const std::string name = QuoteIdentifier(relation.name);
    ASSIGN_OR_RETURN(
        row.value,
        ParseValue(fmt::format("(SELECT {0} AS {1} FROM ({2}) {0}{3})", row_name_, name, select,
                               relation.is_nullable
                                   ? fmt::format(" WHERE pg_catalog.num_nulls({}.*) = 0", name)
                                   : "")));
    return {};
  }

  // Returns a SELECT without FROM that has the columns of `relation`, or of * if it is null.
  Result<std::string> FormatSelect(const Scope& scope, const ScopeRelation* relation) {
    ASSIGN_OR_RETURN(const std::vector<ScopeColumn> columns,
                     relation != nullptr ? relation->columns : scope.ExpandStar({}));
    std::vector<std::string> targets;
    for (const ScopeColumn& column : columns) {
      ASSIGN_OR_RETURN(const std::string value,
                       relation != nullptr ? FormatQualifiedColumn(*relation, targets.size())
                                           : FormatStarColumn(scope, column));
      const std::string name = QuoteIdentifier(column.description.name);
      const bool has_name = value == name || value.ends_with('.' + name);
      targets.push_back(has_name ? value : fmt::format("{} AS {}", value, name));
    }
    return fmt::format("SELECT {}", fmt::join(targets, ", "));
  }

  Result<std::string> FormatStarColumn(const Scope& scope, const ScopeColumn& column) {
    for (const ScopeRelation& relation : scope.relations) {
      const auto match = std::ranges::find(relation.columns, column.slot, &ScopeColumn::slot);
      if (!relation.name.empty() && match != relation.columns.end() &&
          match->description.type == column.description.type &&
          match->using_conversion == column.using_conversion)
        return FormatQualifiedColumn(relation, match - relation.columns.begin());
    }
    // It is a USING column of a join without an alias.
    const std::string& name = column.description.name;
    if (scope.FindLocalColumn(name).IsOk()) return QuoteIdentifier(name);
    return FormatUsingValue(scope, column.slot, column.description.type);
  }

  // Returns an expression of `type` that computes `slot` from the inputs of the joins.
  Result<std::string> FormatUsingValue(const Scope& scope, SlotIndex slot, const Type& type) {
    const auto format_cast = [&](const std::string& value) {
      return fmt::format("CAST({} AS {})", value, FormatTypeReference(catalog_, type));
    };
    for (const ScopeRelation& relation : scope.relations) {
      const auto match = std::ranges::find(relation.columns, slot, &ScopeColumn::slot);
      if (relation.name.empty() || match == relation.columns.end()) continue;
      ASSIGN_OR_RETURN(const std::string value,
                       FormatQualifiedColumn(relation, match - relation.columns.begin()));
      return match->description.type == type ? value : format_cast(value);
    }
    const AnalyzedStatement& statement = scope.builder.GetStatement();
    const Type& slot_type = statement.slots[slot].type;
    std::vector<std::string> inputs;
    for (const Source& source : statement.sources) {
      if (!source.columns.Contains(slot)) continue;
      for (const SlotIndex input : source.merged_slots) {
        ASSIGN_OR_RETURN(inputs.emplace_back(), FormatUsingValue(scope, input, slot_type));
      }
    }
    const std::string value =
        inputs.size() == 1 ? inputs[0] : fmt::format("COALESCE({})", fmt::join(inputs, ", "));
    return slot_type == type ? value : format_cast(value);
  }

  Result<std::string> FormatQualifiedColumn(const ScopeRelation& relation, size_t index) {
    if (!HasUniqueName(relation, relation.columns[index]) && !HasNewAliases(relation))
      RETURN_IF_ERROR(AddAliases(relation));
    return fmt::format("{}.{}", QuoteIdentifier(relation.name), FormatUniqueName(relation, index));
  }

  // No reference and no USING list can have an ambiguous name, so none needs a change.
  Status AddAliases(const ScopeRelation& relation) {
    std::vector<std::string> names(relation.columns.size());
    for (size_t index = 0; index < names.size(); ++index)
      names[index] = FormatUniqueName(relation, index);
    ASSIGN_OR_RETURN(
        const ParseNode* subquery,
        ParseValue(fmt::format("(SELECT FROM {0} {0}({1}))", QuoteIdentifier(relation.name),
                               fmt::join(names, ", "))));
    aliases_by_item_[items_by_source_[relation.source]] =
        GetItemAlias(*subquery->sub_link->subselect->select_stmt->from_clause[0]);
    return {};
  }

  std::string FormatUniqueName(const ScopeRelation& relation, size_t index) {
    const ScopeColumn& column = relation.columns[index];
    if (HasUniqueName(relation, column)) return QuoteIdentifier(column.description.name);
    std::string& name = generated_names_[{relation.name, index}];
    if (name.empty()) name = name_generator_.GenerateName();
    return name;
  }

  void ReplaceWholeRows(const StoredExpression& query) {
    // A node precedes its children.
    for (ParseNode* node : query.ListMessages<ParseNode>(pg_query__node__descriptor)) {
      const bool is_indirection = node->node_case == PG_QUERY__NODE__NODE_A_INDIRECTION;
      const auto row = rows_by_reference_.extract(is_indirection ? node->a_indirection->arg : node);
      if (row.empty()) continue;
      if (!is_indirection) {
        *node = *row.mapped().value;
      } else if (node->a_indirection->indirection[0]->node_case == PG_QUERY__NODE__NODE_A_STAR) {
        targets_by_star_[node] = row.mapped().targets;
      }
    }
  }

  // `items` are expressions or the targets of a select list.
  void ReplaceStars(ParseNode**& items, size_t& item_count) {
    std::vector<ParseNode*>& list = lists_.emplace_back();
    for (ParseNode* item : std::span(items, item_count)) {
      const bool is_target = item->node_case == PG_QUERY__NODE__NODE_RES_TARGET;
      const auto star = targets_by_star_.extract(is_target ? item->res_target->val : item);
      if (star.empty()) {
        list.push_back(item);
        continue;
      }
      for (ParseNode* target : star.mapped())
        list.push_back(is_target ? target : target->res_target->val);
    }
    items = list.data();
    item_count = list.size();
  }

  Result<ParseNode*> ParseValue(const std::string& text) {
    ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(text));
    return const_cast<ParseNode*>(&nodes_.emplace_back(tree->GetExpression()).GetNode());
  }

  Result<ParseNodeList> ParseTargets(const std::string& select) {
    ASSIGN_OR_RETURN(const ParseNode* subquery, ParseValue(fmt::format("({})", select)));
    return PARSE_LIST(*subquery->sub_link->subselect->select_stmt, target_list);
  }

  const Catalog& catalog_;
  const Table& view_;
  const std::set<ObjectId> widened_table_ids_;
  UnusedNameGenerator name_generator_{catalog_, view_, view_.view_query};
  // Two equal subqueries must stay equal for GROUP BY, so a generated name depends only on the name
  // of the relation and the index of the column.
  std::map<std::pair<std::string, size_t>, std::string> generated_names_;
  const std::string row_name_ = name_generator_.GenerateName();
  std::map<const Source*, const ParseNode*> items_by_source_;
  std::map<const ParseNode*, PgQuery__Alias*> aliases_by_item_;
  std::map<const ParseNode*, ParseNodeList> targets_by_star_;
  std::map<const ParseNode*, WholeRow> rows_by_reference_;
  std::deque<StoredExpression> nodes_;
  std::deque<std::vector<ParseNode*>> lists_;
};

}  // namespace

Result<std::string> ExpandStarsOfWidenedTables(const Catalog& catalog, const Table& view) {
  std::set<ObjectId> table_ids;
  for (const ViewSource& source : view.view_sources) {
    if (catalog.FindTable(source.table_id)->columns.size() != source.column_names.size())
      table_ids.insert(source.table_id);
  }
  if (table_ids.empty()) return view.view_query;
  return RunInlineIf(false, [&] { return StarExpander(catalog, view, table_ids).ExpandStars(); });
}

std::string UnusedNameGenerator::GenerateName() {
  while (true) {
    std::string name = fmt::format("unused_column_{}", ++name_count_);
    const auto has_name = [&](const ViewSource& source) {
      return std::ranges::count(source.column_names, name) > 0 ||
             catalog_.FindTable(source.table_id)->FindColumn(name);
    };
    if (query_.find(name) == std::string::npos &&
        std::ranges::none_of(view_.view_sources, has_name))
      return name;
  }
}

}  // namespace tallydb::sql
