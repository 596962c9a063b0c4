// The part of Interpreter that reports and inspects errors.

#include <algorithm>

#include "sql/plpgsql/assignment.h"
#include "sql/plpgsql/conditions.h"
#include "sql/plpgsql/interpreter.h"
#include "sql/types/errors.h"

namespace tallydb::sql::plpgsql {
namespace {

Status MakeNoHandlerError(std::string_view statement_name) {
  return MakeError(StatusCode::kStackedDiagnosticsAccessedWithoutActiveHandler,
                   "{} cannot be used outside an exception handler", statement_name);
}

Result<StatusCode> ResolveErrorCode(std::string_view text) {
  if (const std::optional<StatusCode> code = ParseSqlState(text)) return *code;
  ASSIGN_OR_RETURN(const std::vector<StatusCode> codes, ResolveConditionName(text));
  return codes.front();
}

}  // namespace

Status Interpreter::Execute(const RaiseStatement& statement) {
  if (statement.is_rethrow) {
    if (caught_error_ == nullptr) return MakeNoHandlerError("RAISE without parameters");
    frame_.SetLocation(caught_error_->location);
    return caught_error_->error;
  }
  Status report(statement.code.value_or(StatusCode::kSuccessfulCompletion), "");
  ErrorFields& fields = report.GetMutableFields();
  fields.is_user_defined = true;
  RETURN_IF_ERROR(EvaluateRaiseFields(statement, fields));
  if (fields.code == StatusCode::kSuccessfulCompletion) {
    if (!statement.severity) fields.code = StatusCode::kRaiseException;
    if (statement.severity == NoticeSeverity::kWarning) fields.code = StatusCode::kWarning;
  }
  if (!statement.severity) return report;
  frame_.AppendCallStack(frame_.GetLocation(), fields.context);
  return host_.SendNotice(*statement.severity, report);
}

Status Interpreter::EvaluateRaiseFields(const RaiseStatement& statement, ErrorFields& fields) {
  for (size_t index = 0; index < statement.message_parts.size(); ++index) {
    fields.message += statement.message_parts[index];
    if (index == statement.arguments.size()) break;
    ASSIGN_OR_RETURN(const auto text, EvaluateText(statement.arguments[index]));
    fields.message += text.value_or("<NULL>");
    RETURN_IF_ERROR(CheckValueSize(fields.message.size()));
  }
  std::vector<ErrorField> specified_fields;
  if (statement.code) specified_fields.push_back(nullptr);
  if (!statement.message_parts.empty()) specified_fields.push_back(&ErrorFields::message);
  std::string condition_name = statement.condition_name;
  for (const RaiseOption& option : statement.options) {
    ASSIGN_OR_RETURN(auto text, EvaluateText(option.value));
    if (!text) return {StatusCode::kNullValueNotAllowed, "RAISE statement option cannot be null"};
    if (std::ranges::count(specified_fields, option.field) > 0) {
      return MakeError(StatusCode::kSyntaxError, "RAISE option already specified: {}", option.name);
    }
    specified_fields.push_back(option.field);
    if (option.field != nullptr) {
      fields.*option.field = *std::move(text);
    } else {
      ASSIGN_OR_RETURN(fields.code, ResolveErrorCode(*text));
      condition_name = *std::move(text);
    }
  }
  if (std::ranges::count(specified_fields, &ErrorFields::message) == 0) {
    fields.message = condition_name;
    if (condition_name.empty()) fields.message = statement.severity ? "00000" : "P0001";
  }
  return {};
}

Status Interpreter::Execute(const AssertStatement& statement) {
  if (!host_.IsSettingEnabled("plpgsql.check_asserts", /*default_value=*/true)) return {};
  ASSIGN_OR_RETURN(const bool is_true, TestCondition(statement.condition));
  if (is_true) return {};
  std::optional<std::string> message;
  if (statement.message) {
    ASSIGN_OR_RETURN(message, EvaluateText(*statement.message));
  }
  return {StatusCode::kAssertFailure, message.value_or("assertion failed")};
}

Status Interpreter::Execute(const DiagnosticsStatement& statement) {
  for (const DiagnosticsItem& item : statement.items) {
    if (item.kind == DiagnosticsItem::Kind::kRowCount) {
      const Value row_count = Value::MakeInt8(static_cast<int64_t>(frame_.GetRowCount()));
      RETURN_IF_ERROR(
          AssignToTarget(frame_, item.target, {row_count, &GetPlainType(TypeId::kInt8)}));
      continue;
    }
    std::string text;
    if (item.kind == DiagnosticsItem::Kind::kCallStack) {
      frame_.AppendCallStack(frame_.GetLocation(), text);
    } else if (caught_error_ == nullptr) {
      return MakeNoHandlerError("GET STACKED DIAGNOSTICS");
    } else {
      const ErrorFields& fields = caught_error_->error.GetFields();
      text = item.field == nullptr ? FormatSqlState(fields.code) : fields.*item.field;
      if (item.field == &ErrorFields::context)
        frame_.AppendCallStack(caught_error_->location, text);
    }
    RETURN_IF_ERROR(AssignToTarget(frame_, item.target, MakeTypedText(text)));
  }
  return {};
}

}  // namespace tallydb::sql::plpgsql
