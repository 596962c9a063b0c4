#include "sql/session/row_queue.h"

#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

constexpr size_t kBlockSizeBytes = 128 << 10;

}  // namespace

Status RowQueue::Push(std::span<const Value> row) {
  row_.resize(row.size());
  RETURN_IF_ERROR(TryAppendRow(write_block_, row));
  ++row_count_;
  if (write_block_.size() < kBlockSizeBytes) return MakeOkStatus();
  if (!file_) {
    ASSIGN_OR_RETURN(file_, SpillFile::Create(spill_directory_));
  }
  ASSIGN_OR_RETURN(const SpillFile::BlockHandle handle, file_->AppendBlock(write_block_));
  spilled_blocks_.push_back(handle);
  write_block_.clear();
  return MakeOkStatus();
}

Result<bool> RowQueue::Pop() {
  if (row_count_ == 0) return false;
  if (unread_bytes_.empty()) {
    if (spilled_blocks_.empty()) {
      read_block_ = std::exchange(write_block_, {});
    } else {
      RETURN_IF_ERROR(file_->ReadBlock(spilled_blocks_.front(), read_block_));
      spilled_blocks_.pop_front();
    }
    unread_bytes_ = read_block_;
  }
  const size_t initial_size_bytes = unread_bytes_.size();
  for (Value& value : row_) {
    CHECK(ReadRowValue(unread_bytes_, value), "queued row is malformed: row_count={}", row_count_);
  }
  row_size_bytes_ = initial_size_bytes - unread_bytes_.size();
  --row_count_;
  return true;
}

}  // namespace tallydb::sql
