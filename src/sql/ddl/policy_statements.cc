#include "sql/ddl/policy_statements.h"

#include <algorithm>

#include "sql/catalog/bound_text.h"
#include "sql/ddl/object_lookup.h"
#include "sql/ddl/view_statement.h"
#include "sql/deparser/definitions.h"
#include "sql/parser/column_selection.h"
#include "sql/parser/tree_walker.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {

namespace {

// Does nothing if `node` is null.
Status SetPolicyCondition(SchemaEditor& editor, const Table& table, const ParseNode* node,
                          PolicyCondition& condition) {
  if (node == nullptr) return {};
  ASSIGN_OR_RETURN(ViewProperties properties, AnalyzeUnderLocks(editor, [&] {
                     return AnalyzePolicyCondition(*node, table, editor.GetSchemaContext());
                   }));
  condition = {.has_subquery = properties.has_subquery, .sources = std::move(properties.sources)};
  for (ViewSource& source : condition.sources) source.column_names.clear();
  ASSIGN_OR_RETURN(
      condition.text,
      condition.has_subquery
          ? editor.FormatDefinition(*node, properties.bindings, condition.conversion_rules)
          : editor.FormatExpression(*node, properties.bindings, condition.conversion_rules));
  return {};
}

// `statement` is CREATE POLICY or ALTER POLICY.
Status ApplyPolicyClauses(SchemaEditor& editor, const Table& table, const auto& statement,
                          Policy& policy) {
  if (statement.with_check != nullptr &&
      (policy.command == PolicyCommand::kSelect || policy.command == PolicyCommand::kDelete))
    return {StatusCode::kSyntaxError, "WITH CHECK cannot be applied to SELECT or DELETE"};
  if (statement.qual != nullptr && policy.command == PolicyCommand::kInsert)
    return {StatusCode::kSyntaxError, "only WITH CHECK expression allowed for INSERT"};
  if (statement.n_roles > 0) policy.role_ids.clear();
  for (const ParseNode* role : PARSE_LIST(statement, roles)) {
    ASSIGN_OR_RETURN(policy.role_ids.emplace_back(), editor.ResolveRole(*role->role_spec));
  }
  if (std::ranges::count(policy.role_ids, kPublicRoleId) > 0) policy.role_ids = {kPublicRoleId};
  RETURN_IF_ERROR(SetPolicyCondition(editor, table, statement.qual, policy.using_condition));
  return SetPolicyCondition(editor, table, statement.with_check, policy.check_condition);
}

// True if `expression` selects columns by position, by * or by a join, in a way that the change
// from `old_table` to `table` can affect.
bool HasAffectedImplicitColumns(const ParseNode& expression, const Table& old_table,
                                const Table& table) {
  bool is_affected = false;
  int64_t star_count = 0;
  VisitParseMessages(expression.base, [&](const ProtobufCMessage& message) {
    if (message.descriptor == &pg_query__a__star__descriptor) {
      ++star_count;
    } else if (message.descriptor == &pg_query__sub_link__descriptor) {
      const auto& link = reinterpret_cast<const PgQuery__SubLink&>(message);
      const PgQuery__SelectStmt& query = *link.subselect->select_stmt;
      if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK &&
          query.n_group_clause == 0 && query.n_distinct_clause == 0)
        star_count -= CountStarTargets(query);
    } else if (message.descriptor == &pg_query__alias__descriptor) {
      is_affected |= reinterpret_cast<const PgQuery__Alias&>(message).n_colnames > 0;
    } else if (message.descriptor == &pg_query__join_expr__descriptor) {
      const auto& join = reinterpret_cast<const PgQuery__JoinExpr&>(message);
      is_affected |= join.is_natural != 0;
      for (const ParseNode* name : PARSE_LIST(join, using_clause))
        is_affected |=
            old_table.FindColumn(GetStringValue(*name)) != table.FindColumn(GetStringValue(*name));
    }
  });
  return is_affected || star_count > 0;
}

bool HaveEqualColumnNames(const Table& left, const Table& right) {
  const auto get_name = [](const Column& column) { return column.is_dropped ? "" : column.name; };
  return std::ranges::equal(left.columns, right.columns, {}, get_name, get_name);
}

Result<bool> ResolvesEqually(const PolicyCondition& condition, ObjectId policy_table_id,
                             const Table& old_table, const Table& table) {
  if (!condition.has_subquery ||
      std::ranges::count(condition.sources, table.id, &ViewSource::table_id) == 0)
    return true;
  if (policy_table_id == table.id && old_table.name != table.name &&
      condition.text.find(QuoteIdentifier(old_table.name) + '.') != std::string::npos)
    return false;
  ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(condition.text));
  if (!HaveEqualColumnNames(old_table, table) &&
      std::ranges::count(ListBoundReferences(condition.text), table.id) > 0 &&
      HasAffectedImplicitColumns(tree->GetExpression(), old_table, table))
    return false;
  ASSIGN_OR_RETURN(const auto old_column_indexes, ListUsedColumns(old_table, condition.text));
  ASSIGN_OR_RETURN(const auto column_indexes, ListUsedColumns(table, condition.text));
  // A rename keeps the indexes if the condition contains both the old and the new name.
  return old_column_indexes == column_indexes &&
         std::ranges::all_of(column_indexes, [&](int index) {
           return old_table.columns[index].name == table.columns[index].name;
         });
}

}  // namespace

Status CreatePolicy(SchemaEditor& editor, const PgQuery__CreatePolicyStmt& statement) {
  ASSIGN_OR_RETURN(const Relation relation,
                   editor.LockRelation(QualifiedName::FromRangeVariable(*statement.table), {}));
  Policy policy{.name = statement.policy_name, .is_permissive = statement.permissive != 0};
  for (const auto& [command, name] : kPolicyCommandNames) {
    if (ConvertToLowercase(name) == statement.cmd_name) policy.command = command;
  }
  Table table = *relation.table;
  RETURN_IF_ERROR(ApplyPolicyClauses(editor, table, statement, policy));
  RETURN_IF_ERROR(CheckPolicyNameIsUnused(table, policy.name));
  ASSIGN_OR_RETURN(policy.id, editor.AllocateId());
  table.policies.push_back(std::move(policy));
  editor.Put(std::move(table));
  return {};
}

Status AlterPolicy(SchemaEditor& editor, const PgQuery__AlterPolicyStmt& statement) {
  ASSIGN_OR_RETURN(const Relation relation,
                   editor.LockRelation(QualifiedName::FromRangeVariable(*statement.table), {}));
  Table table = *relation.table;
  RETURN_IF_ERROR(
      ResolveTablePart(table, PG_QUERY__OBJECT_TYPE__OBJECT_POLICY, statement.policy_name)
          .GetStatus());
  RETURN_IF_ERROR(ApplyPolicyClauses(editor, *relation.table, statement,
                                     *FindByName(table.policies, statement.policy_name)));
  editor.Put(std::move(table));
  return {};
}

void SetRowSecurity(SchemaEditor& editor, Table table, PgQuery__AlterTableType action) {
  if (action == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity ||
      action == PG_QUERY__ALTER_TABLE_TYPE__AT_DisableRowSecurity) {
    table.has_row_security = action == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity;
  } else {
    table.forces_row_security = action == PG_QUERY__ALTER_TABLE_TYPE__AT_ForceRowSecurity;
  }
  editor.Put(std::move(table));
}

Status CheckPolicyNameIsUnused(const Table& table, std::string_view name) {
  if (FindByName(table.policies, name) == nullptr) return {};
  return MakeError(StatusCode::kDuplicateObject, "policy \"{}\" for table \"{}\" already exists",
                   name, table.name);
}

Status CheckPolicyNamesAreUnchanged(const Catalog& catalog, const Table& old_table,
                                    const Table& table) {
  if (old_table.name == table.name && HaveEqualColumnNames(old_table, table)) return {};
  for (const auto& [id, policy_table] : catalog.GetTables()) {
    for (const Policy& policy : policy_table->policies) {
      for (const PolicyCondition* condition : {&policy.using_condition, &policy.check_condition}) {
        ASSIGN_OR_RETURN(const bool is_unchanged,
                         ResolvesEqually(*condition, id, old_table, table));
        if (is_unchanged) continue;
        return MakeUnsupportedError(
                   fmt::format("changing, adding or removing a name that policy \"{}\" on "
                               "table \"{}\" uses with a subquery",
                               policy.name, policy_table->name))
            .WithHint("Drop the policy and create it again in the same transaction.");
      }
    }
  }
  return {};
}

}  // namespace tallydb::sql
