// The input is tried as the last segment of a log, as encoded entries and as a commit group.

#include "base/testing/simulated_file_system.h"
#include "commit/pipeline/commit_group.h"
#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "engine/testing/memory_engine.h"
#include "fuzz_target.h"
#include "log/log.h"

namespace tallydb {
namespace {

constexpr uint64_t kSegmentSizeBytes = 8192;

LogOptions MakeLogOptions() {
  return {.directory = "/log", .segment_size_bytes = kSegmentSizeBytes};
}

std::string MakeCommitGroup() {
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, MakeKey(kFirstUserKeyspace, "a"), "value"});
  AppendMutation(mutation_list, {MutationType::kDelete, MakeKey(kFirstUserKeyspace, "b")});
  const LargeWriteId id{Epoch{1}, LogIndex{1}};
  std::string payload;
  AppendGroupHeader(payload);
  AppendGroupRecord(payload, {GroupRecordType::kCommit, "", mutation_list});
  AppendGroupRecord(payload, {GroupRecordType::kLargeWriteChunk, "", mutation_list, id});
  AppendGroupRecord(payload, {GroupRecordType::kLargeWriteSeal, "", "", id, 1});
  AppendGroupRecord(payload, {GroupRecordType::kPrepare, "gid", mutation_list, id});
  return payload;
}

LogEntry MakeEntry(LogIndex index, std::string_view payload) {
  return LogEntry::Create({Epoch{1}, index}, EntryType::kCommitGroup, {}, payload);
}

struct ValidLog {
  ValidLog() {
    const std::unique_ptr<Log> log = *Log::Open(file_system, MakeLogOptions());
    for (LogIndex index{1}; index <= LogIndex{3}; ++index) {
      const LogEntry entry = MakeEntry(index, MakeCommitGroup());
      CHECK(log->Append({&entry, 1}).IsOk(), "cannot append entry {}", index);
    }
    const std::vector<std::string> names = *file_system.ListDirectory("/log");
    for (const std::string& name : names) {
      std::string content = *ReadWholeFile(file_system, JoinPath("/log", name));
      if (content.find(MakeCommitGroup()) == std::string::npos) continue;
      segment_path = JoinPath("/log", name);
      segment_content = content.substr(0, content.find_last_not_of('\0') + 1);
    }
    CHECK(!segment_path.empty(), "no segment holds the entries");
  }

  SimulatedFileSystem file_system;
  std::string segment_path;
  std::string segment_content;
};

const ValidLog& GetValidLog() {
  static const ValidLog log;
  return log;
}

// A log that opens must hold only entries that were appended.
void OpenWithSegment(std::string content, bool discards_damaged_suffix) {
  const std::unique_ptr<SimulatedFileSystem> file_system = GetValidLog().file_system.Clone();
  if (content.size() % 4 != 0) content.resize(kSegmentSizeBytes);
  CHECK(WriteSyncedFile(*file_system, GetValidLog().segment_path, content).IsOk(), "cannot write");
  LogOptions options = MakeLogOptions();
  options.discards_damaged_suffix = discards_damaged_suffix;
  const Result<std::unique_ptr<Log>> log = Log::Open(*file_system, options);
  if (!log.IsOk()) return;
  static_cast<void>(
      VisitEntries(**log, LogIndex{1}, (*log)->GetLastPosition().index, [](const LogEntry& entry) {
        CHECK(entry.GetPayload() == MakeCommitGroup(), "entry {} was altered", entry.GetIndex());
        return MakeOkStatus();
      }));
}

}  // namespace

std::vector<std::string> MakeSeedInputs() {
  return {GetValidLog().segment_content, MakeCommitGroup(),
          std::string(MakeEntry(LogIndex{1}, MakeCommitGroup()).GetEncoded()),
          EncodeDurablePoint({{Epoch{1}, LogIndex{1}}, {LogIndex{1}, {{{.id = NodeId{1}}}}}})};
}

void RunFuzzInput(std::string_view input) {
  for (const bool discards_damaged_suffix : {false, true}) {
    OpenWithSegment(std::string(input), discards_damaged_suffix);
  }
  std::vector<LogEntry> entries;
  const auto owner = std::make_shared<const std::string>(input);
  static_cast<void>(LogEntry::DecodeEntries(owner, *owner, entries));
  static_cast<void>(ReplayEntry(*CreateMemoryEngine(), MakeEntry(LogIndex{1}, input)));
  static_cast<void>(DecodeDurablePoint(input));
}

}  // namespace tallydb
