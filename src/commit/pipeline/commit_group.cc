#include "commit/pipeline/commit_group.h"

#include "base/format_version.h"

namespace tallydb {
namespace {

constexpr uint8_t kGroupFormatVersion = 1;

// The first byte of a record is its type and these flags.
constexpr uint8_t kTypeMask = 0x0F;
constexpr uint8_t kHasGid = 0x10;
constexpr uint8_t kHasLargeWrite = 0x20;
constexpr uint8_t kHasChangeList = 0x40;

bool RequiresLargeWrite(GroupRecordType type) {
  return type >= GroupRecordType::kLargeWriteChunk && type <= GroupRecordType::kLargeWriteAbort;
}

}  // namespace

std::string_view GetRecordTypeName(GroupRecordType type) {
  switch (type) {
    case GroupRecordType::kCommit:
      return "commit";
    case GroupRecordType::kPrepare:
      return "prepare";
    case GroupRecordType::kCommitPrepared:
      return "commit_prepared";
    case GroupRecordType::kRollbackPrepared:
      return "rollback_prepared";
    case GroupRecordType::kLargeWriteChunk:
      return "chunk";
    case GroupRecordType::kLargeWriteSeal:
      return "seal";
    case GroupRecordType::kLargeWriteAbort:
      return "abort";
    case GroupRecordType::kComparisonPoint:
      return "comparison_point";
  }
  return "unknown";
}

void AppendGroupHeader(std::string& payload) { AppendBigEndian(payload, kGroupFormatVersion); }

void AppendGroupRecord(std::string& payload, const GroupRecord& record) {
  const std::string_view gid_field =
      record.type == GroupRecordType::kLargeWriteChunk ? record.schema_mutations : record.gid;
  payload.push_back(static_cast<char>(ToInteger(record.type) | (gid_field.empty() ? 0 : kHasGid) |
                                      (record.large_write_id ? kHasLargeWrite : 0) |
                                      (record.change_list.empty() ? 0 : kHasChangeList)));
  if (!gid_field.empty()) AppendLengthPrefixed(payload, gid_field);
  if (record.large_write_id) {
    AppendVarint(payload, ToInteger(record.large_write_id->epoch));
    AppendVarint(payload, ToInteger(record.large_write_id->index));
    AppendBigEndian(payload, record.chunk_number);
  }
  AppendLengthPrefixed(payload, record.mutation_list);
  if (!record.change_list.empty()) AppendLengthPrefixed(payload, record.change_list);
}

void AppendSequencedRecord(std::string& payload, const GroupRecord& record, LogIndex index) {
  if (record.change_list.empty()) return AppendGroupRecord(payload, record);
  ByteReader reader(record.change_list);
  const std::string_view history = reader.ReadLengthPrefixed();
  GroupRecord logged_record = record;
  logged_record.change_list = reader.GetRemaining();
  std::string mutation_list;
  if (!history.empty()) {
    mutation_list = record.mutation_list;
    AppendMutation(mutation_list,
                   {MutationType::kPut,
                    MakeChangeHistoryKey(index, static_cast<uint32_t>(payload.size())), history});
    logged_record.mutation_list = mutation_list;
  }
  AppendGroupRecord(payload, logged_record);
}

std::string MakeChangeHistoryKey(LogIndex index, uint32_t offset) {
  std::string key = MakeKey(kChangeHistoryKeyspace);
  AppendBigEndian(key, ToInteger(index));
  AppendBigEndian(key, offset);
  return key;
}

CommitGroupReader::CommitGroupReader(std::string_view payload)
    : reader_(payload), format_version_(reader_.ReadBigEndian<uint8_t>()) {
  if (format_version_ != kGroupFormatVersion) reader_.MarkFailed();
}

std::optional<GroupRecord> CommitGroupReader::ReadRecord() {
  if (reader_.IsAtEnd()) return std::nullopt;
  const auto tag = reader_.ReadBigEndian<uint8_t>();
  GroupRecord record{.type = static_cast<GroupRecordType>(tag & kTypeMask)};
  if (tag & kHasGid) {
    (record.type == GroupRecordType::kLargeWriteChunk ? record.schema_mutations : record.gid) =
        reader_.ReadLengthPrefixed();
  }
  if (tag & kHasLargeWrite) {
    record.large_write_id = {Epoch{reader_.ReadVarint()}, LogIndex{reader_.ReadVarint()}};
    record.chunk_number = reader_.ReadBigEndian<uint32_t>();
  }
  record.mutation_list = reader_.ReadLengthPrefixed();
  if (tag & kHasChangeList) record.change_list = reader_.ReadLengthPrefixed();
  if ((tag & ~(kTypeMask | kHasGid | kHasLargeWrite | kHasChangeList)) != 0 ||
      record.type < GroupRecordType::kCommit || record.type > GroupRecordType::kComparisonPoint ||
      (RequiresLargeWrite(record.type) && !record.large_write_id)) {
    reader_.MarkFailed();
  }
  if (reader_.HasFailed()) return std::nullopt;
  return record;
}

Status CommitGroupReader::GetStatus() const {
  RETURN_IF_ERROR(CheckFormatVersion("commit group", format_version_, kGroupFormatVersion));
  if (reader_.HasFailed()) {
    return MakeError(StatusCode::kDataCorrupted, "commit group has a malformed record");
  }
  return MakeOkStatus();
}

Status VisitRecords(const LogEntry& entry, absl::FunctionRef<Status(const GroupRecord&)> visit) {
  if (entry.GetType() != EntryType::kCommitGroup) return MakeOkStatus();
  CommitGroupReader reader(entry.GetPayload());
  while (const std::optional<GroupRecord> record = reader.ReadRecord())
    RETURN_IF_ERROR(visit(*record));
  return reader.GetStatus();
}

}  // namespace tallydb
