#include "sql/catalog/sequence_allocator.h"

#include <algorithm>

#include "base/format_version.h"
#include "transaction/node_context.h"
#include "transaction/transaction_manager.h"

namespace tallydb::sql {
namespace {

using Position = SequenceAllocator::Position;

constexpr uint8_t kCounterFormatVersion = 1;

// A range has the size that would last kRangeTargetDuration at the previous range's rate, so that a
// busy sequence seldom waits for a commit and an idle one leaves a small gap.
constexpr uint64_t kMinimumRangeSize = 32;
constexpr uint64_t kMaximumRangeSize = 1 << 16;
constexpr Duration kRangeTargetDuration = std::chrono::seconds(1);
constexpr uint64_t kMaximumRangeGrowthFactor = 4;
// A range of at least this size is extended when 1/kExtensionDivisor of it remains. Otherwise all
// users of the sequence would wait for the commit, and then for its lock in turn.
constexpr uint64_t kMinimumExtendedRangeSize = 8192;
constexpr uint64_t kExtensionDivisor = 8;
// A range has at most this fraction of the remaining values.
constexpr uint64_t kRemainingValueDivisor = 256;
constexpr Duration kInterruptPollInterval = std::chrono::milliseconds(250);

// Returns `value + step_count * increment`, whose terms can overflow although the sum does not.
int64_t AddSteps(int64_t value, uint64_t step_count, int64_t increment) {
  return static_cast<int64_t>(static_cast<uint64_t>(value) +
                              step_count * static_cast<uint64_t>(increment));
}

Result<Position> DecodePosition(const Sequence& sequence, bool has_row, std::string_view value) {
  if (!has_row) return Position{sequence.first_value, false};
  ByteReader reader(value);
  const auto version = reader.ReadBigEndian<uint8_t>();
  const bool is_called = reader.ReadBigEndian<uint8_t>() != 0;
  const auto last_value = reader.ReadBigEndian<int64_t>();
  RETURN_IF_ERROR(CheckFormatVersion("sequence counter", version, kCounterFormatVersion));
  if (reader.HasFailed()) {
    return MakeError(StatusCode::kDataCorrupted, "counter of sequence \"{}\" is malformed",
                     sequence.name);
  }
  return Position{last_value, is_called};
}

// `waiter` belongs to another connection than `statement`, so its interrupts are polled. Each
// poll loses the position in the lock's queue, so the interval doubles until it exceeds the wait.
Status AcquireCounterLock(StatementScope& statement, std::string_view key,
                          StatementWaiter* waiter) {
  const Clock& clock = statement.GetConnection().GetNode().clock;
  for (Duration interval = kInterruptPollInterval;; interval *= 2) {
    if (waiter != nullptr) {
      statement.SetOptions({.deadline = std::min(waiter->GetOptions().deadline,
                                                 clock.GetMonotonicTime() + interval)});
    }
    const Result<bool> is_granted = statement.AcquireAdvisoryLock(
        key, /*is_shared=*/false, /*is_session_level=*/true, WaitPolicy::kWait);
    statement.SetOptions({});
    if (waiter == nullptr || is_granted.GetStatus().GetCode() != StatusCode::kQueryCanceled)
      return is_granted.GetStatus();
    RETURN_IF_ERROR(waiter->CheckInterruptsNow());
  }
}

Status CommitPosition(StatementScope& statement, const Sequence& sequence, Position position,
                      StatementWaiter* waiter = nullptr) {
  std::string value = {kCounterFormatVersion, position.is_called};
  AppendBigEndian(value, position.last_value);
  RETURN_IF_ERROR(statement.Put(MakeCounterKey(sequence.counter_id), value));
  RETURN_IF_ERROR(statement.GetConnection().Commit());
  ReplyBarrier& barrier = statement.GetConnection().GetReplyBarrier();
  if (waiter != nullptr) RETURN_IF_ERROR(waiter->WaitForIndex(barrier.GetDependencyIndex()));
  return barrier.Wait();  // Fails if a later epoch has published that index.
}

}  // namespace

std::string MakeCounterKey(ObjectId counter_id) {
  std::string key = MakeKey(kCounterKeyspace, "s");
  AppendBigEndian(key, counter_id);
  return key;
}

Result<bool> LockSystemRow(StatementScope& statement, std::string_view key, std::string& value) {
  const RowLockRequest request{
      .mode = RowLockMode::kUpdate, .lock_absent_key = true, .check_snapshot = false};
  ASSIGN_OR_RETURN(const LockedRowState state,
                   statement.GetRowLocker().LockRow(key, request, value));
  return state == LockedRowState::kPresent;
}

Result<int64_t> SequenceAllocator::AllocateValue(TransactionConnection& caller,
                                                 const Sequence& sequence,
                                                 StatementWaiter* waiter) {
  const Epoch epoch = caller.GetEpoch();
  bool should_extend = false;
  std::optional<int64_t> value = TakeValue(sequence, epoch, should_extend);
  if (should_extend) RETURN_IF_ERROR(ExtendRange(caller, sequence, waiter));
  if (value) return *value;
  const auto reserve_range = [&](StatementScope& statement, Position stored_position) -> Status {
    // Another connection can have reserved a range by now.
    value = TakeValue(sequence, epoch, should_extend);
    if (value) return MakeOkStatus();
    ASSIGN_OR_RETURN(Range range, PlanRange(sequence, stored_position, epoch));
    value = range.next_value;
    const int64_t last_value = AddSteps(*value, range.remaining_count, sequence.increment);
    RETURN_IF_ERROR(CommitPosition(statement, sequence, {last_value, true}, waiter));
    range.next_value = AddSteps(*value, 1, sequence.increment);
    const std::lock_guard lock(mutex_);
    ranges_[sequence.counter_id] = range;
    return MakeOkStatus();
  };
  RETURN_IF_ERROR(
      RunCounterTransaction(caller, sequence, /*is_write=*/true, reserve_range, waiter));
  return *value;
}

Status SequenceAllocator::ExtendRange(TransactionConnection& caller, const Sequence& sequence,
                                      StatementWaiter* waiter) {
  const Epoch epoch = caller.GetEpoch();
  const auto extend_range = [&](StatementScope& statement, Position stored_position) -> Status {
    const Result<Range> extension = PlanRange(sequence, stored_position, epoch);
    if (!extension.IsOk()) return {};  // Only the call that passes the sequence's limit fails.
    {
      // During the wait for the lock, setval can have discarded the range, or another caller can
      // have replaced it. A cyclic sequence can start again.
      const std::lock_guard lock(mutex_);
      const Range* range = FindRange(sequence.counter_id, epoch);
      if (range == nullptr || range->remaining_count > range->reserved_count / kExtensionDivisor ||
          AddSteps(range->next_value, range->remaining_count, sequence.increment) !=
              extension->next_value)
        return {};
    }
    const int64_t last_value =
        AddSteps(extension->next_value, extension->remaining_count, sequence.increment);
    RETURN_IF_ERROR(CommitPosition(statement, sequence, {last_value, true}, waiter));
    const std::lock_guard lock(mutex_);
    Range& range = ranges_[sequence.counter_id];
    if (range.epoch != epoch) return {};  // The counter's lock does not exclude a later epoch.
    range.remaining_count += extension->remaining_count + 1;
    range.reserved_count = extension->reserved_count;
    range.reservation_time = extension->reservation_time;
    return {};
  };
  return RunCounterTransaction(caller, sequence, /*is_write=*/true, extend_range, waiter);
}

Result<Position> SequenceAllocator::GetPosition(TransactionConnection& caller,
                                                const Sequence& sequence) {
  Position position;
  const auto read_position = [&](StatementScope&, Position stored) {
    const std::lock_guard lock(mutex_);
    const Range* range = FindRange(sequence.counter_id, caller.GetEpoch());
    position = range ? Position{range->next_value - sequence.increment, true} : stored;
    return MakeOkStatus();
  };
  RETURN_IF_ERROR(RunCounterTransaction(caller, sequence, /*is_write=*/false, read_position));
  // The next catalog refresh of `caller` must include a commit that has deleted the counter.
  RETURN_IF_ERROR(caller.WaitForDependencies().GetStatus());
  return position;
}

Status SequenceAllocator::SetPosition(TransactionConnection& caller, const Sequence& sequence,
                                      Position position) {
  const auto write_position = [&](StatementScope& statement, Position) {
    {
      const std::lock_guard lock(mutex_);
      ranges_.erase(sequence.counter_id);
    }
    return CommitPosition(statement, sequence, position);
  };
  return RunCounterTransaction(caller, sequence, /*is_write=*/true, write_position);
}

SequenceAllocator::Range* SequenceAllocator::FindRange(ObjectId counter_id, Epoch epoch) {
  const auto entry = ranges_.find(counter_id);
  if (entry == ranges_.end()) return nullptr;
  Range& range = entry->second;
  return range.epoch == epoch && range.remaining_count > 0 ? &range : nullptr;
}

std::optional<int64_t> SequenceAllocator::TakeValue(const Sequence& sequence, Epoch epoch,
                                                    bool& should_extend) {
  const std::lock_guard lock(mutex_);
  Range* range = FindRange(sequence.counter_id, epoch);
  if (range == nullptr) return std::nullopt;
  --range->remaining_count;
  should_extend = range->reserved_count >= kMinimumExtendedRangeSize &&
                  range->remaining_count == range->reserved_count / kExtensionDivisor;
  return std::exchange(range->next_value, AddSteps(range->next_value, 1, sequence.increment));
}

Status SequenceAllocator::RunCounterTransaction(
    TransactionConnection& caller, const Sequence& sequence, bool is_write,
    absl::FunctionRef<Status(StatementScope&, Position)> function, StatementWaiter* waiter) {
  TransactionConnection connection(caller.GetManager(), caller.GetManager().AllocateConnectionId());
  if (!connection.BeginTransaction(IsolationLevel::kReadCommitted).IsOk() ||
      !connection.IsOnPrimary() || connection.GetEpoch() != caller.GetEpoch()) {
    return {StatusCode::kConnectionFailure, "the primary has changed during the transaction"};
  }
  StatementScope statement(connection);
  RETURN_IF_ERROR(statement.Begin({}));
  // The row lock ends when the commit is sequenced; this lock lasts until the range is installed.
  const std::string key = MakeCounterKey(sequence.counter_id);
  RETURN_IF_ERROR(AcquireCounterLock(statement, key, waiter));
  std::string value;
  ASSIGN_OR_RETURN(const bool has_row, is_write ? LockSystemRow(statement, key, value)
                                                : statement.Get(key, value, ReadScope::kLatest));
  ASSIGN_OR_RETURN(const Position position, DecodePosition(sequence, has_row, value));
  return function(statement, position);
}

// In the result, next_value is the first value and remaining_count excludes it.
Result<SequenceAllocator::Range> SequenceAllocator::PlanRange(const Sequence& sequence,
                                                              Position stored_position,
                                                              Epoch epoch) {
  const bool is_ascending = sequence.increment > 0;
  const int64_t limit = is_ascending ? sequence.maximum_value : sequence.minimum_value;
  __int128 first_value = stored_position.last_value;
  if (stored_position.is_called) first_value += sequence.increment;
  if (is_ascending ? first_value > limit : first_value < limit) {
    if (!sequence.is_cyclic) {
      return MakeError(StatusCode::kSequenceGeneratorLimitExceeded,
                       "nextval: reached {} value of sequence \"{}\" ({})",
                       is_ascending ? "maximum" : "minimum", sequence.name, limit);
    }
    first_value = is_ascending ? sequence.minimum_value : sequence.maximum_value;
  }
  Range range{.epoch = epoch,
              .next_value = static_cast<int64_t>(first_value),
              .reservation_time = GetSystemMonotonicTime()};
  const std::lock_guard lock(mutex_);
  const Range& previous = ranges_[sequence.counter_id];
  const Duration previous_duration =
      std::max(range.reservation_time - previous.reservation_time,
               Duration(kRangeTargetDuration.count() / kMaximumRangeGrowthFactor));
  range.reserved_count =
      std::clamp<uint64_t>(previous.reserved_count * kRangeTargetDuration / previous_duration,
                           kMinimumRangeSize, kMaximumRangeSize);
  const auto step_count = static_cast<uint64_t>((limit - first_value) / sequence.increment);
  range.remaining_count = std::min(range.reserved_count - 1, step_count / kRemainingValueDivisor);
  return range;
}

Result<Position> ReadReservedPosition(StatementScope& statement, const Sequence& sequence) {
  std::string value;
  ASSIGN_OR_RETURN(const bool has_row, statement.Get(MakeCounterKey(sequence.counter_id), value));
  return DecodePosition(sequence, has_row, value);
}

}  // namespace tallydb::sql
