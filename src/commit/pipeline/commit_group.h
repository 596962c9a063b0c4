#pragma once

// The payload of a commit group's log entry. README.md describes the format.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/status.h"
#include "commit/commit_service.h"
#include "engine/mutation.h"
#include "log/log_entry.h"

namespace tallydb {

// The first four values equal those of RecordType.
enum class GroupRecordType : uint8_t {
  kCommit = 1,
  kPrepare = 2,
  kCommitPrepared = 3,
  kRollbackPrepared = 4,
  kLargeWriteChunk = 5,  // `mutation_list` is staged, not applied. Read it with DecodeChunk.
  kLargeWriteSeal = 6,   // Every chunk is in the log; `chunk_number` is their count.
  kLargeWriteAbort = 7,
  kComparisonPoint = 8,  // Each node keeps its view at this entry for an online comparison.
};

// Returns "commit", "prepare", "commit_prepared", "rollback_prepared", "chunk", "seal", "abort"
// or "comparison_point".
std::string_view GetRecordTypeName(GroupRecordType type);

// Does not own its bytes.
struct GroupRecord {
  GroupRecordType type = GroupRecordType::kCommit;
  std::string_view gid;
  std::string_view mutation_list;
  std::optional<LargeWriteId> large_write_id;
  uint32_t chunk_number = 0;
  // For readers of a chunk: the catalog rows that its transaction writes. Stored instead of a gid.
  std::string_view schema_mutations;
  // For logical replication; never applied. Needs GroupFormat::kVersion4.
  std::string_view change_list;

  // True if the staged write set becomes visible with this record.
  bool CommitsLargeWrite() const {
    return large_write_id.has_value() &&
           (type == GroupRecordType::kCommit || type == GroupRecordType::kCommitPrepared);
  }
  // Such a record is alone in its entry, which is not prepared as a branch of the engine: the
  // staged files are the engine prepare of a large write.
  bool BypassesEnginePrepare() const {
    return type == GroupRecordType::kLargeWriteChunk || CommitsLargeWrite();
  }
};

// A payload is one header followed by records.
void AppendGroupHeader(std::string& payload);
void AppendGroupRecord(std::string& payload, const GroupRecord& record);
// The same for a `record` with TransactionRecord::change_list, in the entry `index`. Moves the
// history row of that list to the mutations.
void AppendSequencedRecord(std::string& payload, const GroupRecord& record, LogIndex index);

// `offset` increases with the records of an entry.
std::string MakeChangeHistoryKey(LogIndex index, uint32_t offset);
inline LogIndex GetChangeHistoryIndex(std::string_view key) {
  return LogIndex{LoadBigEndian<uint64_t>(key.data() + kKeyspacePrefixSizeBytes)};
}

// Decodes an untrusted payload, which must outlive the reader. Does not decode mutation lists.
class CommitGroupReader {
 public:
  explicit CommitGroupReader(std::string_view payload);

  // Returns nullopt at the end of the payload, or if it is malformed.
  std::optional<GroupRecord> ReadRecord();
  // Call after ReadRecord has returned nullopt.
  Status GetStatus() const;

 private:
  ByteReader reader_;
  uint8_t format_version_;
};

// Calls `visit` for each record of `entry`, if it is a commit group.
Status VisitRecords(const LogEntry& entry, absl::FunctionRef<Status(const GroupRecord&)> visit);

}  // namespace tallydb
