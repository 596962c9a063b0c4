#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

#include "commit/commit_service.h"

namespace tallydb {

class ConfirmationQueue;
struct PrimaryState;
struct WaitShard;

// Decides when the buffered replies of one connection may be sent. Locks are released before a
// commit is durable, and a primary can be deposed without knowing it. So replies wait until every
// entry that the connection has observed is published, and until the epoch is confirmed after
// the arrival of their requests. On a replica the barrier is always passed. Not thread-safe.
class ReplyBarrier {
 public:
  // Identifies the registration of one statement.
  using Ticket = uint64_t;

  void AttachToPrimary(std::shared_ptr<PrimaryState> primary) { primary_ = std::move(primary); }

  // ---- For the protocol layer ----

  // Between these calls, statements belong to one request of the client, and any round after its
  // arrival confirms them. Other statements need a round that starts when their reply is ready.
  void BeginRequest();
  void EndRequest() { request_round_ = kFreshRound; }
  // While set, a confirmation uses the acknowledgements of pending entries instead of a probe. That
  // saves CPU time and takes up to two commit latencies, so it suits a saturated node.
  void SetPrefersEntryConfirmation(bool prefers_entry) {
    prefers_entry_confirmation_ = prefers_entry;
  }
  // No buffered reply may be written to the socket while this returns false.
  bool IsPassed();
  // An error means that the outcome is unknown: discard the buffered replies and close the
  // connection. The callback runs on the calling event loop, never inline; until then the
  // connection must be neither used nor destroyed.
  Status Wait();
  void Notify(StatusCallback callback);
  // Makes the replies produced so far wait for a round that starts after this call.
  void RequireConfirmation() {
    read_round_ = kFreshRound;
    Raise();
  }
  // Call for every error that the client receives, because it reveals rows or the catalog.
  void RecordError() { RequireConfirmation(); }

  // ---- For the transaction layer ----

  // The newest entry that the connection has observed or written. Never decreases.
  LogIndex GetDependencyIndex() const { return dependency_index_; }
  void AddDependency(LogIndex index) { dependency_index_ = std::max(dependency_index_, index); }

  // Call before each step of a statement. The barrier is then raised before it is next tested,
  // unless ExemptStatement comes first.
  void RegisterStatement(Ticket& ticket) {
    read_round_ = request_round_;
    read_sequenced_index_ = request_sequenced_index_;
    if (ticket == current_ticket_) return;
    ticket = current_ticket_;
    ++registered_statement_count_;
  }
  void ExemptStatement(Ticket& ticket);
  // Makes the replies produced so far wait for everything that the connection has observed.
  void Raise();
  // Call when an entry of this connection has been sequenced at `index`.
  void RecordOwnEntry(LogIndex index);

 private:
  static constexpr uint64_t kFreshRound = UINT64_MAX;

  void RequestConfirmation(bool is_published);

  std::shared_ptr<PrimaryState> primary_;
  WaitShard* publication_shard_ = nullptr;
  std::shared_ptr<ConfirmationQueue> confirmations_;

  // What the connection has observed.
  LogIndex dependency_index_{};
  LogIndex own_index_{};
  uint64_t request_round_ = kFreshRound;
  LogIndex request_sequenced_index_{};  // The last entry when the latest request arrived.
  LogIndex read_sequenced_index_{};     // The same for the request of the latest read.
  uint64_t read_round_ = 0;  // Confirms the reads since the last Raise; zero if there was none.
  Ticket current_ticket_ = 1;
  uint32_t registered_statement_count_ = 0;  // The statements that hold current_ticket_.
  bool prefers_entry_confirmation_ = false;

  // What the buffered replies wait for.
  LogIndex required_index_{};
  LogIndex confirming_index_{};  // Its publication is the next time to test unrequested_round_.
  uint64_t unrequested_round_ = 0;
  uint64_t confirmation_number_ = 0;  // Of the ConfirmationQueue; zero for none.
};

}  // namespace tallydb
