#include "sql/session/portal.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumPortalCount = 10'000;
// The savepoint number of a holdable portal whose transaction has committed.
constexpr uint64_t kHeldSavepointNumber = 0;

}  // namespace

void EndStatement(StatementScope& statement, const CompiledStatement& plan) {
  if (plan.command == CommandKind::kSelect || plan.command == CommandKind::kExplain)
    return statement.End();
  statement.EndSuccessfulWrite();
}

void Portal::Close() {
  state = State::kClosed;
  execution.reset();
  queue.reset();
  arena.Reset();
}

Result<std::shared_ptr<Portal>> PortalTable::Open(std::string_view name) {
  std::shared_ptr<Portal> portal;
  if (name.empty()) {
    portal = unnamed_portal_;
    ClosePortal(*portal);
  } else if (named_portals_.size() == kMaximumPortalCount) {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "a session can have at most {} open cursors", kMaximumPortalCount);
  } else {
    portal = std::make_shared<Portal>();
    if (!named_portals_.emplace(name, portal).second) {
      return MakeError(StatusCode::kDuplicateCursor, "cursor \"{}\" already exists", name);
    }
  }
  portal->state = Portal::State::kReady;
  portal->savepoint_number = context_.GetBlock().GetSavepointNumber();
  portal->parameters.clear();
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
  if (name.empty()) return ClosePortal(*unnamed_portal_);
  const auto entry = named_portals_.extract(std::string(name));
  if (!entry.empty()) ClosePortal(*entry.mapped());
}

void PortalTable::StartExecution(Portal& portal) {
  CHECK(running_portal_ == nullptr, "another portal has a running execution");
  portal.execution.emplace(*portal.plan, context_.GetEnvironment(), portal.parameters);
  running_portal_ = &portal;
}

Result<bool> PortalTable::FetchRow(Portal& portal, std::span<const Value>& row) {
  if (portal.execution) {
    ASSIGN_OR_RETURN(const bool has_row, portal.execution->FetchRow());
    if (has_row) {
      row = portal.execution->GetRow();
    } else {
      portal.written_row_count = portal.execution->GetRowCount();
      StopExecution();
    }
    return has_row;
  }
  if (!portal.queue) return false;
  ASSIGN_OR_RETURN(const bool has_row, portal.queue->Pop());
  row = portal.queue->GetRow();
  return has_row;
}

Status PortalTable::QueueRowsOfRunningPortal() {
  Portal& portal = *running_portal_;
  context_.GetStatement().SetOptions(context_.MakeStatementOptions());
  auto queue = std::make_unique<RowQueue>(context_.GetEnvironment().spill_directory);
  for (std::span<const Value> row;;) {
    ASSIGN_OR_RETURN(const bool has_row, FetchRow(portal, row));
    if (!has_row) break;
    RETURN_IF_ERROR(queue->Push(row));
  }
  portal.queue = std::move(queue);
  return MakeOkStatus();
}

void PortalTable::StopExecution() {
  Portal& portal = *std::exchange(running_portal_, nullptr);
  portal.execution.reset();
  EndStatement(context_.GetStatement(), *portal.plan);
}

void PortalTable::ClosePortal(Portal& portal) {
  if (&portal == running_portal_) StopExecution();
  portal.Close();
}

void PortalTable::CloseIf(const Portal* current_portal,
                          absl::FunctionRef<bool(const Portal&)> should_close) {
  const auto close_portal = [&](Portal& portal) {
    if (&portal == current_portal || !should_close(portal)) return false;
    ClosePortal(portal);
    return true;
  };
  if (unnamed_portal_->state != Portal::State::kClosed) close_portal(*unnamed_portal_);
  if (named_portals_.empty()) return;
  absl::erase_if(named_portals_, [&](const auto& entry) { return close_portal(*entry.second); });
}

Status PortalTable::CloseBeforeCommit(const Portal* current_portal) {
  if (running_portal_ != nullptr && running_portal_->is_holdable) {
    RETURN_IF_ERROR(QueueRemainingRows());
  }
  CloseIf(current_portal, [](const Portal& portal) { return !portal.is_holdable; });
  for (const auto& [name, portal] : named_portals_) portal->savepoint_number = kHeldSavepointNumber;
  return MakeOkStatus();
}

void PortalTable::CloseBeforeRollback(const Portal* current_portal) {
  CloseAfterSavepoint(kHeldSavepointNumber, current_portal);
}

void PortalTable::CloseAfterSavepoint(uint64_t savepoint_number, const Portal* current_portal) {
  CloseRunningPortal();
  CloseIf(current_portal,
          [&](const Portal& portal) { return portal.savepoint_number > savepoint_number; });
}

void PortalTable::CloseRunningPortal() {
  if (const Portal* running_portal = running_portal_) {
    CloseIf(nullptr, [&](const Portal& portal) { return &portal == running_portal; });
  }
}

void PortalTable::CloseAll(const Portal* current_portal) {
  CloseIf(current_portal, [](const Portal&) { return true; });
}

}  // namespace tallydb::sql
