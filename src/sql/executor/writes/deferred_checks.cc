#include "sql/executor/writes/deferred_checks.h"

#include <absl/cleanup/cleanup.h>

#include "base/coding.h"
#include "sql/catalog/transaction_catalog.h"
#include "sql/executor/writes/deferrable_keys.h"
#include "sql/executor/writes/foreign_key_execution.h"
#include "sql/parser/parser.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

// The trigger of the result is null if DDL has dropped it.
TriggerCall FindTrigger(const Catalog& catalog, const DeferredEvents::Handler& handler) {
  const Table* table = catalog.FindTable(handler.table_id);
  return {table, table != nullptr ? table->FindTrigger(handler.id) : nullptr};
}

Status FireDeferredTrigger(SessionServices& session, const DeferredEvents::Handler& handler,
                           std::string_view payload) {
  const TriggerCall call = FindTrigger(session.GetCatalog(), handler);
  if (call.trigger == nullptr) return {};
  ByteReader reader(payload);
  const auto event = static_cast<TriggerEvent>(reader.ReadVarint());
  Value records[2];
  RETURN_IF_ERROR(DecodeRow(reader.GetRemaining(), records).GetStatus());
  Arena arena;
  return session.GetRoutineCaller()
      .CallTrigger({call.table, call.trigger, event, records[0], records[1]}, arena)
      .GetStatus();
}

}  // namespace

bool DeferredChecks::IsDeferred(ObjectId constraint_id, bool is_initially_deferred) const {
  const auto mode = modes_.is_deferred_by_id.find(constraint_id);
  return mode != modes_.is_deferred_by_id.end()
             ? mode->second
             : modes_.are_all_deferred.value_or(is_initially_deferred);
}

bool DeferredChecks::IsDeferred(const Catalog& catalog, const Handler& handler) const {
  if (handler.IsForeignKey()) {
    const ForeignKey* key = catalog.FindForeignKey(handler.id).foreign_key;
    return key != nullptr && IsDeferred(*key);
  }
  if (const Index* index = catalog.FindRelation(handler.id).index) return IsDeferred(*index);
  const Trigger* trigger = FindTrigger(catalog, handler).trigger;
  return trigger != nullptr && IsDeferred(*trigger);
}

Status DeferredChecks::CheckCanAddPartition(const Catalog& catalog, ObjectId table_id) const {
  const Table* table = catalog.FindTable(table_id);
  if (table == nullptr) return {};
  bool has_named_mode = false;
  const auto test_constraint = [&](ObjectId id, bool is_initially_deferred) {
    has_named_mode |= IsDeferred(id, is_initially_deferred) !=
                      modes_.are_all_deferred.value_or(is_initially_deferred);
  };
  for (const Index& index : table->indexes)
    test_constraint(index.constraint_id, index.is_initially_deferred);
  for (const Trigger& trigger : table->triggers)
    test_constraint(trigger.constraint_id, trigger.is_initially_deferred);
  for (const auto& [id, is_deferred] : modes_.is_deferred_by_id) {
    const auto [child_table, key] = catalog.FindForeignKey(id);
    if (key != nullptr && (child_table == table || key->parent_table_id == table_id))
      test_constraint(id, key->is_initially_deferred);
  }
  if (!has_named_mode) return {};
  return MakeUnsupportedError(fmt::format("adding a partition to \"{}\" after SET CONSTRAINTS with "
                                          "the name of one of its constraints",
                                          table->name))
      .WithHint("Add the partition first, or use SET CONSTRAINTS ALL.");
}

Status DeferredChecks::AddForeignKeyEvent(const StatementPlan& plan,
                                          const ReferentialTrigger& trigger, Record event) {
  const Table* table = trigger.IsOnChild() ? trigger.child_table : trigger.parent_table;
  const Handler handler{trigger.foreign_key->id, table->id, trigger.event};
  if (PlannedTrigger& planned = planned_triggers_[handler]; planned.plan == nullptr)
    planned = {plan.weak_from_this().lock(), trigger.index};
  payload_.clear();
  AppendLengthPrefixed(payload_, event.key);
  payload_ += event.payload;
  return events_.AddEvent(handler, payload_);
}

Status DeferredChecks::AddTriggerEvent(const TriggerCall& call) {
  payload_.clear();
  AppendVarint(payload_, static_cast<uint8_t>(call.event));
  AppendRow(payload_, {{call.old_row, call.new_row}});
  Status status = events_.AddEvent({call.trigger->id, call.table->id}, payload_);
  TrimBuffer(payload_);
  return status;
}

Status DeferredChecks::AddKeyEvent(const Relation& index, std::string_view key,
                                   std::string_view entry_version) {
  if (!passed_keys_.empty()) passed_keys_.erase({index.index->id, std::string(key)});
  payload_.clear();
  AppendLengthPrefixed(payload_, key);
  payload_ += entry_version;
  return events_.AddEvent({index.index->id, index.table->id}, payload_);
}

// Each row with a temporary duplicate has an event, and each check scans all their deleted entries.
Status DeferredChecks::RunKeyEvent(const Relation& index, std::string_view payload,
                                   const ExecutionEnvironment& environment) {
  constexpr size_t kMaximumPassedKeySizeBytes = 4 << 20;
  ByteReader reader(payload);
  const std::string_view key = reader.ReadLengthPrefixed();
  std::pair<ObjectId, std::string> index_key(index.index->id, key);
  if (passed_keys_.contains(index_key)) return {};
  // As in PostgreSQL. Each later entry with this key has its own check.
  ASSIGN_OR_RETURN(const bool is_deleted,
                   IsEntryVersionDeleted(reader.GetRemaining(), *environment.statement));
  if (is_deleted) return {};
  RETURN_IF_ERROR(CheckDeferrableKey(*index.table, *index.index, key, environment));
  if (passed_key_size_bytes_ > kMaximumPassedKeySizeBytes) passed_keys_.clear();
  if (passed_keys_.empty()) passed_key_size_bytes_ = 0;
  passed_key_size_bytes_ += sizeof(index_key) + key.size();
  passed_keys_.insert(std::move(index_key));
  return {};
}

Status DeferredChecks::RunEvents(const ExecutionEnvironment& environment, bool is_commit,
                                 const Status& row_lock_status) {
  // A trigger can call this function inside a statement, or in a subtransaction that rolls back.
  passed_keys_.clear();
  const absl::Cleanup clear_passed_keys = [&] { passed_keys_.clear(); };
  std::map<Handler, ForeignKeyExecution> executions;
  const auto is_selected = [&](const Handler& handler) {
    return is_commit || !IsDeferred(*environment.catalog->Get(), handler);
  };
  const auto run_event = [&](const Handler& handler, std::string_view payload) -> Status {
    if (!handler.IsForeignKey()) {
      const Relation relation = environment.catalog->Get()->FindRelation(handler.id);
      return relation.index != nullptr
                 ? RunKeyEvent(relation, payload, environment)
                 : FireDeferredTrigger(*environment.evaluation->session, handler, payload);
    }
    const PlannedTrigger& planned = planned_triggers_[handler];
    ForeignKeyExecution& execution =
        executions
            .try_emplace(handler, environment, handler.id, handler.foreign_key_event, planned.plan,
                         planned.trigger_index)
            .first->second;
    ByteReader reader(payload);
    const std::string_view row_key = reader.ReadLengthPrefixed();
    const Table* table =
        row_lock_status.IsOk() ? nullptr : environment.catalog->Get()->FindTable(handler.table_id);
    return execution.RunDeferredCheck(
        {row_key, reader.GetRemaining()},
        table != nullptr && !table->IsTemporary() ? row_lock_status : MakeOkStatus());
  };
  return events_.RunEvents(*environment.statement, is_selected, run_event);
}

void DeferredChecks::RollbackToSavepoint(const Savepoint& savepoint) {
  RestoreModes(savepoint);
  events_.RollbackToSavepoint(savepoint.events);
}

void DeferredChecks::Clear() {
  if (modes_.are_all_deferred || !modes_.is_deferred_by_id.empty()) modes_ = {};
  if (!planned_triggers_.empty()) planned_triggers_.clear();
  events_.Clear();
}

}  // namespace tallydb::sql
