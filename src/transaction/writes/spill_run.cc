#include "transaction/writes/spill_run.h"

#include <algorithm>
#include <array>
#include <span>

#include "transaction/locks/row_cache.h"

namespace tallydb {
namespace {

// A merge holds one block of each run, so a short run has small blocks.
constexpr size_t kMinimumRunBlockSizeBytes = 2 << 10;
constexpr size_t kMaximumRunBlockSizeBytes = 32 << 10;
constexpr size_t kWritesPerFilterWord = 5;

}  // namespace

class SpillRun::Iterator final : public WriteIterator {
 public:
  Iterator(const SpillRun& run, std::string_view boundary_key, ScanDirection direction)
      : run_(run), boundary_key_(boundary_key), is_forward_(direction == ScanDirection::kForward) {
    const auto& index = run.block_index_;
    block_index_ =
        std::partition_point(index.begin(), index.end(),
                             [&](const auto& entry) { return entry.last_key < boundary_key; }) -
        index.begin();
    if (!is_forward_) block_index_ = std::min(block_index_, index.size() - 1);
  }

  Result<const Write*> ReadWrite() override {
    while (remaining_.empty()) {
      // A backward iterator wraps around below zero.
      if (block_index_ >= block_count_) return static_cast<const Write*>(nullptr);
      block_.reset();  // Lets the run reuse its buffers.
      ASSIGN_OR_RETURN(block_, run_.LoadBlock(block_index_));
      block_index_ += is_forward_ ? 1 : -1;
      const auto& writes = block_->writes;
      const auto boundary = std::partition_point(
          writes.begin(), writes.end(),
          [&](const Write& write) { return write.mutation.key < boundary_key_; });
      remaining_ =
          is_forward_ ? std::span(boundary, writes.end()) : std::span(writes.begin(), boundary);
    }
    const Write* write = is_forward_ ? &remaining_.front() : &remaining_.back();
    remaining_ = remaining_.subspan(is_forward_ ? 1 : 0, remaining_.size() - 1);
    return write;
  }

 private:
  const SpillRun& run_;
  const std::string boundary_key_;
  const bool is_forward_;
  const size_t block_count_ = run_.block_index_.size();  // Excludes a later extension.
  size_t block_index_;
  std::shared_ptr<const Block> block_;
  std::span<const Write> remaining_;
};

WriteReference::WriteReference(const Write& target) : write(&target) {
  std::array<char, 2 * sizeof(uint64_t)> prefix{};
  target.mutation.key.copy(prefix.data(), prefix.size(), kKeyspacePrefixSizeBytes);
  high_prefix = LoadBigEndian<uint64_t>(prefix.data());
  low_prefix = LoadBigEndian<uint64_t>(prefix.data() + sizeof(uint64_t));
}

void SortWrites(std::vector<WriteReference>& writes) {
  const auto is_less = [](const WriteReference& left, const WriteReference& right) {
    if (left.high_prefix != right.high_prefix) return left.high_prefix < right.high_prefix;
    if (left.low_prefix != right.low_prefix) return left.low_prefix < right.low_prefix;
    return *left.write < *right.write;
  };
  if (!std::ranges::is_sorted(writes, is_less)) std::ranges::sort(writes, is_less);
}

SpillRun::SpillRun(std::shared_ptr<SpillFile> file, size_t write_count, bool has_filter,
                   size_t block_write_count)
    : file_(std::move(file)),
      block_size_bytes_(
          std::clamp(write_count, kMinimumRunBlockSizeBytes, kMaximumRunBlockSizeBytes)),
      block_write_count_(block_write_count),
      filter_words_(has_filter ? write_count / kWritesPerFilterWord + 1 : 0) {}

Status SpillRun::AddWrites(std::span<const WriteReference> writes) {
  constexpr size_t kPrefetchDistance = 8;
  for (size_t index = 0; index < writes.size(); ++index) {
    if (index + 2 * kPrefetchDistance < writes.size()) {
      __builtin_prefetch(writes[index + 2 * kPrefetchDistance].write);
      __builtin_prefetch(writes[index + kPrefetchDistance].write->mutation.key.data());
    }
    RETURN_IF_ERROR(AddWrite(*writes[index].write));
  }
  return Finish();
}

Status SpillRun::AddWrite(const Write& write) {
  if (HasFilter()) {
    const uint64_t hash = HashRowKey(write.mutation.key);
    filter_words_[GetFilterWordIndex(hash, filter_words_.size())] |= GetFilterMask(hash);
  }
  if (first_key_.empty()) first_key_ = write.mutation.key;
  last_key_ = write.mutation.key;
  Mutation mutation = write.mutation;
  const bool is_reservation = mutation.type == kReservationWrite;
  if (is_reservation) mutation.type = MutationType::kPut;
  if (open_block_bytes_.empty())
    open_block_bytes_.reserve(block_size_bytes_ + block_size_bytes_ / 8);
  AppendVarint(open_block_bytes_, write.number << 1 | (is_reservation ? 1 : 0));
  AppendMutation(open_block_bytes_, mutation);
  // The index keeps one key of each block in memory, so long keys need larger blocks.
  constexpr size_t kBlockToKeyRatio = 16;
  const size_t size_limit_bytes = std::max(block_size_bytes_, kBlockToKeyRatio * last_key_.size());
  const bool is_full = ++open_block_write_count_ >= block_write_count_ ||
                       open_block_bytes_.size() >= size_limit_bytes;
  return is_full ? FinishBlock() : Status();
}

Status SpillRun::Finish() {
  Status status = FinishBlock();
  std::string().swap(open_block_bytes_);
  return status;
}

Status SpillRun::FinishBlock() {
  if (open_block_bytes_.empty()) return {};
  ASSIGN_OR_RETURN(const auto handle, file_->AppendBlock(open_block_bytes_));
  open_block_bytes_.clear();
  open_block_write_count_ = 0;
  block_index_.push_back({last_key_, handle});
  return file_->WriteBack();
}

std::unique_ptr<WriteIterator> SpillRun::OpenIterator(std::string_view boundary_key,
                                                      ScanDirection direction) const {
  return std::make_unique<Iterator>(*this, boundary_key, direction);
}

Result<std::shared_ptr<const SpillRun::Block>> SpillRun::LoadBlock(size_t block_index) const {
  if (cached_block_ && cached_block_index_ == block_index)
    return std::shared_ptr<const Block>(cached_block_);
  std::shared_ptr<Block> block = std::exchange(cached_block_, nullptr);
  if (block.use_count() != 1) block = std::make_shared<Block>();
  block->writes.clear();
  RETURN_IF_ERROR(file_->ReadBlock(block_index_[block_index].handle, block->bytes));
  for (ByteReader reader(block->bytes); !reader.IsAtEnd();) {
    const uint64_t number = reader.ReadVarint();
    const std::optional<Mutation> mutation = ReadMutation(reader);
    CHECK(mutation, "malformed spill block with a valid checksum: block_index={}", block_index);
    block->writes.push_back({*mutation, (number >> 1) + number_offset_});
    if (number & 1) block->writes.back().mutation.type = kReservationWrite;
  }
  cached_block_index_ = block_index;
  cached_block_ = block;
  return std::shared_ptr<const Block>(std::move(block));
}

}  // namespace tallydb
