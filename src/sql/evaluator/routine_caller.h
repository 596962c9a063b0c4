#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "sql/tree/query.h"

namespace tallydb::sql {

// One firing of a trigger.
struct TransitionTables;  // sql/executor/writes/transition_tables.h

struct TriggerCall {
  const Table* table = nullptr;
  const Trigger* trigger = nullptr;
  TriggerEvent event = TriggerEvent::kInsert;
  // Values of table->row_type, or NULL if the event has no such row.
  Value old_row;
  Value new_row;
  std::shared_ptr<const TransitionTables> transition_tables;
};

// Where a call of a table function is. In a select list, PostgreSQL computes each row of a SQL
// function when it is read.
enum class CallSite : uint8_t { kFromClause, kSelectListReadAtOnce, kSelectList };

// Runs the functions that the catalog defines, nested in the current statement of a session.
class RoutineCaller {
 public:
  // Requires a function that does not return a set. The data of `result` is in `arena`.
  virtual Status CallFunction(const RoutineCall& call, Arguments arguments, Arena& arena,
                              Value& result) = 0;
  // Runs any function to its end. In a FROM clause its rows have one column for each field of the
  // result type, if those are known. Otherwise they have one column.
  virtual Result<std::unique_ptr<RowGenerator>> CallTableFunction(const RoutineCall& call,
                                                                  Arguments arguments,
                                                                  CallSite site) = 0;
  // Fails with 42501 unless the current role can execute each of `routines`.
  virtual Status CheckExecutePrivileges(std::span<const Routine* const> routines) = 0;
  // Checks the constraints of the domains in the elements of `array`, whose type has `type_oid`.
  virtual Status CheckElementDomains(const Value& array, Oid type_oid) = 0;
  // Returns the row that the trigger function returns, in `arena`, or NULL.
  virtual Result<Value> CallTrigger(const TriggerCall& call, Arena& arena) = 0;
  // Fails unless `trigger_id` is the innermost running trigger.
  virtual Result<std::unique_ptr<RowGenerator>> OpenTransitionTable(ObjectId trigger_id,
                                                                    bool reads_new_rows) = 0;
  // Runs `action` with `role_id` as the current role. It counts as a running trigger.
  virtual Status RunReferentialAction(ObjectId role_id, absl::FunctionRef<Status()> action) = 0;
  // Runs `action` with `role_id`, the owner of a table, as the current role. Unlike with SECURITY
  // DEFINER, that role has not asked for it, so see NameTrust.
  virtual Status RunAsRole(ObjectId role_id, absl::FunctionRef<Status()> action) = 0;
  // Runs `action`, which calls the functions of an index, as the owner of its table and with the
  // search path and the visible owners of `binding`.
  virtual Status RunWithIndexBinding(ObjectId owner_id, const IndexBinding& binding,
                                     absl::FunctionRef<Status()> action) = 0;
  // The number of running triggers.
  virtual int GetTriggerDepth() const = 0;
  // A value has no type descriptor. After this call, a nested record in the result of an open
  // portal can therefore be a composite value, although the result's type does not declare one.
  virtual void RecordCompositeTypeUse() = 0;
  virtual bool HasUsedCompositeType() const = 0;

  // Counts the calls of volatile functions and triggers in all statements of the session.
  void RecordSideEffect() { ++side_effect_count_; }
  uint64_t GetSideEffectCount() const { return side_effect_count_; }

  void RecordRoleRead() { has_read_role_ = true; }
  // Calls RecordRoleRead if, in the functions of an index, `evaluate` returns another result for
  // `catalog` than with the search path of IndexBinding::original_owner_id.
  virtual void RecordSearchPathRead(
      const Catalog& catalog,
      absl::FunctionRef<std::optional<std::string>(const Catalog&)> evaluate) = 0;
  // True if a result can depend on the current role, since the innermost change to a definer or to
  // the owner of a table.
  bool HasReadRole() const { return has_read_role_; }

 protected:
  ~RoutineCaller() = default;

  bool has_read_role_ = false;

 private:
  uint64_t side_effect_count_ = 0;
};

}  // namespace tallydb::sql
