#include "transaction/statement_waiter.h"

#include "base/wait_event.h"
#include "transaction/connection.h"
#include "transaction/locks/connection_locks.h"
#include "transaction/node_context.h"

namespace tallydb {

Status StatementWaiter::CheckInterruptsNow() {
  YieldIfTimeSliceExpired();
  RETURN_IF_ERROR(AdmitMemoryGrowth());
  return CheckNotCanceled();
}

Status StatementWaiter::PollInterrupts() {
  YieldIfTimeSliceExpired();
  const auto check_not_canceled = [this] {
    Status status = connection_.GetShared()->PeekInterrupt();
    return status.IsOk() ? CheckDeadline() : status;
  };
  RETURN_IF_ERROR(check_not_canceled());
  MemoryAccount& account = connection_.GetMemoryAccount();
  if (!account.NeedsAdmission()) return {};
  return account.AdmitGrowth([&](Duration duration) {
    SleepFor(duration);
    return check_not_canceled();
  });
}

Status StatementWaiter::AdmitStatement(const StatementAdmission::Request& request) {
  TransactionNodeContext& node = connection_.GetNode();
  StatementAdmission& admission = connection_.GetStatementAdmission();
  MonotonicTime timeout_time = GetLockTimeoutTime(*this, node.clock.GetMonotonicTime());
  const auto wait = [&](absl::FunctionRef<bool()> is_done, MonotonicTime end_time) -> Status {
    const WaitEventScope wait_event(WaitEvent::kStatementAdmission);
    while (true) {
      RETURN_IF_ERROR(WaitUntil(is_done, std::min(end_time, timeout_time)));
      const MonotonicTime now = node.clock.GetMonotonicTime();
      if (now < timeout_time) return {};
      if (admission.IsQueuedBehindLockWaiter()) {
        return ReportLockTimeout(node).WithDetail(
            "The statement has waited for memory that others hold while they wait for a lock.");
      }
      timeout_time = GetLockTimeoutTime(*this, now);
    }
  };
  return admission.Admit(request, wait);
}

StatementAdmission& StatementWaiter::GetStatementAdmission() {
  return connection_.GetStatementAdmission();
}

Status StatementWaiter::AdmitMemoryGrowth() {
  MemoryAccount& account = connection_.GetMemoryAccount();
  if (!account.NeedsAdmission()) return {};
  return account.AdmitGrowth([this](Duration duration) { return Sleep(duration); });
}

Status StatementWaiter::AdmitRetainedObject(size_t held_count) {
  return connection_.GetMemoryAccount().AdmitObject(
      held_count, [this](Duration duration) { return Sleep(duration); });
}

void StatementWaiter::RecordWideRowSize(size_t size_bytes) {
  connection_.GetMemoryAccount().RecordRowSize(size_bytes);
}

Status StatementWaiter::Sleep(Duration duration) {
  const MonotonicTime now = connection_.GetNode().clock.GetMonotonicTime();
  return WaitUntil([] { return false; }, now + std::min(duration, kNoDeadline - now));
}

Status StatementWaiter::CheckNotCanceled() {
  RETURN_IF_ERROR(connection_.GetShared()->TakeInterrupt());
  RETURN_IF_ERROR(CheckDeadline());
  return connection_.CheckUsable();
}

Status StatementWaiter::CheckDeadline() const {
  if (options_.deadline != kNoDeadline &&
      connection_.GetNode().clock.GetMonotonicTime() >= options_.deadline) {
    return MakeError(StatusCode::kQueryCanceled, "canceling statement due to statement timeout");
  }
  return {};
}

Status StatementWaiter::WaitUntil(absl::FunctionRef<bool()> is_done, MonotonicTime end_time) {
  while (!is_done()) {
    RETURN_IF_ERROR(CheckNotCanceled());
    if (end_time != kNoDeadline && connection_.GetNode().clock.GetMonotonicTime() >= end_time)
      break;
    connection_.GetShared()->GetWaiter().Wait(std::min(end_time, options_.deadline));
  }
  return {};
}

Status StatementWaiter::WaitForIndex(LogIndex index) {
  PublicationQueue& publications = connection_.GetNode().publications;
  const auto is_published = [&] { return publications.GetPublishedIndex() >= index; };
  if (is_published()) return {};
  WaitShard& shard = publications.GetCurrentShard();
  const uint64_t notification_number = publications.NotifyAtIndex(
      shard, index,
      [shared = connection_.GetShared()](const Status&) { shared->GetWaiter().Signal(); });
  const WaitEventScope wait_event(WaitEvent::kLogApply);
  Status status = WaitUntil(is_published);
  if (!status.IsOk()) PublicationQueue::CancelNotification(shard, notification_number);
  return status;
}

}  // namespace tallydb
