#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/executor/deferred_triggers.h"
#include "sql/executor/execution_environment.h"
#include "sql/executor/record_store.h"

namespace tallydb::sql {

struct ReferentialTrigger;
struct StatementPlan;

// The foreign key checks of a transaction that wait for its commit or for SET CONSTRAINTS. Until
// then they neither read nor lock a row.
class DeferredChecks {
 public:
  // The effect of SET CONSTRAINTS.
  struct Modes {
    std::optional<bool> are_all_deferred;
    std::map<ObjectId, bool> is_deferred_by_id;
  };
  // The event numbers [begin, end) of one queue.
  struct EventRange {
    uint64_t begin = 0;
    uint64_t end = 0;
  };
  struct Savepoint {
    Modes modes;
    std::vector<EventRange> pending_events;  // By queue.
    DeferredTriggers::Savepoint triggers;
  };

  // `environment` must outlive the object.
  explicit DeferredChecks(const ExecutionEnvironment& environment);
  ~DeferredChecks();

  Modes& GetModes() { return modes_; }
  bool IsDeferred(const ForeignKey& key) const {
    return key.is_deferrable && IsDeferred(key.id, key.is_initially_deferred);
  }
  bool IsDeferred(const Trigger& trigger) const {
    return trigger.is_deferrable &&
           IsDeferred(trigger.constraint_id, trigger.is_initially_deferred);
  }
  DeferredTriggers& GetTriggers() { return triggers_; }

  // `trigger` belongs to `plan`. `event` has the key of the written row and the encoded key values.
  Status AddEvent(const StatementPlan& plan, const ReferentialTrigger& trigger, Record event);
  // Can list a constraint twice, and one that has been dropped.
  std::vector<ObjectId> ListPendingConstraints() const;
  // Runs the pending checks of `key`, a foreign key of `catalog`. Fails with 23503.
  Status RunChecks(const Catalog& catalog, const ReferencingKey& key,
                   const ExecutionEnvironment& environment);

  Savepoint CreateSavepoint();
  // Discards later events. Checks that have run since are pending again, as their locks are gone.
  void RollbackToSavepoint(const Savepoint& savepoint);
  void Clear();

 private:
  struct Queue;

  bool IsDeferred(ObjectId constraint_id, bool is_initially_deferred) const;

  const ExecutionEnvironment& environment_;
  Modes modes_;
  DeferredTriggers triggers_{environment_};
  bool has_savepoint_ = false;  // If so, the indexes of queues_ must not change.
  std::vector<std::unique_ptr<Queue>> queues_;
};

}  // namespace tallydb::sql
