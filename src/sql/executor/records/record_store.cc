#include "sql/executor/records/record_store.h"

#include <algorithm>

#include "base/coding.h"

namespace tallydb::sql {

Result<bool> RecordStore::Reader::ReadNext(Record& record) {
  const std::vector<Block>& blocks = store_->blocks_;
  while (remaining_.empty()) {
    if (next_block_index_ > blocks.size()) return false;
    const size_t index = next_block_index_++;
    remaining_ = index == blocks.size() ? store_->open_block_.bytes : blocks[index].bytes;
    if (!remaining_.empty() || index == blocks.size()) continue;
    if (buffered_block_index_ != index) {
      RETURN_IF_ERROR(store_->file_->ReadBlock(blocks[index].handle, buffer_));
      buffered_block_index_ = index;
    }
    remaining_ = buffer_;
  }
  ByteReader reader(remaining_);
  record.key = reader.ReadLengthPrefixed();
  record.payload = reader.ReadLengthPrefixed();
  remaining_ = reader.GetRemaining();
  return true;
}

void RecordStore::Reader::Rewind() {
  next_block_index_ = 0;
  remaining_ = {};
  buffered_block_index_ = SIZE_MAX;
  TrimBuffer(buffer_);
}

void RecordStore::Reader::SeekNear(std::string_view key) {
  const std::vector<Block>& blocks = store_->blocks_;
  const auto first_not_before = std::ranges::partition_point(
      blocks, [&](const Block& block) { return block.first_key < key; });
  next_block_index_ = std::max<size_t>(first_not_before - blocks.begin(), 1) - 1;
  remaining_ = {};
}

Result<std::string_view> RecordStore::GrowingReader::ReadNextPayload() {
  while (buffer_offset_ == buffer_.size()) {
    if (block_index_ == store_->blocks_.size()) {
      buffer_.assign(store_->open_block_.bytes, copied_size_bytes_);
      CHECK(!buffer_.empty(), "no record follows block_index={}", block_index_);
      copied_size_bytes_ += buffer_.size();
      buffer_offset_ = 0;
    } else {
      const Block& block = store_->blocks_[block_index_++];
      buffer_ = block.bytes;
      if (buffer_.empty()) RETURN_IF_ERROR(store_->file_->ReadBlock(block.handle, buffer_));
      buffer_offset_ = std::exchange(copied_size_bytes_, 0);
    }
  }
  ByteReader reader(std::string_view(buffer_).substr(buffer_offset_));
  reader.ReadLengthPrefixed();
  const std::string_view payload = reader.ReadLengthPrefixed();
  buffer_offset_ = buffer_.size() - reader.GetRemaining().size();
  return payload;
}

Status RecordStore::Append(Record record) {
  if (open_block_.bytes.empty()) open_block_.first_key = record.key;
  AppendLengthPrefixed(open_block_.bytes, record.key);
  AppendLengthPrefixed(open_block_.bytes, record.payload);
  return open_block_.bytes.size() >= block_size_bytes_ ? CloseBlock() : MakeOkStatus();
}

Status RecordStore::CloseBlock() {
  Block& block = blocks_.emplace_back(Block{.first_key = std::move(open_block_.first_key)});
  const size_t size_bytes = memory_size_bytes_ + open_block_.bytes.size();
  if (!is_on_disk_ && reservation_.TryGrowTo(*environment_.memory_budget, size_bytes)) {
    block.bytes = open_block_.bytes;
    memory_size_bytes_ = size_bytes;
  } else {
    if (file_ == nullptr) {
      ASSIGN_OR_RETURN(file_, SpillFile::Create(std::string(environment_.spill_directory)));
    }
    ASSIGN_OR_RETURN(block.handle, file_->AppendBlock(open_block_.bytes));
  }
  open_block_.bytes.clear();
  return {};
}

void RecordStore::Clear() {
  open_block_.bytes.clear();
  TrimBuffer(open_block_.bytes);
  if (blocks_.empty()) return;
  blocks_ = std::vector<Block>();
  memory_size_bytes_ = 0;
  reservation_.Release();
  file_.reset();
}

}  // namespace tallydb::sql
