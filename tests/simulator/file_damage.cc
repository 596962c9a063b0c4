// Damage to files other than log segments.

#include <algorithm>

#include "fault_schedule.h"

namespace tallydb {

bool Machine::CorruptFile(const std::string& name) {
  const std::string path = JoinPath(options_.data_directory, name);
  is_inspecting_disk_ = true;
  const Result<std::string> content = ReadWholeFile(*disk_, path);
  is_inspecting_disk_ = false;
  if (!content.IsOk() || content->empty()) return false;
  const uint64_t offset = context_.random.DrawBelow(content->size());
  context_.TraceEvent("{} has a corrupt byte at {}:{}", GetName(), path, offset);
  disk_->CorruptByte(path, offset);
  has_lost_position_bound_ |= name == "raft_state.copy";
  had_engine_damage_ |= name == "engine/image";
  has_latent_damage_ |= name.starts_with("engine/staged-");
  context_.coverage.AddCount(Counter::kDamagedFiles);
  return true;
}

std::vector<std::string> Machine::ListFiles(const std::string& directory_name) {
  is_inspecting_disk_ = true;
  auto names = disk_->ListDirectory(JoinPath(options_.data_directory, directory_name));
  is_inspecting_disk_ = false;
  if (!names.IsOk()) return {};
  for (std::string& name : *names) name = JoinPath(directory_name, name);
  return *std::move(names);
}

// The node needs its peers, or its second copy of the file, to start again.
void FaultSchedule::DamageEssentialFile() {
  std::vector<std::string> names = {"engine/image", "engine/image", "engine/image", "identity",
                                    "durable_point"};
  if (context_.monitor.GetCommittedPosition() != LogPosition{}) names.emplace_back("raft_state");
  if (CanCorruptLog()) names.emplace_back("log/manifest");
  DamageFileOfOneMachine(names[random_.DrawBelow(names.size())]);
}

void FaultSchedule::DamageEngineDuringChange() {
  Machine* primary = FindPrimary(machines_);
  if (primary == nullptr || primary->GetNode()->GetStatus().membership.GetVoterCount() < 4) return;
  ChangeMembership();
  DamageFileOfOneMachine("engine/image");
}

void FaultSchedule::DamageFileOfOneMachine(const std::string& name) {
  const bool has_intact_engines =
      std::ranges::all_of(machines_, [](Machine& machine) { return machine.HasCaughtUp(); });
  if (CountVoters() < 2 || !has_intact_engines || !CanLoseDisk()) return;
  recovering_machine_ = &DrawMachine();
  recovering_machine_->Crash(CrashKind::kPowerLoss, DrawFaultDuration());
  recovering_machine_->CorruptFile(name);
  if (name == "raft_state" && random_.DrawPercent(70)) {
    recovering_machine_->CorruptFile("raft_state.copy");
    context_.monitor.ForgetVotes(recovering_machine_->GetMember().id);
  }
  if (name == "engine/image") context_.coverage.AddCount(Counter::kEngineRepairs);
  // The node without an engine can then have the only log that wins the election.
  if (random_.DrawPercent(50)) CrashAllMachines();
}

// A running node builds or copies these files again.
void FaultSchedule::DamageDerivedFile() {
  for (Machine& machine : machines_) {
    std::vector<std::string> names = machine.ListFiles("engine");
    std::erase_if(names,
                  [](const std::string& name) { return !name.starts_with("engine/staged-"); });
    for (const std::string& checkpoint : machine.ListFiles("checkpoints")) {
      std::ranges::move(machine.ListFiles(checkpoint), std::back_inserter(names));
    }
    names.insert(names.end(), {"committed_point", "scrub_state", "seed_donor"});
    for (const std::string& name : names) {
      if (random_.DrawPercent(50)) machine.CorruptFile(name);
    }
  }
}

}  // namespace tallydb
