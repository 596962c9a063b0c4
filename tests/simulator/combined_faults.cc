#include "combined_faults.h"

#include <algorithm>
#include <vector>

#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "replication/membership/quorum.h"

namespace tallydb {
namespace {

struct DamagedFile {
  Machine* machine = nullptr;
  std::string path;
  std::string intact_content;
  std::string damaged_content;
};

// Inverts the same bits that damaged the file, unless the node has replaced it.
void UndoDamage(const DamagedFile& file) {
  SimulatedFileSystem& disk = file.machine->GetDisk();
  const Result<std::string> content = ReadWholeFile(disk, file.path);
  if (!content.IsOk() || *content != file.damaged_content) return;
  for (size_t offset = 0; offset < content->size(); ++offset) {
    if ((*content)[offset] != file.intact_content[offset]) disk.CorruptByte(file.path, offset);
  }
}

// Damages `size_bytes` at a multiple of that size, within the last 8 KiB that the file uses.
DamagedFile DamageEndOfFile(SimulationContext& context, Machine& machine, const std::string& path,
                            size_t size_bytes) {
  SimulatedFileSystem& disk = machine.GetDisk();
  const std::string content = *ReadWholeFile(disk, path);
  if (const size_t used_size_bytes = content.find_last_not_of('\0') + 1; used_size_bytes > 0) {
    const size_t distance = context.random.DrawBelow(std::min<size_t>(used_size_bytes, 8192));
    const size_t start = (used_size_bytes - 1 - distance) / size_bytes * size_bytes;
    context.TraceEvent("{} has {} corrupt bytes at {}:{}", machine.GetName(), size_bytes, path,
                       start);
    for (size_t offset = start; offset < std::min(start + size_bytes, content.size()); ++offset)
      disk.CorruptByte(path, offset);
  }
  return {&machine, path, content, *ReadWholeFile(disk, path)};
}

void DamageLog(SimulationContext& context, Machine& machine, size_t voter_count,
               std::vector<DamagedFile>& files) {
  SimulatedFileSystem& disk = machine.GetDisk();
  const std::string& directory = machine.GetDataDirectory();
  if (!OpenLogReadOnly(disk, directory).IsOk()) return;
  std::vector<std::string> names = machine.ListFiles("log");
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(".log"); });
  const std::string name = context.random.DrawPercent(25) ? "log/manifest" : names.back();
  const size_t size_bytes = context.random.DrawPercent(50) ? 1 : 4096;
  files.push_back(DamageEndOfFile(context, machine, JoinPath(directory, name), size_bytes));
  // Without a bound, one of two voters must wait forever once the other has restarted.
  if (voter_count > 2 && context.random.DrawPercent(20)) {
    const std::string path = JoinPath(directory, "log/end_marker");
    const std::string content = *ReadWholeFile(disk, path);
    machine.DestroyEndMarker();
    files.push_back({&machine, path, content, *ReadWholeFile(disk, path)});
  }
  context.coverage.AddCount(Counter::kDamagedLogsBesideOldDisks);
}

std::vector<Machine*> ListVoters(std::deque<Machine>& machines) {
  std::vector<Machine*> voters;
  for (Machine& machine : machines) {
    if (machine.GetMember().IsVoter()) voters.push_back(&machine);
  }
  return voters;
}

// Returns the voters in the membership of the longest log. Membership changes make them differ from
// the configured voters.
std::vector<Machine*> ListCurrentVoters(std::deque<Machine>& machines) {
  CommitNodeStatus newest;
  for (Machine& machine : machines) {
    if (machine.GetNode() == nullptr) continue;
    CommitNodeStatus status = machine.GetNode()->GetStatus();
    if (status.last_log_index > newest.last_log_index) newest = std::move(status);
  }
  std::vector<Machine*> voters;
  for (Machine& machine : machines) {
    if (newest.membership.IsVoter(machine.GetMember().id)) voters.push_back(&machine);
  }
  return voters;
}

std::optional<LogPosition> ReadLostPositionBound(Machine& machine) {
  const DataDirectory directory(machine.GetDisk(), machine.GetDataDirectory());
  if (const auto state = directory.ReadRaftState(); state.IsOk() && state->has_lost_entries)
    return state->loss.position_bound;
  const auto marker = Log::ReadEndMarker(machine.GetDisk(), directory.GetLogPath());
  return marker ? std::optional(marker->last_position) : std::nullopt;
}

}  // namespace

Machine& InjectDamageBesideOldDisk(SimulationContext& context, std::deque<Machine>& machines,
                                   Duration election_timeout) {
  SeededRandom& random = context.random;
  const std::vector<Machine*> voters = ListVoters(machines);
  const auto draw_voter = [&]() -> Machine& { return *voters[random.DrawBelow(voters.size())]; };
  const auto crash_machine = [&](Machine& machine) {
    const auto kind = static_cast<CrashKind>(random.DrawBelow(3));
    machine.Crash(kind,
                  random.DrawDuration({}, (random.DrawPercent(30) ? 25 : 2) * election_timeout));
  };

  Machine& restored = draw_voter();
  std::unique_ptr<SimulatedFileSystem> old_disk = restored.CopyDisk();
  if (voters.size() > 2) context.network.IsolateAddress(draw_voter().GetName());
  context.scheduler.RunFor(random.DrawDuration({}, 4 * election_timeout));

  const double crash_percent = random.DrawPercent(70) ? 100 : 50;
  for (Machine* voter : voters) {
    if (random.DrawPercent(crash_percent)) crash_machine(*voter);
  }
  restored.RestoreOldDisk(std::move(old_disk), random.DrawDuration({}, election_timeout));
  std::vector<DamagedFile> files;
  for (uint64_t count = 1 + random.DrawBelow(2); count > 0; --count) {
    Machine& damaged = draw_voter();
    if (!files.empty() && files.front().machine == &damaged) continue;
    crash_machine(damaged);
    // A lost vote needs a primary, and so three voters with their votes.
    if (count > 1 || voters.size() <= 3 || !random.DrawPercent(15)) {
      DamageLog(context, damaged, voters.size(), files);
      continue;
    }
    for (const char* name : {"raft_state", "raft_state.copy"}) damaged.CorruptFile(name);
    context.monitor.ForgetVotes(damaged.GetMember().id);
  }
  context.network.HealLinks();
  if (!files.empty() && random.DrawPercent(50)) {
    // The voter that has permitted a discard stops before it can be the donor.
    Machine& damaged = *files.front().machine;
    for (int poll_count = 0; poll_count < 1000; ++poll_count) {
      if (damaged.GetNode() != nullptr && !damaged.GetNode()->GetStatus().log_loss.empty()) break;
      context.scheduler.RunFor(election_timeout / 200);
    }
    Machine* donor = std::ranges::max(voters, {}, [](Machine* voter) {
      return voter->GetNode() == nullptr ? LogIndex{}
                                         : voter->GetNode()->GetStatus().last_log_index;
    });
    donor->Crash(CrashKind::kKill, 15 * election_timeout);
  }
  for (uint64_t count = random.DrawBelow(4); count > 0; --count) {
    context.scheduler.RunFor(random.DrawDuration({}, 5 * election_timeout));
    crash_machine(draw_voter());
  }
  context.scheduler.RunFor(30 * election_timeout);
  std::ranges::for_each(files, UndoDamage);
  return restored;
}

void RepeatCampaignOnOldDisk(SimulationContext& context, Machine& primary, Machine& successor,
                             Duration election_timeout) {
  ProtocolMonitor& monitor = context.monitor;
  std::optional<OutgoingMessage> resignation = monitor.TakeResignation();
  primary.GetNode()->TransferPrimary(successor.GetMember().id, election_timeout,
                                     [](const Status&) {});
  if (!context.scheduler.RunUntil(
          [&] { return (resignation = monitor.TakeResignation()).has_value(); }, election_timeout))
    return;
  std::unique_ptr<SimulatedFileSystem> old_disk = successor.CopyDisk();
  const uint64_t vote_count = monitor.GetGrantedVoteCount();
  context.scheduler.RunUntil([&] { return monitor.GetGrantedVoteCount() > vote_count; },
                             election_timeout);
  context.scheduler.RunFor(context.random.DrawDuration({}, election_timeout / 50));
  successor.RestoreOldDisk(std::move(old_disk), Duration::zero());
  context.network.DeliverDuplicate(*resignation);
  context.coverage.AddCount(Counter::kRepeatedCampaigns);
}

void AssertNoOldDiskWhereNeeded(SimulationContext& context, std::deque<Machine>& machines) {
  std::vector<Machine*> voters = ListCurrentVoters(machines);
  const size_t majority_size = voters.size() / 2 + 1;
  std::erase_if(voters, [](Machine* voter) { return voter->GetNode() == nullptr; });
  if (voters.size() > majority_size) return;
  for (Machine* voter : voters) {
    const CommitNodeStatus status = voter->GetNode()->GetStatus();
    if ((status.last_error + status.log_loss).find(kNoOldDiskFileName) == std::string::npos)
      continue;
    const std::optional<LogPosition> bound = ReadLostPositionBound(*voter);
    if (!bound && !voter->HasLostPositionBound()) continue;
    if (bound && std::ranges::any_of(voters, [&](Machine* other) {
          const auto log = OpenLogReadOnly(other->GetDisk(), other->GetDataDirectory());
          return other != voter && log.IsOk() && (*log)->GetLastPosition() >= *bound;
        })) {
      continue;
    }
    voter->Crash(CrashKind::kKill, Duration::zero());
    const std::string path = JoinPath(voter->GetDataDirectory(), kNoOldDiskFileName);
    CHECK(WriteSyncedFile(voter->GetDisk(), path, "").IsOk(), "cannot create {}", path);
    context.TraceEvent("the operator creates {} on {}", path, voter->GetName());
    return;
  }
}

void ConfirmDisksWhereNeeded(std::deque<Machine>& machines, const Machine* restored) {
  const auto can_vote = [&](const Member& member) {
    return std::ranges::any_of(machines, [&](Machine& machine) {
      if (machine.GetMember().id != member.id || machine.GetNode() == nullptr) return false;
      const CommitNodeStatus status = machine.GetNode()->GetStatus();
      const auto state =
          DataDirectory(machine.GetDisk(), machine.GetDataDirectory()).ReadRaftState();
      return status.last_error.empty() && state.IsOk() && !state->has_lost_entries;
    });
  };
  const auto has_intact_members = [&](Machine& machine) {
    return machine.GetNode() == nullptr ||
           std::ranges::all_of(machine.GetNode()->GetStatus().membership.members, can_vote);
  };
  const auto has_odd_voter_set = [](Machine& machine) {
    return machine.GetNode() != nullptr &&
           Quorum(machine.GetNode()->GetStatus().membership).DependsOnConfirmation();
  };
  for (Machine& machine : machines) {
    if (machine.GetNode() == nullptr || &machine == restored) continue;
    const CommitNodeStatus status = machine.GetNode()->GetStatus();
    if (!status.needs_confirmation) continue;
    CHECK(!std::ranges::all_of(machines, has_intact_members),
          "{} needs a confirmation although every member is intact", machine.GetName());
    CHECK(std::ranges::any_of(machines, has_odd_voter_set),
          "{} needs a confirmation although no node has 3 or 5 voters", machine.GetName());
    machine.ConfirmDisk();
  }
}

void StartOnlyVoterOnCopies(SimulationContext& context, Machine& machine,
                            Duration election_timeout) {
  std::unique_ptr<SimulatedFileSystem> old_disk = machine.CopyDisk();
  context.scheduler.RunFor(election_timeout);
  machine.Crash(CrashKind::kKill, Duration::zero());
  std::unique_ptr<SimulatedFileSystem> current_disk = machine.CopyDisk();
  machine.RestoreOldDisk(std::move(old_disk), Duration::zero());
  machine.RenewFileIdentities();
  context.scheduler.RunFor(5 * election_timeout);
  machine.RestoreOldDisk(std::move(current_disk), Duration::zero());
  machine.RenewFileIdentities();
  context.scheduler.RunFor(context.random.DrawDuration({}, election_timeout));
  machine.ConfirmDisk();
  context.coverage.AddCount(Counter::kOnlyVoterCopies);
}

}  // namespace tallydb
