#include "server/change_reader.h"

#include <algorithm>

#include "base/wait_for_callback.h"

namespace tallydb {
namespace {

constexpr size_t kBatchSizeBytes = 256 << 10;
constexpr size_t kMaximumStreamCount = 64;

}  // namespace

Result<ChangeBatch> ChangeReader::ReadChanges(const ChangeRequest& request) {
  const std::shared_ptr<const ReadView> view = node_.GetReadView();
  if (!view) return MakeError(StatusCode::kCannotConnectNow, "the node is catching up");
  ASSIGN_OR_RETURN(Stream stream, TakeStream(request, *view));
  ChangeBatch batch;
  if (stream.next_index <= view->applied_index) {
    ASSIGN_OR_RETURN(const std::vector<LogEntry> entries,
                     WaitForCallback<Result<std::vector<LogEntry>>>([&](auto callback) {
                       node_.ReadCommittedEntries(stream.next_index, kBatchSizeBytes,
                                                  std::move(callback));
                     }));
    for (const LogEntry& entry : entries) {
      RETURN_IF_ERROR(stream.formatter.AppendEntry(entry, batch.json_lines));
      ++stream.next_index;
    }
  }
  batch.next_index = ToInteger(stream.next_index);
  // A node that lags behind the follower lacks the schema changes in between.
  if (stream.next_index <= view->applied_index + 1 || batch.next_index != request.index) {
    streams_.push_back(std::move(stream));
  }
  if (streams_.size() > kMaximumStreamCount) streams_.pop_front();
  return batch;
}

Result<ChangeReader::Stream> ChangeReader::TakeStream(const ChangeRequest& request,
                                                      const ReadView& view) {
  const auto found = std::ranges::find(streams_, request.stream_id, &Stream::id);
  if (found != streams_.end()) {
    Stream stream = std::move(*found);
    streams_.erase(found);
    if (stream.next_index == LogIndex{request.index}) return stream;
  }
  Stream stream{request.stream_id,
                request.index == 0 ? node_.GetStatus().first_log_index : LogIndex{request.index}};
  RETURN_IF_ERROR(stream.formatter.LoadCatalog(*view.snapshot, stream.next_index));
  return stream;
}

}  // namespace tallydb
