#include "backup/archive_progress.h"

#include "base/state_file.h"

namespace tallydb::backup {
namespace {

constexpr uint32_t kProgressFormatVersion = 1;
constexpr std::string_view kProgressSuffix = ".progress";

}  // namespace

Status WriteArchiveProgress(const Repository& repository, NodeId node_id,
                            const ArchiveProgress& progress) {
  std::string payload;
  AppendVarint(payload, ToInteger(progress.archived_index));
  AppendVarint(payload, ToInteger(progress.confirmed_index));
  AppendBigEndian<int64_t>(payload, progress.confirmed_time.time_since_epoch().count());
  AppendVarint(payload, ToInteger(progress.diverged_index));
  const std::string name = fmt::format("node-{}{}", node_id, kProgressSuffix);
  return WriteStateFile(repository.GetKey().GetFileSystem(),
                        JoinPath(repository.GetArchivePath(), name), kProgressFormatVersion,
                        payload);
}

Result<std::vector<ArchiveProgress>> ListArchiveProgress(const Repository& repository) {
  FileSystem& file_system = repository.GetKey().GetFileSystem();
  ASSIGN_OR_RETURN(const auto names, ListIfPresent(file_system, repository.GetArchivePath()));
  std::vector<ArchiveProgress> records;
  for (const std::string& name : names) {
    if (!name.ends_with(kProgressSuffix)) continue;
    const auto payload = ReadStateFile(file_system, JoinPath(repository.GetArchivePath(), name),
                                       kProgressFormatVersion);
    if (payload.GetStatus().GetCode() == StatusCode::kDataCorrupted) continue;
    RETURN_IF_ERROR(payload.GetStatus());
    if (!*payload) continue;
    ByteReader reader(**payload);
    records.push_back({LogIndex{reader.ReadVarint()}, LogIndex{reader.ReadVarint()},
                       WallTime(WallTime::duration(reader.ReadBigEndian<int64_t>())),
                       LogIndex{reader.ReadVarint()}});
  }
  return records;
}

}  // namespace tallydb::backup
