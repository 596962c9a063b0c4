#include "engine/rocks/metadata_preloader.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include "base/socket.h"
#include "base/thread_start.h"

namespace tallydb::rocks {
namespace {

constexpr size_t kPreloadThreadCount = 4;
constexpr size_t kPreloadReadSizeBytes = 256 << 10;

// The partitions follow the data blocks. The second read of a page activates it.
void PreloadFileSuffix(const std::string& path, uint64_t start_offset) {
  std::vector<char> buffer(kPreloadReadSizeBytes);
  for (int pass_number = 0; pass_number < 2; ++pass_number) {
    const UniqueDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.IsOpen()) return;
    // Its own readahead would use large folios, which the kernel cannot evict in part.
    posix_fadvise(file.Get(), 0, 0, POSIX_FADV_RANDOM);
    auto offset = static_cast<off_t>(start_offset);
    while (pread(file.Get(), buffer.data(), buffer.size(), offset) == std::ssize(buffer))
      offset += std::ssize(buffer);
  }
}

}  // namespace

void MetadataPreloader::PreloadLiveFiles(rocksdb::DB& database,
                                         const std::stop_token& stop_token) const {
  rocksdb::TablePropertiesCollection properties_by_path;
  if (memory_size_bytes_ == 0 || !database.GetPropertiesOfAllTables(&properties_by_path).ok())
    return;
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::ranges::stable_sort(files, {}, &rocksdb::LiveFileMetaData::level);
  std::vector<std::pair<std::string, uint64_t>> suffixes;
  uint64_t size_bytes = 0;
  for (const rocksdb::LiveFileMetaData& file : files) {
    const auto found = properties_by_path.find(file.db_path + file.name);
    if (found == properties_by_path.end() || found->second->index_partitions == 0) continue;
    if (size_bytes > memory_size_bytes_ / 2) break;
    size_bytes += file.size - found->second->data_size;
    suffixes.emplace_back(found->first, found->second->data_size);
  }
  if (suffixes.empty()) return;
  std::atomic<size_t> next_index = 0;
  RunOnThreads("preload", kPreloadThreadCount, [&] {
    for (size_t index = next_index++; index < suffixes.size() && !stop_token.stop_requested();
         index = next_index++) {
      PreloadFileSuffix(suffixes[index].first, suffixes[index].second);
    }
  });
  if (!stop_token.stop_requested())
    spdlog::info("preloaded {} MiB of filters and indexes", size_bytes >> 20);
}

void MetadataPreloader::OnTableFileCreated(const rocksdb::TableFileCreationInfo& file) {
  if (file.status.ok()) PreloadNewFile(file.file_path, file.table_properties);
}

void MetadataPreloader::OnExternalFileIngested(rocksdb::DB* /*database*/,
                                               const rocksdb::ExternalFileIngestionInfo& file) {
  PreloadNewFile(file.internal_file_path, file.table_properties);
}

// An open file owns its whole filter and index.
void MetadataPreloader::PreloadNewFile(const std::string& path,
                                       const rocksdb::TableProperties& properties) {
  if (memory_size_bytes_ == 0 || properties.index_partitions == 0) return;
  executor_->Post([path, offset = properties.data_size] { PreloadFileSuffix(path, offset); });
}

}  // namespace tallydb::rocks
