#include "sql/executor/writes/trigger_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/coding.h"
#include "sql/analyzer/scope.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/executor/execution.h"
#include "sql/executor/partition_access.h"
#include "sql/executor/records/record_index.h"
#include "sql/executor/writes/check_prefetch.h"
#include "sql/executor/writes/constraint_checks.h"
#include "sql/executor/writes/deferrable_keys.h"
#include "sql/executor/writes/deferred_checks.h"
#include "sql/executor/writes/foreign_key_execution.h"
#include "sql/executor/writes/lock_rows.h"
#include "sql/types/comparison.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

bool HasNull(RowView row, std::span<const int> columns) {
  return std::ranges::any_of(columns, [&](int index) { return row[index].IsNull(); });
}

bool HaveEqualColumns(RowView left, RowView right, std::span<const int> columns) {
  return std::ranges::all_of(
      columns, [&](int index) { return CompareValues(left[index], right[index]) == 0; });
}

Result<bool> IsProcessedKeyDeleted(Record processed_key, StatementScope& statement) {
  uint64_t write_count = 0;
  std::memcpy(&write_count, processed_key.payload.data(), sizeof(write_count));
  return statement.IsDeletedSince(processed_key.key, write_count);
}

// Returns true if IsProcessedKeyDeleted holds for one of `keys`.
Result<bool> BuildKeyIndex(const RecordStore& keys, RecordIndex& index, StatementScope& statement) {
  RecordStore::Reader reader(keys);
  bool has_deleted_key = false;
  for (Record record;;) {
    RETURN_IF_ERROR(statement.CheckInterrupts());
    ASSIGN_OR_RETURN(const bool has_record, reader.ReadNext(record));
    if (!has_record) break;
    RETURN_IF_ERROR(index.Add(record));
    if (has_deleted_key) continue;
    ASSIGN_OR_RETURN(has_deleted_key, IsProcessedKeyDeleted(record, statement));
  }
  RETURN_IF_ERROR(index.Finish());
  return has_deleted_key;
}

}  // namespace

TriggerQueue::TriggerQueue(Execution& execution) : execution_(execution) {}

TriggerQueue::~TriggerQueue() = default;

void TriggerQueue::ClearBindings() { bindings_.clear(); }

Status TriggerQueue::Add(const ReferentialTrigger& trigger, std::string_view row_key,
                         RowView old_row, RowView new_row) {
  const ForeignKey& key = *trigger.foreign_key;
  const std::span<const int> columns =
      trigger.IsOnChild() ? key.column_indexes : key.parent_column_indexes;
  const RowView row = trigger.IsOnChild() ? new_row : old_row;
  if (row.empty() || HasNull(row, columns)) return {};
  // A cascade copies even a parent key that only has another representation.
  const auto is_unchanged = trigger.IsOnChild() ? HaveEqualColumns : HaveIdenticalColumns;
  if (!old_row.empty() && !new_row.empty() && is_unchanged(old_row, new_row, columns)) return {};
  payload_.clear();
  AppendVarint(payload_, trigger.index);
  for (const int index : columns) AppendRowValue(payload_, row[index]);
  if (trigger.event == CommandKind::kUpdate) {
    for (const int index : columns) AppendRowValue(payload_, new_row[index]);
  }
  return AppendEvent({row_key, payload_});
}

Status TriggerQueue::AddInsertion(const ReferentialTrigger& trigger, std::string_view row_key,
                                  RowView row) {
  if (!trigger.IsOnChild()) return {};
  if (!HasNull(row, trigger.foreign_key->column_indexes)) return Add(trigger, row_key, {}, row);
  if (std::exchange(GetBinding(trigger).has_null_event, true)) return {};
  payload_.clear();
  AppendVarint(payload_, trigger.index);
  return AppendEvent({{}, payload_});
}

TriggerQueue::Binding& TriggerQueue::GetBinding(const ReferentialTrigger& trigger) {
  bindings_.resize(execution_.GetPlan().statement.triggers.size());
  return bindings_[trigger.index];
}

Status TriggerQueue::AddUserEvent(const TriggerGroup& group, std::string_view payload) {
  payload_.clear();
  AppendVarint(payload_, execution_.GetPlan().statement.triggers.size() + group.index);
  payload_ += payload;
  return AppendEvent({{}, payload_});
}

Status TriggerQueue::AddKeyCheck(const Index& index, std::string_view key,
                                 std::string_view entry_key) {
  RETURN_IF_ERROR(LockDeferrableKey(index, key, WaitPolicy::kSkipLocked, execution_.GetStatement())
                      .GetStatus());
  unique_checks_.push_back(
      {index.id, std::string(key), EncodeEntryVersion(entry_key, execution_.GetStatement())});
  return {};
}

Status TriggerQueue::AppendUniqueChecks() {
  const AnalyzedStatement& statement = execution_.GetPlan().statement;
  for (const auto& [index_id, key, entry_version] : unique_checks_) {
    payload_.clear();
    AppendVarint(payload_, statement.triggers.size() + statement.trigger_groups.size());
    AppendVarint(payload_, index_id);
    payload_ += entry_version;
    RETURN_IF_ERROR(AppendEvent({key, payload_}));
  }
  unique_checks_.clear();
  return {};
}

Status TriggerQueue::RunKeyCheck(ObjectId index_id, std::string_view key,
                                 std::string_view entry_version, UserTriggers::Pass pass) {
  const bool is_defer_pass = pass == UserTriggers::Pass::kDefer;
  const bool has_deferred_batch = std::ranges::count(deferred_index_ids_, index_id) > 0;
  if (has_deferred_batch && !is_defer_pass) return {};
  const ExecutionEnvironment& environment = execution_.GetEnvironment();
  const Relation relation = environment.catalog->Get()->FindRelation(index_id);
  if (environment.deferred_checks == nullptr ||
      !environment.deferred_checks->IsDeferred(*relation.index))
    return is_defer_pass ? MakeOkStatus()
                         : CheckDeferrableKey(*relation.table, *relation.index, key, environment);
  if (is_defer_pass && !has_deferred_batch) deferred_index_ids_.push_back(index_id);
  // As in PostgreSQL, only a possible duplicate has a deferred event.
  ASSIGN_OR_RETURN(const bool has_passed, TryCheckDeferrableKey(*relation.table, *relation.index,
                                                                key, execution_.GetStatement()));
  return has_passed ? MakeOkStatus()
                    : environment.deferred_checks->AddKeyEvent(relation, key, entry_version);
}

Status TriggerQueue::AppendEvent(Record event) {
  if (pending_events_ == nullptr) {
    pending_events_ = spare_events_ ? std::move(spare_events_)
                                    : std::make_unique<RecordStore>(execution_.GetEnvironment());
  }
  return pending_events_->Append(event);
}

// The queues of the replacements advance by one batch together with this one, so a check does not
// precede a cascade at a lower depth.
Status TriggerQueue::RunPendingEvents() {
  while (BeginBatch()) RETURN_IF_ERROR(RunBatch());
  return {};
}

bool TriggerQueue::BeginBatch() {
  batch_events_ = std::move(pending_events_);
  bool has_event = batch_events_ != nullptr;
  for (const Binding& binding : bindings_) {
    if (binding.HasOwnQueue()) has_event |= binding.queue->BeginBatch();
  }
  return has_event;
}

Status TriggerQueue::RunBatch() {
  if (std::unique_ptr<RecordStore> events = std::move(batch_events_)) {
    for (Binding& binding : bindings_) binding.has_deferred_batch = false;
    deferred_index_ids_.clear();
    if (execution_.GetUserTriggers().SelectDeferredTriggers())
      RETURN_IF_ERROR(RunEvents(*events, UserTriggers::Pass::kDefer));
    RETURN_IF_ERROR(RunEvents(*events, UserTriggers::Pass::kFire));
    events->Clear();
    spare_events_ = std::move(events);
  }
  for (const Binding& binding : bindings_) {
    if (binding.HasOwnQueue()) RETURN_IF_ERROR(binding.queue->RunBatch());
  }
  return {};
}

Status TriggerQueue::RunEvents(const RecordStore& events, UserTriggers::Pass pass) {
  RecordStore::Reader reader(events);
  ParentKeyReader parent_keys(execution_.GetPlan().statement, events);
  for (size_t event_index = 0;; ++event_index) {
    RETURN_IF_ERROR(execution_.GetStatement().CheckInterrupts());
    Record event;
    ASSIGN_OR_RETURN(const bool has_event, reader.ReadNext(event));
    if (!has_event) return {};
    if (key_prefetcher_.ExpectsDiskReads() && pass == UserTriggers::Pass::kFire) [[unlikely]] {
      RETURN_IF_ERROR(parent_keys.AddParentKeys(event_index, key_prefetcher_));
      key_prefetcher_.PrefetchKeys(execution_.GetStatement());
    }
    RETURN_IF_ERROR(key_prefetcher_.RunCheck([&] { return RunEvent(event, pass); }));
  }
}

Status TriggerQueue::RunEvent(Record event, UserTriggers::Pass pass) {
  ByteReader reader(event.payload);
  const AnalyzedStatement& statement = execution_.GetPlan().statement;
  const size_t index = reader.ReadVarint();
  if (index == statement.triggers.size() + statement.trigger_groups.size()) {
    const ObjectId index_id = reader.ReadVarint();
    return RunKeyCheck(index_id, event.key, reader.GetRemaining(), pass);
  }
  if (index >= statement.triggers.size()) {
    return execution_.GetUserTriggers().RunEvent(
        statement.trigger_groups[index - statement.triggers.size()], reader.GetRemaining(), pass);
  }
  const ReferentialTrigger& trigger = statement.triggers[index];
  event.payload = reader.GetRemaining();
  Binding& binding = GetBinding(trigger);
  if (pass == UserTriggers::Pass::kDefer) {
    binding.has_deferred_batch = IsDeferred(trigger);
    if (!binding.has_deferred_batch) return {};
  } else if (binding.has_deferred_batch) {
    return {};
  } else if (!IsDeferred(trigger)) {
    return LockAndRunTrigger(trigger, event);
  }
  return execution_.GetEnvironment().deferred_checks->AddForeignKeyEvent(execution_.GetPlan(),
                                                                         trigger, event);
}

Status TriggerQueue::ResolveBinding(const ReferentialTrigger& trigger, Binding& binding) {
  const ExecutionEnvironment& environment = execution_.GetEnvironment();
  binding.is_resolved = true;
  binding.queue = this;
  if (!execution_.GetPlan().has_modification || environment.catalog == nullptr) return {};
  RETURN_IF_ERROR(LockOtherTable(environment, trigger));
  if (IsTriggerCurrent(execution_.GetPlan(), trigger, *environment.catalog->Get())) return {};
  binding.replacement =
      std::make_unique<ForeignKeyExecution>(environment, trigger.foreign_key->id, trigger.event);
  ASSIGN_OR_RETURN(Execution* const execution, binding.replacement->Start());
  binding.queue = execution != nullptr ? &execution->GetTriggerQueue() : nullptr;
  if (execution != nullptr)
    execution->GetUserTriggers().JoinStatement(execution_.GetUserTriggers());
  return {};
}

Status TriggerQueue::LockAndRunTrigger(const ReferentialTrigger& trigger, Record event) {
  const AnalyzedStatement& statement = execution_.GetPlan().statement;
  Binding& binding = GetBinding(trigger);
  if (!binding.is_resolved) RETURN_IF_ERROR(ResolveBinding(trigger, binding));
  if (binding.queue == nullptr) return {};
  return binding.queue->RunTrigger(
      binding.replacement ? binding.replacement->GetTrigger() : trigger, event,
      /*can_be_outdated=*/statement.calls_locking_function || !statement.trigger_groups.empty());
}

Status TriggerQueue::RunTrigger(const ReferentialTrigger& trigger, Record event,
                                bool can_be_outdated, const Status& row_lock_status) {
  if (event.payload.empty()) return {};  // The key has a NULL.
  const SlotRange slots{trigger.key_slots.begin,
                        std::max(trigger.key_slots.end, trigger.new_key_slots.end)};
  RETURN_IF_ERROR(DecodeRow(event.payload, execution_.GetEvaluator().GetSlots(slots)).GetStatus());
  if (trigger.IsOnChild() && can_be_outdated) {
    // A key that the transaction has since abandoned must not lock its parent.
    ASSIGN_OR_RETURN(const bool is_referencing, IsStillReferencing(trigger, event.key));
    if (!is_referencing) return {};
  }
  RETURN_IF_ERROR(row_lock_status);
  return trigger.IsOnChild() ? CheckChildRow(trigger, event.key) : HandleRemovedKey(trigger);
}

// Of the referential actions, only NO ACTION can be deferred.
bool TriggerQueue::IsDeferred(const ReferentialTrigger& trigger) const {
  const DeferredChecks* checks = execution_.GetEnvironment().deferred_checks;
  const ForeignKey& key = *trigger.foreign_key;
  const ReferentialAction action =
      trigger.event == CommandKind::kDelete ? key.on_delete : key.on_update;
  return checks != nullptr && checks->IsDeferred(key) &&
         (trigger.IsOnChild() || action == ReferentialAction::kNoAction);
}

Result<LatestState> TriggerQueue::PinScanState() {
  if (scan_state_ != nullptr) return *scan_state_;
  return execution_.GetStatement().GetReader().PinLatestState();
}

Result<bool> TriggerQueue::HasRow(const Query& query) {
  while (true) {
    should_restart_query_ = false;
    ASSIGN_OR_RETURN(Operator* const rows, execution_.OpenQuery(query));
    ASSIGN_OR_RETURN(const bool has_row, rows->Next());
    if (has_row || !should_restart_query_) return has_row;
    RETURN_IF_ERROR(execution_.GetStatement().CheckInterrupts());
  }
}

// A repetition finds a processed row again if a trigger has skipped it, or if its new key equals
// the old one; see IsProcessedRow.
Status TriggerQueue::RunAction(const ReferentialTrigger& trigger) {
  StatementScope& statement = execution_.GetStatement();
  const ScopedValue running(action_key_, trigger.foreign_key);
  const absl::Cleanup remove_limit = [&] { statement.GetReader().SetLatestWriteLimit(UINT64_MAX); };
  RecordStore processed_keys(execution_.GetEnvironment());
  std::optional<RecordIndex> key_index;
  const ScopedValue scoped_keys(processed_keys_, &processed_keys);
  const ScopedValue<RecordIndex*> scoped_index(processed_key_index_, nullptr);
  first_scan_write_count_ = statement.GetWriteCount();
  while (true) {
    // The scan must reach a row that a trigger of the action removes; see CheckActionRow.
    action_write_count_ = statement.GetWriteCount();
    statement.GetReader().SetLatestWriteLimit(action_write_count_);
    should_restart_query_ = false;
    ASSIGN_OR_RETURN(Operator* const rows, execution_.OpenQuery(*trigger.action));
    RETURN_IF_ERROR(VisitRows(*rows, MakeOkStatus));
    if (!should_restart_query_) return {};
    processed_key_index_ = &key_index.emplace(execution_.GetEnvironment());
    ASSIGN_OR_RETURN(has_deleted_processed_key_,
                     BuildKeyIndex(processed_keys, *processed_key_index_, statement));
  }
}

bool TriggerQueue::KeepsActionKey(RowView old_row, RowView new_row) const {
  return action_key_ != nullptr && HaveEqualColumns(old_row, new_row, action_key_->column_indexes);
}

Status TriggerQueue::AddProcessedRow(std::string_view row_key, uint64_t write_count) {
  if (processed_keys_ == nullptr) return {};
  const auto payload = std::bit_cast<std::array<char, sizeof(write_count)>>(write_count);
  return processed_keys_->Append({row_key, {payload.data(), payload.size()}});
}

Result<bool> TriggerQueue::IsProcessedRow(std::string_view row_key) {
  if (processed_key_index_ == nullptr) return false;
  processed_key_index_->Seek(row_key);
  std::string_view payload;
  ASSIGN_OR_RETURN(const bool has_key, processed_key_index_->ReadNext(payload));
  if (!has_deleted_processed_key_) return has_key;
  StatementScope& statement = execution_.GetStatement();
  ASSIGN_OR_RETURN(const bool is_ambiguous,
                   has_key ? IsProcessedKeyDeleted({row_key, payload}, statement)
                           : statement.IsWrittenSince(row_key, first_scan_write_count_));
  if (!is_ambiguous) return has_key;
  return MakeError(StatusCode::kTriggeredDataChangeViolation,
                   "action of foreign key constraint \"{}\" cannot repeat its scan after a "
                   "concurrent update, because a trigger has moved or replaced a processed row",
                   action_key_->name);
}

Status TriggerQueue::CheckActionRow(std::string_view row_key) {
  if (action_key_ == nullptr) return {};
  StatementScope& statement = execution_.GetStatement();
  ASSIGN_OR_RETURN(const bool is_written, statement.IsWrittenSince(row_key, action_write_count_));
  return is_written ? CheckRepeatedWrite(statement, row_key) : MakeOkStatus();
}

// A later write that has changed the row's foreign key or primary key has its own event.
Result<bool> TriggerQueue::IsStillReferencing(const ReferentialTrigger& trigger,
                                              std::string_view row_key) {
  const Table& child = *trigger.child_table;
  ASSIGN_OR_RETURN(const bool has_row,
                   execution_.GetStatement().Get(row_key, child_bytes_, ReadScope::kLatest));
  if (!has_row) return false;
  child_row_.resize(child.columns.size());
  RETURN_IF_ERROR(DecodeKeyedRow(execution_, child, row_key, child_bytes_, child_row_));
  return std::ranges::equal(
      trigger.foreign_key->column_indexes, execution_.GetEvaluator().GetSlots(trigger.key_slots),
      [&](int index, const Value& value) { return CompareValues(child_row_[index], value) == 0; });
}

Status TriggerQueue::CheckChildRow(const ReferentialTrigger& trigger, std::string_view row_key) {
  ASSIGN_OR_RETURN(const bool has_parent, HasRow(*trigger.parent_lookup));
  if (has_parent) return {};
  ASSIGN_OR_RETURN(const bool is_referencing, IsStillReferencing(trigger, row_key));
  return is_referencing ? MakeMissingParentError(trigger) : MakeOkStatus();
}

Status TriggerQueue::RequireParent(const ReferentialTrigger& trigger) {
  ASSIGN_OR_RETURN(const bool has_parent, HasRow(*trigger.parent_lookup));
  return has_parent ? MakeOkStatus() : MakeMissingParentError(trigger);
}

Status TriggerQueue::MakeMissingParentError(const ReferentialTrigger& trigger) {
  const Table& child = *trigger.child_table;
  const ForeignKey& key = *trigger.foreign_key;
  Evaluator& evaluator = execution_.GetEvaluator();
  const std::span<const Value> key_values = evaluator.GetSlots(trigger.key_slots);
  return NameConstraint(
             MakeError(StatusCode::kForeignKeyViolation,
                       "insert or update on table \"{}\" violates foreign key constraint \"{}\"",
                       child.name, key.name),
             child, key.name)
      .WithDetail(
          fmt::format("{} is not present in table \"{}\".",
                      FormatKey(child, key.column_indexes, key_values, evaluator.GetContext()),
                      trigger.parent_table->name));
}

Status TriggerQueue::HandleRemovedKey(const ReferentialTrigger& trigger) {
  if (trigger.action != nullptr) {
    // The child's defaults, checks and BEFORE triggers must not get the privileges of the parent's
    // writer.
    const auto run_action = [&] { return RunAction(trigger); };
    SessionServices* session = execution_.GetEvaluator().GetContext().session;
    RETURN_IF_ERROR(session != nullptr ? session->GetRoutineCaller().RunReferentialAction(
                                             trigger.child_table->access.owner_id, run_action)
                                       : run_action());
  }
  if (trigger.child_lookup == nullptr) return {};
  if (trigger.parent_lookup != nullptr) {
    ASSIGN_OR_RETURN(const bool is_key_replaced, HasRow(*trigger.parent_lookup));
    if (is_key_replaced) return {};
  }
  ASSIGN_OR_RETURN(const bool has_child, HasRow(*trigger.child_lookup));
  if (!has_child) return {};
  const Table& parent = *trigger.parent_table;
  const Table& child = *trigger.child_table;
  const ForeignKey& key = *trigger.foreign_key;
  Evaluator& evaluator = execution_.GetEvaluator();
  return NameConstraint(MakeError(StatusCode::kForeignKeyViolation,
                                  "update or delete on table \"{}\" violates foreign key "
                                  "constraint \"{}\" on table \"{}\"",
                                  parent.name, key.name, child.name),
                        child, key.name)
      .WithDetail(
          fmt::format("{} is still referenced from table \"{}\".",
                      FormatKey(parent, key.parent_column_indexes,
                                evaluator.GetSlots(trigger.key_slots), evaluator.GetContext()),
                      child.name));
}

}  // namespace tallydb::sql
