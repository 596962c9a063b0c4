#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "replication/raft/raft_context.h"

namespace tallydb {

// The catch-up of a voter with lost entries while the group has no primary. It copies the log of a
// donor: a candidate that meets its DonorCondition, and which therefore holds every entry
// that an earlier epoch has committed, or can still commit, with the voter's acknowledgement. The
// voter pulls one message at a time, so the donor keeps no state.
//
// Under a primary, a voter pulls only committed entries, from the log donor that the primary names.
class RaftRepair {
 public:
  explicit RaftRepair(RaftContext& context) : context_(context) {}

  // The voter's side. Messages must be of the current epoch.

  // Returns nullopt if that candidate cannot be the donor, if this node has lost no entries, or if
  // a donor has responded within the election timeout.
  std::optional<DonorCondition> GetDonorCondition(NodeId candidate_id,
                                                  LogPosition last_position) const;
  // Returns what this node waits for and what the operator can do, or "" without lost entries.
  std::string DescribeLoss() const;
  MonotonicTime GetDeadline() const;
  void HandleOffer(const wire::Message& message);
  Status HandleResponse(const wire::Message& message, std::vector<LogEntry> entries);
  void HandleTimer();
  // Call for each request of a primary, which ends a repair because it can change the log.
  void SetLogDonor(NodeId id, const std::string& peer_address);
  NodeId GetLogDonorId() const {
    return HasDonor() && donor_->is_log_donor ? donor_->id : NodeId{};
  }
  // Once the received entries are durable, requests more or clears has_lost_entries.
  void Flush();

  // The donor's side.

  void HandleRequest(const wire::Message& message);
  void HandleLogRead(const LogRead& read, std::vector<LogEntry> entries);

 private:
  struct Donor {
    NodeId id{};
    std::string peer_address;
    Epoch epoch{};  // Of its candidacy. A later epoch ends the repair.
    LogPosition last_position;
    uint64_t last_checksum = 0;
    LogPosition hint_position;                     // As in wire::RepairRequest.
    std::optional<LogPosition> previous_position;  // Of the last response.
    MonotonicTime last_response_time;
    std::optional<MonotonicTime> retry_time;  // Unset if the next request is due.
    bool is_log_donor =
        false;  // It then has no last_position, last_checksum or last_response_time.
  };

  bool HasDonor() const { return donor_ && donor_->epoch == context_.GetEpoch(); }
  // Without `previous_position`, the recipient needs a seed.
  void SendResponse(NodeId recipient_id, std::optional<LogPosition> previous_position,
                    std::vector<LogEntry> entries);

  RaftContext& context_;
  std::optional<Donor> donor_;
  std::map<NodeId, EntryChecksum> last_sent_checksums_;
};

}  // namespace tallydb
