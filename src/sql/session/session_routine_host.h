#pragma once

#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "sql/routines/routine_host.h"
#include "sql/session/portal.h"

namespace tallydb::sql {

class StatementRunner;

// Runs the statements of routines in their session.
class SessionRoutineHost final : public RoutineHost {
 public:
  // Registers the host with `context`.
  SessionRoutineHost(SessionContext& context, StatementRunner& runner);

  // Runs a client's CALL, whose statement has begun, and queues its result in `portal`.
  Status RunCallStatement(Portal& portal);
  // Runs a client's DO.
  Status RunDoStatement(const PgQuery__DoStmt& node);

  const std::shared_ptr<const Catalog>& GetCatalog() override {
    return context_.GetTransactionCatalog().Get();
  }
  ObjectId GetRoleId() override { return context_.GetRoleId(); }
  bool HasUntrustedRoles() override { return !context_.GetNameTrust().untrusted_role_ids.empty(); }
  const ExecutionEnvironment& GetEnvironment() override { return context_.GetEnvironment(); }
  Status CheckInterrupts() override;
  Status RunStatement(bool is_read_only, Action action) override;
  Result<bool> LockAndAuthorize(const CompiledStatement& plan, bool is_authorized) override;
  Status RunUtility(const std::shared_ptr<const ParseTree>& tree, const ParseNode& node,
                    const SourceQuery& source, RowConsumer consume) override;
  Status RunSubtransaction(Action action) override;
  void RecordFailedCall() override { context_.GetBlock().RecordFailedCall(); }
  bool IsFatal(const Status& error) override;
  void RecordCaughtError(const Status& error) override;
  void RecordCompositeTypeUse() override;
  bool HasUsedCompositeType() const override;
  Status RestartTransaction(bool should_commit, bool is_chained) override;
  Status RunWithRoutineSettings(const Routine& routine, Action action) override;
  Status RunAsRole(ObjectId role_id, Action action) override;
  Status RunWithIndexBinding(ObjectId owner_id, const IndexBinding& binding,
                             Action action) override;
  void RecordSearchPathRead(
      const Catalog& catalog,
      absl::FunctionRef<std::optional<std::string>(const Catalog&)> evaluate) override;
  Result<SetClause> EvaluateSetClause(const PgQuery__VariableSetStmt& node) override;
  bool IsSettingEnabled(std::string_view name, bool default_value) override;
  Status SendNotice(NoticeSeverity severity, const Status& notice) override;
  bool HasCursor(std::string_view name) override;
  std::string GenerateCursorName() override;
  Status OpenCursor(std::string_view name, std::shared_ptr<const CompiledStatement> plan,
                    std::span<const Value> parameters) override;
  Status ReadCursor(std::string_view name, RowConsumer consume) override;
  Status CloseCursor(std::string_view name) override;
  Status RunCursorLoop(std::string_view name, Action action) override;

 private:
  using SettingList = std::vector<std::pair<std::string, std::string>>;

  // The result of applying SET clauses, which the next call usually needs again.
  struct AppliedSettings {
    SettingList clauses;
    SessionSettings::ValuesPointer outer_values;
    SessionSettings::ValuesPointer values;
  };

  // Runs the CALL or DO of a client. `action` learns whether it can end the transaction.
  Status RunOutermostCall(absl::FunctionRef<Status(bool can_end_transaction)> action);
  Status RunWithNameTrust(ObjectId role_id, NameTrust trust, Action action);
  Status RunAsDefiner(ObjectId role_id, Action action);
  Status RunWithSettings(const SettingList& clauses, Action action);

  SessionContext& context_;
  StatementRunner& runner_;
  const ActiveStatement* outermost_call_ = nullptr;  // The statement of a client's CALL or DO.
  // Whether every running statement of a routine reads its parent's snapshot; empty without one.
  std::optional<bool> shares_client_snapshot_;
  std::shared_ptr<const AppliedSettings> last_applied_settings_;
  ObjectId original_owner_id_ = kNoObjectId;           // Of the innermost RunWithIndexBinding.
  std::vector<std::shared_ptr<Portal>> loop_cursors_;  // Of the running calls of RunCursorLoop.
  uint64_t cursor_count_ = 0;
  uint32_t interrupt_check_count_ = 0;
};

}  // namespace tallydb::sql
