#include "transaction/prefetching_cursor.h"

#include <utility>

#include "base/coding.h"
#include "base/fiber.h"
#include "base/wait_event.h"

namespace tallydb {
namespace {

constexpr size_t kPrefetchedSizeBytes = 64 << 10;

// Belongs to a thread of the pool while that reads a batch.
struct BatchReader {
  void ReadBatch() {
    rows.clear();
    while (rows.size() < kPrefetchedSizeBytes) {
      last_outcome = cursor->Advance(ReadTier::kAllowDisk);
      if (IsExhausted()) return;
      AppendLengthPrefixed(rows, cursor->GetKey());
      AppendLengthPrefixed(rows, cursor->GetValue());
    }
  }

  bool IsExhausted() const { return !last_outcome.IsOk() || *last_outcome != ReadOutcome::kFound; }

  std::shared_ptr<const EngineSnapshot> snapshot;  // Outlives `cursor`.
  std::unique_ptr<EngineCursor> cursor;
  std::string rows;  // Length-prefixed keys and values.
  Result<ReadOutcome> last_outcome = ReadOutcome::kFound;
  Waiter completion;
};

class PrefetchingCursor final : public EngineCursor {
 public:
  PrefetchingCursor(std::shared_ptr<const EngineSnapshot> snapshot,
                    std::unique_ptr<EngineCursor> cursor) {
    batch_reader_->snapshot = std::move(snapshot);
    batch_reader_->cursor = std::move(cursor);
  }

  Result<ReadOutcome> Advance(ReadTier /*tier*/) override {
    while (row_reader_.IsAtEnd()) {
      if (!is_prefetching_ && batch_reader_->IsExhausted()) return batch_reader_->last_outcome;
      TakeBatch();
    }
    key_ = row_reader_.ReadLengthPrefixed();
    value_ = row_reader_.ReadLengthPrefixed();
    return ReadOutcome::kFound;
  }

  std::string_view GetKey() const override { return key_; }
  std::string_view GetValue() const override { return value_; }

 private:
  void TakeBatch() {
    if (is_prefetching_) {
      batch_reader_->completion.Wait();
    } else {
      const WaitEventScope wait_event(WaitEvent::kDataFileRead);
      RunBlocking([this] { batch_reader_->ReadBatch(); });
    }
    rows_.swap(batch_reader_->rows);
    row_reader_ = ByteReader(rows_);
    is_prefetching_ = !batch_reader_->IsExhausted() && TryStartBlocking([reader = batch_reader_] {
      reader->ReadBatch();
      reader->completion.Signal();
    });
  }

  const std::shared_ptr<BatchReader> batch_reader_ = std::make_shared<BatchReader>();
  bool is_prefetching_ = false;
  std::string rows_;
  ByteReader row_reader_{std::string_view()};
  std::string_view key_;
  std::string_view value_;
};

}  // namespace

std::unique_ptr<EngineCursor> CreatePrefetchingCursor(
    std::shared_ptr<const EngineSnapshot> snapshot, std::unique_ptr<EngineCursor> cursor) {
  return std::make_unique<PrefetchingCursor>(std::move(snapshot), std::move(cursor));
}

}  // namespace tallydb
