#include "commit/testing/simulated_group.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tallydb {

std::string MakePut(std::string_view name, std::string_view value) {
  std::string mutation_list;
  AppendMutation(mutation_list, {MutationType::kPut, MakeKey(kFirstUserKeyspace, name), value});
  return mutation_list;
}

SimulatedGroupTest::SimulatedGroupTest() {
  spdlog::set_level(spdlog::level::off);
  options_.data_directory = kDirectory;
  options_.log_segment_size_bytes = 64 << 10;
  options_.mutations_per_worker = 4;
}

size_t SimulatedGroupTest::StartGroup(size_t node_count) {
  Membership membership;
  for (size_t index = 0; index < node_count; ++index) {
    membership.members.push_back({NodeId{index + 1}, GetAddress(index), "sql"});
  }
  for (size_t index = 0; index < node_count; ++index) {
    InitializeMachine(index, membership);
    EXPECT_OK(OpenNode(index));
  }
  EXPECT_TRUE(WaitUntilConverged());
  return WaitForPrimary();
}

void SimulatedGroupTest::InitializeMachine(size_t index, const Membership& membership) {
  if (index == machines_.size()) machines_.emplace_back();
  KillNode(index);
  Machine& machine = machines_[index];
  machine.file_system = std::make_unique<SimulatedFileSystem>(scheduler_.GetRandom().DrawInteger());
  ASSERT_OK(CreateDurableDirectory(*machine.file_system, kDirectory));
  ASSERT_OK(DataDirectory(*machine.file_system, kDirectory)
                .Initialize(*CreateMemoryEngineFactory(*machine.file_system),
                            NodeId{++last_node_id_}, membership));
}

Status SimulatedGroupTest::OpenNode(size_t index) {
  KillNode(index);
  Machine& machine = machines_[index];
  machine.engine_factory =
      CreateMemoryEngineFactory(*machine.file_system, &machine.is_engine_overloaded);
  machine.process = std::make_unique<SimulatedProcess>(scheduler_);
  machine.transport = network_.CreateTransport(GetAddress(index), *machine.process);
  CommitOptions options = options_;
  options.peer_address = GetAddress(index);
  options.sql_address = "sql";
  for (size_t peer = 0; peer < machines_.size(); ++peer) {
    if (peer != index) options.join_addresses.push_back(GetAddress(peer));
  }
  ASSIGN_OR_RETURN(
      machine.node,
      CommitNode::Open(
          options, {*machine.file_system, *machine.engine_factory, *machine.process,
                    *machine.process, *machine.transport, scheduler_.GetRandom().DrawInteger()}));
  return MakeOkStatus();
}

void SimulatedGroupTest::ConfirmNode(size_t index) {
  const auto get_file_identity = [](const std::string&) { return std::string(); };
  ASSERT_OK(
      DiskConfirmation(GetFileSystem(index), get_file_identity, kDirectory).WriteConfirmation());
}

void SimulatedGroupTest::KillNode(size_t index) {
  Machine& machine = machines_[index];
  if (machine.transport) network_.MuteTransport(GetAddress(index));
  machine.node = nullptr;
  machine.transport = nullptr;
}

void SimulatedGroupTest::CutPower(size_t index, PowerLossMode mode) {
  KillNode(index);
  GetFileSystem(index).LosePower(mode);
}

Status SimulatedGroupTest::RunRequest(absl::FunctionRef<void(StatusCallback)> request) {
  const auto result = std::make_shared<std::optional<Status>>();
  request([result](Status status) { *result = std::move(status); });
  if (RunUntil([&] { return result->has_value(); })) return **result;
  return MakeError(StatusCode::kQueryCanceled, "the request timed out");
}

size_t SimulatedGroupTest::WaitForPrimary() {
  std::optional<size_t> primary_index;
  const bool has_primary = RunUntil([&] {
    std::pair<Epoch, NodeRole> newest{};
    for (size_t index = 0; index < machines_.size(); ++index) {
      if (!machines_[index].node) continue;
      const CommitNodeStatus status = GetStatus(index);
      if (std::pair(status.epoch, status.role) <= newest) continue;
      newest = {status.epoch, status.role};
      primary_index = index;
    }
    return newest.second == NodeRole::kPrimary;
  });
  CHECK(has_primary, "no primary was elected");
  return *primary_index;
}

bool SimulatedGroupTest::WaitUntilConverged() {
  const size_t primary_index = WaitForPrimary();
  return RunUntil([&] {
    const LogIndex last_index = GetStatus(primary_index).last_log_index;
    return std::ranges::all_of(machines_, [&](const Machine& machine) {
      if (!machine.node) return true;
      const std::shared_ptr<const ReadView> view = machine.node->GetReadView();
      return view && view->applied_index == last_index;
    });
  });
}

Result<LogIndex> SimulatedGroupTest::Sequence(size_t index, const TransactionRecord& record) {
  return GetNode(index).Sequence(GetStatus(index).epoch, record);
}

Status SimulatedGroupTest::Commit(size_t index, const TransactionRecord& record) {
  const Epoch epoch = GetStatus(index).epoch;
  ASSIGN_OR_RETURN(const LogIndex log_index, Sequence(index, record));
  bool is_primary = true;
  const bool is_decided = RunUntil([&] {
    const CommitNodeStatus status = GetStatus(index);
    is_primary = status.role == NodeRole::kPrimary && status.epoch == epoch;
    return !is_primary || status.applied_index >= log_index;
  });
  if (is_decided && is_primary) return MakeOkStatus();
  return MakeError(StatusCode::kTransactionResolutionUnknown, "entry {} was not published",
                   log_index);
}

Status SimulatedGroupTest::CommitPut(size_t index, std::string_view name, std::string_view value) {
  return Commit(index, {.mutation_list = MakePut(name, value)});
}

Result<LargeWriteId> SimulatedGroupTest::StageLargeWrite(
    size_t index, const std::vector<std::string>& mutation_lists) {
  CommitNode& node = GetNode(index);
  ASSIGN_OR_RETURN(const LargeWriteId id, node.BeginLargeWrite(GetStatus(index).epoch, {}));
  for (const std::string& mutation_list : mutation_lists) {
    RETURN_IF_ERROR(RunRequest([&](StatusCallback callback) {
      node.AppendChunk(id, mutation_list, std::move(callback));
    }));
  }
  RETURN_IF_ERROR(
      RunRequest([&](StatusCallback callback) { node.FinishLargeWrite(id, std::move(callback)); }));
  return id;
}

std::optional<std::string> SimulatedGroupTest::ReadValue(size_t index, std::string_view name) {
  const std::shared_ptr<const ReadView> view = GetNode(index).GetReadView();
  CHECK(view != nullptr, "node {} is unavailable", index);
  std::string value;
  const Result<ReadOutcome> outcome =
      view->snapshot->Get(MakeKey(kFirstUserKeyspace, name), ReadTier::kAllowDisk, value);
  CHECK(outcome.IsOk(), "{}", outcome.GetStatus().ToString());
  return *outcome == ReadOutcome::kFound ? std::optional(value) : std::nullopt;
}

void SimulatedGroupTest::PurgeThrough(size_t primary_index, LogIndex index) {
  for (int count = 0; count < 4; ++count) {
    ASSERT_OK(
        CommitPut(primary_index, "padding", std::string(options_.log_segment_size_bytes, 'p')));
  }
  ASSERT_TRUE(RunUntil([&] { return GetStatus(primary_index).first_log_index > index; }));
}

}  // namespace tallydb
