// The input is the byte stream of a peer connection. A replica and a primary each receive it.

#include "base/checksum.h"
#include "fuzz_target.h"
#include "replication/raft/raft.h"
#include "replication/transport/frame.h"
#include "replication/wire_format.h"

namespace tallydb {
namespace {

using namespace std::chrono_literals;

Member MakeMember(uint64_t id) { return {.id = NodeId{id}, .peer_address = std::to_string(id)}; }

// One node of a group of two, with a disk that completes every write at once.
class FuzzedNode {
 public:
  explicit FuzzedNode(uint64_t id)
      : raft_({.self = MakeMember(id), .random_seed = id},
              {.base_position = {Epoch{1}, LogIndex{1}},
               .last_index = LogIndex{1},
               .memberships = {{LogIndex{1}, {{MakeMember(1), MakeMember(2)}}}}},
              now_) {}

  // Returns the frames that the node sends in response.
  std::string ReceiveBytes(std::string_view bytes) {
    std::string sent_bytes;
    RunTimer(sent_bytes);
    static_cast<void>(FrameDecoder().ConsumeBytes(bytes, [&](Frame frame) -> Status {
      RepairEntryChecksums(frame.body);
      ASSIGN_OR_RETURN(PeerMessage message, DecodePeerMessage(std::move(frame)));
      static_cast<void>(raft_.HandleMessage(std::move(message), now_));
      RunTimer(sent_bytes);
      return MakeOkStatus();
    }));
    return sent_bytes;
  }

 private:
  // Lets a mutated entry pass its checksum and reach Raft.
  static void RepairEntryChecksums(std::string& body) {
    for (size_t offset = 0; offset + LogEntry::kHeaderSizeBytes <= body.size();) {
      const size_t size_bytes =
          LogEntry::kHeaderSizeBytes + LoadBigEndian<uint32_t>(&body[offset + sizeof(uint64_t)]);
      StoreBigEndian(&body[offset], ComputeChecksum(std::string_view(body).substr(
                                        offset + sizeof(uint64_t), size_bytes - sizeof(uint64_t))));
      offset += size_bytes;
    }
  }

  void AppendEntry(EntryType type, std::string_view payload) {
    const LogPosition position{raft_.GetEpoch(), raft_.GetLastPosition().index + 1};
    static_cast<void>(raft_.AppendEntry(LogEntry::Create(position, type, {}, payload), now_));
  }

  void RunTimer(std::string& sent_bytes) {
    now_ += 30ms;
    raft_.HandleTimer(now_);
    if (raft_.GetRole() == RaftRole::kPrimary) AppendEntry(EntryType::kNoOp, "");
    // The second pass sends what the completed writes of the first have released.
    for (int pass = 0; pass < 2; ++pass) {
      const RaftOutput output = raft_.TakeOutput();
      if (output.state_to_persist) raft_.HandleStatePersisted(now_);
      for (const LogWrite& write : output.log_writes) raft_.HandleLogWritten(write.id, now_);
      for (const LogRead& read : output.log_reads) raft_.HandleLogRead(read, {}, now_);
      if (output.membership_to_append) {
        AppendEntry(EntryType::kMembership, EncodeMembership(*output.membership_to_append));
      }
      for (const OutgoingMessage& outgoing : output.messages) {
        std::vector<std::string_view> parts;
        parts.reserve(outgoing.message.entries.size());
        for (const LogEntry& entry : outgoing.message.entries) parts.push_back(entry.GetEncoded());
        AppendFrame(sent_bytes, FrameKind::kMessage, outgoing.message.header, parts);
      }
    }
  }

  MonotonicTime now_;
  Raft raft_;
};

std::string MakeFrame(wire::Message message, std::string_view body = {}) {
  message.set_format_version(kReplicationFormatVersion);
  message.set_sender_id(3);
  message.set_sender_boot_nonce(3);
  message.set_recipient_id(2);
  message.set_epoch(3);
  std::string frame;
  AppendFrame(frame, FrameKind::kMessage, message.SerializeAsString(), {&body, 1});
  return frame;
}

}  // namespace

// What each node receives during an election and some commits, then a join, or a truncation by a
// later primary and its resignation.
std::vector<std::string> MakeSeedInputs() {
  FuzzedNode primary(1);
  FuzzedNode replica(2);
  std::string primary_input;
  std::string replica_input;
  std::string responses;
  for (int round = 0; round < 5; ++round) {
    const std::string requests = primary.ReceiveBytes(responses);
    responses = replica.ReceiveBytes(requests);
    replica_input += requests;
    primary_input += responses;
  }
  wire::Message message;
  EncodeMember(MakeMember(3), *message.mutable_join_request()->mutable_member());
  primary_input += MakeFrame(message);
  const LogEntry entry =
      LogEntry::Create({Epoch{3}, LogIndex{6}}, EntryType::kMembership, {},
                       EncodeMembership({{MakeMember(1), MakeMember(2), MakeMember(3)}}));
  EncodePosition({Epoch{2}, LogIndex{5}},
                 *message.mutable_append_request()->mutable_previous_position());
  replica_input += MakeFrame(message, entry.GetEncoded());
  message.mutable_resignation()->set_successor_id(2);
  return {primary_input, replica_input + MakeFrame(message)};
}

void RunFuzzInput(std::string_view input) {
  for (const uint64_t id : {1, 2}) FuzzedNode(id).ReceiveBytes(input);
  static_cast<void>(DecodeMembership(input));
  static_cast<void>(DecodeRaftState(input));
}

}  // namespace tallydb
