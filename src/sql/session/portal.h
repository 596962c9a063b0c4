#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/prefetch_list.h"
#include "sql/session/active_statement.h"
#include "sql/session/prepared_statement.h"
#include "sql/session/row_queue.h"

namespace tallydb::sql {

// True for a SELECT without writes. Only such a statement can be that of a cursor.
bool IsResumable(const CompiledStatement& plan);

// A statement with its parameters, from Bind or DECLARE until it is closed or its transaction ends.
// A closed portal keeps its buffers for the next statement.
struct Portal {
  enum class State : uint8_t { kClosed, kReady, kStarted, kFinished, kFailed };
  using RowVisitor = absl::FunctionRef<Status(std::span<const Value>)>;

  explicit Portal(SessionContext& context) : query(context), context_(context) {}

  // Calls `step`, which uses the portal. After an error the portal cannot run again.
  Status Run(absl::FunctionRef<Status()> step);
  // Destroys the source of the rows. `new_state` is kClosed or kFailed.
  void Stop(State new_state);

  // Call with the types of the values in `parameters`.
  void RecordBoundTypes(const std::vector<Type>& types);

  // The next four must be called from Run.
  // Begins the query of a portal that runs at once, and starts its execution. In between, `bind`
  // must call statement->LockAndAuthorize, and can set the parameters.
  Status StartQuery(absl::FunctionRef<Status()> bind);
  // The same for a resumable query whose rows are fetched later, even after the current statement
  // has ended. Takes the snapshot now.
  Status StartCursor(absl::FunctionRef<Status()> bind);
  // Returns the number of rows visited. The state is then kFinished unless that is the maximum.
  Result<uint64_t> VisitRows(uint64_t maximum_row_count, RowVisitor visit);
  // Runs the query to its end, and keeps its remaining rows.
  Status QueueRemainingRows();
  // Stores the remaining rows of a cursor, so that it survives both a commit and a rollback.
  Status Hold();

  uint64_t GetAffectedRowCount(uint64_t sent_row_count) const {
    return plan && !plan->returns_rows && plan->command != CommandKind::kCall ? query.GetRowCount()
                                                                              : sent_row_count;
  }
  bool IsBinaryColumn(size_t column_index) const {
    return !result_formats.empty() &&
           result_formats[result_formats.size() == 1 ? 0 : column_index] != 0;
  }

  State state = State::kClosed;
  bool is_running = false;
  bool is_holdable = false;  // Outlives the commit of its transaction.
  bool is_orphaned = false;  // Its own command has ended its transaction.
  // As in PostgreSQL, a failed block still admits such a portal's ROLLBACK TO after its failure.
  bool is_from_simple_query = false;
  // Only a cursor's query stays open between two Run calls. It began with the portal, so no
  // savepoint separates the two.
  bool is_cursor = false;
  uint64_t savepoint_number = 0;
  int64_t creation_timestamp = 0;
  std::shared_ptr<PreparedStatement> statement;
  Arena arena;  // The data of `parameters`.
  std::vector<Value> parameters;
  // The types of `parameters`, if DDL can change one before the query has its locks.
  std::vector<Type> bound_types;
  std::vector<int16_t> result_formats;

  // From kStarted on.
  std::shared_ptr<const CompiledStatement> plan;  // Null for a utility statement.
  std::vector<ResultColumn> utility_columns;
  // Set if a routine has compiled the query of CREATE TABLE AS, and locked its tables.
  std::shared_ptr<const CompiledStatement> source_plan;
  std::string utility_tag;
  // The source of the rows is at most one of these.
  ActiveStatement query;
  std::unique_ptr<RowQueue> queue;

 private:
  // Repeats the check of each parameter whose domains DDL has changed since RecordBoundTypes.
  Status CheckChangedDomains();

  SessionContext& context_;
  std::shared_ptr<const Catalog> bound_catalog_;  // Null if `bound_types` is empty.
};

// The portals of one session. Each has its own snapshot, and computes a row when it is fetched.
class PortalTable {
 public:
  explicit PortalTable(SessionContext& context) : context_(context) {}

  // Replaces the unnamed portal. The result is in kReady.
  Result<std::shared_ptr<Portal>> Open(std::string_view name,
                                       std::shared_ptr<PreparedStatement> statement);
  Result<std::shared_ptr<Portal>> Find(std::string_view name) const;
  // Close and CloseAll leave a running portal open.
  void Close(std::string_view name);
  void CloseAll();
  // As Close, but fails if the portal does not exist or is running.
  Status CloseCursor(std::string_view name);

  const auto& GetNamedPortals() const { return named_portals_; }
  bool UsesStatement(const PreparedStatement& statement) const;
  // Includes those of cursors that have returned their last row.
  std::vector<const CompiledStatement*> ListUncommittedCursorPlans() const;
  // True if the open transaction has declared a cursor WITH HOLD.
  bool HasUncommittedHoldablePortal() const;

  // PostgreSQL continues a pipeline in the last transaction of VACUUM or of a CONCURRENTLY command.
  // Call after the last commit of such a command. The next commit or rollback resets the state.
  void RecordMaintenanceCommand() { follows_maintenance_command_ = true; }
  bool FollowsMaintenanceCommand() const { return follows_maintenance_command_; }

  // As in RoutineCaller. Open resets the state if no other portal is open.
  void RecordCompositeTypeUse() { has_used_composite_type_ = true; }
  bool HasUsedCompositeType() const { return has_used_composite_type_; }

  // Call these before the transaction commits, or rolls back in whole or in part. A running portal
  // becomes orphaned instead of closed.
  Status CloseBeforeCommit();
  void CloseBeforeRollback();
  void CloseAfterSavepoint(uint64_t savepoint_number);
  // Call after a successful commit.
  void HoldRemainingPortals();
  // Call before TransactionBlock::Abort.
  void StopAfterError();

  void ListHotMemory(PrefetchList& list) const;

 private:
  void CloseIf(absl::FunctionRef<bool(const Portal&)> should_close);

  SessionContext& context_;
  const std::shared_ptr<Portal> unnamed_portal_ = std::make_shared<Portal>(context_);
  absl::flat_hash_map<std::string, std::shared_ptr<Portal>> named_portals_;
  bool has_used_composite_type_ = false;
  bool follows_maintenance_command_ = false;
};

}  // namespace tallydb::sql
