#include "base/statement_admission.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <list>
#include <unordered_map>
#include <utility>

#include "base/fiber_memory.h"
#include "base/memory_governor.h"
#include "base/stack_usage.h"

namespace tallydb {

constexpr Duration kProbeInterval = std::chrono::milliseconds(100);

struct StatementClass {
  struct QueueEntry {
    Waiter* waiter;
    bool* has_probe_token;
  };

  void SignalFirstWaiter() const {
    if (!queue.empty()) queue.front().waiter->Signal();
  }
  // The newest statement without a token is the least likely to belong to the pile-up.
  void PassProbeToken() {
    next_probe_time = GetSystemMonotonicTime() + kProbeInterval;
    const auto entry = std::find_if(queue.rbegin(), queue.rend(), [](const QueueEntry& candidate) {
      return !*candidate.has_probe_token;
    });
    if (entry == queue.rend()) return;
    *entry->has_probe_token = true;
    entry->waiter->Signal();
  }

  uint64_t id = 0;
  bool is_text_class = false;
  int statement_count = 0;  // Admitted or queued.
  int lock_waiter_count = 0;
  int suspended_count = 0;
  int64_t suspended_size_bytes = 0;
  std::list<QueueEntry> queue;
  MonotonicTime next_probe_time;
};

namespace {

// Beyond this count, further texts of other roles than administrators share one class.
constexpr size_t kMaximumTextClassCount = 32;
constexpr uint64_t kOverflowClassId = 0;
constexpr int kMinimumSuspendedCount = 8;
// MemoryAccount admits the rest of a larger statement.
constexpr int64_t kMaximumStatementSizeBytes = 1 << 20;
// Deeper calls have made more of the stack resident than a suspended statement uses.
constexpr int64_t kUnusedStackSizeBytes = 8 << 10;

constinit thread_local int64_t loop_suspended_size_bytes = 0;
constinit thread_local int64_t loop_lock_wait_size_bytes = 0;  // A part of the above.
thread_local std::unordered_map<uint64_t, StatementClass> loop_call_classes_by_id;
thread_local std::unordered_map<uint64_t, StatementClass> loop_text_classes_by_id;

auto& GetClassesById(bool is_text_class) {
  return is_text_class ? loop_text_classes_by_id : loop_call_classes_by_id;
}

StatementClass* JoinClass(const StatementAdmission::Request& request, bool is_text_class) {
  auto& classes_by_id = GetClassesById(is_text_class);
  uint64_t id =
      (is_text_class ? request.text_id : request.call_id) << 1 | (request.is_administrator ? 1 : 0);
  if (is_text_class && !request.is_administrator &&
      classes_by_id.size() >= kMaximumTextClassCount && !classes_by_id.contains(id))
    id = kOverflowClassId;
  StatementClass& statement_class = classes_by_id[id];
  statement_class.id = id;
  statement_class.is_text_class = is_text_class;
  ++statement_class.statement_count;
  return &statement_class;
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
  call_.statement_class = JoinClass(request, /*is_text_class=*/false);
  text_.statement_class = JoinClass(request, /*is_text_class=*/true);
  BeginStatement();
  if (request.ends_transaction) return {};
  RETURN_IF_ERROR(AdmitToClass(request, call_, wait));
  return AdmitToClass(request, text_, wait);
}

Status StatementAdmission::AdmitToClass(const Request& request, Membership& membership,
                                        WaitFunction wait) {
  const StatementClass& statement_class = *membership.statement_class;
  if (IsAboveShare(statement_class)) {
    // A pile-up can grow faster than the governor's timer measures it.
    governor_->RecordGrowth(statement_class.suspended_size_bytes / statement_class.suspended_count);
    // Also a queued statement holds memory, such as its parse tree.
    if (IsFarAboveLimit()) return RefuseStatement();
  }
  if (request.holds_locks || (statement_class.queue.empty() && !MustWait(statement_class)))
    return {};
  return WaitInQueue(membership, wait);
}

Status StatementAdmission::BeginLockWait() {
  is_in_lock_wait_ = true;
  if (call_.statement_class == nullptr) return {};
  if (!std::exchange(has_lock_wait_, true)) {
    ++call_.statement_class->lock_waiter_count;
    ++text_.statement_class->lock_waiter_count;
  }
  if (!AreLockWaitsAboveShare()) return {};
  governor_->RecordGrowth(std::max<int64_t>(GetFiberHeapBytes() - initial_heap_bytes_, 0) +
                          kUnusedStackSizeBytes);
  return IsFarAboveLimit() ? RefuseStatement() : Status();
}

Status StatementAdmission::AdmitLongLockWait() {
  if (text_.statement_class == nullptr ||
      text_.statement_class->lock_waiter_count < kMinimumSuspendedCount)
    return {};
  return AreLockWaitsAboveShare() && governor_->IsExhausted() ? RefuseStatement() : Status();
}

bool StatementAdmission::IsQueuedBehindLockWaiter() const {
  return call_.statement_class != nullptr && call_.statement_class->lock_waiter_count > 0;
}

bool StatementAdmission::IsBesidePileup() const {
  return call_.statement_class != nullptr &&
         call_.statement_class->suspended_count < kMinimumSuspendedCount &&
         text_.statement_class->suspended_count < kMinimumSuspendedCount &&
         loop_suspended_size_bytes > governor_->GetLoopStatementShareBytes();
}

void StatementAdmission::BeginStatement() {
  is_admitted_ = true;
  initial_heap_bytes_ = GetFiberHeapBytes();
}

void StatementAdmission::ReleaseStatement() {
  is_admitted_ = false;
  if (call_.statement_class == nullptr) return;
  LeaveClass(call_);
  LeaveClass(text_);
  has_lock_wait_ = false;
  if (std::exchange(has_queued_, false)) ReleaseStackIfNeeded();
}

// A probe token lets one statement pass the queue, and the next if that one ends before another
// token is due. A slower one drops its token, because the tokens would otherwise accumulate.
void StatementAdmission::LeaveClass(Membership& membership) {
  StatementClass& statement_class = *std::exchange(membership.statement_class, nullptr);
  if (std::exchange(membership.has_probe_token, false) &&
      GetSystemMonotonicTime() < membership.start_time + kProbeInterval)
    statement_class.PassProbeToken();
  if (has_lock_wait_) --statement_class.lock_waiter_count;
  statement_class.SignalFirstWaiter();
  if (--statement_class.statement_count == 0)
    GetClassesById(statement_class.is_text_class).erase(uint64_t{statement_class.id});
}

bool StatementAdmission::IsAboveShare(const StatementClass& statement_class) const {
  const int64_t share_bytes = governor_->GetLoopStatementShareBytes();
  const int64_t loop_size_bytes =
      loop_suspended_size_bytes - (statement_class.is_text_class ? loop_lock_wait_size_bytes : 0);
  return loop_size_bytes > share_bytes &&
         statement_class.suspended_count >= kMinimumSuspendedCount &&
         statement_class.suspended_size_bytes > share_bytes / int64_t{kMaximumTextClassCount};
}

bool StatementAdmission::MustWait(const StatementClass& statement_class) const {
  return IsAboveShare(statement_class) && governor_->IsMemoryScarce();
}

bool StatementAdmission::AreLockWaitsAboveShare() const {
  return loop_lock_wait_size_bytes > governor_->GetLoopStatementShareBytes();
}

bool StatementAdmission::IsFarAboveLimit() const {
  return governor_->IsAboveLimit(governor_->guaranteed_bytes_ / 4);
}

// A token that passed on would start and refuse the whole queue.
Status StatementAdmission::RefuseStatement() {
  call_.has_probe_token = text_.has_probe_token = false;
  return governor_->RecordRefusal();
}

// Only the first waiter polls. Whenever the queue has not advanced for kProbeInterval, it creates a
// probe token.
Status StatementAdmission::WaitInQueue(Membership& membership, WaitFunction wait) {
  StatementClass& statement_class = *membership.statement_class;
  auto& queue = statement_class.queue;
  if (queue.empty()) statement_class.next_probe_time = GetSystemMonotonicTime() + kProbeInterval;
  const auto position = queue.insert(queue.end(), {&waiter_, &membership.has_probe_token});
  StatementAdmission* const charged_admission = std::exchange(current_statement_admission, nullptr);
  const absl::Cleanup leave_queue = [&] {
    current_statement_admission = charged_admission;
    const bool was_first = position == queue.begin();
    queue.erase(position);
    // The next waiter runs only after this statement has ended or has been charged.
    if (was_first) statement_class.SignalFirstWaiter();
  };
  has_queued_ = true;
  ReleaseStackIfNeeded();
  const auto can_start = [&] { return membership.has_probe_token || !MustWait(statement_class); };
  RETURN_IF_ERROR(
      wait([&] { return membership.has_probe_token || position == queue.begin(); }, kNoDeadline));
  while (!membership.has_probe_token) {
    RETURN_IF_ERROR(wait(can_start, statement_class.next_probe_time));
    if (can_start()) break;
    if (GetSystemMonotonicTime() >= statement_class.next_probe_time)
      statement_class.PassProbeToken();
  }
  membership.start_time = GetSystemMonotonicTime();
  statement_class.next_probe_time = membership.start_time + kProbeInterval;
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
  AddSuspension(1);
}

void StatementAdmission::RecordResumption() {
  if (is_admitted_) AddSuspension(-1);
}

void StatementAdmission::AddSuspension(int count) {
  const int64_t size_bytes = count * suspended_size_bytes_;
  loop_suspended_size_bytes += size_bytes;
  if (is_in_lock_wait_) loop_lock_wait_size_bytes += size_bytes;
  for (StatementClass* statement_class : {call_.statement_class, text_.statement_class}) {
    if (statement_class == nullptr || (is_in_lock_wait_ && statement_class->is_text_class)) return;
    statement_class->suspended_count += count;
    statement_class->suspended_size_bytes += size_bytes;
  }
}

}  // namespace tallydb
