#include "sql/plpgsql/interpreter.h"

#include <algorithm>

#include "sql/analyzer/scope.h"
#include "sql/names/hidden_objects.h"
#include "sql/names/name_resolver.h"
#include "sql/plpgsql/assignment.h"
#include "sql/plpgsql/conditions.h"
#include "sql/types/text_format.h"

namespace tallydb::sql::plpgsql {
namespace {

bool CanHandle(const ExceptionHandler& handler, StatusCode code) {
  if (handler.has_others && code != StatusCode::kQueryCanceled &&
      code != StatusCode::kAssertFailure) {
    return true;
  }
  return std::ranges::any_of(
      handler.conditions, [&](StatusCode condition) { return MatchesCondition(code, condition); });
}

}  // namespace

// After an error, the frame keeps the location of the innermost statement.
Status Interpreter::ExecuteStatement(const Statement& statement) {
  const Frame::Location outer_location = frame_.GetLocation();
  frame_.SetLocation({statement.line_number, statement.name});
  const ScopedArenaMark mark(frame_.GetArena());
  RETURN_IF_ERROR(
      std::visit([&](const auto& action) { return Execute(action); }, statement.action));
  frame_.SetLocation(outer_location);
  return {};
}

Status Interpreter::ExecuteList(const StatementList& statements) {
  for (const Statement& statement : statements) {
    RETURN_IF_ERROR(ExecuteStatement(statement));
    if (flow_ != Flow::kNext) break;
  }
  return {};
}

Status Interpreter::Execute(const Block& block) {
  RETURN_IF_ERROR(InitializeVariables(block));
  RETURN_IF_ERROR(block.handlers.empty() ? ExecuteList(block.body) : ExecuteWithHandlers(block));
  if (flow_ == Flow::kExit && flow_label_ == block.label) flow_ = Flow::kNext;
  return {};
}

Status Interpreter::InitializeVariables(const Block& block) {
  RETURN_IF_ERROR(CheckStackDepth());
  for (const Declaration& declaration : block.declarations) {
    frame_.ResetVariable(declaration.variable);
    const Variable& variable = frame_.GetVariable(declaration.variable);
    if (variable.has_dynamic_type && !declaration.initial_value) continue;
    frame_.SetLocation({declaration.line_number});
    TypedValue value;
    if (declaration.initial_value)
      RETURN_IF_ERROR(frame_.Evaluate(*declaration.initial_value, value));
    RETURN_IF_ERROR(frame_.Assign(declaration.variable, value));
  }
  return {};
}

Status Interpreter::ExecuteWithHandlers(const Block& block) {
  const CaughtError caught{host_.RunSubtransaction([&] {
                             const ScopedValue count(subtransaction_count_,
                                                     subtransaction_count_ + 1);
                             return ExecuteList(block.body);
                           }),
                           frame_.GetLocation()};
  const Status& error = caught.error;
  if (error.IsOk() || host_.IsFatal(error) || IsHiddenObjectError(error)) return error;
  if (host_.HasUntrustedRoles() && IsUntrustedNameError(error)) return error;
  for (const ExceptionHandler& handler : block.handlers) {
    if (!CanHandle(handler, error.GetCode())) continue;
    host_.RecordCaughtError(error);
    flow_ = Flow::kNext;
    RETURN_IF_ERROR(
        frame_.Assign(block.sqlstate_variable, MakeTypedText(FormatSqlState(error.GetCode()))));
    RETURN_IF_ERROR(frame_.Assign(block.message_variable, MakeTypedText(error.GetMessage())));
    const ScopedValue<const CaughtError*> current_error(caught_error_, &caught);
    return ExecuteList(handler.body);
  }
  return error;
}

Status Interpreter::Execute(const AssignStatement& statement) {
  if (statement.target.steps.empty())
    return frame_.AssignExpression(statement.target.variable, statement.value);
  TypedValue value;
  RETURN_IF_ERROR(frame_.EvaluateAssignedValue(statement.value, value));
  return AssignToTarget(frame_, statement.target, value);
}

Status Interpreter::Execute(const Conditional& statement) {
  RETURN_IF_ERROR(CheckStackDepth());
  if (statement.operand) RETURN_IF_ERROR(Execute(*statement.operand));
  for (const Branch& branch : statement.branches) {
    ASSIGN_OR_RETURN(const bool is_true, TestCondition(branch.condition));
    if (is_true) return ExecuteList(branch.body);
  }
  if (!statement.requires_match) return ExecuteList(statement.else_body);
  return Status(StatusCode::kCaseNotFound, "case not found")
      .WithHint("CASE statement is missing ELSE part.");
}

Status Interpreter::Execute(const ExitStatement& statement) {
  if (statement.condition) {
    ASSIGN_OR_RETURN(const bool is_true, TestCondition(*statement.condition));
    if (!is_true) return {};
  }
  flow_ = statement.is_continue ? Flow::kContinue : Flow::kExit;
  flow_label_ = statement.label;
  return {};
}

Status Interpreter::Execute(const ReturnStatement& statement) {
  if (statement.value) {
    TypedValue value;
    RETURN_IF_ERROR(frame_.Evaluate(*statement.value, value));
    if (statement.is_next) return result_.AddValue(frame_, value);
    // An error of the conversion belongs to the caller, not to a handler of this routine.
    result_.SetUnconvertedValue(value);
  } else if (statement.is_next) {
    return ReturnOutputParameters();
  }
  flow_ = Flow::kReturn;
  return {};
}

Status Interpreter::ReturnOutputParameters() {
  const std::vector<VariableIndex>& outputs = layout_.output_variables;
  if (!layout_.are_outputs_fields) return result_.AddValue(frame_, frame_.GetValue(outputs[0]));
  const std::span<Value> row = frame_.GetArena().AllocateArray<Value>(outputs.size());
  const std::vector<Field>* fields = FindFields(result_.GetType());
  for (size_t index = 0; index < outputs.size(); ++index) {
    const TypedValue output = frame_.GetValue(outputs[index]);
    row[index] = output.value;
    // The caller's plan can have another version of the type.
    if (fields == nullptr || !IsUserDefinedType((*fields)[index].type)) continue;
    ASSIGN_OR_RETURN(row[index], ConvertToVersion(output.value, *output.type, (*fields)[index].type,
                                                  frame_.GetArena()));
  }
  return result_.AddRow(row);
}

Result<Value> Interpreter::EvaluateAs(const EmbeddedQuery& expression, TypeId type) {
  TypedValue value;
  RETURN_IF_ERROR(frame_.Evaluate(expression, value));
  return frame_.Convert(value, GetPlainType(type));
}

Result<Value> Interpreter::EvaluateNonNull(const EmbeddedQuery& expression, TypeId type,
                                           std::string_view null_error) {
  ASSIGN_OR_RETURN(const Value value, EvaluateAs(expression, type));
  if (value.IsNull()) return Status(StatusCode::kNullValueNotAllowed, std::string(null_error));
  return value;
}

Result<bool> Interpreter::TestCondition(const EmbeddedQuery& condition) {
  ASSIGN_OR_RETURN(const Value value, EvaluateAs(condition, TypeId::kBool));
  return value.GetBool();
}

Result<std::optional<std::string>> Interpreter::EvaluateText(const EmbeddedQuery& expression) {
  TypedValue value;
  RETURN_IF_ERROR(frame_.Evaluate(expression, value));
  if (value.value.IsNull()) return std::nullopt;
  RETURN_IF_ERROR(CheckTextSize(value.value));
  return FormatValue(value.value, *host_.GetEnvironment().evaluation);
}

}  // namespace tallydb::sql::plpgsql
