#include "engine/rocks/staging_area.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/sst_file_writer.h>

#include <map>

#include "base/file_system.h"
#include "engine/engine_common.h"
#include "engine/rocks/conversions.h"
#include "engine/rocks/metadata.h"

namespace tallydb::rocks {
namespace {

constexpr std::string_view kTemporarySuffix = ".tmp";

// Writes ascending mutations to table files that each hold one keyspace, so that a file overlaps
// no more of the database than it must.
class TableSequenceWriter {
 public:
  TableSequenceWriter(std::string path_prefix, const rocksdb::Options& options)
      : path_prefix_(std::move(path_prefix)), options_(options) {}

  Status Append(const Mutation& mutation) {
    const KeyspaceId keyspace = GetKeyspace(mutation.key);
    if (!table_ || keyspace != keyspace_ || table_->FileSize() >= options_.target_file_size_base) {
      RETURN_IF_ERROR(Finish());
      keyspace_ = keyspace;
      table_.emplace(rocksdb::EnvOptions(options_), options_, /*column_family=*/nullptr,
                     /*invalidate_page_cache=*/false);
      RETURN_IF_ERROR(
          ConvertStatus(table_->Open(fmt::format("{}{:06}.sst", path_prefix_, ++table_count_))));
    }
    return ConvertStatus(mutation.type == MutationType::kPut
                             ? table_->Put(mutation.key, mutation.value)
                             : table_->Delete(mutation.key));
  }

  // Syncs the last file.
  Status Finish() {
    Status status = table_ ? ConvertStatus(table_->Finish()) : MakeOkStatus();
    table_.reset();
    return status;
  }

 private:
  const std::string path_prefix_;
  const rocksdb::Options& options_;
  std::optional<rocksdb::SstFileWriter> table_;
  KeyspaceId keyspace_{};
  int table_count_ = 0;
};

class RocksStagingWriter final : public StagingWriter {
 public:
  RocksStagingWriter(std::string temporary_path, std::string path, const rocksdb::Options& options,
                     ErrorLatch& latch)
      : temporary_path_(std::move(temporary_path)),
        path_(std::move(path)),
        tables_(JoinPath(temporary_path_, "rows-"), options),
        latch_(latch) {}
  // StagingArea::Recover repeats a removal that fails.
  ~RocksStagingWriter() override { std::ignore = GetPosixFileSystem().Remove(temporary_path_); }

  Status AppendMutations(std::string_view mutation_list) override {
    RETURN_IF_ERROR(validator_.ForEachMutation(
        mutation_list, [this](const Mutation& mutation) { return tables_.Append(mutation); }));
    return latch_.GetStatus();
  }

  Status Finish() override {
    RETURN_IF_ERROR(latch_.Update(tables_.Finish()));
    FileSystem& file_system = GetPosixFileSystem();
    RETURN_IF_ERROR(file_system.SyncDirectory(temporary_path_));
    RETURN_IF_ERROR(file_system.Rename(temporary_path_, path_));
    return file_system.SyncDirectory(GetParentDirectory(path_));
  }

 private:
  const std::string temporary_path_;
  const std::string path_;
  StagingValidator validator_;
  TableSequenceWriter tables_;
  ErrorLatch& latch_;
};

Status WriteCommitTables(const std::string& path_prefix, const rocksdb::Options& options,
                         LogIndex index, std::span<const Mutation> mutations) {
  std::map<std::string, Mutation> sorted;
  for (const Mutation& mutation : mutations) {
    if (mutation.type == MutationType::kDropKeyspace) {
      sorted[MakeDroppedKeyspaceKey(GetKeyspace(mutation.key))] = {};
    } else {
      sorted[std::string(mutation.key)] = mutation;
    }
  }
  const std::string encoded_index = EncodeIndex(index);
  sorted[MakeIngestedIndexKey()] = {.value = encoded_index};
  TableSequenceWriter tables(path_prefix, options);
  for (const auto& [key, mutation] : sorted) {
    RETURN_IF_ERROR(tables.Append({mutation.type, key, mutation.value}));
  }
  return tables.Finish();
}

}  // namespace

std::string StagingArea::GetPath(StagingId id) const {
  return JoinPath(directory_, FormatStagingName(id));
}

Status StagingArea::Recover() {
  FileSystem& file_system = GetPosixFileSystem();
  RETURN_IF_ERROR(CreateDurableDirectory(file_system, directory_));
  RETURN_IF_ERROR(file_system.SyncDirectory(directory_));
  ASSIGN_OR_RETURN(const auto names, file_system.ListDirectory(directory_));
  for (const std::string& name : names) {
    if (!name.ends_with(kTemporarySuffix)) continue;
    RETURN_IF_ERROR(file_system.Remove(JoinPath(directory_, name)));
  }
  return MakeOkStatus();
}

Result<std::unique_ptr<StagingWriter>> StagingArea::CreateWriter(StagingId id) {
  RETURN_IF_ERROR(Discard(id));
  const std::string temporary_path = GetPath(id).append(kTemporarySuffix);
  RETURN_IF_ERROR(GetPosixFileSystem().CreateDirectory(temporary_path));
  return std::make_unique<RocksStagingWriter>(temporary_path, GetPath(id), options_, latch_);
}

Result<std::vector<StagingId>> StagingArea::ListFinished() const {
  const auto names = GetPosixFileSystem().ListDirectory(directory_);
  if (names.GetStatus().GetCode() == StatusCode::kUndefinedFile) return std::vector<StagingId>();
  RETURN_IF_ERROR(names.GetStatus());
  return ParseStagingNames(*names);
}

// The rename comes first, so that a crash cannot leave a part of the files under the final name.
Status StagingArea::Discard(StagingId id) {
  FileSystem& file_system = GetPosixFileSystem();
  ASSIGN_OR_RETURN(const bool exists, file_system.HasPath(GetPath(id)));
  if (!exists) return MakeOkStatus();
  const std::string temporary_path = GetPath(id).append(".discard").append(kTemporarySuffix);
  RETURN_IF_ERROR(file_system.Rename(GetPath(id), temporary_path));
  RETURN_IF_ERROR(file_system.SyncDirectory(directory_));
  return file_system.Remove(temporary_path);
}

Status StagingArea::Ingest(rocksdb::DB& database, LogIndex index, StagingId id,
                           std::span<const Mutation> mutations) {
  FileSystem& file_system = GetPosixFileSystem();
  ASSIGN_OR_RETURN(const auto staged_names, file_system.ListDirectory(GetPath(id)));
  // The ingestion consumes its input names, so it gets hard links.
  const std::string input_path = GetPath(id).append(".ingest").append(kTemporarySuffix);
  RETURN_IF_ERROR(file_system.CreateDirectory(input_path));
  const absl::Cleanup remove_input = [&] { std::ignore = file_system.Remove(input_path); };
  for (const std::string& name : staged_names) {
    RETURN_IF_ERROR(CreateHardLink(JoinPath(GetPath(id), name), JoinPath(input_path, name)));
  }
  RETURN_IF_ERROR(latch_.Update(
      WriteCommitTables(JoinPath(input_path, "commit-"), options_, index, mutations)));

  ASSIGN_OR_RETURN(std::vector<std::string> paths, file_system.ListDirectory(input_path));
  for (std::string& path : paths) path = JoinPath(input_path, path);
  rocksdb::IngestExternalFileOptions options;
  options.move_files = true;
  options.write_global_seqno = false;
  return ConvertStatus(database.IngestExternalFile(paths, options));
}

}  // namespace tallydb::rocks
