#include "sql/session/setting_statements.h"

#include <absl/strings/str_join.h>

#include "sql/names/name_resolver.h"
#include "sql/parser/option_list.h"
#include "sql/types/interval.h"
#include "sql/types/text_format.h"
#include "transaction/node_context.h"

namespace tallydb::sql {
namespace {

bool IsShowAll(const PgQuery__VariableShowStmt& statement) {
  return std::string_view(statement.name) == "all";
}

// Returns the tables with a constraint of that name in the first searched schema that has one.
Result<std::vector<const Table*>> ResolveConstraintTables(const Catalog& catalog,
                                                          const QualifiedName& name) {
  ASSIGN_OR_RETURN(const std::vector<ObjectId> schema_ids, ListSearchedSchemas(catalog, name));
  std::vector<const Table*> tables;
  for (const ObjectId schema_id : schema_ids) {
    for (const auto& [id, table] : catalog.GetTables()) {
      if (table->schema_id == schema_id && table->HasConstraint(name.name))
        tables.push_back(table.get());
    }
    if (!tables.empty()) return tables;
  }
  return MakeError(StatusCode::kUndefinedObject, "constraint \"{}\" does not exist", name.name);
}

// Returns the name of the zone of SET TIME ZONE INTERVAL.
Result<std::string> FormatIntervalZone(const PgQuery__TypeCast& cast) {
  ASSIGN_OR_RETURN(const std::string text, GetConstantText(*cast.arg));
  // As in PostgreSQL, fields such as HOUR TO MINUTE give the unit of a bare number and truncate.
  std::vector<int32_t> modifiers;
  for (const ParseNode* modifier : PARSE_LIST(*cast.type_name, typmods))
    modifiers.push_back(modifier->a_const->ival->ival);
  ASSIGN_OR_RETURN(const Type type, ResolveTypeName("interval", modifiers));
  ASSIGN_OR_RETURN(Interval offset, ParseInterval(text, type.modifier));
  if (type.modifier != kNoTypeModifier) {
    ASSIGN_OR_RETURN(offset, ApplyIntervalModifier(offset, type.modifier));
  }
  if (offset.months != 0 || offset.days != 0)
    return MakeError(StatusCode::kInvalidParameterValue,
                     "time zone interval \"{}\" must not have months or days", text);
  const int64_t seconds = std::abs(offset.microseconds / kMicrosecondsPerSecond);
  std::string clock =
      fmt::format("{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60);
  while (clock.ends_with(":00")) clock.resize(clock.size() - 3);
  return offset.microseconds < 0 ? fmt::format("<-{0}>+{0}", clock)
                                 : fmt::format("<+{0}>-{0}", clock);
}

void WarnAboutSetOutsideBlock(SessionContext& context, std::string_view form) {
  context.SendNotice(NoticeSeverity::kWarning,
                     MakeError(StatusCode::kNoActiveSqlTransaction,
                               "SET {} can only be used in transaction blocks", form));
}

// A partition can be in another schema, and must have the mode of its partitioned table.
Status AppendPartitionsWithConstraint(const Catalog& catalog, std::string_view name,
                                      std::vector<const Table*>& tables) {
  for (const Table* table : std::vector(tables)) {
    const Table* parent = catalog.FindTable(table->partition_bound.parent_id);
    if (parent != nullptr && parent->HasConstraint(name) && std::ranges::count(tables, parent) == 0)
      return MakeUnsupportedError("SET CONSTRAINTS for only one partition");
    for (const Table* partition : catalog.GetPartitions(table->id).ListAll()) {
      if (partition->HasConstraint(name)) tables.push_back(partition);
    }
  }
  return MakeOkStatus();
}

Status ImportSnapshot(SessionContext& context, const ParseNode& name_literal) {
  ASSIGN_OR_RETURN(const std::string name, GetConstantText(name_literal));
  if (context.GetBlock().GetLastSavepointNumber() != 0)
    return {StatusCode::kActiveSqlTransaction, "a snapshot must be imported before any savepoint"};
  RETURN_IF_ERROR(context.GetBlock().RegisterStatement());
  TransactionConnection& connection = context.GetTransactionConnection();
  RETURN_IF_ERROR(connection.GetTransaction().CheckCanImportSnapshot());
  ASSIGN_OR_RETURN(auto view, connection.GetNode().exported_snapshots.FindView(connection, name));
  connection.GetTransaction().ImportSnapshot(std::move(view));
  return {};
}

}  // namespace

Result<std::string> FormatSetValue(const PgQuery__VariableSetStmt& statement) {
  const std::string name = GetCanonicalSettingName(statement.name);
  if (statement.n_args > 1 && name != "search_path" && name != "DateStyle") {
    return MakeError(StatusCode::kInvalidParameterValue, "SET {} takes only one argument", name);
  }
  std::vector<std::string> items;
  for (const ParseNode* argument : PARSE_LIST(statement, args)) {
    if (argument->node_case == PG_QUERY__NODE__NODE_TYPE_CAST)
      return FormatIntervalZone(*argument->type_cast);
    ASSIGN_OR_RETURN(const std::string item, GetConstantText(*argument));
    items.push_back(name == "search_path" ? QuoteIdentifier(item) : item);
  }
  return absl::StrJoin(items, ", ");
}

Result<std::string_view> ExecuteSet(SessionContext& context,
                                    const PgQuery__VariableSetStmt& statement) {
  const std::string_view name = statement.name;
  if ((statement.is_local || name == "TRANSACTION") &&
      !context.GetBlock().CanHaveSeveralStatements()) {
    WarnAboutSetOutsideBlock(context, statement.is_local ? "LOCAL" : name);
  }
  switch (statement.kind) {
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE: {
      ASSIGN_OR_RETURN(const std::string value, FormatSetValue(statement));
      RETURN_IF_ERROR(context.SetSetting(GetCanonicalSettingName(name), value, statement.is_local));
      return "SET";
    }
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_DEFAULT:
      RETURN_IF_ERROR(context.SetSetting(name, std::nullopt, statement.is_local));
      return "SET";
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET:
      RETURN_IF_ERROR(context.SetSetting(name, std::nullopt, /*is_local=*/false));
      return "RESET";
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL:
      context.GetSettings().ResetAll();
      return "RESET";
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI:
      if (name == "TRANSACTION SNAPSHOT") {
        RETURN_IF_ERROR(ImportSnapshot(context, *statement.args[0]));
        return "SET";
      }
      RETURN_IF_ERROR(SetTransactionModes(context, PARSE_LIST(statement, args),
                                          name == "TRANSACTION" ? "" : "default_"));
      return "SET";
    default:
      return MakeUnsupportedError("SET FROM CURRENT");
  }
}

Status SetTransactionModes(SessionContext& context, ParseNodeList modes,
                           std::string_view name_prefix) {
  for (const ParseNode* mode : modes) {
    ASSIGN_OR_RETURN(const std::string text, GetOptionText(*mode->def_elem));
    RETURN_IF_ERROR(context.SetSetting(std::string(name_prefix) + mode->def_elem->defname, text,
                                       /*is_local=*/name_prefix.empty()));
  }
  return MakeOkStatus();
}

Status SetConstraintModes(SessionContext& context, const PgQuery__ConstraintsSetStmt& statement) {
  TransactionBlock& block = context.GetBlock();
  if (!block.CanHaveSeveralStatements()) WarnAboutSetOutsideBlock(context, "CONSTRAINTS");
  RETURN_IF_ERROR(block.EnsureStarted());
  RETURN_IF_ERROR(context.GetTransactionCatalog().RefreshCatalog());
  block.SaveConstraintModes();
  DeferredChecks::Modes& modes = block.GetDeferredChecks().GetModes();
  if (statement.n_constraints == 0) modes = {.are_all_deferred = statement.deferred != 0};
  for (const ParseNode* node : PARSE_LIST(statement, constraints)) {
    const std::string_view name = node->range_var->relname;
    ASSIGN_OR_RETURN(auto tables,
                     ResolveConstraintTables(context.GetCatalog(),
                                             QualifiedName::FromRangeVariable(*node->range_var)));
    RETURN_IF_ERROR(AppendPartitionsWithConstraint(context.GetCatalog(), name, tables));
    for (const Table* table : tables) {
      const auto key = std::ranges::find(table->foreign_keys, name, &ForeignKey::name);
      const auto trigger = std::ranges::find(table->triggers, name, &Trigger::name);
      if (trigger != table->triggers.end() && trigger->is_deferrable) {
        modes.is_deferred_by_id[trigger->constraint_id] = statement.deferred != 0;
      } else if (key != table->foreign_keys.end() && key->is_deferrable) {
        modes.is_deferred_by_id[key->id] = statement.deferred != 0;
      } else if (const auto index = std::ranges::find(table->indexes, name, &Index::name);
                 index != table->indexes.end() && index->is_deferrable) {
        modes.is_deferred_by_id[index->constraint_id] = statement.deferred != 0;
      } else if (statement.deferred) {
        return MakeError(StatusCode::kWrongObjectType, "constraint \"{}\" is not deferrable", name);
      }
    }
  }
  return statement.deferred ? MakeOkStatus() : block.RunDeferredChecks(/*is_commit=*/false);
}

std::vector<ResultColumn> DescribeShow(const PgQuery__VariableShowStmt& statement) {
  const Type text{TypeId::kText};
  if (IsShowAll(statement)) return {{"name", text}, {"setting", text}, {"description", text}};
  return {{GetCanonicalSettingName(statement.name), text}};
}

Status ExecuteShow(SessionContext& context, const PgQuery__VariableShowStmt& statement,
                   RowQueue& rows) {
  if (!IsShowAll(statement)) {
    ASSIGN_OR_RETURN(const std::string text, context.GetSetting(statement.name));
    return rows.Push({{Value::MakeText(text)}});
  }
  for (const SystemState::Setting& setting : context.GetSystemState().ListSettings()) {
    RETURN_IF_ERROR(
        rows.Push({{Value::MakeText(setting.name), Value::MakeText(setting.value), Value()}}));
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
