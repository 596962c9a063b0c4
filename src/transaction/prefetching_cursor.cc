// One thread reads rows from the engine more slowly than a statement consumes them, so a forward
// scan reads several segments at once. Their bounds are extrapolated from the preceding keys. A
// wrong guess costs only time. See journal/decisions/report-execution.md.

#include "transaction/prefetching_cursor.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <utility>

#include "base/coding.h"
#include "base/fiber.h"
#include "base/interrupt_scope.h"
#include "base/wait_event.h"
#include "engine/key_distance.h"
#include "transaction/engine_reads.h"
#include "transaction/parallel_reads.h"

namespace tallydb {
namespace {

constexpr size_t kTargetSegmentSizeBytes = 48 << 10;
constexpr size_t kMaximumSegmentSizeBytes = 2 * kTargetSegmentSizeBytes;
constexpr size_t kMaximumPrefetchDepth = 5;
constexpr Duration kSegmentPollInterval = std::chrono::milliseconds(20);

// Belongs to a thread of the pool while that reads it.
struct ScanSegment final : InterruptSource {
  Status PollInterrupts() override {
    return is_canceled ? Status(StatusCode::kQueryCanceled, "scan segment is canceled") : Status();
  }

  void ReadRows() {
    const InterruptScope interrupt_scope;
    constexpr size_t kMaximumLengthsSizeBytes = 20;
    for (size_bytes = row_count = 0;
         size_bytes < kMaximumSegmentSizeBytes && !is_canceled.load(std::memory_order_relaxed);
         ++row_count) {
      if (Result<ReadOutcome> result = cursor->Advance(tier);
          !result.IsOk() || *result != ReadOutcome::kFound) {
        outcome = std::move(result);
        return cursor.reset();
      }
      const std::string_view key = cursor->GetKey();
      const std::string_view value = cursor->GetValue();
      const size_t required_bytes =
          size_bytes + key.size() + value.size() + kMaximumLengthsSizeBytes;
      if (required_bytes > rows.size()) rows.resize(required_bytes + (16 << 10));
      char* output = rows.data() + size_bytes;
      for (const std::string_view bytes : {key, value}) {
        output = WriteVarint(output, bytes.size());
        output += bytes.copy(output, bytes.size());
      }
      last_row_offset = std::exchange(size_bytes, output - rows.data());
    }
  }

  std::string_view GetKeyAt(size_t offset) const {
    return ByteReader(std::string_view(rows).substr(offset)).ReadLengthPrefixed();
  }

  std::shared_ptr<const EngineSnapshot> snapshot;  // Outlives `cursor`.
  std::unique_ptr<EngineCursor> cursor;
  KeyRange range;
  ReadTier tier = ReadTier::kAllowDisk;
  std::string rows;  // Starts with `size_bytes` of length-prefixed keys and values.
  size_t size_bytes = 0;
  size_t row_count = 0;
  size_t last_row_offset = 0;
  Result<ReadOutcome> outcome = ReadOutcome::kFound;  // What follows the rows.
  bool is_started = false;
  std::atomic<bool> is_canceled = false;
  Waiter completion;
};

class PrefetchingCursor final : public EngineCursor {
 public:
  PrefetchingCursor(std::shared_ptr<const EngineSnapshot> snapshot, KeyRange range,
                    ScanDirection direction, ScanSample sample)
      : snapshot_(std::move(snapshot)),
        direction_(direction),
        unassigned_keys_(std::move(range)),
        sample_(std::move(sample)) {}
  ~PrefetchingCursor() override { CancelSegments(); }

  [[gnu::flatten]] Result<ReadOutcome> Advance(ReadTier /*tier*/) override {
    while (row_reader_.IsAtEnd()) [[unlikely]] {
      RETURN_IF_ERROR(error_);
      if (!TakeSegment()) return ReadOutcome::kNotFound;
    }
    // Another core has written these bytes.
    __builtin_prefetch(row_reader_.GetRemaining().data() + 512);
    key_ = row_reader_.ReadLengthPrefixed();
    value_ = row_reader_.ReadLengthPrefixed();
    return ReadOutcome::kFound;
  }

  std::string_view GetKey() const override { return key_; }
  std::string_view GetValue() const override { return value_; }

 private:
  // Returns false at the end of the range.
  [[gnu::noinline]] bool TakeSegment() {
    if (segments_.empty()) StartSegments();
    if (segments_.empty()) return false;
    const std::shared_ptr<ScanSegment> segment = std::move(segments_.front());
    segments_.pop_front();
    const WaitEventScope wait_event(WaitEvent::kDataFileRead);
    if (segment->is_started) {
      while (!segment->completion.Wait(GetSystemMonotonicTime() + kSegmentPollInterval)) {
        error_ = CheckFiberInterruptsNow();
        if (error_.IsOk()) continue;
        segment->is_canceled = true;
        return true;
      }
    } else {
      RunDiskRead([&] { segment->ReadRows(); });
    }
    read_row_count_ += segment->row_count;
    read_size_bytes_ += segment->size_bytes;
    error_ = segment->outcome.GetStatus();
    if (error_.IsOk()) AdaptToSegment(*segment);
    spare_buffer_ = std::exchange(rows_, std::move(segment->rows));
    row_reader_ = ByteReader(std::string_view(rows_).substr(0, segment->size_bytes));
    if (error_.IsOk()) StartSegments();
    return true;
  }

  void AdaptToSegment(ScanSegment& segment) {
    if (*segment.outcome == ReadOutcome::kNotFound) {
      sample_ = {std::move(segment.range), segment.size_bytes};
      depth_ = std::min(depth_ + 1, kMaximumPrefetchDepth);
      return;
    }
    // The segment has unread rows, and they precede the other segments.
    CancelSegments();
    depth_ = 1;
    unassigned_keys_.begin = std::move(segment.range.begin);
    if (segment.row_count > 0) {
      sample_ = {{std::string(segment.GetKeyAt(0)),
                  std::string(segment.GetKeyAt(segment.last_row_offset))},
                 segment.size_bytes};
      if (direction_ == ScanDirection::kForward) unassigned_keys_.begin = sample_.keys.end + '\0';
    }
    if (is_sequential_) sequential_cursor_ = std::move(segment.cursor);
    // Only a long-lived cursor reads the disk in large steps.
    is_sequential_ |= *segment.outcome == ReadOutcome::kNeedsDisk;
  }

  std::string GuessSegmentEnd() const {
    constexpr double kMaximumGrowthFactor = 16;
    constexpr double kEmptySegmentGrowthFactor = 256;
    if (is_sequential_) return unassigned_keys_.end;
    const double factor =
        sample_.size_bytes == 0
            ? kEmptySegmentGrowthFactor
            : std::min(kMaximumGrowthFactor, static_cast<double>(target_size_bytes_) /
                                                 static_cast<double>(sample_.size_bytes));
    const std::string end = AddKeyDistance(unassigned_keys_.begin, sample_.keys, factor);
    return end > unassigned_keys_.begin ? std::min(end, unassigned_keys_.end)
                                        : unassigned_keys_.end;
  }

  void StartSegments() {
    while (segments_.size() < depth_ && unassigned_keys_.begin < unassigned_keys_.end &&
           (segments_.empty() || HasIdleReadThread())) {
      const auto segment = segments_.emplace_back(std::make_shared<ScanSegment>());
      segment->snapshot = snapshot_;
      segment->range.end = GuessSegmentEnd();
      target_size_bytes_ = std::min(kTargetSegmentSizeBytes, target_size_bytes_ * 9 / 8);
      segment->range.begin = std::exchange(unassigned_keys_.begin, segment->range.end);
      segment->tier = is_sequential_ ? ReadTier::kAllowDisk : ReadTier::kCacheOnly;
      segment->rows.swap(spare_buffer_);
      segment->cursor = std::move(sequential_cursor_);
      if (segment->cursor == nullptr) {
        segment->cursor = snapshot_->OpenCursor(segment->range, direction_);
        segment->cursor->ContinueScan(read_row_count_, read_size_bytes_);
      }
      segment->is_started = TryStartRead([segment] {
        fiber_interrupt_state.source = segment.get();
        segment->ReadRows();
        fiber_interrupt_state.source = nullptr;
        segment->completion.Signal();
      });
    }
  }

  void CancelSegments() {
    for (const auto& segment : segments_) segment->is_canceled = true;
    segments_.clear();
  }

  const std::shared_ptr<const EngineSnapshot> snapshot_;
  const ScanDirection direction_;
  KeyRange unassigned_keys_;  // They follow segments_.
  ScanSample sample_;
  // If set, each segment has the whole remaining range, and passes its cursor to the next.
  bool is_sequential_ = direction_ == ScanDirection::kBackward;
  std::unique_ptr<EngineCursor> sequential_cursor_;
  std::deque<std::shared_ptr<ScanSegment>> segments_;  // Adjacent, and in scan order.
  size_t depth_ = 3;
  size_t target_size_bytes_ = 10 << 10;  // The caller waits for the first segment.
  size_t read_row_count_ = 0;
  size_t read_size_bytes_ = 0;
  Status error_;  // Follows the current rows.
  std::string rows_;
  std::string spare_buffer_;
  ByteReader row_reader_{std::string_view()};
  std::string_view key_;
  std::string_view value_;
};

}  // namespace

std::unique_ptr<EngineCursor> CreatePrefetchingCursor(
    std::shared_ptr<const EngineSnapshot> snapshot, KeyRange range, ScanDirection direction,
    ScanSample sample) {
  return std::make_unique<PrefetchingCursor>(std::move(snapshot), std::move(range), direction,
                                             std::move(sample));
}

}  // namespace tallydb
