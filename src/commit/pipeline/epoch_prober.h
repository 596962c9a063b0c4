#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/adaptive_mutex.h"
#include "commit/commit_service.h"
#include "replication/raft/raft.h"
#include "replication/transport/transport.h"

namespace tallydb {

inline constexpr std::string_view kProbeLastEntryMethod = "probe_last_entry";

// Both ends of an epoch probe, which confirms reads without the Raft mutex of either node: the
// primary asks enough witnesses for a quorum, in parallel, for their epoch, boot nonce and last
// entry. That entry shows whether the primary has returned to a memory snapshot. Thread-safe.
class EpochProber : public std::enable_shared_from_this<EpochProber> {
 public:
  // Call after each input, before any message of its output is sent. Calls to these two are
  // serialized.
  void CopyState(const Raft& raft);
  void ClearState();

  // As CommitService::ProbeEpoch.
  bool SendProbe(Transport& transport, Epoch epoch, size_t selector, ProbeCallback callback);
  std::string MakeResponse() const;
  // True if the process with `boot_nonce` has sent `response`, and confirms `epoch` with it.
  bool IsConfirmation(Epoch epoch, uint64_t boot_nonce, std::string_view response) const;

 private:
  struct Targets {
    ReadWitnesses witnesses;
    std::vector<std::string> addresses;  // One for each of witnesses.processes.
  };

  void CopyRecentEntries(const Raft& raft);
  // Requires mutex_.
  bool IsForgottenEntry(EntryChecksum entry) const;

  mutable AdaptiveMutex mutex_;
  Epoch epoch_{};
  uint64_t boot_nonce_ = 0;
  // The newest entries of the log, and at least its last one.
  std::deque<EntryChecksum> recent_entries_{EntryChecksum()};
  std::shared_ptr<const Targets> targets_ = std::make_shared<Targets>();
};

}  // namespace tallydb
