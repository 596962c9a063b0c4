#include "commit/pipeline/mutation_batch.h"

#include <algorithm>
#include <array>

#include "commit/large_write/large_write_rows.h"

namespace tallydb {

std::optional<GroupRecord> ReadFirstRecord(const LogEntry& entry) {
  if (entry.GetType() != EntryType::kCommitGroup) return std::nullopt;
  return CommitGroupReader(entry.GetPayload()).ReadRecord();
}

std::optional<LargeWriteId> FindCommittedLargeWrite(const LogEntry& entry) {
  const std::optional<GroupRecord> record = ReadFirstRecord(entry);
  return record && record->CommitsLargeWrite() ? record->large_write_id : std::nullopt;
}

Status MutationBatch::AddEntry(const LogEntry& entry) {
  // A new epoch makes the unreferenced large writes of earlier epochs obsolete.
  if (entry.GetType() == EntryType::kNoOp) effects_.changes_large_write_state = true;
  if (entry.GetType() != EntryType::kCommitGroup) return MakeOkStatus();
  CommitGroupReader reader(entry.GetPayload());
  while (const std::optional<GroupRecord> record = reader.ReadRecord()) {
    RETURN_IF_ERROR(AddRecord(*record));
  }
  return reader.GetStatus();
}

Status MutationBatch::AddRecord(const GroupRecord& record) {
  if (record.type == GroupRecordType::kComparisonPoint) effects_.is_comparison_point = true;
  if (record.large_write_id) [[unlikely]] {
    AppendLargeWriteMutation(generated_bytes_.emplace_back(), record);
    RETURN_IF_ERROR(AddMutationList(generated_bytes_.back()));
    if (record.type == GroupRecordType::kLargeWriteChunk) {
      effects_.uploaded_id = *record.large_write_id;
      effects_.uploaded_chunk_count = record.chunk_number + 1;
      generated_bytes_.push_back(MakeChunkKey(*record.large_write_id, record.chunk_number));
      added_.push_back({MutationType::kPut, generated_bytes_.back(), record.mutation_list});
      return MakeOkStatus();
    }
    effects_.changes_large_write_state = true;
  }
  return AddMutationList(record.mutation_list);
}

Status MutationBatch::AddMutationList(std::string_view mutation_list) {
  ByteReader reader(mutation_list);
  while (const std::optional<Mutation> mutation = ReadMutation(reader)) {
    effects_.changes_catalog |= GetKeyspace(mutation->key) == kCatalogKeyspace;
    added_.push_back(*mutation);
  }
  if (reader.HasFailed()) {
    return MakeError(StatusCode::kDataCorrupted, "commit group has a malformed mutation list");
  }
  return MakeOkStatus();
}

void MutationBatch::Clear() {
  added_.clear();
  generated_bytes_.clear();
  effects_ = {};
}

std::span<const Mutation> MutationBatch::Coalesce() {
  sort_keys_.clear();
  for (const Mutation& mutation : added_) {
    std::array<char, 2 * sizeof(uint64_t)> prefix{};
    mutation.key.copy(prefix.data(), prefix.size());
    sort_keys_.push_back({LoadBigEndian<uint64_t>(prefix.data()),
                          LoadBigEndian<uint64_t>(prefix.data() + sizeof(uint64_t)),
                          sort_keys_.size()});
  }
  // The newest mutation of each key sorts first.
  std::ranges::sort(sort_keys_, [this](const SortKey& left, const SortKey& right) {
    if (left.high_prefix != right.high_prefix) return left.high_prefix < right.high_prefix;
    if (left.low_prefix != right.low_prefix) return left.low_prefix < right.low_prefix;
    const int order = added_[left.added_index].key.compare(added_[right.added_index].key);
    return order != 0 ? order < 0 : left.added_index > right.added_index;
  });

  coalesced_.clear();
  for (const SortKey& sort_key : sort_keys_) {
    const Mutation& mutation = added_[sort_key.added_index];
    if (!coalesced_.empty()) {
      const Mutation& previous = coalesced_.back();
      // The key of a kDropKeyspace sorts before every row of its keyspace.
      const bool is_superseded = previous.type == MutationType::kDropKeyspace
                                     ? mutation.key.starts_with(previous.key)
                                     : mutation.key == previous.key;
      if (is_superseded) continue;
    }
    coalesced_.push_back(mutation);
  }
  return coalesced_;
}

}  // namespace tallydb
