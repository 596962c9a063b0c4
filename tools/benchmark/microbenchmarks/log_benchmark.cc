// Measures the latency and CPU time of one synced batch, for each way of writing a segment.

#include <algorithm>
#include <ctime>

#include "base/testing/status_assertions.h"
#include "base/testing/temporary_directory.h"
#include "log/segment_file.h"

namespace tallydb {
namespace {

constexpr int kBatchCount = 1000;

void MeasureWrites(const std::string& path, std::string_view label, OpenMode mode,
                   uint64_t preallocation_limit_bytes, size_t payload_size_bytes) {
  const auto writer = GetValueOrAbort(
      SegmentWriter::Create(GetValueOrAbort(GetPosixFileSystem().OpenFile(path, mode)), /*salt=*/0,
                            {.next_index = LogIndex{1}}, preallocation_limit_bytes));
  const LogEntry entry =
      LogEntry::Create({}, EntryType::kCommitGroup, {}, std::string(payload_size_bytes, 'x'));
  std::vector<Duration> latencies(kBatchCount);
  const std::clock_t cpu_start = std::clock();
  const MonotonicTime start = GetSystemMonotonicTime();
  for (Duration& latency : latencies) {
    const MonotonicTime batch_start = GetSystemMonotonicTime();
    const Status status = writer->AppendBatch({&entry, 1});
    CHECK(status.IsOk(), "{}", status.ToString());
    latency = GetSystemMonotonicTime() - batch_start;
  }
  const Duration mean = (GetSystemMonotonicTime() - start) / kBatchCount;
  std::ranges::sort(latencies);
  fmt::print("{:6} bytes {:8} {:9} mean_us={} p50_us={} p99_us={} cpu_us={}\n", payload_size_bytes,
             mode == OpenMode::kDirect ? "direct" : "buffered", label, mean.count() / 1000,
             latencies[kBatchCount / 2].count() / 1000,
             latencies[kBatchCount * 99 / 100].count() / 1000,
             (std::clock() - cpu_start) / kBatchCount);
}

}  // namespace
}  // namespace tallydb

int main() {
  using namespace tallydb;
  const TemporaryDirectory directory;
  const std::string path = directory.GetChildPath("segment");
  for (const size_t payload_size_bytes : {300, 30'000}) {
    for (const OpenMode mode : {OpenMode::kReadWrite, OpenMode::kDirect}) {
      for (const uint64_t limit_bytes : {0, 64 << 20}) {
        CHECK(WriteSyncedFile(GetPosixFileSystem(), path, "").IsOk(), "cannot create {}", path);
        MeasureWrites(path, limit_bytes == 0 ? "appended" : "extended", mode, limit_bytes,
                      payload_size_bytes);
      }
      MeasureWrites(path, "recycled", mode, 0, payload_size_bytes);
    }
  }
}
