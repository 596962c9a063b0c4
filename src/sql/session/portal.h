#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/session/prepared_statement.h"
#include "sql/session/row_queue.h"

namespace tallydb::sql {

// Ends the execution or description of `plan`. An error is recorded separately.
void EndStatement(StatementScope& statement, const CompiledStatement& plan);

// A statement with its parameters, from Bind or DECLARE until it is closed or its transaction ends.
// A closed portal keeps its buffers for the next statement.
struct Portal {
  enum class State : uint8_t { kClosed, kReady, kStarted, kFinished };

  // Destroys the source of the rows.
  void Close();
  bool IsBinaryColumn(size_t column_index) const {
    return !result_formats.empty() &&
           result_formats[result_formats.size() == 1 ? 0 : column_index] != 0;
  }

  State state = State::kClosed;
  uint64_t savepoint_number = 0;
  bool is_holdable = false;  // Outlives the commit of its transaction.
  std::shared_ptr<PreparedStatement> statement;
  Arena arena;  // The data of `parameters`.
  std::vector<Value> parameters;
  std::vector<int16_t> result_formats;

  // From kStarted on.
  std::shared_ptr<const CompiledStatement> plan;  // Null for a utility statement.
  std::vector<ResultColumn> utility_columns;
  std::string utility_tag;
  uint64_t written_row_count = 0;
  // The source of the rows is at most one of these.
  std::optional<StatementExecution> execution;
  std::unique_ptr<RowQueue> queue;
};

// The portals of one session. A transaction has one snapshot for its current statement, so at most
// one portal has a running execution; its remaining rows move to a queue before the next statement.
class PortalTable {
 public:
  explicit PortalTable(SessionContext& context) : context_(context) {}

  // Replaces the unnamed portal. The result is in kReady.
  Result<std::shared_ptr<Portal>> Open(std::string_view name);
  Result<std::shared_ptr<Portal>> Find(std::string_view name) const;
  void Close(std::string_view name);

  // Starts the execution of portal.plan, whose statement has begun.
  void StartExecution(Portal& portal);
  // Returns false after the last row. `row` is valid until the next call.
  Result<bool> FetchRow(Portal& portal, std::span<const Value>& row);
  // Completes the running execution, if there is one.
  Status QueueRemainingRows() { return running_portal_ ? QueueRowsOfRunningPortal() : Status(); }
  bool HasRunningPortal() const { return running_portal_ != nullptr; }

  // Call these before the transaction commits, or rolls back in whole or in part. They leave
  // `current_portal`, which runs the command, open.
  Status CloseBeforeCommit(const Portal* current_portal);
  void CloseBeforeRollback(const Portal* current_portal);
  void CloseAfterSavepoint(uint64_t savepoint_number, const Portal* current_portal);
  void CloseRunningPortal();
  void CloseAll(const Portal* current_portal);

 private:
  Status QueueRowsOfRunningPortal();
  void StopExecution();
  void ClosePortal(Portal& portal);
  void CloseIf(const Portal* current_portal, absl::FunctionRef<bool(const Portal&)> should_close);

  SessionContext& context_;
  const std::shared_ptr<Portal> unnamed_portal_ = std::make_shared<Portal>();
  absl::flat_hash_map<std::string, std::shared_ptr<Portal>> named_portals_;
  Portal* running_portal_ = nullptr;
};

}  // namespace tallydb::sql
