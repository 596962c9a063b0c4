#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/evaluator/evaluator.h"
#include "sql/routines/embedded_query.h"
#include "sql/routines/routine_host.h"
#include "sql/routines/value_converter.h"

namespace tallydb::sql {

// Frees, at the end of its lifetime, what an arena has allocated during it.
class ScopedArenaMark {
 public:
  explicit ScopedArenaMark(Arena& arena) : arena_(arena), mark_(arena.GetMark()) {}
  ScopedArenaMark(const ScopedArenaMark&) = delete;
  ~ScopedArenaMark() { arena_.Rewind(mark_); }

 private:
  Arena& arena_;
  const Arena::Mark mark_;
};

// Copies the values and their data.
std::span<const Value> CopyRow(std::span<const Value> row, Arena& arena);

// The variables of one call, and the execution of the statements that read them. A frame is reused
// for later calls of its routine, with its buffers and plans.
class Frame {
 public:
  struct Options {
    std::string_view routine_name;  // For the context of errors; empty to leave it unchanged.
    bool is_sql_routine = false;
    bool is_read_only = false;  // The routine is not VOLATILE.
    bool can_end_transaction = false;
    // Replaces the session's catalog, for a body that FindInlinableRoutine has accepted.
    const std::shared_ptr<const Catalog>* planned_catalog = nullptr;
  };

  // The statement that is running. Without a name, its block initializes a variable.
  struct Location {
    int number = 0;  // The line, or the number of the statement in a SQL routine; 0 for none.
    std::string_view statement_name;
  };

  // `variables` must outlive the frame, and must not change.
  explicit Frame(const VariableTable& variables);

  // Every variable is NULL when a call begins.
  void BeginCall(RoutineHost& host, const Options& options);
  // Returns `status`, with the location in the context of an error.
  Status EndCall(Status status);

  TransitionTrigger GetTransitionTrigger() const { return variables_.GetTransitionTrigger(); }
  bool PropagatesCollations() const { return variables_.PropagatesCollations(); }
  RoutineHost& GetHost() const { return *host_; }
  bool IsReadOnly() const { return options_.is_read_only; }
  bool CanEndTransaction() const { return options_.can_end_transaction; }
  // Receives the results of Evaluate and Convert.
  Arena& GetArena() { return arena_; }

  const Location& GetLocation() const { return location_; }
  void SetLocation(const Location& location) { location_ = location; }
  // Appends the lines for `location` in this frame, and for each caller.
  void AppendCallStack(const Location& location, std::string& context) const;

  // ---- Variables ----

  const Variable& GetVariable(VariableIndex index) const { return variables_.GetVariable(index); }
  // Valid until the next change of the variable.
  TypedValue GetValue(VariableIndex index) const { return {values_[index], &GetType(index)}; }
  const Type& GetType(VariableIndex index) const {
    return slots_[index].has_dynamic_type ? slots_[index].dynamic_type : GetVariable(index).type;
  }
  // Neither converts nor copies `value`, whose data must outlive the call.
  void SetView(VariableIndex index, const Value& value) { values_[index] = value; }
  void SetDynamicType(VariableIndex index, const Type& type);
  // Makes the variable NULL, and of its declared type.
  void ResetVariable(VariableIndex index) {
    values_[index] = {};
    slots_[index].has_dynamic_type = false;
  }
  // Returns the version of the variable's declared type that receives a value of `source`, if DDL
  // has replaced that type during the call. Fails if the positions of the fields are ambiguous.
  Result<std::optional<Type>> SelectAssignedVersion(VariableIndex index, const Type& source) const;
  // Selects the version of the variable's type before `source` is assigned to its field
  // `field_name` or, if that is empty, to an element.
  Status RefreshVariableType(VariableIndex index, std::string_view field_name, const Type& source);
  // Converts and copies `input`, which can be a view into any variable.
  Status Assign(VariableIndex index, const TypedValue& input);
  // Copies `value`, which has the variable's current type.
  Status Store(VariableIndex index, const Value& value);

  ValueConverter& GetConverter() { return converter_; }
  Result<Value> Convert(const TypedValue& input, const Type& target) {
    return converter_.Convert(*host_, input, target);
  }

  // ---- Statements (frame_queries.cc) ----

  // ROW_COUNT. As in PostgreSQL, an expression that is not simple also sets it.
  uint64_t GetRowCount() const { return row_count_; }
  void SetRowCount(uint64_t row_count) { row_count_ = row_count; }

  // Returns the only value of `query`, or NULL if it has no row. The value can be a view into a
  // variable. Its type is valid until this frame next runs `query`.
  Status Evaluate(const EmbeddedQuery& query, TypedValue& result);
  // As Evaluate, for the right side of an assignment statement.
  Status EvaluateAssignedValue(const EmbeddedQuery& query, TypedValue& result);
  // As that and Assign. Appending to a variable takes amortized constant time.
  Status AssignExpression(VariableIndex index, const EmbeddedQuery& query);
  // Returns the plan of `query` if it is a simple expression, and otherwise null.
  Result<const EmbeddedPlan*> FindSimplePlan(const EmbeddedQuery& query);
  // Runs `query` as a nested statement. Its rows can be views into variables, so `consume` may
  // change a variable only if `can_change_variables`.
  Status RunQuery(const EmbeddedQuery& query, RowConsumer consume,
                  bool can_change_variables = false);
  Status RunDo(const EmbeddedQuery& query, bool can_end_transaction);
  // `query` must be a CALL. `result` receives the record of the output parameters.
  Result<const RoutineCall*> DescribeCall(const EmbeddedQuery& query);
  Result<const RoutineCall*> CallProcedure(const EmbeddedQuery& query, bool can_end_transaction,
                                           Value& result);
  // True for a SELECT without a data-modifying WITH query.
  Result<bool> CanOpenCursor(const EmbeddedQuery& query);
  // True for such a SELECT if it locks rows or calls a volatile function.
  Result<bool> HasSideEffectsForEachRow(const EmbeddedQuery& query);
  Status OpenCursor(const EmbeddedQuery& query, std::string_view name);
  // Returns the variables that the last run of `query` has read, as "name = 'value', ...".
  std::string FormatUsedVariables(const EmbeddedQuery& query) const;

 private:
  class ExecutionRows;

  struct Slot {
    std::string buffer;
    bool has_dynamic_type = false;
    Type dynamic_type;  // Kept between calls, which usually assign the same one.
  };

  void AppendLocation(const Location& location, std::string& context) const;
  Status AddQueryContext(const EmbeddedQuery& query, Status status) const;

  // Requires a variable whose value is its whole buffer.
  Status AppendToVariable(VariableIndex index, const Value& suffix);

  bool IsCurrent(const EmbeddedPlan* plan, const Catalog* catalog) const;
  Result<EmbeddedPlan*> GetPlan(const EmbeddedQuery& query);
  // Call in a nested statement. The plan's tables are then locked.
  Result<EmbeddedPlan*> GetLockedPlan(const EmbeddedQuery& query);
  // As GetPlan, but a simple expression first waits for DDL on its routine_type_ids.
  Result<EmbeddedPlan*> GetExpressionPlan(const EmbeddedQuery& query);
  Status CheckIsAllowed(std::string_view write_command_name) const;
  // `expression` is a part of plan.simple_expression.
  Status EvaluateSimpleExpression(const EmbeddedPlan& plan, const Expression& expression,
                                  Value& result);
  Status EvaluateQuery(const EmbeddedQuery& query, TypedValue& result);
  Status RunUtility(const EmbeddedQuery& query, RowConsumer consume);
  std::span<const Value> CopyUsedVariables(const EmbeddedPlan& plan);

  const VariableTable& variables_;
  std::vector<Value> values_;  // The parameters of every plan.
  std::vector<Slot> slots_;
  // By EmbeddedQuery::index. Another call can replace the query's own plan while this one waits.
  std::vector<std::shared_ptr<EmbeddedPlan>> plans_;
  // By EmbeddedQuery::index, for the calls of functions that return `record`.
  std::map<size_t, Type> returned_record_types_;
  Arena arena_;
  Evaluator evaluator_;
  ValueConverter converter_{arena_};

  RoutineHost* host_ = nullptr;
  const Frame* caller_ = nullptr;
  Options options_;
  Location location_;
  uint64_t row_count_ = 0;
  const EmbeddedQuery* running_query_ = nullptr;  // Null while a simple expression is evaluated.
  size_t buffer_size_bytes_ = 0;                  // The total capacity of the slots.
  LargeValueCharge buffer_charge_;
};

}  // namespace tallydb::sql
