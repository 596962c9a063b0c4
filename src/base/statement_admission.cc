#include "base/statement_admission.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <functional>
#include <list>
#include <unordered_map>
#include <utility>

#include "base/fiber_memory.h"
#include "base/memory_governor.h"
#include "base/stack_usage.h"

namespace tallydb {

struct StatementClass {
  void SignalFirstWaiter() const {
    if (!queue.empty()) queue.front()->waiter_.Signal();
  }

  size_t id = 0;
  int statement_count = 0;  // Admitted or queued.
  int lock_waiter_count = 0;
  int suspended_count = 0;
  int64_t suspended_size_bytes = 0;
  std::list<StatementAdmission*> queue;
  // A token lets one statement pass the queue, and returns when that statement ends. So the tokens
  // stay with the statements that do not wait for the same lock as the others.
  int probe_token_count = 0;
  MonotonicTime next_probe_time;
};

namespace {

// Beyond this count, further texts share one class for superusers and one for other roles.
constexpr size_t kMaximumClassCount = 32;
constexpr int kMinimumSuspendedCount = 8;
// MemoryAccount admits the rest of a larger statement.
constexpr int64_t kMaximumStatementSizeBytes = 1 << 20;
// Deeper calls have made more of the stack resident than a suspended statement uses.
constexpr int64_t kUnusedStackSizeBytes = 8 << 10;
constexpr Duration kProbeInterval = std::chrono::milliseconds(100);

constinit thread_local int64_t loop_suspended_size_bytes = 0;
thread_local std::unordered_map<size_t, StatementClass> loop_classes_by_id;

StatementClass& FindOrAddClass(const StatementAdmission::Request& request) {
  const size_t role_bit = request.is_superuser ? 1 : 0;
  size_t id = std::hash<std::string_view>()(request.text) << 1 | role_bit;
  if (loop_classes_by_id.size() >= kMaximumClassCount && !loop_classes_by_id.contains(id))
    id = role_bit;
  StatementClass& statement_class = loop_classes_by_id[id];
  statement_class.id = id;
  return statement_class;
}

}  // namespace

bool StatementAdmission::TryAdmitUnclassified() {
  EndStatement();
  if (governor_ == nullptr || !IsInFiber()) return true;
  if (loop_suspended_size_bytes > governor_->GetLoopStatementShareBytes() / 2) return false;
  BeginStatement();
  return true;
}

Status StatementAdmission::Admit(const Request& request, WaitFunction wait) {
  class_ = &FindOrAddClass(request);
  ++class_->statement_count;
  BeginStatement();
  if (!request.holds_locks && (!class_->queue.empty() || MustWait())) {
    has_probe_token_ = class_->probe_token_count > 0;
    if (has_probe_token_) {
      --class_->probe_token_count;
    } else {
      RETURN_IF_ERROR(WaitInQueue(wait));
    }
  }
  // A pile-up can grow faster than the governor's timer measures it.
  if (IsClassAboveShare())
    governor_->RecordGrowth(class_->suspended_size_bytes / class_->suspended_count);
  if (!IsClassAboveShare() || !governor_->IsAboveLimit(governor_->guaranteed_bytes_ / 4)) return {};
  has_probe_token_ = false;
  return governor_->RecordRefusal();
}

Status StatementAdmission::AdmitLockWait() {
  if (class_ == nullptr) return {};
  if (!std::exchange(has_lock_wait_, true)) ++class_->lock_waiter_count;
  if (!IsClassAboveShare() || !governor_->IsExhausted()) return {};
  has_probe_token_ = false;
  return governor_->RecordRefusal();
}

bool StatementAdmission::HasLockWaiterInClass() const {
  return class_ != nullptr && class_->lock_waiter_count > 0;
}

bool StatementAdmission::IsBesidePileup() const {
  return class_ != nullptr && class_->suspended_count < kMinimumSuspendedCount &&
         loop_suspended_size_bytes > governor_->GetLoopStatementShareBytes();
}

void StatementAdmission::BeginStatement() {
  is_admitted_ = true;
  initial_heap_bytes_ = GetFiberHeapBytes();
}

void StatementAdmission::ReleaseStatement() {
  is_admitted_ = false;
  if (class_ == nullptr) return;
  StatementClass& statement_class = *std::exchange(class_, nullptr);
  if (std::exchange(has_probe_token_, false) && !statement_class.queue.empty())
    ++statement_class.probe_token_count;
  if (std::exchange(has_lock_wait_, false)) --statement_class.lock_waiter_count;
  if (std::exchange(has_queued_, false)) ReleaseStackIfNeeded();
  statement_class.SignalFirstWaiter();
  if (--statement_class.statement_count == 0) loop_classes_by_id.erase(size_t{statement_class.id});
}

bool StatementAdmission::IsClassAboveShare() const {
  const int64_t share_bytes = governor_->GetLoopStatementShareBytes();
  return loop_suspended_size_bytes > share_bytes &&
         class_->suspended_count >= kMinimumSuspendedCount &&
         class_->suspended_size_bytes > share_bytes / static_cast<int64_t>(kMaximumClassCount);
}

bool StatementAdmission::MustWait() const {
  return IsClassAboveShare() && governor_->IsMemoryScarce();
}

// Only the first waiter polls. Whenever the queue has not advanced for kProbeInterval, it passes a
// new token to the last one, which is the least likely to belong to the pile-up.
Status StatementAdmission::WaitInQueue(WaitFunction wait) {
  StatementClass& statement_class = *class_;
  auto& queue = statement_class.queue;
  if (queue.empty()) statement_class.next_probe_time = GetSystemMonotonicTime() + kProbeInterval;
  const auto position = queue.insert(queue.end(), this);
  StatementAdmission* const charged_admission = std::exchange(current_statement_admission, nullptr);
  const absl::Cleanup leave_queue = [&] {
    current_statement_admission = charged_admission;
    const bool was_first = position == queue.begin();
    queue.erase(position);
    // The next waiter runs only after this statement has ended or has been charged.
    if (was_first) statement_class.SignalFirstWaiter();
    if (queue.empty()) statement_class.probe_token_count = 0;
  };
  has_queued_ = true;
  ReleaseStackIfNeeded();
  const auto is_first = [&] { return position == queue.begin(); };
  RETURN_IF_ERROR(wait([&] { return has_probe_token_ || is_first(); }, kNoDeadline));
  while (!has_probe_token_) {
    RETURN_IF_ERROR(wait([&] { return !MustWait(); }, statement_class.next_probe_time));
    statement_class.next_probe_time = GetSystemMonotonicTime() + kProbeInterval;
    if (!MustWait()) break;
    queue.back()->has_probe_token_ = true;
    queue.back()->waiter_.Signal();
  }
  return {};
}

// Each queued statement has a stack of its own, so these must not all keep their deepest extent.
void StatementAdmission::ReleaseStackIfNeeded() const {
  if (governor_->IsAboveTarget()) ReleaseUnusedStackPages();
}

void StatementAdmission::RecordSuspension(int64_t stack_size_bytes) {
  if (!is_admitted_) return;
  const int64_t heap_bytes = std::max<int64_t>(GetFiberHeapBytes() - initial_heap_bytes_, 0);
  suspended_size_bytes_ =
      std::min(heap_bytes + stack_size_bytes + kUnusedStackSizeBytes, kMaximumStatementSizeBytes);
  loop_suspended_size_bytes += suspended_size_bytes_;
  if (class_ == nullptr) return;
  ++class_->suspended_count;
  class_->suspended_size_bytes += suspended_size_bytes_;
}

void StatementAdmission::RecordResumption() {
  if (!is_admitted_) return;
  loop_suspended_size_bytes -= suspended_size_bytes_;
  if (class_ == nullptr) return;
  --class_->suspended_count;
  class_->suspended_size_bytes -= suspended_size_bytes_;
}

}  // namespace tallydb
