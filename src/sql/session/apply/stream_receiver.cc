#include "sql/session/apply/stream_receiver.h"

#include "base/thread_start.h"
#include "sql/session/apply/pgoutput_decoder.h"
#include "sql/types/time_zone.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMessageChunkSizeBytes = 64 << 10;
constexpr size_t kMaximumQueuedSizeBytes = 4 << 20;
constexpr Duration kReceiveInterval = std::chrono::milliseconds(20);
constexpr Duration kSampleInterval = std::chrono::milliseconds(250);
constexpr Duration kControlTimeout = std::chrono::seconds(10);
// While PostgreSQL decodes a transaction that it does not publish, it can answer no request.
constexpr auto kStreamTimeout = std::chrono::seconds(300);

}  // namespace

StreamReceiver::StreamReceiver(SourceConnection stream, SourceConnection control,
                               RowPrefetcher& prefetcher)
    : stream_(std::move(stream)), control_(std::move(control)), prefetcher_(prefetcher) {}

Status StreamReceiver::Start() {
  control_->SetResponseTimeout(kControlTimeout);
  stream_->SetLargeMessageHandler([this](size_t size_bytes) {
    if (CheckSourceMessageSize(size_bytes).IsOk()) return incoming_charge_.GrowTo(size_bytes);
    // The applier fails at its placeholder, unless it skips the transaction.
    stream_->DiscardLargeMessage(size_bytes);
    discarded_size_bytes_ = size_bytes;
    return Status();
  });
  const auto receive = [this](const std::stop_token& stop_token) {
    Status status = ReceiveMessages(stop_token);
    const std::lock_guard lock(mutex_);
    error_ = std::move(status);
    condition_.notify_all();
  };
  ASSIGN_OR_RETURN(thread_, StartThread("apply-receiver", receive));
  return {};
}

StreamReceiver::~StreamReceiver() {
  stream_->Interrupt();
  control_->Interrupt();
}

Status StreamReceiver::GetError() {
  const std::lock_guard lock(mutex_);
  return error_;
}

Result<std::string_view> StreamReceiver::TakeMessages(Duration timeout) {
  std::unique_lock lock(mutex_);
  if (taken_chunk_) {
    queued_size_bytes_ -= taken_chunk_->bytes.size();
    taken_chunk_.reset();
    condition_.notify_all();
  }
  condition_.wait_for(lock, timeout, [&] { return !chunks_.empty() || !error_.IsOk(); });
  if (chunks_.empty()) {
    RETURN_IF_ERROR(error_);
    return std::string_view();
  }
  taken_chunk_ = std::move(chunks_.front());
  chunks_.pop_front();
  // The lead grows in steps, because the prefetcher learns the tables from the applier.
  if (prefetched_count_ > 0) --prefetched_count_;
  for (const size_t end = std::min(prefetched_count_ + 4, chunks_.size()); prefetched_count_ < end;
       ++prefetched_count_) {
    const std::string& bytes = chunks_[prefetched_count_].bytes;
    if (bytes.size() < 2 * kMessageChunkSizeBytes) prefetcher_.AddMessages(bytes);
  }
  return std::string_view(taken_chunk_->bytes);
}

int64_t StreamReceiver::FindSynchronizedTimestamp(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  for (; !end_positions_.empty() && end_positions_.front().first <= lsn; end_positions_.pop_front())
    synchronized_timestamp_ = end_positions_.front().second;
  return synchronized_timestamp_;
}

Status StreamReceiver::ReceiveMessages(const std::stop_token& stop_token) {
  MonotonicTime next_sample_time = GetSystemMonotonicTime();
  MonotonicTime receive_time = next_sample_time;
  while (!stop_token.stop_requested()) {
    const MonotonicTime now = GetSystemMonotonicTime();
    const bool is_sample_due = now >= next_sample_time;
    if (is_sample_due) {
      RETURN_IF_ERROR(SampleEndPosition());
      next_sample_time = GetSystemMonotonicTime() + kSampleInterval;
    }
    if (is_sample_due || confirmed_lsn_ != reported_lsn_)
      RETURN_IF_ERROR(SendFeedback(is_sample_due));
    if (std::unique_lock lock(mutex_); !condition_.wait_for(
            lock, kReceiveInterval, [&] { return queued_size_bytes_ < kMaximumQueuedSizeBytes; })) {
      receive_time = now;
      continue;
    }
    Chunk chunk;
    Status status = FillChunk(chunk);
    if (chunk.bytes.empty()) {
      RETURN_IF_ERROR(status);
      if (now < receive_time + kStreamTimeout) continue;
      return MakeError(StatusCode::kConnectionFailure, "the source has sent nothing for {} s",
                       kStreamTimeout.count());
    }
    receive_time = now;
    const std::lock_guard lock(mutex_);
    queued_size_bytes_ += chunk.bytes.size();
    chunks_.push_back(std::move(chunk));
    condition_.notify_all();
    RETURN_IF_ERROR(status);
  }
  return {};
}

Status StreamReceiver::FillChunk(Chunk& chunk) {
  while (chunk.bytes.size() < kMessageChunkSizeBytes) {
    ASSIGN_OR_RETURN(const bool has_message,
                     stream_->PollMessage(chunk.bytes.empty() ? kReceiveInterval : Duration()));
    if (const size_t size_bytes = std::exchange(discarded_size_bytes_, 0))
      AppendLengthPrefixed(chunk.bytes, MakeDiscardedMessage(size_bytes));
    if (!has_message) break;
    ASSIGN_OR_RETURN(const std::string_view body, stream_->ReadCopyData());
    if (body.empty()) return {StatusCode::kConnectionFailure, "the source has ended the stream"};
    AppendLengthPrefixed(chunk.bytes, body);
    chunk.charge = std::exchange(incoming_charge_, {});  // A large message ends its chunk.
    stream_->ReleaseLargeMessage();
  }
  return {};
}

Status StreamReceiver::SampleEndPosition() {
  const int64_t timestamp = ConvertToTimestamp(GetSystemWallTime());
  ASSIGN_OR_RETURN(const Lsn end_lsn, UseControlConnection(FetchEndLsn));
  const std::lock_guard lock(mutex_);
  end_positions_.emplace_back(end_lsn, timestamp);
  return {};
}

Status StreamReceiver::SendFeedback(bool requests_reply) {
  reported_lsn_ = confirmed_lsn_;
  std::string message = "r";
  for (int index = 0; index < 3; ++index)
    AppendBigEndian(message, reported_lsn_);  // Written, flushed and applied.
  AppendBigEndian(message, ConvertToTimestamp(GetSystemWallTime()));
  message += static_cast<char>(requests_reply);
  return stream_->SendCopyData(message);
}

}  // namespace tallydb::sql
