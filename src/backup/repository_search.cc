#include "backup/repository_search.h"

#include <algorithm>
#include <filesystem>
#include <optional>

#include "backup/parallel_files.h"
#include "backup/timed_task_runner.h"

namespace tallydb::backup {
namespace {

constexpr Duration kDirectorySearchTimeout = std::chrono::seconds(5);

struct SearchStep {
  std::optional<FoundRepository> found;
  std::set<std::string> named_paths;
  std::set<std::string> sibling_paths;
};

HistoryEnd MakeIndexOnlyEnd(LogIndex index) { return {.position = {Epoch{}, index}}; }

// The name of a file shows its last index even without the key or the permission to read it.
HistoryEnd FindArchiveEnd(const Repository& repository) {
  if (const auto end = FindHistoryEnd(repository.GetArchive()); end.IsOk()) return *end;
  const Result<LogIndex> index = repository.GetArchive().FindLastIndex();
  return MakeIndexOnlyEnd(index.IsOk() ? *index : LogIndex{});
}

SearchStep ExamineRepository(const std::string& path, const std::string& group_id,
                             const RepositoryKey& key) {
  Result<Repository> repository = Repository::OpenExisting(path, key);
  if (!repository.IsOk()) repository = Repository::OpenWithoutKey(path);
  if (!repository.IsOk() || repository->GetGroupId() != group_id) return {};
  // The records are read first, so that a running archiver cannot make a file look lost.
  FoundRepository found{*repository};
  found.records = ListReadableProgress(*repository, &found.has_unreadable_record);
  if (const HistoryEnd end = FindArchiveEnd(*repository); end.position.index != LogIndex{})
    found.ends.push_back(end);
  SearchStep step;
  if (const auto backups = repository->ListBackups(); backups.IsOk() && !backups->empty()) {
    if (const auto description = backups->back().ReadDescription(); description.IsOk()) {
      found.ends.push_back(GetHistoryEnd(*description));
      step.named_paths.insert(description->separate_archive_path);
      for (const MemberArchive& member : description->archives.members)
        step.named_paths.insert(member.archive.path);
    } else {
      found.ends.push_back(MakeIndexOnlyEnd(backups->back().GetEndIndex()));
    }
  }
  LogIndex recorded_index{};
  for (const ArchiveProgress& record : found.records) {
    step.named_paths.insert({record.own_archive.path, record.successor.path});
    recorded_index = std::max(recorded_index, record.archived_index);
  }
  if (recorded_index > found.GetEndIndex() && !found.HasDivergenceRecord())
    found.ends.push_back(MakeIndexOnlyEnd(recorded_index));
  step.found = std::move(found);
  return step;
}

std::set<std::string> ListSiblingPaths(const std::string& path) {
  const std::string parent_path = std::filesystem::path(path).parent_path();
  std::set<std::string> paths;
  if (const auto names = GetPosixFileSystem().ListDirectory(parent_path); names.IsOk()) {
    for (const std::string& name : *names) paths.insert(JoinPath(parent_path, name));
  }
  return paths;
}

SearchStep RunSearchStep(const std::string& path, bool lists_siblings, const std::string& group_id,
                         const RepositoryKey& key) {
  Result<SearchStep> result =
      TimedTaskRunner().RunTask<SearchStep>(kDirectorySearchTimeout, [=]() -> Result<SearchStep> {
        SearchStep step = ExamineRepository(path, group_id, key);
        if (lists_siblings) step.sibling_paths = ListSiblingPaths(path);
        return step;
      });
  return result.IsOk() ? *std::move(result) : SearchStep();
}

bool AreChecksumsKnown(EntryChecksum left, EntryChecksum right) {
  return left != kUnknownChecksum && right != kUnknownChecksum;
}

}  // namespace

LogIndex FoundRepository::GetEndIndex() const {
  LogIndex index{};
  for (const HistoryEnd& end : ends) index = std::max(index, end.position.index);
  return index;
}

bool FoundRepository::HasDivergenceRecord() const {
  return std::ranges::any_of(
      records, [](const ArchiveProgress& record) { return record.diverged_index != LogIndex{}; });
}

LogIndex FoundRepository::FindLaterIndex(
    const HistoryEnd& own_end, absl::FunctionRef<EntryChecksum(LogIndex)> find_own_checksum,
    const NodeGeneration& only_voter) const {
  const auto is_later = [&](const HistoryEnd& end) {
    if (end.position.index <= own_end.position.index) {
      if (end.time <= own_end.time || own_end.time == WallTime{}) return false;
      // Either a clock went back, which only equal checksums prove, or the group has returned to
      // a snapshot after `own_end`.
      const EntryChecksum own_checksum = find_own_checksum(end.position.index);
      return !AreChecksumsKnown(own_checksum, end.checksum) || own_checksum != end.checksum;
    }
    if (end.time == WallTime{} || end.time >= own_end.time) return true;
    // Either a clock went back, or this repository has an abandoned history. Only a lower epoch,
    // another checksum or an earlier generation proves the latter.
    if (end.position.epoch < own_end.position.epoch) return false;
    const auto checksum = repository.GetArchive().FindChecksum(own_end.position.index);
    if (checksum.IsOk() && AreChecksumsKnown(*checksum, own_end.checksum))
      return *checksum == own_end.checksum;
    return !end.source.Precedes(only_voter);
  };
  LogIndex index{};
  for (const HistoryEnd& end : ends) {
    if (is_later(end)) index = std::max(index, end.position.index);
  }
  return index;
}

std::vector<FoundRepository> FindGroupRepositories(const std::set<std::string>& paths,
                                                   const std::string& group_id,
                                                   const RepositoryKey& key) {
  std::vector<FoundRepository> repositories;
  std::set<std::string> seen_paths;
  std::vector<std::pair<std::string, bool>> pending_paths;  // With `lists_siblings`.
  const auto add_paths = [&](const std::set<std::string>& new_paths, bool lists_siblings) {
    for (const std::string& path : new_paths) {
      if (path.empty()) continue;
      const std::string normal_path = NormalizeArchivePath(path);
      if (seen_paths.insert(normal_path).second)
        pending_paths.emplace_back(normal_path, lists_siblings);
    }
  };
  add_paths(paths, /*lists_siblings=*/true);
  while (!pending_paths.empty()) {
    const auto current_paths = std::exchange(pending_paths, {});
    std::vector<SearchStep> steps(current_paths.size());
    std::ignore = ProcessFilesInParallel(steps.size(), [&](size_t index) {
      const auto& [path, lists_siblings] = current_paths[index];
      steps[index] = RunSearchStep(path, lists_siblings, group_id, key);
      return MakeOkStatus();
    });
    for (SearchStep& step : steps) {
      add_paths(step.named_paths, /*lists_siblings=*/true);
      add_paths(step.sibling_paths, /*lists_siblings=*/false);
      if (step.found) repositories.push_back(*std::move(step.found));
    }
  }
  return repositories;
}

std::vector<ArchiveProgress> ListReadableProgress(const Repository& repository,
                                                  bool* has_unreadable_record) {
  std::vector<ArchiveProgress> records;
  const auto results = ListArchiveProgress(repository);
  if (results.IsOk()) {
    for (const Result<ArchiveProgress>& record : *results) {
      if (record.IsOk()) records.push_back(*record);
    }
  }
  if (has_unreadable_record != nullptr)
    *has_unreadable_record = !results.IsOk() || records.size() < results->size();
  return records;
}

}  // namespace tallydb::backup
