#include "sql/session/portal.h"

#include <algorithm>

#include "base/fiber.h"
#include "sql/analyzer/user_type_coercion.h"
#include "sql/routines/value_converter.h"
#include "sql/types/type_versions.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumPortalCount = 10'000;
constexpr uint64_t kQueuedRowsPerYield = 64;
constexpr StatusCode kInvalidCursorState{PackSqlState("24000")};
// The savepoint number of a holdable portal whose transaction has committed.
constexpr uint64_t kHeldSavepointNumber = 0;

}  // namespace

bool IsResumable(const CompiledStatement& plan) {
  return plan.command == CommandKind::kSelect &&
         (plan.write_command_name.empty() || plan.write_command_name.starts_with("SELECT FOR"));
}

Status Portal::Run(absl::FunctionRef<Status()> step) {
  if (state == State::kFailed || is_running) {
    if (!is_from_simple_query) RETURN_IF_ERROR(context_.GetBlock().CheckNotFailed());
    return MakeError(StatusCode::kObjectNotInPrerequisiteState, "portal cannot be run: it {}",
                     is_running ? "is already running" : "has failed");
  }
  is_running = true;
  Status status = step();
  is_running = false;
  if (!status.IsOk()) Stop(State::kFailed);
  return status;
}

void Portal::Stop(State new_state) {
  state = new_state;
  query.End();
  queue.reset();
  plan.reset();
  parameters.clear();
  bound_types.clear();
  bound_catalog_.reset();
  arena.Reset();
  if (new_state != State::kClosed) return;
  statement.reset();
  is_orphaned = is_cursor = false;
}

void Portal::RecordBoundTypes(const std::vector<Type>& types) {
  bound_types.clear();
  bound_catalog_.reset();
  if (std::ranges::none_of(types, IsUserDefinedType)) return;
  bound_types = types;
  bound_catalog_ = context_.GetTransactionCatalog().Get();
}

Status Portal::CheckChangedDomains() {
  if (!bound_catalog_ || bound_catalog_ == plan->catalog) return MakeOkStatus();
  ValueConverter converter(arena);
  const size_t count = std::min(bound_types.size(), plan->parameter_types.size());
  for (size_t index = 0; index < count; ++index) {
    const Type& type = plan->parameter_types[index];
    if (type == bound_types[index] &&
        HaveSameDomainConstraints(*bound_catalog_, *plan->catalog, type))
      continue;
    RoutineHost& host = context_.GetRoutineHost();
    if (!parameters[index].IsNull())
      RETURN_IF_ERROR(converter.CheckNestedDomains(host, parameters[index], GetBaseType(type)));
    RETURN_IF_ERROR(converter.CheckDomain(host, parameters[index], type));
  }
  return MakeOkStatus();
}

Status Portal::StartQuery(absl::FunctionRef<Status()> bind) {
  const ActiveStatement::Activation activation(query);
  RETURN_IF_ERROR(is_cursor ? query.BeginDetached() : query.Begin());
  RETURN_IF_ERROR(bind());
  plan = statement->GetPlan();
  RETURN_IF_ERROR(ConvertToVersions(parameters, bound_types, plan->parameter_types, arena));
  RETURN_IF_ERROR(CheckChangedDomains());
  state = State::kStarted;
  if (plan->command == CommandKind::kCall)
    return MakeOkStatus();  // StatementRunner::Start runs it.
  query.StartExecution(*plan, parameters, /*is_read_to_end=*/!is_cursor);
  return is_cursor ? query.LockPartitionsAndTakeSnapshot() : MakeOkStatus();
}

Status Portal::StartCursor(absl::FunctionRef<Status()> bind) {
  is_cursor = true;
  return StartQuery(bind);
}

Result<uint64_t> Portal::VisitRows(uint64_t maximum_row_count, RowVisitor visit) {
  if (plan && !plan->lower_bound_status.IsOk() && context_.GetRoutineHost().IsInRoutine())
    return plan->lower_bound_status;
  uint64_t row_count = 0;
  if (query.IsExecuting()) {
    const ActiveStatement::Activation activation(query);
    if (is_cursor) RETURN_IF_ERROR(query.Resume());
    if (is_cursor && maximum_row_count == UINT64_MAX) query.SetReadToEnd();
    for (; row_count < maximum_row_count; ++row_count) {
      ASSIGN_OR_RETURN(const bool has_row, query.FetchRow());
      if (!has_row) break;
      RETURN_IF_ERROR(visit(query.GetRow()));
    }
  }
  for (; queue && row_count < maximum_row_count; ++row_count) {
    ASSIGN_OR_RETURN(const bool has_row, queue->Pop());
    if (!has_row) break;
    context_.GetTransactionConnection().GetMemoryAccount().RecordRowSize(queue->GetRowSizeBytes());
    RETURN_IF_ERROR(visit(queue->GetRow()));
    if (row_count % kQueuedRowsPerYield == kQueuedRowsPerYield - 1) YieldIfTimeSliceExpired();
  }
  if (row_count < maximum_row_count) {
    state = State::kFinished;
  } else if (!is_cursor) {
    RETURN_IF_ERROR(QueueRemainingRows());
  }
  return row_count;
}

Status Portal::QueueRemainingRows() {
  if (!query.IsExecuting()) return MakeOkStatus();
  auto rows = std::make_unique<RowQueue>(query.GetEnvironment().spill_directory);
  RETURN_IF_ERROR(VisitRows(UINT64_MAX, [&](std::span<const Value> row) {
                    return rows->Push(row);
                  }).GetStatus());
  queue = std::move(rows);
  state = State::kStarted;
  return MakeOkStatus();
}

Status Portal::Hold() {
  RETURN_IF_ERROR(Run([&] { return QueueRemainingRows(); }));
  is_holdable = true;
  savepoint_number = kHeldSavepointNumber;
  return MakeOkStatus();
}

Result<std::shared_ptr<Portal>> PortalTable::Open(std::string_view name,
                                                  std::shared_ptr<PreparedStatement> statement) {
  std::shared_ptr<Portal> portal;
  if (name.empty()) {
    portal = unnamed_portal_;
    if (portal->is_running)
      return Status(StatusCode::kInvalidCursorName, "a cursor name must not be empty");
    Close(name);
    portal->is_from_simple_query = false;
  } else if (named_portals_.size() == kMaximumPortalCount) {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "a session can have at most {} open cursors", kMaximumPortalCount);
  } else {
    // A portal that never begins a statement would pass no other check.
    if (!named_portals_.empty())
      RETURN_IF_ERROR(context_.GetStatement().GetWaiter().AdmitMemoryGrowth());
    portal = std::make_shared<Portal>(context_);
    if (!named_portals_.emplace(name, portal).second) {
      return MakeError(StatusCode::kDuplicateCursor, "cursor \"{}\" already exists", name);
    }
  }
  if (named_portals_.size() == (name.empty() ? 0 : 1) &&
      unnamed_portal_->state == Portal::State::kClosed)
    has_used_composite_type_ = false;
  portal->state = Portal::State::kReady;
  portal->statement = std::move(statement);
  portal->savepoint_number = context_.GetBlock().GetSavepointNumber();
  portal->creation_timestamp = context_.GetEvaluationContext().statement_timestamp;
  portal->result_formats.clear();
  return portal;
}

Result<std::shared_ptr<Portal>> PortalTable::Find(std::string_view name) const {
  if (name.empty() && unnamed_portal_->state != Portal::State::kClosed) return unnamed_portal_;
  const auto entry = named_portals_.find(std::string(name));
  if (entry != named_portals_.end()) return entry->second;
  return MakeError(StatusCode::kInvalidCursorName, "portal \"{}\" does not exist", name);
}

void PortalTable::Close(std::string_view name) {
  if (name.empty()) {
    if (unnamed_portal_->state == Portal::State::kClosed || unnamed_portal_->is_running) return;
    return unnamed_portal_->Stop(Portal::State::kClosed);
  }
  const auto entry = named_portals_.find(std::string(name));
  if (entry == named_portals_.end() || entry->second->is_running) return;
  entry->second->Stop(Portal::State::kClosed);
  named_portals_.erase(entry);
}

Status PortalTable::CloseCursor(std::string_view name) {
  ASSIGN_OR_RETURN(const auto cursor, Find(name));
  if (cursor->is_running) {
    return MakeError(kInvalidCursorState, "cannot close the running portal \"{}\"", name);
  }
  Close(name);
  return MakeOkStatus();
}

void PortalTable::CloseIf(absl::FunctionRef<bool(const Portal&)> should_close) {
  const auto close_portal = [&](Portal& portal) {
    if (!should_close(portal)) return false;
    portal.is_orphaned = portal.is_running;
    if (!portal.is_running) portal.Stop(Portal::State::kClosed);
    return !portal.is_running;
  };
  if (unnamed_portal_->state != Portal::State::kClosed) close_portal(*unnamed_portal_);
  if (named_portals_.empty()) return;
  absl::erase_if(named_portals_, [&](const auto& entry) { return close_portal(*entry.second); });
}

void PortalTable::CloseAll() {
  CloseIf([](const Portal& portal) { return !portal.is_running; });
}

bool PortalTable::UsesStatement(const PreparedStatement& statement) const {
  return unnamed_portal_->statement.get() == &statement ||
         std::ranges::any_of(named_portals_, [&](const auto& entry) {
           return entry.second->statement.get() == &statement;
         });
}

std::vector<const CompiledStatement*> PortalTable::ListUncommittedCursorPlans() const {
  std::vector<const CompiledStatement*> plans;
  for (const auto& [name, portal] : named_portals_) {
    if (portal->plan && IsResumable(*portal->plan) &&
        portal->savepoint_number != kHeldSavepointNumber)
      plans.push_back(portal->plan.get());
  }
  return plans;
}

bool PortalTable::HasUncommittedHoldablePortal() const {
  return std::ranges::any_of(named_portals_, [](const auto& entry) {
    return entry.second->is_holdable && entry.second->savepoint_number != kHeldSavepointNumber;
  });
}

Status PortalTable::CloseBeforeCommit() {
  follows_maintenance_command_ = false;
  // The query of one cursor can open and close others.
  for (bool has_queued_rows = !named_portals_.empty(); has_queued_rows;) {
    std::vector<std::shared_ptr<Portal>> cursors;
    for (const auto& [name, portal] : named_portals_) {
      if (portal->is_holdable && portal->query.IsExecuting()) cursors.push_back(portal);
    }
    for (const std::shared_ptr<Portal>& cursor : cursors) {
      RETURN_IF_ERROR(cursor->Run([&] { return cursor->QueueRemainingRows(); }));
    }
    has_queued_rows = !cursors.empty();
  }
  CloseIf([](const Portal& portal) {
    return portal.savepoint_number != kHeldSavepointNumber &&
           (!portal.is_holdable || portal.state == Portal::State::kFailed);
  });
  return MakeOkStatus();
}

void PortalTable::HoldRemainingPortals() {
  for (const auto& [name, portal] : named_portals_) {
    if (portal->is_holdable) portal->savepoint_number = kHeldSavepointNumber;
  }
}

void PortalTable::CloseBeforeRollback() {
  follows_maintenance_command_ = false;
  CloseAfterSavepoint(kHeldSavepointNumber);
}

void PortalTable::CloseAfterSavepoint(uint64_t savepoint_number) {
  CloseIf([&](const Portal& portal) { return portal.savepoint_number > savepoint_number; });
}

void PortalTable::StopAfterError() {
  const TransactionBlock& block = context_.GetBlock();
  if (!block.IsInBlock()) return CloseBeforeRollback();
  // Their names stay in use until ROLLBACK or ROLLBACK TO SAVEPOINT.
  const auto stop_portal = [&](Portal& portal) {
    if (portal.state != Portal::State::kClosed &&
        portal.savepoint_number > block.GetLastSavepointNumber()) {
      portal.Stop(Portal::State::kFailed);
    }
  };
  stop_portal(*unnamed_portal_);
  for (const auto& [name, portal] : named_portals_) stop_portal(*portal);
}

void PortalTable::ListHotMemory(PrefetchList& list) const {
  list.AddObject(unnamed_portal_.get());
  list.AddBuffer(unnamed_portal_->parameters);
}

}  // namespace tallydb::sql
