#include "sql/session/apply/apply_session.h"

#include <absl/strings/str_join.h>

#include "sql/ddl/table_statements.h"
#include "sql/session/transaction_statements.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumUnpublishedCommitCount = 3;
// They override the settings of the node, the database and the role.
constexpr std::pair<std::string_view, std::string_view> kFixedSettings[] = {
    {"statement_timeout", "0"},
    {"lock_timeout", "0"},
    {"default_transaction_isolation", "read committed"},
    {"default_transaction_read_only", "off"}};

Status MakeWorkerStoppedError() { return {StatusCode::kAdminShutdown, "the worker was stopped"}; }

}  // namespace

Result<std::unique_ptr<ApplySession>> ApplySession::Open(NodeState& node,
                                                         const Subscription& subscription,
                                                         const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(const auto catalog, node.ReadLatestCatalog());
  // Without an owner, the session can only store the error of CheckSubscriptionOwner.
  const Role* owner = catalog->FindRole(subscription.owner_id);
  const Role& role = owner != nullptr ? *owner : *catalog->FindRole(kBootstrapRoleId);
  ASSIGN_OR_RETURN(SettingValues settings, MakeInitialSettings(node, *catalog, role));
  for (const auto& [name, text] : kFixedSettings) RETURN_IF_ERROR(settings.Set(name, text));
  RETURN_IF_ERROR(settings.Set("application_name", "subscription " + subscription.name));
  settings.role_id = kNoObjectId;
  return std::make_unique<ApplySession>(node, *catalog, role,
                                        std::make_shared<const SettingValues>(std::move(settings)),
                                        subscription, stop_token);
}

ApplySession::ApplySession(NodeState& node, const Catalog& catalog, const Role& role,
                           const SessionSettings::ValuesPointer& settings,
                           const Subscription& subscription, const std::stop_token& stop_token)
    : subscription_(subscription),
      stop_token_(stop_token),
      context_(node, connection_,
               {.terminate = [this](const std::string&) { InterruptStatement(); }}, role,
               catalog.GetDatabase().name, settings),
      stop_callback_(stop_token, [this] { InterruptStatement(); }) {}

ApplySession::~ApplySession() {
  statement_.End();
  RollbackTransaction(context_, runner_.GetPortals());
}

void ApplySession::InterruptStatement() {
  context_.GetTransactionConnection().Interrupt(MakeWorkerStoppedError());
}

Status ApplySession::CheckNotStopped() {
  if (stop_token_.stop_requested()) return MakeWorkerStoppedError();
  return GetStatement().GetWaiter().CheckInterruptsNow();
}

Status ApplySession::BeginTransaction() {
  if (IsInTransaction()) return {};
  RETURN_IF_ERROR(CheckNotStopped());
  context_.BeginMessage();
  RETURN_IF_ERROR(context_.GetTransactionCatalog().RefreshCatalog());
  RETURN_IF_ERROR(statement_.Begin());
  TransactionConnection& connection = context_.GetTransactionConnection();
  connection.GetTransaction().RemoveSizeLimit();
  AdoptRefreshedCatalog();
  ++transaction_number_;
  has_truncated_ = false;
  return connection.CheckWritable();
}

Status ApplySession::BeginStatement() {
  statement_.End();  // Otherwise a long transaction would keep every version of the catalog.
  RETURN_IF_ERROR(statement_.Begin());
  AdoptRefreshedCatalog();
  return GetStatement().CheckInterrupts();
}

void ApplySession::AdoptRefreshedCatalog() {
  TransactionCatalog& catalog = context_.GetTransactionCatalog();
  if (committed_catalog_ == catalog.GetCommitted()) return;
  committed_catalog_ = catalog.GetCommitted();
  catalog_ = catalog.Get();
}

Status ApplySession::LimitLockWaits(std::chrono::milliseconds timeout) {
  SessionSettings& settings = context_.GetSettings();
  if (settings.Get()->lock_timeout == timeout) return {};
  RETURN_IF_ERROR(settings.Set("lock_timeout", std::to_string(timeout.count()), /*is_local=*/true));
  GetStatement().SetOptions(context_.MakeStatementOptions());
  return {};
}

Status ApplySession::CheckSubscriptionOwner() const {
  if (catalog_->IsSuperuser(subscription_.owner_id)) return {};
  return MakeError(StatusCode::kInsufficientPrivilege,
                   "the owner of subscription \"{}\" is not a superuser", subscription_.name)
      .WithHint("Run ALTER SUBSCRIPTION ... OWNER TO, and then ENABLE.");
}

Result<SubscriptionProgress> ApplySession::LockProgress(std::optional<Lsn> expected_lsn,
                                                        RowLockMode mode) {
  RETURN_IF_ERROR(BeginTransaction());
  Subscription current{subscription_.id};
  // DDL locks this row before the subscribed tables, so a wait with the lock of a TRUNCATE would
  // deadlock. The commit of that DDL stops this worker anyway.
  RETURN_IF_ERROR(LockSubscriptionRow(GetStatement(), current, RowLockMode::kShare,
                                      has_truncated_ ? WaitPolicy::kNoWait : WaitPolicy::kWait));
  if (current.revision != subscription_.revision) return MakeWorkerStoppedError();
  SubscriptionProgress progress{subscription_.id};
  RETURN_IF_ERROR(LockSubscriptionRow(GetStatement(), progress, mode));
  if (expected_lsn && progress.applied_lsn != *expected_lsn) {
    return MakeError(StatusCode::kSerializationFailure, "the stored position is {}: expected {}",
                     FormatLsn(progress.applied_lsn), FormatLsn(*expected_lsn));
  }
  has_locked_progress_ = true;
  return progress;
}

Status ApplySession::Commit(Lsn lsn) {
  CHECK(std::exchange(has_locked_progress_, false), "a commit requires LockProgress");
  statement_.End();
  if (ChangeList* changes = context_.GetTransactionConnection().GetTransaction().FindChangeList())
    changes->SetFlag(ChangeListFlag::kHasOrigin);
  RETURN_IF_ERROR(CommitTransaction(context_, runner_.GetPortals()));
  // The dependency also covers a position that this transaction has only read.
  unpublished_commits_.emplace_back(
      context_.GetTransactionConnection().GetReplyBarrier().GetDependencyIndex(), lsn);
  if (std::exchange(has_large_row_, false)) {
    RETURN_IF_ERROR(GetStatement().GetWaiter().WaitForIndex(unpublished_commits_.back().first));
  } else if (unpublished_commits_.size() > kMaximumUnpublishedCommitCount) {
    RETURN_IF_ERROR(GetStatement().GetWaiter().WaitForIndex(unpublished_commits_.front().first));
  }
  return GetPublishedLsn().GetStatus();
}

Result<Lsn> ApplySession::GetPublishedLsn() {
  const TransactionConnection& connection = context_.GetTransactionConnection();
  ASSIGN_OR_RETURN(const LogIndex published_index, connection.GetPublishedIndex());
  RETURN_IF_ERROR(connection.CheckWritable());  // Another primary can reuse an index.
  for (; !unpublished_commits_.empty() && unpublished_commits_.front().first <= published_index;
       unpublished_commits_.pop_front())
    published_lsn_ = unpublished_commits_.front().second;
  return published_lsn_;
}

Status ApplySession::LockTable(ObjectId table_id, TableLockMode mode) {
  RETURN_IF_ERROR(GetStatement().LockTable(table_id, mode));
  RETURN_IF_ERROR(context_.GetTransactionCatalog().RefreshCatalog());
  AdoptRefreshedCatalog();
  return {};
}

Result<const Table*> ApplySession::GetTable(ObjectId table_id) const {
  if (const Table* table = catalog_->FindTable(table_id); table != nullptr && table->IsStored())
    return table;
  return MakeError(StatusCode::kUndefinedTable, "the subscribed table with OID {} was dropped",
                   table_id)
      .WithHint("Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
}

Status ApplySession::TruncateTables(std::span<const ObjectId> table_ids, bool restarts_identity) {
  has_truncated_ = true;
  std::vector<std::string> names;
  for (const ObjectId id : table_ids) {
    RETURN_IF_ERROR(LockTable(id, TableLockMode::kAccessExclusive));
    ASSIGN_OR_RETURN(const Table* table, GetTable(id));
    RETURN_IF_ERROR(CheckSubscriptionOwner());
    if ((catalog_->GetPrivileges(table->access.owner_id, table->access) & kPrivilegeTruncate) == 0)
      return MakeError(StatusCode::kInsufficientPrivilege, "permission denied for table {}",
                       table->name);
    names.push_back(FormatQualifiedName(*catalog_, table->schema_id, table->name));
  }
  ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(fmt::format(
                                        "TRUNCATE {} {} IDENTITY", absl::StrJoin(names, ", "),
                                        restarts_identity ? "RESTART" : "CONTINUE")));
  return EditSchema([&](SchemaEditor& editor) {
    return RunTruncation(editor, *tree->GetStatement(0).truncate_stmt, subscription_.id);
  });
}

Status ApplySession::EditSchema(absl::FunctionRef<Status(SchemaEditor&)> edit) {
  const auto discard_notice = [](const Status&) {};
  const auto refuse_restart = [](bool) {
    return Status(StatusCode::kInternalError,
                  "DDL of a subscription has restarted its transaction");
  };
  SchemaEditor editor({statement_.GetEnvironment(), context_.GetTransactionCatalog(),
                       context_.GetNode().sequence_allocator, kBootstrapRoleId, discard_notice,
                       refuse_restart, &context_.GetRoutineHost()});
  RETURN_IF_ERROR(edit(editor));
  RETURN_IF_ERROR(editor.FinishStatement());
  catalog_ = context_.GetTransactionCatalog().Get();
  committed_catalog_ = context_.GetTransactionCatalog().GetCommitted();
  return {};
}

Status ApplySession::RunAsOwner(const Table& table, absl::FunctionRef<Status()> action) {
  // As during DDL, RunAsRole is then a RestrictedOperation, which also refuses DDL.
  const ScopedValue<std::optional<ObjectId>> altered_table(context_.GetAlteredTableId(),
                                                           kNoObjectId);
  return context_.GetRoutineCaller().RunAsRole(table.access.owner_id, action);
}

}  // namespace tallydb::sql
