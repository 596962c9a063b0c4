#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "backup/repository.h"
#include "base/socket.h"
#include "engine/engine.h"
#include "replication/transport/transport.h"

namespace tallydb::backup {

using ProgressCallback = std::function<void(std::string_view activity, double completed_fraction)>;

struct BackupOptions {
  std::string peer_address;                  // Of any running node of the repository's group.
  uint64_t rate_limit_bytes_per_second = 0;  // Zero is unlimited.
  bool is_incremental = true;                // Shares unchanged table files with the newest backup.
  std::string separate_archive_path;         // As in BackupDescription.
  BackupArchives archives;
  NodeGeneration source;  // Of the node at `peer_address`.
  // The end of the repository's latest backup in the group's registry, or 0. Unset if no node knows
  // repository ids.
  std::optional<LogIndex> registered_index;
  ProgressCallback report_progress;
};

struct BackupReport {
  BackupDirectory directory;
  BackupDescription description;
  uint64_t copied_bytes = 0;
  uint64_t reused_bytes = 0;  // Of the table files that are shared with the previous backup.
};

// Adds a backup of everything that the node had committed when the call started, and checks every
// checksum of it. A failed or interrupted call adds nothing, and the next one keeps the files that
// it has copied. Blocks.
Result<BackupReport> CreateBackup(const Repository& repository, const BackupOptions& options,
                                  Transport& transport, EngineFactory& engine_factory);

// Excludes other commands that change the backups, as long as the result lives.
Result<UniqueDescriptor> LockBackups(const Repository& repository);

// RocksDB accepts a truncated MANIFEST, and would then open an older state.
Status CheckEngineFileSize(const std::string& path, uint64_t size_bytes,
                           const FileFingerprint& expected);
// Reads every file of the backup.
Status VerifyBackup(const BackupDirectory& directory, const BackupDescription& description,
                    EngineFactory& engine_factory);
// Reads every file of the checkpoint of `description`, or of a copy of it, at `engine_path`.
Status VerifyBackupEngine(const std::string& engine_path, const BackupDescription& description,
                          EngineFactory& engine_factory);

}  // namespace tallydb::backup
