#include "sql/executor/operators/window_partition.h"

#include "base/coding.h"

namespace tallydb::sql {
namespace {

// A seek decodes half a block on average.
constexpr size_t kPartitionBlockSizeBytes = 4 << 10;
constexpr int64_t kMaximumUnsoughtRowCount = 256;

}  // namespace

void WindowPartition::Cursor::Reset() {
  reader_.Rewind();
  row_index_ = -1;
}

Status WindowPartition::Cursor::MoveTo(int64_t row_index) {
  if (row_index < row_index_ || row_index > row_index_ + kMaximumUnsoughtRowCount) {
    std::string key;
    AppendBigEndian(key, static_cast<uint64_t>(row_index + 1));
    reader_.SeekNear(key);
    row_index_ = -1;
  }
  while (row_index_ != row_index) {
    ASSIGN_OR_RETURN(const bool has_record, reader_.ReadNext(record_));
    CHECK(has_record, "row_index={} exceeds row_count={}", row_index, partition_.row_count_);
    row_index_ = static_cast<int64_t>(LoadBigEndian<uint64_t>(record_.key.data()));
  }
  return partition_.execution_.GetStatement().CheckInterrupts();
}

Result<int64_t> WindowPartition::Cursor::ReadGroupIndex(int64_t row_index) {
  if (row_index != row_index_) RETURN_IF_ERROR(MoveTo(row_index));
  return static_cast<int64_t>(LoadBigEndian<uint64_t>(record_.key.data() + sizeof(uint64_t)));
}

Status WindowPartition::Cursor::LoadRow(int64_t row_index) {
  RETURN_IF_ERROR(MoveTo(row_index));
  partition_.execution_.DecodeSlots(partition_.slots_, record_.payload);
  return {};
}

WindowPartition::WindowPartition(Execution& execution, std::span<const SlotIndex> slots)
    : execution_(execution),
      slots_(slots),
      rows_(execution.GetEnvironment(), /*is_on_disk=*/false, kPartitionBlockSizeBytes) {}

Status WindowPartition::AppendRow(std::string_view payload, bool starts_group) {
  if (starts_group || row_count_ == 0) ++group_count_;
  char key[2 * sizeof(uint64_t)];
  StoreBigEndian(key, static_cast<uint64_t>(row_count_++));
  StoreBigEndian(key + sizeof(uint64_t), static_cast<uint64_t>(group_count_ - 1));
  return rows_.Append({{key, sizeof(key)}, payload});
}

void WindowPartition::Clear() {
  rows_.Clear();
  row_count_ = group_count_ = 0;
}

}  // namespace tallydb::sql
