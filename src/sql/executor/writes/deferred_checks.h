#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <optional>

#include "sql/catalog/catalog.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/executor/writes/deferred_events.h"

namespace tallydb::sql {

struct StatementPlan;

// The foreign key checks and constraint triggers of a transaction that wait for its commit or for
// SET CONSTRAINTS. Until then they neither read nor lock anything.
class DeferredChecks {
 public:
  // The effect of SET CONSTRAINTS.
  struct Modes {
    std::optional<bool> are_all_deferred;
    std::map<ObjectId, bool> is_deferred_by_id;
  };
  struct Savepoint {
    std::optional<Modes> modes;  // The caller sets it if a rollback must restore the modes.
    DeferredEvents::Savepoint events;
  };

  // `environment` must outlive the object.
  explicit DeferredChecks(const ExecutionEnvironment& environment) : events_(environment) {}

  Modes& GetModes() { return modes_; }
  bool IsDeferred(const ForeignKey& key) const {
    return key.is_deferrable && IsDeferred(key.id, key.is_initially_deferred);
  }
  bool IsDeferred(const Index& index) const {
    return IsDeferred(index.constraint_id, index.is_initially_deferred);
  }
  bool IsDeferred(const Trigger& trigger) const {
    return trigger.is_deferrable &&
           IsDeferred(trigger.constraint_id, trigger.is_initially_deferred);
  }
  // In PostgreSQL, the mode of a named constraint omits later partitions. Fails with 0A000 if such
  // a mode has an effect on the partitioned table `table_id`, which can be kNoObjectId.
  Status CheckCanAddPartition(const Catalog& catalog, ObjectId table_id) const;
  const DeferredEvents& GetEvents() const { return events_; }

  // `trigger` belongs to `plan`. `event` has the key of the written row and the encoded key values.
  Status AddForeignKeyEvent(const StatementPlan& plan, const ReferentialTrigger& trigger,
                            Record event);
  Status AddTriggerEvent(const TriggerCall& call);
  // `entry_version` is a result of EncodeEntryVersion.
  Status AddKeyEvent(const Relation& index, std::string_view key, std::string_view entry_version);
  // Runs the events that are no longer deferred or, if `is_commit`, all. Unless `row_lock_status`
  // is OK, it is the error of a foreign key check on a table that is not temporary.
  Status RunEvents(const ExecutionEnvironment& environment, bool is_commit,
                   const Status& row_lock_status);

  Savepoint CreateSavepoint() { return {std::nullopt, events_.CreateSavepoint()}; }
  void RestoreModes(const Savepoint& savepoint) {
    if (savepoint.modes) modes_ = *savepoint.modes;
  }
  // Discards later events. Checks that have run since are pending again, as their locks are gone.
  void RollbackToSavepoint(const Savepoint& savepoint);
  void Clear();

 private:
  using Handler = DeferredEvents::Handler;

  bool IsDeferred(ObjectId constraint_id, bool is_initially_deferred) const;
  // False for a handler that DDL has dropped.
  bool IsDeferred(const Catalog& catalog, const Handler& handler) const;
  Status RunKeyEvent(const Relation& index, std::string_view payload,
                     const ExecutionEnvironment& environment);

  Modes modes_;
  DeferredEvents events_;
  // For a foreign key, the trigger of its first event, which saves a compilation.
  struct PlannedTrigger {
    std::shared_ptr<const StatementPlan> plan;  // Null if the plan has no shared owner.
    int trigger_index = 0;
  };
  std::map<Handler, PlannedTrigger> planned_triggers_;
  // Index ids and keys that have passed in the running RunEvents, and have no newer event.
  absl::flat_hash_set<std::pair<ObjectId, std::string>> passed_keys_;
  size_t passed_key_size_bytes_ = 0;
  std::string payload_;
};

}  // namespace tallydb::sql
