#include "transaction/writes/chunk_uploader.h"

#include "base/fiber.h"
#include "base/fiber_memory.h"
#include "commit/large_write/chunk_codec.h"

namespace tallydb {
namespace {

// A write of at most this many chunks can be applied from them while all other commits wait.
constexpr int kUncompressedChunkCount = 32;
constexpr int kCompressionBackoffCount = 15;
constexpr Duration kMaximumChunkPause = std::chrono::milliseconds(100);
constexpr int kChunkPauseFactor = 3;
constexpr size_t kIdleInFlightChunkCount = 8;
constexpr Duration kMinimumIdleDuration = std::chrono::milliseconds(20);

}  // namespace

struct ChunkUploader::Window {
  Mutex mutex;
  size_t in_flight_count ABSL_GUARDED_BY(mutex) = 0;
  Status status ABSL_GUARDED_BY(mutex);
  Duration last_latency ABSL_GUARDED_BY(mutex){};
  Duration minimum_latency ABSL_GUARDED_BY(mutex) = kMaximumChunkPause;
  Waiter completion;
};

ChunkUploader::ChunkUploader(const PrimaryState& primary, const Clock& clock, LargeWriteId id)
    : primary_(primary),
      clock_(clock),
      id_(id),
      window_(std::make_shared<Window>()),
      observed_index_(primary.last_sequenced_index.load()),
      other_commit_time_(clock.GetMonotonicTime()),
      skipped_chunk_count_(kUncompressedChunkCount) {}

Status ChunkUploader::WaitForChunks(size_t maximum_in_flight_count) {
  for (;; window_->completion.Wait()) {
    const MutexLock lock(window_->mutex);
    if (window_->in_flight_count <= maximum_in_flight_count) return window_->status;
  }
}

// A chunk takes the same path as a small commit, so a latency above twice the minimum shows that
// those are queueing; see journal/decisions/large-transactions.md.
void ChunkUploader::YieldToOtherCommits() {
  MutexLock lock(window_->mutex);
  const Duration queueing_delay = window_->last_latency - 2 * window_->minimum_latency;
  lock.Unlock();
  if (queueing_delay > Duration::zero())
    SleepFor(std::min(kChunkPauseFactor * queueing_delay, kMaximumChunkPause));
}

void ChunkUploader::CompressChunk(std::string& mutation_list) {
  if (skipped_chunk_count_ > 0) {
    --skipped_chunk_count_;
    return;
  }
  RunBlocking([&] {
    skipped_chunk_count_ = TryCompressChunk(mutation_list) ? 0 : kCompressionBackoffCount;
  });
}

Status ChunkUploader::AppendChunk(std::string mutation_list) {
  CompressChunk(mutation_list);
  const MonotonicTime now = clock_.GetMonotonicTime();
  const LogIndex last_index = primary_.last_sequenced_index.load();
  if (std::exchange(observed_index_, last_index) != last_index) other_commit_time_ = now;
  // A chunk with a wide row counts as several.
  const size_t size_ratio = std::max<size_t>(mutation_list.size() / kChunkSizeBytes, 1);
  const bool is_idle = now - other_commit_time_ >= kMinimumIdleDuration;
  RETURN_IF_ERROR(WaitForChunks(is_idle ? (kIdleInFlightChunkCount - 1) / size_ratio : 0));
  if (!is_idle) YieldToOtherCommits();
  {
    const MutexLock lock(window_->mutex);
    ++window_->in_flight_count;
  }
  AddFiberHeapBytes(-static_cast<int64_t>(mutation_list.capacity()));
  primary_.commit_service.AppendChunk(
      id_, std::move(mutation_list),
      [window = window_, &clock = clock_, send_time = clock_.GetMonotonicTime()](Status status) {
        {
          const MutexLock lock(window->mutex);
          --window->in_flight_count;
          window->last_latency = clock.GetMonotonicTime() - send_time;
          window->minimum_latency = std::min(window->minimum_latency, window->last_latency);
          if (window->status.IsOk()) window->status = std::move(status);
        }
        window->completion.Signal();
      });
  return {};
}

Status ChunkUploader::Finish() {
  RETURN_IF_ERROR(WaitForChunks(0));
  return AwaitCallback([this](StatusCallback callback) {
    primary_.commit_service.FinishLargeWrite(id_, std::move(callback));
  });
}

}  // namespace tallydb
