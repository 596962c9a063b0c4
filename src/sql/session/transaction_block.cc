#include "sql/session/transaction_block.h"

#include <algorithm>

#include "sql/executor/index_builds/table_operations.h"
#include "sql/migration/group_conversion.h"
#include "sql/session/session_context.h"
#include "sql/session/temporary_objects.h"
#include "sql/types/time_zone.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/two_phase/two_phase.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumSavepointCount = 1'000'000;

}  // namespace

TransactionBlock::TransactionBlock(SessionContext& context)
    : context_(context),
      environment_(context.GetEnvironment()),
      transactions_(context.GetTransactionConnection()),
      catalog_(context.GetTransactionCatalog()),
      settings_(context.GetSettings()) {}

bool TransactionBlock::CanHaveSeveralStatements() const {
  return IsInBlock() || is_in_multi_statement_query_ || context_.HasCurrentStatement();
}

Status TransactionBlock::EnsureStarted() {
  if (state_ != BlockState::kIdle) return CheckNotFailed();
  const SettingValues& settings = *settings_.Get();
  RETURN_IF_ERROR(transactions_.BeginTransaction(settings.default_isolation_level));
  initial_isolation_level_ = isolation_level_ = settings.default_isolation_level;
  state_ = BlockState::kImplicit;
  is_initially_read_only_ = is_read_only_ = settings.is_read_only_by_default;
  // A statement that has ended an earlier transaction, as a procedure can, may have run for long.
  EvaluationContext& evaluation = context_.GetEvaluationContext();
  evaluation.transaction_timestamp = context_.GetOpenStatements().empty()
                                         ? evaluation.statement_timestamp
                                         : ConvertToTimestamp(GetSystemWallTime());
  return MakeOkStatus();
}

Status TransactionBlock::CheckNotFailed() const {
  if (state_ != BlockState::kFailed) return MakeOkStatus();
  return {StatusCode::kInFailedSqlTransaction,
          "current transaction is aborted, commands ignored until end of transaction block"};
}

Status TransactionBlock::CheckOutsideTransaction(std::string_view command_name) const {
  if (!has_executed_ && !CanHaveSeveralStatements()) return MakeOkStatus();
  return MakeError(StatusCode::kActiveSqlTransaction, "{} cannot run inside a transaction block",
                   command_name);
}

Status TransactionBlock::Begin() {
  Status status = EnsureStarted();
  if (notifications_) notifications_->BeginBlock();
  state_ = status.IsOk() ? BlockState::kExplicit : BlockState::kFailed;
  // In an idle session, the statements of a script that ignores the error would commit one by one.
  // A failed block would never end, because psycopg2 sends no ROLLBACK after a failed BEGIN.
  if (!status.IsOk()) context_.GetConnection().EndConnection(status);
  return status;
}

Status TransactionBlock::BeginChained(IsolationLevel isolation_level, bool is_read_only) {
  RETURN_IF_ERROR(Begin());
  RETURN_IF_ERROR(SetIsolationLevel(isolation_level));
  if (is_read_only != is_read_only_) RETURN_IF_ERROR(SetReadOnly(is_read_only));
  initial_isolation_level_ = isolation_level;
  is_initially_read_only_ = is_read_only;
  return MakeOkStatus();
}

Status TransactionBlock::Commit() {
  Status status = FinishWrites(/*is_prepare=*/false);
  if (status.IsOk()) {
    status = notifications_ && notifications_->HasUncommittedCommands()
                 ? notifications_->CommitTransaction()
                 : transactions_.Commit(context_.MakeStatementOptions());
  }
  Finish(status.IsOk());
  return status;
}

Status TransactionBlock::Prepare(std::string_view gid, std::string_view owner,
                                 std::string_view database) {
  Status status = FinishWrites(/*is_prepare=*/true);
  if (status.IsOk() && notifications_ && notifications_->HasUncommittedCommands()) {
    status = {StatusCode::kFeatureNotSupported,
              "cannot PREPARE a transaction that has executed LISTEN, UNLISTEN, or NOTIFY"};
  }
  if (status.IsOk()) status = CheckGroupIsConverted(transactions_);
  if (status.IsOk())
    status =
        PrepareTransaction(transactions_, {gid, owner, database}, context_.MakeStatementOptions());
  if (status.IsOk()) context_.GetAudit().RecordTransactionEnd("prepare", gid);
  Finish(status.IsOk());
  return status;
}

Status TransactionBlock::FinishWrites(bool is_prepare) {
  RETURN_IF_ERROR(RunDeferredChecks(/*is_commit=*/true));
  if (is_prepare) RETURN_IF_ERROR(temporary_object_status_);
  if (catalog_.GetTemporarySchema().id != kNoObjectId) [[unlikely]]
    RETURN_IF_ERROR(is_prepare ? CheckNoTemporaryObjectIsUsed(context_)
                               : FinishTemporaryObjects(context_));
  if (has_failed_call_) [[unlikely]]
    return {StatusCode::kInternalError, "the error of a routine was discarded without a rollback"};
  // For the waits of the commit, which PostgreSQL does not have. A CALL keeps its own deadline.
  if (!context_.HasCurrentStatement()) context_.StartTimeout();
  if (catalog_.GetChanges().objects.empty()) return MakeOkStatus();
  RETURN_IF_ERROR(
      catalog_.CheckStoredSize(context_.GetNode().options.maximum_catalog_size_bytes,
                               context_.GetCatalog().IsSuperuser(context_.GetRoleId())));
  return catalog_.WriteChanges(context_.MakeStatementOptions());
}

void TransactionBlock::SaveConstraintModes() {
  if (!savepoints_.empty() && !savepoints_.back().deferred_checks.modes)
    savepoints_.back().deferred_checks.modes = deferred_checks_.GetModes();
}

Status TransactionBlock::RunDeferredChecks(bool is_commit) {
  if (!deferred_checks_.GetEvents().HasPendingEvents()) return MakeOkStatus();
  ScopedStatement statement(context_);
  RETURN_IF_ERROR(statement.Begin());
  // As in PostgreSQL, a commit first releases the savepoints, and so their access modes.
  const bool is_read_only =
      is_read_only_ && (!is_commit || savepoints_.empty() || savepoints_.front().is_read_only);
  return deferred_checks_.RunEvents(
      statement.GetEnvironment(), is_commit,
      is_read_only ? CheckWritable("SELECT FOR KEY SHARE") : MakeOkStatus());
}

void TransactionBlock::Rollback() { Finish(/*is_committed=*/false); }

void TransactionBlock::Finish(bool is_committed) {
  context_.GetAudit().RecordTransactionEnd(is_committed ? "commit" : "rollback");
  if (state_ == BlockState::kImplicit || state_ == BlockState::kExplicit || !savepoints_.empty())
    context_.GetActivity().ReportTransactionEnd(is_committed);
  if (!is_committed) transactions_.Rollback();
  if (const ObjectId id = catalog_.GetTemporarySchema().id;
      id != kNoObjectId && is_committed && catalog_.GetChanges().objects.contains(id)) [[unlikely]]
    catalog_.SetTemporarySchema({id, catalog_.GetChanges().objects.at(id) != nullptr});
  catalog_.DiscardChanges();
  settings_.EndTransaction(is_committed);
  savepoints_.clear();
  deferred_checks_.Clear();
  if (notifications_) notifications_->RollbackToSavepoint({});
  state_ = BlockState::kIdle;
  has_statement_ = has_executed_ = has_failed_call_ = false;
  temporary_object_status_ = {};
}

void TransactionBlock::Abort() {
  const bool was_in_block = IsInBlock();
  transactions_.GetReplyBarrier().RecordError();
  if (savepoints_.empty() || !was_in_block) {
    Rollback();
    is_read_only_ = is_initially_read_only_;
    // PostgreSQL also lowers the level, which would let a retry after 40001 lose an update.
    isolation_level_ = std::max(isolation_level_, initial_isolation_level_);
  } else {
    RestoreLastSavepoint();
  }
  if (was_in_block) state_ = BlockState::kFailed;
}

Status TransactionBlock::CreateSavepoint(std::string_view name) {
  if (savepoints_.size() == kMaximumSavepointCount) {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "a transaction can have at most {} open savepoints", kMaximumSavepointCount);
  }
  ASSIGN_OR_RETURN(const Savepoint position, transactions_.GetTransaction().CreateSavepoint());
  savepoints_.push_back({std::string(name), savepoint_number_++, position, catalog_.GetChanges(),
                         settings_.GetState(), is_read_only_, deferred_checks_.CreateSavepoint()});
  if (notifications_) savepoints_.back().notifications = notifications_->CreateSavepoint();
  savepoints_.back().has_failed_call = has_failed_call_;
  savepoints_.back().audited_statement_count = context_.GetAudit().GetStatementCount();
  return MakeOkStatus();
}

Status TransactionBlock::ReleaseSavepoint(std::string_view name) {
  ASSIGN_OR_RETURN(const size_t index, FindSavepoint(name));
  is_read_only_ = savepoints_[index].is_read_only;
  savepoints_.resize(index);
  return MakeOkStatus();
}

Status TransactionBlock::RollbackToSavepoint(std::string_view name) {
  ASSIGN_OR_RETURN(const size_t index, FindSavepoint(name));
  for (; savepoints_.size() > index + 1; savepoints_.pop_back())
    deferred_checks_.RestoreModes(savepoints_.back().deferred_checks);
  RestoreLastSavepoint();
  if (state_ == BlockState::kFailed) state_ = BlockState::kExplicit;
  return MakeOkStatus();
}

Result<uint64_t> TransactionBlock::FindSavepointNumber(std::string_view name) const {
  ASSIGN_OR_RETURN(const size_t index, FindSavepoint(name));
  return savepoints_[index].number;
}

Result<size_t> TransactionBlock::FindSavepoint(std::string_view name) const {
  for (size_t index = savepoints_.size(); index-- > 0;) {
    if (savepoints_[index].name == name) return index;
  }
  return MakeError(StatusCode::kInvalidSavepointSpecification, "savepoint \"{}\" does not exist",
                   name);
}

bool TransactionBlock::IsKeyspaceOlderThanSavepoint(const Table& table) const {
  if (savepoints_.empty()) return false;
  const auto& objects = savepoints_.back().catalog_changes.objects;
  const auto entry = objects.find(table.id);
  return entry != objects.end() && std::get<Table>(*entry->second).keyspace == table.keyspace;
}

void TransactionBlock::RestoreLastSavepoint() {
  if (temporary_object_status_.IsOk())
    temporary_object_status_ = CheckNoTemporaryObjectIsUsed(context_);
  NamedSavepoint& savepoint = savepoints_.back();
  transactions_.GetTransaction().RollbackToSavepoint(savepoint.position);
  catalog_.RestoreChanges(savepoint.catalog_changes);
  settings_.RestoreState(savepoint.settings);
  is_read_only_ = savepoint.is_read_only;
  has_failed_call_ = savepoint.has_failed_call;
  context_.GetAudit().RecordSavepointRollback(savepoint.audited_statement_count);
  deferred_checks_.RollbackToSavepoint(savepoint.deferred_checks);
  savepoint.deferred_checks.modes.reset();
  if (notifications_) notifications_->RollbackToSavepoint(savepoint.notifications);
}

Status TransactionBlock::SetReadOnly(bool is_read_only) {
  if (!is_read_only && !transactions_.IsOnPrimary()) {
    context_.GetConnection().RecordRefusedWrite();
    return {StatusCode::kFeatureNotSupported,
            "cannot set transaction read-write mode on a replica"};
  }
  if (is_read_only_ && !is_read_only && (has_statement_ || !savepoints_.empty())) {
    return {StatusCode::kActiveSqlTransaction,
            "transaction read-write mode must be set before any query"};
  }
  is_read_only_ = is_read_only;
  return MakeOkStatus();
}

Status TransactionBlock::SetIsolationLevel(IsolationLevel level) {
  if (level == isolation_level_) return MakeOkStatus();
  if (has_statement_ || !savepoints_.empty()) {
    return {StatusCode::kActiveSqlTransaction,
            "SET TRANSACTION ISOLATION LEVEL must be called before any query or savepoint"};
  }
  isolation_level_ = level;
  return transactions_.GetTransaction().SetIsolationLevel(level);
}

Status TransactionBlock::CheckWritable(std::string_view command_name) const {
  if (!is_read_only_ && transactions_.IsOnPrimary()) return CheckGroupIsConverted(transactions_);
  return MakeError(StatusCode::kReadOnlySqlTransaction,
                   "cannot execute {} in a read-only transaction", command_name)
      .WithHint(transactions_.IsOnPrimary() ? ""
                                            : "This node is a replica; connect to the primary.");
}

Status TransactionBlock::CheckPlanIsWritable(const CompiledStatement& plan) const {
  return CheckTablesAreWritable(plan.tables, plan.write_command_name);
}

Status TransactionBlock::CheckTablesAreWritable(std::span<const TableUse> tables,
                                                std::string_view command_name) const {
  const auto is_allowed = [](const TableUse& use) {
    return use.table->IsTemporary() || (!use.is_written && !use.has_row_locks);
  };
  if (is_read_only_ && transactions_.IsOnPrimary() && std::ranges::all_of(tables, is_allowed))
    return {};
  return CheckWritable(command_name);
}

void TransactionBlock::RecordSuspendedWrites(std::span<const TableUse> tables) {
  for (const TableUse& use : tables) {
    if (use.is_written) suspended_write_table_ids_.push_back(use.table->id);
  }
}

Status TransactionBlock::CheckSuspendedWrites(const CompiledStatement& plan) const {
  if (suspended_write_table_ids_.empty() || IsInsertWithoutReads(plan)) return MakeOkStatus();
  for (const TableUse& use : plan.tables) {
    if (std::ranges::find(suspended_write_table_ids_, use.table->id) ==
        suspended_write_table_ids_.end())
      continue;
    return MakeError(StatusCode::kFeatureNotSupported,
                     "reading table \"{}\" directly after a write that has reached the row limit "
                     "of its Execute message is not supported",
                     use.table->name)
        .WithHint("Send Sync first, or execute the write without a row limit.");
  }
  return MakeOkStatus();
}

Status TransactionBlock::RegisterStatement() {
  RETURN_IF_ERROR(EnsureStarted());
  has_statement_ = true;
  return MakeOkStatus();
}

}  // namespace tallydb::sql
