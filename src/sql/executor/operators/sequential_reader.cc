#include "sql/executor/operators/sequential_reader.h"

#include <algorithm>

#include "sql/planner/table_statistics.h"

namespace tallydb::sql {
namespace {

// Plans assume that a lookup can miss the cache. One beside the previous key costs half as many
// steps.
constexpr int kSequentialStepCost = 2;
constexpr int kMaximumSavedCost = 8 * kSeekCost;
constexpr int kMaximumBackoffCount = 4096;

}  // namespace

Status SequentialReader::AdvanceCursor() {
  execution_.CountSequentialStep();
  ASSIGN_OR_RETURN(has_entry_, cursor_->Advance());
  return {};
}

Status SequentialReader::Advance() {
  lower_bound_.assign(cursor_->GetKey()).push_back('\0');
  return AdvanceCursor();
}

bool SequentialReader::ShouldOpenCursor(std::string_view key) {
  // Adjacent integers differ in their last byte. For other keys, only a trial can tell.
  constexpr int kDistantKeysPerTrial = 256;
  if (key < lower_bound_) return false;
  if (!lower_bound_.starts_with(key.substr(0, key.size() - 1)) &&
      ++distant_key_count_ < kDistantKeysPerTrial)
    return false;
  distant_key_count_ = 0;
  return true;
}

void SequentialReader::DeclineNextLookups() {
  cursor_.reset();
  saved_cost_ = 0;
  declined_count_ = backoff_count_ = std::min(backoff_count_ * 2, kMaximumBackoffCount);
}

Result<bool> SequentialReader::TryReadRange(const KeyRange& range, Arena& arena,
                                            std::vector<Record>& entries) {
  constexpr size_t kMaximumEntrySizeBytes = 1024;
  ASSIGN_OR_RETURN(const bool is_sequential, TrySeek(range.begin, kSeekCost));
  if (!is_sequential) return false;
  while (has_entry_ && cursor_->GetKey() < range.end) {
    if (entries.size() == kSeekCost || cursor_->GetValue().size() > kMaximumEntrySizeBytes) {
      entries.clear();
      DeclineNextLookups();
      return false;
    }
    entries.push_back({arena.CopyBytes(cursor_->GetKey()), arena.CopyBytes(cursor_->GetValue())});
    RETURN_IF_ERROR(AdvanceCursor());
  }
  lower_bound_ = std::max(range.begin, range.end);
  return true;
}

Result<bool> SequentialReader::SeekOrDecline(std::string_view key, int lookup_cost) {
  if (cursor_ != nullptr) {
    const bool is_ascending = key >= lower_bound_;
    int step_cost = 0;
    for (; is_ascending && step_cost < lookup_cost; step_cost += kSequentialStepCost) {
      if (has_entry_ && cursor_->GetKey() < key) {
        RETURN_IF_ERROR(AdvanceCursor());
        continue;
      }
      lower_bound_ = key;
      saved_cost_ = std::min(saved_cost_ + lookup_cost - step_cost, kMaximumSavedCost);
      if (saved_cost_ == kMaximumSavedCost) backoff_count_ = kInitialDeclinedCount;
      return true;
    }
    // A new cursor also reads ahead, so it loses even if it replaces another cursor.
    saved_cost_ -= step_cost + kSeekCost;
    if (saved_cost_ < 0) {
      DeclineNextLookups();
      return false;
    }
  } else if (!ShouldOpenCursor(key)) {
    lower_bound_ = key;
    return false;
  }
  lower_bound_ = key;
  execution_.AddReadCost(kSeekCost);
  KeyRange range{lower_bound_, MakeKeyspaceRange(keyspace_).end};
  if (cursor_ == nullptr || !cursor_->TryRestart(range)) {
    ASSIGN_OR_RETURN(cursor_,
                     execution_.GetStatement().Scan(std::move(range), ScanDirection::kForward));
  }
  RETURN_IF_ERROR(AdvanceCursor());
  return true;
}

void SequentialReader::Close() {
  cursor_.reset();
  saved_cost_ = 0;
  declined_count_ = backoff_count_ = kInitialDeclinedCount;
  distant_key_count_ = 0;
  lower_bound_.clear();
}

}  // namespace tallydb::sql
