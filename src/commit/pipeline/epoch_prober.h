#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/adaptive_mutex.h"
#include "commit/commit_service.h"
#include "replication/raft/raft.h"
#include "replication/transport/transport.h"

namespace tallydb {

inline constexpr std::string_view kProbeEpochMethod = "probe_epoch";

// Both ends of an epoch probe, which confirms reads without the Raft mutex of either node: the
// primary asks one ReadWitness for its epoch and boot nonce. Thread-safe.
class EpochProber : public std::enable_shared_from_this<EpochProber> {
 public:
  // Call after each input, before any message of its output is sent. Calls to these two are
  // serialized.
  void CopyState(const Raft& raft);
  void ClearState();

  // As CommitService::ProbeEpoch.
  bool SendProbe(Transport& transport, Epoch epoch, size_t selector, ProbeCallback callback);
  std::string MakeResponse() const;

 private:
  bool IsConfirmation(Epoch epoch, std::string_view response) const;

  mutable AdaptiveMutex mutex_;
  Epoch epoch_{};
  uint64_t boot_nonce_ = 0;
  ReadWitnesses witnesses_;
  std::vector<std::string> addresses_;  // Of the preferred witnesses.
};

}  // namespace tallydb
