#include "sql/executor/deferred_checks.h"

#include <algorithm>

#include "sql/analyzer/write_rules.h"
#include "sql/executor/execution.h"
#include "sql/planner/planner.h"

namespace tallydb::sql {

// The events of one kind for one foreign key.
struct DeferredChecks::Queue {
  // Replaces `plan` unless it belongs to `catalog`.
  Status RefreshPlan(const Catalog& catalog, const ReferencingKey& key) {
    if (plan != nullptr && plan->catalog.get() == &catalog) return {};
    const auto new_plan = std::make_shared<StatementPlan>();
    StatementBuilder builder(new_plan->statement, &catalog, {});
    ASSIGN_OR_RETURN(const ReferentialTrigger* trigger,
                     GetReferentialTrigger(builder, *key.child_table, *key.foreign_key, kind));
    RETURN_IF_ERROR(PlanStatement(builder, *new_plan));
    plan = new_plan;
    trigger_index = trigger->index;
    return {};
  }

  Status RunChecks(const ExecutionEnvironment& environment) {
    Execution execution(*plan);
    execution.Begin(environment, {});
    RecordStore::Reader reader(events);
    auto discarded = discarded_events.begin();
    for (uint64_t number = 0; number < pending_events.end; ++number) {
      RETURN_IF_ERROR(execution.GetStatement().CheckInterrupts());
      Record event;
      RETURN_IF_ERROR(reader.ReadNext(event).GetStatus());
      if (discarded != discarded_events.end() && number >= discarded->end) ++discarded;
      if (number < pending_events.begin ||
          (discarded != discarded_events.end() && number >= discarded->begin)) {
        continue;
      }
      RETURN_IF_ERROR(execution.GetTriggerQueue().RunDeferredCheck(
          plan->statement.triggers[trigger_index], event));
    }
    pending_events.begin = pending_events.end;
    return {};
  }

  void RestorePendingEvents(EventRange range) {
    pending_events.begin = range.begin;
    if (range.end == pending_events.end) return;
    while (!discarded_events.empty() && discarded_events.back().begin >= range.end) {
      discarded_events.pop_back();
    }
    discarded_events.push_back({range.end, pending_events.end});
  }

  bool HasPendingEvents() const { return pending_events.begin < pending_events.end; }

  ObjectId constraint_id;
  CommandKind kind;
  RecordStore events;
  std::shared_ptr<const StatementPlan> plan;  // Of the first event; saves a compilation.
  int trigger_index;
  EventRange pending_events;                 // Ends with the last event.
  std::vector<EventRange> discarded_events;  // Ascending and disjoint.
};

DeferredChecks::DeferredChecks(const ExecutionEnvironment& environment)
    : environment_(environment) {}

DeferredChecks::~DeferredChecks() = default;

bool DeferredChecks::IsDeferred(ObjectId constraint_id, bool is_initially_deferred) const {
  const auto mode = modes_.is_deferred_by_id.find(constraint_id);
  return mode != modes_.is_deferred_by_id.end()
             ? mode->second
             : modes_.are_all_deferred.value_or(is_initially_deferred);
}

Status DeferredChecks::AddEvent(const StatementPlan& plan, const ReferentialTrigger& trigger,
                                Record event) {
  const ObjectId constraint_id = trigger.foreign_key->id;
  auto queue = std::ranges::find_if(queues_, [&](const std::unique_ptr<Queue>& other) {
    return other->constraint_id == constraint_id && other->kind == trigger.event;
  });
  if (queue == queues_.end()) {
    queue =
        queues_.emplace(queue, new Queue{constraint_id, trigger.event, RecordStore(environment_),
                                         plan.weak_from_this().lock(), trigger.index});
  }
  ++(*queue)->pending_events.end;
  return (*queue)->events.Append(event);
}

std::vector<ObjectId> DeferredChecks::ListPendingConstraints() const {
  std::vector<ObjectId> constraint_ids;
  for (const std::unique_ptr<Queue>& queue : queues_) {
    if (queue->HasPendingEvents()) constraint_ids.push_back(queue->constraint_id);
  }
  return constraint_ids;
}

Status DeferredChecks::RunChecks(const Catalog& catalog, const ReferencingKey& key,
                                 const ExecutionEnvironment& environment) {
  for (const std::unique_ptr<Queue>& queue : queues_) {
    if (queue->constraint_id != key.foreign_key->id || !queue->HasPendingEvents()) continue;
    RETURN_IF_ERROR(queue->RefreshPlan(catalog, key));
    RETURN_IF_ERROR(queue->RunChecks(environment));
  }
  // A transaction that alternates writes and SET CONSTRAINTS must not read its old events again.
  if (!has_savepoint_) {
    std::erase_if(queues_, [](const auto& queue) { return !queue->HasPendingEvents(); });
  }
  return {};
}

DeferredChecks::Savepoint DeferredChecks::CreateSavepoint() {
  has_savepoint_ = true;
  Savepoint savepoint{.modes = modes_, .triggers = triggers_.CreateSavepoint()};
  for (const std::unique_ptr<Queue>& queue : queues_) {
    savepoint.pending_events.push_back(queue->pending_events);
  }
  return savepoint;
}

void DeferredChecks::RollbackToSavepoint(const Savepoint& savepoint) {
  modes_ = savepoint.modes;
  triggers_.RollbackToSavepoint(savepoint.triggers);
  queues_.resize(savepoint.pending_events.size());
  for (size_t index = 0; index < queues_.size(); ++index) {
    queues_[index]->RestorePendingEvents(savepoint.pending_events[index]);
  }
}

void DeferredChecks::Clear() {
  if (modes_.are_all_deferred || !modes_.is_deferred_by_id.empty()) modes_ = {};
  queues_.clear();
  triggers_.Clear();
  has_savepoint_ = false;
}

}  // namespace tallydb::sql
