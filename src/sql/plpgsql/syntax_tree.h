#pragma once

// A parsed PL/pgSQL body. Variable names and labels are resolved; the embedded SQL is parsed, and
// is analyzed when it first runs.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/routines/embedded_query.h"
#include "sql/routines/routine_host.h"

namespace tallydb::sql::plpgsql {

struct DynamicStatements;
struct Statement;
using StatementList = std::vector<Statement>;

// Identifies a block or loop: the label that starts its scope.
using Label = const NameEntry*;

// Selects a field of a row or, with `subscript`, an element of an array.
struct TargetStep {
  std::string field_name;
  std::optional<EmbeddedQuery> subscript;
};

// A variable, or a part of one, that receives a value.
struct Target {
  VariableIndex variable = 0;
  std::vector<TargetStep> steps;
};

// Receives a row: one row variable, or one target for each column.
using RowTarget = std::vector<Target>;

struct IntoClause {
  RowTarget target;  // Empty without INTO.
  bool is_strict = false;
};

// A SQL statement or, if `is_dynamic`, the expression of EXECUTE that computes its text.
struct QuerySource {
  EmbeddedQuery query;
  bool is_dynamic = false;
  std::vector<EmbeddedQuery> parameters;                       // USING
  mutable std::shared_ptr<DynamicStatements> last_statements;  // Reused for the same text.
};

struct Declaration {
  VariableIndex variable = 0;
  int line_number = 0;
  std::optional<EmbeddedQuery> initial_value;
};

struct ExceptionHandler {
  std::vector<StatusCode> conditions;
  bool has_others = false;
  StatementList body;
};

struct Block {
  Label label = nullptr;
  std::vector<Declaration> declarations;
  StatementList body;
  std::vector<ExceptionHandler> handlers;
  VariableIndex sqlstate_variable = 0;  // It and message_variable exist only with handlers.
  VariableIndex message_variable = 0;
};

struct AssignStatement {
  Target target;
  EmbeddedQuery value;
};

struct Branch {
  EmbeddedQuery condition;
  StatementList body;
};

// IF or CASE.
struct Conditional {
  std::optional<AssignStatement> operand;  // Of a simple CASE. The conditions read its variable.
  std::vector<Branch> branches;
  StatementList else_body;
  bool requires_match = false;  // CASE without ELSE.
};

struct OpenStatement {
  VariableIndex cursor = 0;
  std::vector<AssignStatement> arguments;  // Of a bound cursor.
  QuerySource source;
};

struct WhileRange {
  std::optional<EmbeddedQuery> condition;  // Missing for LOOP.
};

struct IntegerRange {
  VariableIndex variable = 0;
  bool is_reverse = false;
  EmbeddedQuery first;
  EmbeddedQuery last;
  std::optional<EmbeddedQuery> step;
};

struct QueryRange {
  RowTarget target;
  QuerySource source;
};

struct CursorRange {
  RowTarget target;
  OpenStatement open;
};

struct ArrayRange {
  RowTarget target;
  bool is_slice = false;
  EmbeddedQuery array;
};

struct Loop {
  Label label = nullptr;
  std::variant<WhileRange, IntegerRange, QueryRange, CursorRange, ArrayRange> range;
  StatementList body;
  bool can_end_transaction = false;  // The body has COMMIT, ROLLBACK, CALL or DO.
};

// EXIT or CONTINUE.
struct ExitStatement {
  Label label = nullptr;
  bool is_continue = false;
  std::optional<EmbeddedQuery> condition;
};

// RETURN or RETURN NEXT.
struct ReturnStatement {
  bool is_next = false;
  std::optional<EmbeddedQuery> value;
};

struct ReturnQueryStatement {
  QuerySource source;
};

// An option of RAISE, or an item of GET STACKED DIAGNOSTICS. Null stands for the SQLSTATE.
using ErrorField = std::string ErrorFields::*;

struct RaiseOption {
  std::string name;  // In upper case.
  ErrorField field = nullptr;
  EmbeddedQuery value;
};

struct RaiseStatement {
  bool is_rethrow = false;
  std::optional<NoticeSeverity> severity;  // Missing for an error.
  std::string condition_name;
  std::optional<StatusCode> code;
  // The text around the placeholders of the format: one more than `arguments`, or none.
  std::vector<std::string> message_parts;
  std::vector<EmbeddedQuery> arguments;
  std::vector<RaiseOption> options;
};

struct AssertStatement {
  EmbeddedQuery condition;
  std::optional<EmbeddedQuery> message;
};

// A SQL statement, PERFORM or EXECUTE.
struct SqlStatement {
  QuerySource source;
  IntoClause into;
  bool discards_rows = false;
};

// CALL or DO.
struct CallStatement {
  EmbeddedQuery query;
};

struct DiagnosticsItem {
  enum class Kind : uint8_t { kRowCount, kCallStack, kErrorField };

  Target target;
  Kind kind = Kind::kErrorField;
  ErrorField field = nullptr;
};

struct DiagnosticsStatement {
  std::vector<DiagnosticsItem> items;
};

// FETCH, or MOVE if `target` is empty.
struct FetchStatement {
  VariableIndex cursor = 0;
  RowTarget target;
  bool is_all = false;
  bool is_relative = false;  // Only the row at the distance `count` is counted.
  std::optional<EmbeddedQuery> count;
};

struct CloseStatement {
  VariableIndex cursor = 0;
};

// COMMIT or ROLLBACK.
struct TransactionStatement {
  bool is_commit = false;
  bool is_chained = false;
};

using StatementAction =
    std::variant<Block, AssignStatement, Conditional, Loop, ExitStatement, ReturnStatement,
                 ReturnQueryStatement, RaiseStatement, AssertStatement, SqlStatement, CallStatement,
                 DiagnosticsStatement, OpenStatement, FetchStatement, CloseStatement,
                 TransactionStatement>;

struct Statement {
  int line_number = 0;
  std::string_view name;  // For the context of an error, such as "RAISE".
  StatementAction action;
};

struct Program {
  Statement block;
  bool prints_strict_parameters = false;
};

}  // namespace tallydb::sql::plpgsql
