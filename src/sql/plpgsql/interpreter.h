#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/plpgsql/syntax_tree.h"
#include "sql/routines/frame.h"
#include "sql/routines/routine_result.h"

namespace tallydb::sql::plpgsql {

// What the interpreter needs to know about a routine besides its body.
struct RoutineLayout {
  VariableIndex found_variable = 0;
  std::vector<VariableIndex> output_variables;
  bool are_outputs_fields = false;  // Otherwise the only output variable is the result.
  bool prints_strict_parameters = false;
};

// Executes one call of a parsed body.
class Interpreter {
 public:
  Interpreter(const RoutineLayout& layout, Frame& frame, RoutineResult& result)
      : layout_(layout), frame_(frame), host_(frame.GetHost()), result_(result) {}

  Status ExecuteStatement(const Statement& statement);
  bool HasReturned() const { return flow_ == Flow::kReturn; }
  // Adds the current values of the output parameters to the result.
  Status ReturnOutputParameters();

 private:
  // Anything but kNext skips statements until a block or loop, or the routine, has been left.
  enum class Flow : uint8_t { kNext, kExit, kContinue, kReturn };

  struct CaughtError {
    Status error;
    Frame::Location location;
  };

  // interpreter.cc: blocks, conditionals, assignments and results.
  Status ExecuteList(const StatementList& statements);
  Status Execute(const Block& block);
  Status InitializeVariables(const Block& block);
  Status ExecuteWithHandlers(const Block& block);
  Status Execute(const AssignStatement& statement);
  Status Execute(const Conditional& statement);
  Status Execute(const ExitStatement& statement);
  Status Execute(const ReturnStatement& statement);
  Result<Value> EvaluateAs(const EmbeddedQuery& expression, TypeId type);
  // Fails with 22004 and the message `null_error` if the value is NULL.
  Result<Value> EvaluateNonNull(const EmbeddedQuery& expression, TypeId type,
                                std::string_view null_error);
  Result<bool> TestCondition(const EmbeddedQuery& condition);
  // Returns the text form of the value, or nothing for NULL.
  Result<std::optional<std::string>> EvaluateText(const EmbeddedQuery& expression);
  void SetFound(bool is_found) {
    frame_.SetView(layout_.found_variable, Value::MakeBool(is_found));
  }

  // loops.cc
  Status Execute(const Loop& loop);
  // Runs the body once. Returns false if the loop must end.
  Result<bool> RunIteration(const Loop& loop);
  // Each returns whether the body has run.
  Result<bool> Iterate(const Loop& loop, const WhileRange& range);
  Result<bool> Iterate(const Loop& loop, const IntegerRange& range);
  Result<bool> Iterate(const Loop& loop, const QueryRange& range);
  Result<bool> Iterate(const Loop& loop, const CursorRange& range);
  Result<bool> Iterate(const Loop& loop, const ArrayRange& range);
  Result<bool> IterateOverQuery(const Loop& loop, const RowTarget& target,
                                const QuerySource& source);
  Result<bool> IterateOverCursor(const Loop& loop, const RowTarget& target,
                                 const std::string& cursor_name);

  // query_statements.cc
  Status Execute(const SqlStatement& statement);
  Status Execute(const ReturnQueryStatement& statement);
  Status Execute(const CallStatement& statement);
  Status Execute(const TransactionStatement& statement);
  Status Execute(const OpenStatement& statement);
  Status Execute(const FetchStatement& statement);
  Status Execute(const CloseStatement& statement);
  // Calls `visit` for each statement of `source`, with the frame that has its variables.
  Status VisitQueries(const QuerySource& source,
                      absl::FunctionRef<Status(Frame&, const EmbeddedQuery&, bool is_last)> visit);
  // VisitSingleQuery and RunSource fail if `source` has several statements.
  Status VisitSingleQuery(const QuerySource& source,
                          absl::FunctionRef<Status(Frame&, const EmbeddedQuery&)> visit);
  Status RunSource(const QuerySource& source, RowConsumer consume,
                   bool can_change_variables = false);
  Status RunWithInto(const SqlStatement& statement, Frame& frame, const EmbeddedQuery& query);
  void RecordRowCount(const SqlStatement& statement, const RowSource& rows);
  Result<std::string> GetCursorName(VariableIndex cursor);
  // Returns whether the cursor had a row. `target` is set to NULL otherwise if `assigns_nulls`.
  Result<bool> FetchInto(const std::string& cursor_name, const RowTarget& target,
                         bool assigns_nulls);
  bool CanEndTransaction() const {
    return frame_.CanEndTransaction() && subtransaction_count_ == 0 && !is_in_writing_loop_;
  }

  // diagnostics.cc
  Status Execute(const RaiseStatement& statement);
  Status Execute(const AssertStatement& statement);
  Status Execute(const DiagnosticsStatement& statement);
  Status EvaluateRaiseFields(const RaiseStatement& statement, ErrorFields& fields);

  const RoutineLayout& layout_;
  Frame& frame_;
  RoutineHost& host_;
  RoutineResult& result_;
  Flow flow_ = Flow::kNext;
  Label flow_label_ = nullptr;  // Of kExit and kContinue.
  int subtransaction_count_ = 0;
  bool is_in_writing_loop_ = false;            // Iterates over the RETURNING rows of a statement.
  const CaughtError* caught_error_ = nullptr;  // In an exception handler.
};

}  // namespace tallydb::sql::plpgsql
