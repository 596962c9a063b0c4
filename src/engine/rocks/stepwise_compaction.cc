#include "engine/rocks/stepwise_compaction.h"

#include <rocksdb/sst_partitioner.h>

#include <algorithm>
#include <map>
#include <memory>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

namespace tallydb::rocks {
namespace {

using FileList = std::vector<rocksdb::SstFileMetaData>;

// The files of the base level. Set during a CompactFiles, which runs on the calling thread.
thread_local const FileList* partitioning_files = nullptr;

// Returns the index of the first of the ascending `files` that ends at or after `key`.
size_t FindFileIndex(const FileList& files, std::string_view key) {
  const auto get_last_key = [](const auto& file) { return std::string_view(file.largestkey); };
  return std::ranges::lower_bound(files, key, {}, get_last_key) - files.begin();
}

class BaseLevelPartitioner final : public rocksdb::SstPartitioner {
 public:
  explicit BaseLevelPartitioner(const FileList& files) : files_(files) {}

  const char* Name() const override { return "BaseLevelPartitioner"; }
  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    return CanDoTrivialMove(*request.prev_user_key, *request.current_user_key)
               ? rocksdb::kNotRequired
               : rocksdb::kRequired;
  }
  bool CanDoTrivialMove(const rocksdb::Slice& first_key, const rocksdb::Slice& last_key) override {
    return FindFileIndex(files_, first_key.ToStringView()) ==
           FindFileIndex(files_, last_key.ToStringView());
  }

 private:
  const FileList& files_;
};

class BaseLevelPartitionerFactory final : public rocksdb::SstPartitionerFactory {
 public:
  const char* Name() const override { return "BaseLevelPartitionerFactory"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& /*context*/) const override {
    if (partitioning_files == nullptr) return nullptr;
    return std::make_unique<BaseLevelPartitioner>(*partitioning_files);
  }
};

std::vector<rocksdb::LevelMetaData> ListLevels(rocksdb::DB& database) {
  rocksdb::ColumnFamilyMetaData metadata;
  database.GetColumnFamilyMetaData(&metadata);
  return std::move(metadata.levels);
}

}  // namespace

void EnableStepwiseCompaction(rocksdb::Options& options) {
  options.sst_partitioner_factory = std::make_shared<BaseLevelPartitionerFactory>();
}

Result<bool> StepwiseCompaction::RunSteps(rocksdb::DB& database, uint64_t file_size_bytes,
                                          const Callbacks& callbacks) {
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kNoCompression;  // As in the first two levels in use.
  options.output_file_size_limit = file_size_bytes;
  options.max_subcompactions = 1;
  // RocksDB adds the older files of level 0, and the overlapping ones of the other levels.
  const auto compact_files = [&](const std::vector<std::string>& names, int output_level) {
    return callbacks.run_step([&] { return database.CompactFiles(options, names, output_level); });
  };

  const auto levels = ListLevels(database);
  int first_level = 1;
  while (first_level < std::ssize(levels) && levels[first_level].files.empty()) ++first_level;
  if (first_level == std::ssize(levels)) return false;
  base_level_ = std::max(has_parts_ ? base_level_.load() : 0, first_level);

  const auto list_oldest_files = [&](uint64_t size_bytes) {
    std::vector<std::string> names;
    for (const rocksdb::SstFileMetaData& file : std::views::reverse(levels.front().files)) {
      size_bytes += file.size;
      if (!callbacks.has_space(size_bytes)) break;
      names.push_back(file.name);
    }
    return names;
  };
  // A level with earlier parts is rewritten too, so the next one starts when that does not fit.
  int split_level = first_level;
  std::vector<std::string> oldest_names;
  if (first_level < base_level_) oldest_names = list_oldest_files(levels[first_level].size);
  if (oldest_names.size() < list_oldest_files(0).size() && first_level > 1) {
    split_level = first_level - 1;
    oldest_names = list_oldest_files(0);
  }
  const FileList& base_files = levels[base_level_].files;
  if (!oldest_names.empty()) {
    partitioning_files = &base_files;
    const Result<bool> is_split = compact_files(oldest_names, split_level);
    partitioning_files = nullptr;
    RETURN_IF_ERROR(is_split.GetStatus());
  }

  struct Part {
    std::vector<std::string> names;
    uint64_t input_bytes = 0;
  };
  std::map<size_t, Part> parts_by_index;
  const auto split_levels = ListLevels(database);
  for (int level = 1; level < base_level_; ++level) {
    for (const rocksdb::SstFileMetaData& file : split_levels[level].files) {
      const size_t index = FindFileIndex(base_files, file.smallestkey);
      Part& part = parts_by_index[index];
      if (part.names.empty() && index < base_files.size())
        part.input_bytes = base_files[index].size;
      part.names.push_back(file.name);
      part.input_bytes += file.size;
    }
  }
  // The small parts can free the space for the large ones. Deletions make the output of a part
  // smaller than its input, so no size rules it out.
  std::vector<Part> parts;
  parts.reserve(parts_by_index.size());
  for (auto& [index, part] : parts_by_index) parts.push_back(std::move(part));
  std::ranges::sort(parts, {}, &Part::input_bytes);
  bool has_merged = false;
  has_parts_ = false;
  for (const Part& part : parts) {
    ASSIGN_OR_RETURN(const bool is_merged, compact_files(part.names, base_level_));
    has_parts_ |= !is_merged;
    // Level 0 grows during the attempts of the larger parts.
    if (!is_merged && has_merged) break;
    has_merged |= is_merged;
  }
  return has_merged && base_level_ + 1 == std::ssize(levels);
}

}  // namespace tallydb::rocks
