#include "commit/large_write/large_write_rows.h"

#include "commit/large_write/chunk_codec.h"

namespace tallydb {
namespace {

// The byte after the keyspace prefix. Summary rows sort after all chunks, so that a scan of them
// reads no chunk.
constexpr char kChunkTag = 'c';
constexpr char kSummaryTag = 's';
// The last byte of a summary row's key.
constexpr char kCountField = 'n';
constexpr char kStateField = 's';

std::string MakeTagPrefix(char tag) { return MakeKey(kChunkKeyspace, {&tag, 1}); }

std::string MakeWritePrefix(char tag, LargeWriteId id) {
  std::string key = MakeTagPrefix(tag);
  AppendBigEndian(key, ToInteger(id.epoch));
  AppendBigEndian(key, ToInteger(id.index));
  return key;
}

std::string MakeSummaryKey(LargeWriteId id, char field) {
  return MakeWritePrefix(kSummaryTag, id) + field;
}

void AppendSummaryRow(std::string& mutation_list, LargeWriteId id, char field, uint32_t number) {
  std::string value;
  AppendBigEndian(value, number);
  AppendMutation(mutation_list, {MutationType::kPut, MakeSummaryKey(id, field), value});
}

LargeWriteState GetStateAfter(GroupRecordType type) {
  if (type == GroupRecordType::kLargeWriteSeal) return LargeWriteState::kSealed;
  return type == GroupRecordType::kPrepare ? LargeWriteState::kPrepared
                                           : LargeWriteState::kFinished;
}

Result<std::string> ReadRequiredRow(const EngineSnapshot& snapshot, LargeWriteId id,
                                    std::string_view key) {
  std::string value;
  ASSIGN_OR_RETURN(const ReadOutcome outcome, snapshot.Get(key, ReadTier::kAllowDisk, value));
  if (outcome != ReadOutcome::kFound) {
    return MakeError(StatusCode::kDataCorrupted, "large write ({}, {}) lacks a staged row",
                     id.epoch, id.index);
  }
  return value;
}

Result<std::string> ReadChunk(const EngineSnapshot& snapshot, LargeWriteId id,
                              uint32_t chunk_number) {
  ASSIGN_OR_RETURN(std::string chunk,
                   ReadRequiredRow(snapshot, id, MakeChunkKey(id, chunk_number)));
  std::string decoded;
  RETURN_IF_ERROR(DecodeChunk(chunk, decoded).GetStatus());
  return decoded.empty() ? std::move(chunk) : std::move(decoded);
}

Result<uint32_t> ReadChunkCount(const EngineSnapshot& snapshot, LargeWriteId id) {
  ASSIGN_OR_RETURN(const std::string count_row,
                   ReadRequiredRow(snapshot, id, MakeSummaryKey(id, kCountField)));
  return ByteReader(count_row).ReadBigEndian<uint32_t>();
}

}  // namespace

std::string MakeChunkKey(LargeWriteId id, uint32_t chunk_number) {
  std::string key = MakeWritePrefix(kChunkTag, id);
  AppendBigEndian(key, chunk_number);
  return key;
}

void AppendLargeWriteMutation(std::string& mutation_list, const GroupRecord& record) {
  const LargeWriteId id = *record.large_write_id;
  if (record.type == GroupRecordType::kLargeWriteChunk) {
    AppendSummaryRow(mutation_list, id, kCountField, record.chunk_number + 1);
    return;
  }
  if (record.type == GroupRecordType::kLargeWriteSeal) {
    AppendSummaryRow(mutation_list, id, kCountField, record.chunk_number);
  }
  AppendSummaryRow(mutation_list, id, kStateField, ToInteger(GetStateAfter(record.type)));
}

void AppendLargeWriteDeletions(std::string& mutation_list, const LargeWriteSummary& write) {
  for (uint32_t number = 0; number < write.chunk_count; ++number) {
    AppendMutation(mutation_list, {MutationType::kDelete, MakeChunkKey(write.id, number)});
  }
  for (const char field : {kCountField, kStateField}) {
    AppendMutation(mutation_list, {MutationType::kDelete, MakeSummaryKey(write.id, field)});
  }
}

Result<std::vector<LargeWriteSummary>> ListLargeWrites(const EngineSnapshot& snapshot) {
  const std::string prefix = MakeTagPrefix(kSummaryTag);
  const auto cursor = snapshot.OpenCursor(MakePrefixRange(prefix), ScanDirection::kForward);
  std::vector<LargeWriteSummary> writes;
  while (true) {
    ASSIGN_OR_RETURN(const ReadOutcome outcome, cursor->Advance(ReadTier::kAllowDisk));
    if (outcome != ReadOutcome::kFound) return writes;
    ByteReader key(cursor->GetKey().substr(prefix.size()));
    const LargeWriteId id{Epoch{key.ReadBigEndian<uint64_t>()},
                          LogIndex{key.ReadBigEndian<uint64_t>()}};
    const auto number = ByteReader(cursor->GetValue()).ReadBigEndian<uint32_t>();
    if (writes.empty() || writes.back().id != id) writes.push_back({.id = id});
    if (key.GetRemaining().starts_with(kCountField)) {
      writes.back().chunk_count = number;
    } else {
      writes.back().state = static_cast<LargeWriteState>(number);
    }
  }
}

Result<std::optional<std::vector<std::string>>> ReadChunks(const EngineSnapshot& snapshot,
                                                           LargeWriteId id, uint64_t limit_bytes) {
  constexpr uint64_t kRowOverheadBytes = 128;
  ASSIGN_OR_RETURN(const uint32_t chunk_count, ReadChunkCount(snapshot, id));
  std::vector<std::string> chunks;
  uint64_t size_bytes = 0;
  for (uint32_t number = 0; number < chunk_count; ++number) {
    ASSIGN_OR_RETURN(chunks.emplace_back(), ReadChunk(snapshot, id, number));
    size_bytes += chunks.back().size();
    for (ByteReader reader(chunks.back()); ReadMutation(reader);) size_bytes += kRowOverheadBytes;
    if (size_bytes > limit_bytes) return std::nullopt;
  }
  return chunks;
}

Status VisitPreparedChunks(const EngineSnapshot& snapshot,
                           absl::FunctionRef<Status(std::string_view, std::string_view)> visitor) {
  ASSIGN_OR_RETURN(const std::vector<LargeWriteSummary> writes, ListLargeWrites(snapshot));
  for (const LargeWriteSummary& write : writes) {
    if (write.state != LargeWriteState::kPrepared) continue;
    for (uint32_t number = 0; number < write.chunk_count; ++number) {
      const std::string key = MakeChunkKey(write.id, number);
      ASSIGN_OR_RETURN(const std::string chunk, ReadChunk(snapshot, write.id, number));
      RETURN_IF_ERROR(visitor(key, chunk));
    }
  }
  return MakeOkStatus();
}

Status StagedFileBuilder::AppendChunks(const EngineSnapshot& snapshot, uint32_t chunk_count,
                                       absl::FunctionRef<Status()> before_chunk) {
  constexpr size_t kWideChunkSizeBytes = 2 << 20;
  if (!writer_) {
    ASSIGN_OR_RETURN(writer_, engine_.CreateStagingWriter(id_));
  }
  for (; next_chunk_number_ < chunk_count; ++next_chunk_number_) {
    RETURN_IF_ERROR(before_chunk());
    ASSIGN_OR_RETURN(const std::string chunk, ReadChunk(snapshot, id_, next_chunk_number_));
    has_wide_chunk_ |= chunk.size() > kWideChunkSizeBytes;
    RETURN_IF_ERROR(writer_->AppendMutations(chunk));
  }
  return MakeOkStatus();
}

Status StagedFileBuilder::FinishFiles(const EngineSnapshot& snapshot,
                                      absl::FunctionRef<Status()> before_chunk) {
  ASSIGN_OR_RETURN(const uint32_t chunk_count, ReadChunkCount(snapshot, id_));
  RETURN_IF_ERROR(AppendChunks(snapshot, chunk_count, before_chunk));
  return writer_->Finish();
}

}  // namespace tallydb
