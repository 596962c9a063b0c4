#include "replication/testing/raft_test_group.h"

#include <algorithm>

namespace tallydb {

void RaftTestGroup::ResetMachine(size_t index, MemberRole role) {
  if (index == machines_.size()) machines_.emplace_back();
  machines_[index].node.reset();
  machines_[index] = {.options = base_options_};
  machines_[index].options.self = {
      .id = NodeId{++last_node_id_}, .peer_address = GetAddress(index), .role = role};
}

void RaftTestGroup::StartGroup(size_t voter_count, GroupFormat group_format) {
  Membership membership{.group_format = group_format};
  for (size_t index = 0; index < voter_count; ++index) {
    ResetMachine(index, MemberRole::kVoter);
    membership.members.push_back(machines_[index].options.self);
  }
  for (size_t index = 0; index < voter_count; ++index) {
    machines_[index].disk.entries.push_back(LogEntry::Create(
        {Epoch{1}, LogIndex{1}}, EntryType::kMembership, {}, EncodeMembership(membership)));
    RestartNode(index);
  }
  ASSERT_TRUE(WaitUntilConverged());
  if (voter_count == 1) return;  // An only voter needs no confirmation.
  const auto is_confirmed = [](const Machine& machine) {
    return machine.node->GetRaft().IsConfirmed();
  };
  ASSERT_TRUE(
      scheduler_.RunUntil([&] { return std::ranges::all_of(machines_, is_confirmed); }, kTimeout));
}

void RaftTestGroup::StartEmptyNode(size_t index, MemberRole role) {
  ResetMachine(index, role);
  // One address suffices, because a replica forwards the request.
  machines_[index].options.join_addresses = {GetAddress(1)};
  RestartNode(index);
}

void RaftTestGroup::RestartNode(size_t index) {
  Machine& machine = machines_[index];
  machine.node.reset();
  machine.options.random_seed = scheduler_.GetRandom().DrawInteger();
  machine.node =
      std::make_unique<RaftTestNode>(scheduler_, network_, machine.options, machine.disk);
}

void RaftTestGroup::StopNodes(std::initializer_list<size_t> indexes) {
  for (const size_t index : indexes) machines_[index].node.reset();
}

std::optional<size_t> RaftTestGroup::FindPrimary() {
  std::optional<size_t> primary_index;
  for (size_t index = 0; index < machines_.size(); ++index) {
    if (machines_[index].node == nullptr) continue;
    const Raft& raft = GetRaft(index);
    const size_t commit_index = ToInteger(raft.GetCommitIndex());
    if (raft.GetRole() == RaftRole::kPrimary && commit_index > 0 &&
        machines_[index].disk.entries[commit_index - 1].GetEpoch() == raft.GetEpoch() &&
        (!primary_index || raft.GetEpoch() > GetRaft(*primary_index).GetEpoch())) {
      primary_index = index;
    }
  }
  return primary_index;
}

size_t RaftTestGroup::WaitForPrimary() {
  CHECK(scheduler_.RunUntil([&] { return FindPrimary().has_value(); }, kTimeout),
        "no primary was elected");
  return *FindPrimary();
}

bool RaftTestGroup::CommitEntry(size_t primary_index, std::string_view payload) {
  const LogIndex index = GetNode(primary_index).AppendEntry(payload);
  return scheduler_.RunUntil([&] { return GetRaft(primary_index).GetCommitIndex() >= index; },
                             std::chrono::seconds(1)) &&
         HasPayload(primary_index, payload);
}

bool RaftTestGroup::WaitUntilConverged() {
  const auto is_converged = [&] {
    const std::optional<size_t> primary_index = FindPrimary();
    if (!primary_index) return false;
    const LogIndex last_index = GetRaft(*primary_index).GetLastPosition().index;
    return std::ranges::all_of(machines_, [&](const Machine& machine) {
      return machine.node == nullptr ||
             (machine.node->GetRaft().GetCommitIndex() == last_index &&
              machine.node->GetRaft().GetCatchUpIndex().has_value() &&
              !machine.disk.state.has_lost_entries &&
              std::ranges::equal(machine.disk.entries, machines_[*primary_index].disk.entries, {},
                                 &LogEntry::GetChecksum, &LogEntry::GetChecksum));
    });
  };
  return scheduler_.RunUntil(is_converged, kTimeout);
}

bool RaftTestGroup::HasPayload(size_t index, std::string_view payload) const {
  return std::ranges::count(machines_[index].disk.entries, payload, &LogEntry::GetPayload) == 1;
}

}  // namespace tallydb
