#include "base/fiber.h"
#include "cli/migration_checks.h"
#include "cli/migration_fence.h"
#include "cli/migration_foreign_keys.h"
#include "cli/migration_pairing.h"
#include "cli/migration_replication.h"
#include "cli/migration_sequences.h"
#include "cli/migration_steps.h"
#include "cli/migration_stored_values.h"
#include "cli/migration_table_access.h"
#include "sql/types/text_format.h"

namespace tallydb::cli {
namespace {

constexpr Duration kWriterPollInterval = std::chrono::milliseconds(10);
constexpr Duration kQuietDuration = std::chrono::milliseconds(200);
constexpr Duration kFencedApplyTimeout = std::chrono::seconds(5);

struct CutoverPlan {
  SideSchema source;
  SideSchema target;
  std::vector<SequencePair> sequences;
};

Duration GetStatementTimeout(const CutoverOptions& options) {
  return std::max(options.timeout, kFencedApplyTimeout);
}

// DDL is not replicated, so every check of `start` is repeated.
Result<CutoverPlan> PlanCutover(MigrationSide& source, MigrationSide& target,
                                const CutoverOptions& options) {
  CutoverPlan plan;
  ASSIGN_OR_RETURN(plan.source, SideSchema::FetchMigrated(source));
  RETURN_IF_ERROR(CompleteCopy(plan.source, target));
  ASSIGN_OR_RETURN(plan.target, SideSchema::FetchMigrated(target));
  const CheckedSide checked_source{source, plan.source};
  const CheckedSide checked_target{target, plan.target};
  RETURN_IF_ERROR(source.GetRecord().is_origin ? CheckTables(checked_source, checked_target)
                                               : CheckTables(checked_target, checked_source));
  for (const SideSchema* schema : {&plan.source, &plan.target})
    RETURN_IF_ERROR(CheckOtherMigrations(schema->GetSide(), *schema, &MigrationRecord::IsFenced,
                                         options.assumes_disjoint_filters));
  RETURN_IF_ERROR(PreparePublication(plan.source));
  RETURN_IF_ERROR(PreparePublication(plan.target));
  ASSIGN_OR_RETURN(plan.sequences, MatchSequences(plan.source, plan.target));
  return plan;
}

// Returns a query for a subscription that writes the migrated tables, in a partition or its parent.
std::string FormatSubscriptionWriterQuery(const SideSchema& schema) {
  return fmt::format(
      "SELECT 'the subscription ' || subname || ', which the fence cannot stop' "
      "FROM pg_subscription s JOIN pg_subscription_rel ON srsubid = s.oid "
      "WHERE subenabled AND srrelid IN ({})",
      FormatOidList(schema.ListMigratedOids(/*includes_ancestors=*/true)));
}

// A writer that this misses is refused by the fence.
Status WaitUntilWritersStop(const SideSchema& schema, Duration timeout) {
  const std::string query = fmt::format(
      "SELECT 'the prepared transaction ' || quote_literal(gid) FROM pg_prepared_xacts "
      "WHERE database = current_database() UNION ALL {} UNION ALL "
      "SELECT 'a writer with process id ' || pid FROM pg_locks JOIN pg_database d "
      "ON d.oid = database WHERE datname = current_database() AND mode = 'RowExclusiveLock' "
      "AND pid IS NOT NULL AND relation IN ({}) LIMIT 1",
      FormatSubscriptionWriterQuery(schema),
      FormatOidList(schema.ListMigratedOids(/*includes_ancestors=*/false)));
  const MonotonicTime start_time = GetSystemMonotonicTime();
  for (MonotonicTime write_time = start_time;
       GetSystemMonotonicTime() < write_time + kQuietDuration; SleepFor(kWriterPollInterval)) {
    ASSIGN_OR_RETURN(const std::string writer, schema.GetSide().QueryList(query));
    if (writer.empty()) continue;
    if (write_time == start_time)
      fmt::print(stderr, "Stop the writers of the source, and decide its prepared transactions\n");
    write_time = GetSystemMonotonicTime();
    if (write_time >= start_time + timeout)
      return MakeError(StatusCode::kObjectInUse, "the source still has {}", writer);
  }
  return {};
}

// The new side of a split accepts rows outside the filters as its own, and a return leaves them
// there. The search is optional, so it ends after a second.
void ReportStayingRows(const SideSchema& schema) {
  const MonotonicTime deadline = GetSystemMonotonicTime() + std::chrono::seconds(1);
  std::string names;
  for (const auto& [table, row_filter] : schema.GetMigratedTables()) {
    const int64_t timeout_ms = (deadline - GetSystemMonotonicTime()) / std::chrono::milliseconds(1);
    if (row_filter.empty() || timeout_ms <= 0) continue;
    const Result<bool> has_row =
        HasUserRow(schema.GetSide(), {table},
                   fmt::format("SELECT FROM {} WHERE ({}) IS NOT TRUE LIMIT 1", table->FormatScan(),
                               row_filter),
                   fmt::format("SET LOCAL statement_timeout = {};", timeout_ms));
    if (has_row.IsOk() && *has_row) names += (names.empty() ? "" : ", ") + table->FormatName();
  }
  if (!names.empty())
    fmt::print(stderr, "The rows outside the filters of {} stay on the source, and do not return\n",
               names);
}

struct PreparedCutover {
  SideSchema source;
  StoredValueBaseline target_baseline;
};

// Does all that needs no fence.
Result<PreparedCutover> PrepareCutover(MigrationSide& source, MigrationSide& target,
                                       const CutoverOptions& options) {
  const Duration timeout = options.timeout;
  ASSIGN_OR_RETURN(const bool is_subscribed, IsSubscribedTo(target, source));
  if (!is_subscribed)
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the target does not follow the source in migration \"{}\"", target.GetName());
  RETURN_IF_ERROR(ResumeSubscription(target));
  RETURN_IF_ERROR(CheckSettings(source, target));
  ASSIGN_OR_RETURN(CutoverPlan plan, PlanCutover(source, target, options));
  RETURN_IF_ERROR(DropSlotAndRole(target));
  RETURN_IF_ERROR(CreateSubscription(source, plan.target, /*copy_worker_count=*/{}));
  RETURN_IF_ERROR(WaitForCommits(target, source, timeout));
  // As for a comparison, the duration of a rebuild depends on the size of the table.
  RETURN_IF_ERROR(target.SetStatementTimeout(Duration::zero()));
  Result<StoredValueBaseline> baseline = RefreshStoredValues(plan.target, timeout);
  RETURN_IF_ERROR(target.SetStatementTimeout(GetStatementTimeout(options)));
  RETURN_IF_ERROR(baseline.GetStatus());
  RETURN_IF_ERROR(WaitForCommits(target, source, timeout));
  RETURN_IF_ERROR(CompareChangedTables(plan.source, plan.target, /*is_fenced=*/false, timeout));
  RETURN_IF_ERROR(CheckForeignKeys(plan.source, plan.target, /*has_rows=*/true));
  if (!source.GetRecord().is_origin) ReportStayingRows(plan.source);
  RETURN_IF_ERROR(ProbeSlotCreation(target));
  RETURN_IF_ERROR(WaitForCommits(target, source, timeout));
  RETURN_IF_ERROR(WaitUntilWritersStop(plan.source, timeout));
  return PreparedCutover{std::move(plan.source), *std::move(baseline)};
}

// Has every step behind the fence that can fail while both servers run, and then the commit point.
// `activator`, a second session of the target, keeps the locks that the activation needs.
Status SynchronizeTarget(const PreparedCutover& prepared, MigrationSide& target,
                         MigrationSide& activator, const CutoverOptions& options) {
  const SideSchema& fenced_schema = prepared.source;
  MigrationSide& source = fenced_schema.GetSide();
  RETURN_IF_ERROR(StopWrites(fenced_schema));
  ASSIGN_OR_RETURN(const CutoverPlan plan, PlanCutover(source, target, options));
  ASSIGN_OR_RETURN(const std::string writer,
                   source.QueryList(FormatSubscriptionWriterQuery(plan.source) + " LIMIT 1"));
  if (!writer.empty()) return MakeError(StatusCode::kObjectInUse, "the source has {}", writer);
  if (plan.source.ListMigratedOids(true) != fenced_schema.ListMigratedOids(true))
    return {StatusCode::kObjectInUse, "the tables of the source have changed during the cutover"};
  RETURN_IF_ERROR(FenceSequences(source, plan.sequences, &SequencePair::source));
  RETURN_IF_ERROR(WaitForCommits(target, source, kFencedApplyTimeout));
  RETURN_IF_ERROR(RefreshRecentStoredValues(plan.target, prepared.target_baseline));
  RETURN_IF_ERROR(
      CompareChangedTables(plan.source, plan.target, /*is_fenced=*/true, options.timeout));
  RETURN_IF_ERROR(CheckForeignKeys(plan.source, plan.target, /*has_rows=*/true));
  // The slot follows the last applied change, so none returns to its origin.
  RETURN_IF_ERROR(CreateSlot(target));
  ASSIGN_OR_RETURN(MigrationRecord record, TransferSequences(source, target, plan.sequences));
  record.state = MigrationState::kSynchronized;
  record.cutover_count = source.GetRecord().cutover_count;
  RETURN_IF_ERROR(target.StoreRecord(std::move(record)));
  RETURN_IF_ERROR(activator.LoadRecord());
  RETURN_IF_ERROR(BeginSequenceRestoration(activator));
  return source.StoreState(MigrationState::kPassive);
}

// Follows the commit point. Needs no lock on a table, and no connection between the servers.
// `activator` is that of SynchronizeTarget, or null after an interruption.
Status ActivateTarget(MigrationSide& source, MigrationSide& target,
                      MigrationSide* activator = nullptr) {
  RETURN_IF_ERROR(DropSubscription(target, /*keeps_role=*/true));
  ASSIGN_OR_RETURN(const bool has_subscription, HasSubscription(source));
  if (!has_subscription) {  // Release 0.4.0 has begun the cutover.
    ASSIGN_OR_RETURN(const SideSchema schema, SideSchema::FetchMigrated(target));
    RETURN_IF_ERROR(CreateSlot(target));
    RETURN_IF_ERROR(CreateSubscription(source, schema, /*copy_worker_count=*/{}));
  }
  RETURN_IF_ERROR(EnableSubscription(source, target));
  if (activator == nullptr) {
    activator = &target;
    RETURN_IF_ERROR(BeginSequenceRestoration(target));
  }
  MigrationRecord record = activator->GetRecord();
  record.state = MigrationState::kActive;
  ++record.cutover_count;
  RETURN_IF_ERROR(CommitSequenceRestoration(*activator, std::move(record)));
  return target.LoadRecord();
}

Status CopyCutoverCount(const MigrationSide& active, MigrationSide& follower) {
  MigrationRecord record = follower.GetRecord();
  if (record.cutover_count >= active.GetRecord().cutover_count) return {};
  record.cutover_count = active.GetRecord().cutover_count;
  return follower.StoreRecord(std::move(record));
}

// Removes what remains of the other direction. The outcome of the cutover does not depend on it.
void RemoveUnusedDirection(MigrationSide& active, MigrationSide& follower) {
  for (const Status& status : {CopyCutoverCount(active, follower), DisableFence(active),
                               DropSubscription(active), DropSlotAndRole(follower)}) {
    if (!status.IsOk())
      fmt::print(stderr, "Repeat the cutover to remove unused triggers and slots: {}\n",
                 status.GetMessage());
  }
}

bool IsCutoverCommitted(const MigrationSide& source, const MigrationSide& target) {
  return source.GetState() == MigrationState::kPassive &&
         target.GetState() == MigrationState::kSynchronized;
}

Status RunCutoverSteps(MigrationSide& source, MigrationSide& target,
                       const CutoverOptions& options) {
  // An interrupted cutover in the other direction.
  RETURN_IF_ERROR(CancelCutover(target));
  if (IsCutoverCommitted(target, source)) RETURN_IF_ERROR(ActivateTarget(target, source));

  if (target.GetState() == MigrationState::kActive && source.GetRecord().IsFollower()) {
    fmt::print("The target already accepts writes.\n");
    return {};
  }
  MonotonicTime stop_time = GetSystemMonotonicTime();
  if (IsCutoverCommitted(source, target)) {
    RETURN_IF_ERROR(ActivateTarget(source, target));
  } else {
    if (!target.GetRecord().IsFollower() || (source.GetState() != MigrationState::kActive &&
                                             source.GetState() != MigrationState::kStopped))
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "the target does not follow the source in migration \"{}\"",
                       target.GetName());
    ASSIGN_OR_RETURN(
        MigrationSide activator,
        MigrationSide::Connect(target.GetLabel(), target.GetConnectionString(), target.GetName()));
    RETURN_IF_ERROR(activator.SetStatementTimeout(GetStatementTimeout(options)));
    ASSIGN_OR_RETURN(const PreparedCutover prepared, PrepareCutover(source, target, options));
    stop_time = GetSystemMonotonicTime() - kQuietDuration;
    RETURN_IF_ERROR(SynchronizeTarget(prepared, target, activator, options));
    RETURN_IF_ERROR(ActivateTarget(source, target, &activator));
  }
  fmt::print("The target accepts writes after {} ms, and the source follows it.\n",
             (GetSystemMonotonicTime() - stop_time) / std::chrono::milliseconds(1));
  std::fflush(stdout);
  return {};
}

}  // namespace

Status CancelCutover(MigrationSide& side) {
  // The outcome of a failed statement can be unknown.
  RETURN_IF_ERROR(side.LoadRecord());
  if (side.GetState() != MigrationState::kStopped) return {};
  if (side.IsCopy())
    return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                     "the {} is a copy from during a cutover, which can have been completed",
                     side.GetLabel());
  return RestoreSequences(side, MigrationState::kActive);
}

Status HandleCutoverFailure(MigrationSide& source, const Status& status) {
  const bool is_writable =
      CancelCutover(source).IsOk() &&
      (source.GetState() == MigrationState::kNone || source.GetState() == MigrationState::kActive);
  return MakeError(status.GetCode(), "{}. {}", status.GetMessage(),
                   is_writable ? "The source accepts writes"
                               : "The source can be refusing writes; repeat the cutover");
}

Status CutOver(MigrationSide& source, MigrationSide& target, const CutoverOptions& options) {
  Status status = CheckSidesArePaired(source, target);
  if (!status.IsOk()) return HandleCutoverFailure(source, status);
  for (MigrationSide* side : {&source, &target}) {
    if (status.IsOk()) status = side->SetStatementTimeout(GetStatementTimeout(options));
  }
  if (status.IsOk()) status = RunCutoverSteps(source, target, options);
  if (status.IsOk()) {
    RemoveUnusedDirection(target, source);
    return {};
  }
  status = HandleCutoverFailure(source, status);
  if (source.GetState() == MigrationState::kActive && target.GetRecord().IsFollower())
    RemoveUnusedDirection(source, target);
  return status;
}

}  // namespace tallydb::cli
