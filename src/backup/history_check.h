#pragma once

// Decides whether backups, archives and nodes hold one history, also where they share no entry.

#include <string_view>

#include "backup/repository.h"

namespace tallydb::backup {

// The last entry of a backup, an archive or a node.
struct HistoryEnd {
  // Within one history, only a step of the clock makes this true for the lower index.
  bool IsLaterThan(const HistoryEnd& other) const;

  LogPosition position;  // Index 0 without entries; epoch 0 if the epoch and `time` are unknown.
  WallTime time{};
  EntryChecksum checksum = kUnknownChecksum;
  NodeGeneration source;  // Known only for a backup.
};

HistoryEnd GetHistoryEnd(const LogEntry& entry);
HistoryEnd GetHistoryEnd(const BackupDescription& description);
Result<HistoryEnd> FindHistoryEnd(EntryFiles files);
// Returns the ends of the archive and of the newest backup, where they exist.
Result<std::vector<HistoryEnd>> ListHistoryEnds(const Repository& repository);

// Fails with kDataCorrupted if `files` belong to another history than `end`. `subject` names both.
Status CheckFilesShareHistory(const EntryFiles& files, const HistoryEnd& end,
                              std::string_view subject);

}  // namespace tallydb::backup
