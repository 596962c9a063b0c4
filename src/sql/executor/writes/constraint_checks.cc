#include "sql/executor/writes/constraint_checks.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "sql/catalog/catalog.h"
#include "sql/types/session_services.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// An updated row has values that the statement did not supply.
bool MayShowRow(const Table& table, const EvaluationContext& context) {
  if (context.session == nullptr) return true;
  const Catalog& catalog = context.session->GetCatalog();
  const Role* role = catalog.FindRole(context.session->GetUserName());
  return role != nullptr && !catalog.AppliesPolicies(role->id, table) &&
         (catalog.GetPrivileges(role->id, table.access) & kPrivilegeSelect) != 0;
}

std::string FormatNamesAndValues(const std::vector<std::string>& names,
                                 std::span<const Value> values, const EvaluationContext& context) {
  std::vector<std::string> texts;
  for (const Value& value : values) texts.push_back(DescribeValue(value, context));
  return fmt::format("Key ({})=({})", absl::StrJoin(names, ", "), absl::StrJoin(texts, ", "));
}

std::string DescribeFailingRow(const Table& table, RowView row, const EvaluationContext& context) {
  constexpr size_t kMaximumValueLength = 64;
  if (!MayShowRow(table, context)) return {};
  std::vector<std::string> values;
  for (size_t index = 0; index < row.size(); ++index) {
    if (table.columns[index].is_dropped) continue;
    const std::string text = DescribeValue(row[index], context);
    // The precision of the format counts characters, so it does not split one.
    std::string& value = values.emplace_back(fmt::format("{:.{}}", text, kMaximumValueLength));
    if (value.size() < text.size()) value += "...";
  }
  return fmt::format("Failing row contains ({}).", absl::StrJoin(values, ", "));
}

}  // namespace

Status CompleteAndCheckRow(const WriteRules& rules, std::span<Value> row, Evaluator& evaluator,
                           const Modification* update) {
  const Table& table = *rules.table;
  if (!rules.generated_columns.empty())
    std::ranges::copy(row, evaluator.GetSlots(rules.row_slots).begin());
  for (const Assignment& generated : rules.generated_columns) {
    if (update == nullptr || std::ranges::count(update->assignments, generated.column_index,
                                                &Assignment::column_index) > 0)
      RETURN_IF_ERROR(evaluator.Evaluate(*generated.value, row[generated.column_index]));
  }
  for (size_t index = 0; index < row.size(); ++index) {
    if (!row[index].IsNull()) continue;
    const Column& column = table.columns[index];
    if (!column.is_not_null || column.is_dropped) continue;
    Status error = NameConstraint(
        MakeError(StatusCode::kNotNullViolation,
                  "null value in column \"{}\" of relation \"{}\" violates not-null constraint",
                  column.name, table.name),
        table, "");
    error.GetMutableFields().column_name = column.name;
    return std::move(error).WithDetail(DescribeFailingRow(table, row, evaluator.GetContext()));
  }
  if (rules.checks.empty()) return {};
  std::ranges::copy(row, evaluator.GetSlots(rules.row_slots).begin());
  for (size_t index = 0; index < rules.checks.size(); ++index) {
    Value result;
    RETURN_IF_ERROR(evaluator.Evaluate(*rules.checks[index], result));
    if (result.IsNull() || result.GetBool()) continue;
    const std::string& name = table.checks[index].name;
    return NameConstraint(MakeError(StatusCode::kCheckViolation,
                                    "new row for relation \"{}\" violates check constraint \"{}\"",
                                    table.name, name),
                          table, name)
        .WithDetail(DescribeFailingRow(table, row, evaluator.GetContext()));
  }
  return {};
}

Status NameConstraint(Status error, const Table& table, std::string_view constraint_name) {
  error.GetMutableFields().schema_name = table.schema_name;

  error.GetMutableFields().table_name = table.name;
  error.GetMutableFields().constraint_name = constraint_name;
  return error;
}

std::string FormatKey(const Table& table, std::span<const int> column_indexes,
                      std::span<const Value> values, const EvaluationContext& context) {
  if (!MayShowRow(table, context)) return "Key";
  std::vector<std::string> names;
  names.reserve(column_indexes.size());

  for (const int index : column_indexes)
    names.push_back(QuoteIdentifier(table.columns[index].name));
  return FormatNamesAndValues(names, values.first(names.size()), context);
}

std::string FormatIndexKey(const Table& table, const Index& index, std::span<const Value> values,
                           std::string_view suffix, const EvaluationContext& context) {
  if (!MayShowRow(table, context)) return {};
  std::vector<std::string> names;
  names.reserve(index.columns.size());
  for (const IndexColumn& column : index.columns)
    names.push_back(column.IsExpression()
                        ? column.expression
                        : QuoteIdentifier(table.columns[column.column_index].name));
  return fmt::format("{} {}.", FormatNamesAndValues(names, values, context), suffix);
}

Status RunRowChecks(const Modification& modification, RowCheck::Subject subject,
                    std::span<const Value> row, Evaluator& evaluator) {
  if (modification.row_checks.empty()) return {};
  std::ranges::copy(row, evaluator.GetSlots(modification.checked_slots).begin());
  for (const RowCheck& check : modification.row_checks) {
    if (check.subject != subject) continue;
    ASSIGN_OR_RETURN(const bool is_accepted, evaluator.TestConditions({&check.condition, 1}));
    if (!is_accepted) return check.error;
  }
  return {};
}

Status CheckConstraintsAndPolicies(const Modification& modification, const WriteRules& rules,
                                   RowCheck::Subject subject, std::span<Value> row,
                                   Evaluator& evaluator) {
  const bool is_update = subject == RowCheck::Subject::kUpdatedRow;
  Status status = CompleteAndCheckRow(rules, row, evaluator, is_update ? &modification : nullptr);
  // A policy needs the generated columns, and its error precedes that of a constraint.
  if (status.IsOk() || status.GetCode() == StatusCode::kNotNullViolation ||
      status.GetCode() == StatusCode::kCheckViolation)
    RETURN_IF_ERROR(RunRowChecks(modification, subject, row, evaluator));
  return status;
}

}  // namespace tallydb::sql
