#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "sql/session/apply/row_prefetcher.h"
#include "sql/subscription/source_server.h"
#include "sql/types/large_values.h"

namespace tallydb::sql {

// Reads a replication stream on its own thread, which also sends feedback while the applier waits.
// Thread-safe.
class StreamReceiver {
 public:
  // `stream` has run START_REPLICATION. `control` is another connection to the same node.
  // `prefetcher` gets the messages that queue behind others, and must outlive the receiver.
  StreamReceiver(SourceConnection stream, SourceConnection control, RowPrefetcher& prefetcher);
  ~StreamReceiver();

  // Starts the thread. Call it once, before any other method.
  Status Start();
  // Returns CopyData bodies, each with a varint length, or none after `timeout`. The error of the
  // stream follows its last message. The result is valid until the next call.
  Result<std::string_view> TakeMessages(Duration timeout);
  // Returns the error that has ended the stream, even if messages remain.
  Status GetError();
  // Lets the source discard the commits before `lsn`.
  void ConfirmPosition(Lsn lsn) { confirmed_lsn_ = lsn; }
  // Returns the last local time at which the source had no commit after `lsn`, or 0. `lsn` must
  // not decrease.
  int64_t FindSynchronizedTimestamp(Lsn lsn);
  // Calls `query` with the control connection, which the thread does not use meanwhile.
  template <typename Query>
  auto UseControlConnection(Query query) {
    const std::lock_guard lock(control_mutex_);
    return query(*control_);
  }

 private:
  struct Chunk {
    std::string bytes;
    LargeValueCharge charge;
  };

  Status ReceiveMessages(const std::stop_token& stop_token);
  // After an error, `chunk` has the messages that precede it.
  Status FillChunk(Chunk& chunk);
  Status SampleEndPosition();
  Status SendFeedback(bool requests_reply);

  const SourceConnection stream_;
  std::mutex control_mutex_;
  const SourceConnection control_;
  RowPrefetcher& prefetcher_;
  std::atomic<Lsn> confirmed_lsn_ = 0;
  Lsn reported_lsn_ = 0;              // Owned by thread_.
  LargeValueCharge incoming_charge_;  // Owned by thread_. For the message that is arriving.
  size_t discarded_size_bytes_ = 0;   // Owned by thread_. Of a message without a placeholder yet.

  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<Chunk> chunks_;
  std::optional<Chunk> taken_chunk_;
  size_t prefetched_count_ = 0;   // Of the first chunks_.
  size_t queued_size_bytes_ = 0;  // With taken_chunk_, so that large messages do not overlap.
  Status error_;
  std::deque<std::pair<Lsn, int64_t>> end_positions_;  // With the time before each query.
  int64_t synchronized_timestamp_ = 0;

  std::jthread thread_;  // Last, so that it stops first.
};

}  // namespace tallydb::sql
