#include "machine.h"

#include <cerrno>
#include <utility>

#include "commit/storage/data_directory.h"
#include "commit/storage/offline_log.h"
#include "commit/storage/verification.h"
#include "engine/testing/memory_engine.h"

namespace tallydb {
namespace {

class MonitoredEngineFactory final : public EngineFactory {
 public:
  // `check_engine` receives each engine that is opened for writing.
  MonitoredEngineFactory(SimulatedFileSystem& file_system, ProtocolMonitor& monitor, NodeId node_id,
                         std::function<void(const Engine&)> check_engine)
      : file_system_(file_system),
        factory_(CreateMemoryEngineFactory(file_system)),
        monitor_(monitor),
        node_id_(node_id),
        check_engine_(std::move(check_engine)) {}

  Result<std::unique_ptr<Engine>> OpenEngine(const std::string& directory,
                                             EngineOpenMode mode) override {
    // RocksDB keeps the table files of a seed. The memory engine rewrites its image when it opens,
    // which would hide a missing sync from almost every power loss.
    CHECK(mode != EngineOpenMode::kReadWrite ||
              !file_system_.HasUnsyncedContent(JoinPath(directory, "image")),
          "P2: node {} opens an engine whose image is not synced", node_id_);
    ASSIGN_OR_RETURN(std::unique_ptr<Engine> engine, factory_->OpenEngine(directory, mode));
    if (mode == EngineOpenMode::kReadWrite) check_engine_(*engine);
    monitor_.SetEngine(node_id_, *engine);
    return engine;
  }

  Status VerifyInternalChecksums(const std::string& path) override {
    return factory_->VerifyInternalChecksums(path);
  }

 private:
  const SimulatedFileSystem& file_system_;
  const std::unique_ptr<EngineFactory> factory_;
  ProtocolMonitor& monitor_;
  const NodeId node_id_;
  const std::function<void(const Engine&)> check_engine_;
};

}  // namespace

Machine::Machine(SimulationContext& context, CommitOptions options)
    : context_(context), options_(std::move(options)) {
  EraseDisk();
}

Machine::~Machine() { DestroyProcess(); }

Member Machine::GetMember() const {
  return {.id = node_id_,
          .peer_address = options_.peer_address,
          .sql_address = options_.sql_address,
          .role = options_.member_role,
          .is_log_only = options_.is_log_only};
}

void Machine::EraseDisk() {
  ++erasure_count_;
  node_id_ = NodeId{context_.random.DrawBelow(1'000'000'000) + 1};
  context_.monitor.SetSendObserver(node_id_, [this](uint64_t boot_nonce, bool is_vote) {
    if (std::exchange(boot_nonce_, boot_nonce) != boot_nonce) CheckAcknowledgedEntries();
    CheckCatchUpBeforeVote(is_vote);
  });
  ReplaceDisk(std::make_unique<SimulatedFileSystem>(context_.random.DrawInteger()));
}

void Machine::InitializeDirectory(const Membership& initial_membership) {
  Status status = CreateDurableDirectory(*disk_, options_.data_directory);
  if (status.IsOk()) {
    const DataDirectory directory(*disk_, options_.data_directory);
    status = options_.is_log_only ? directory.InitializeLogOnly(node_id_, initial_membership)
                                  : directory.Initialize(*CreateMemoryEngineFactory(*disk_),
                                                         node_id_, initial_membership);
  }
  CHECK(status.IsOk(), "cannot initialize {}: {}", GetName(), status.ToString());
}

bool Machine::HasCaughtUp() {
  if (!options_.is_log_only || !IsRunning()) return GetRole() != NodeRole::kUnavailable;
  const CommitNodeStatus status = GetNode()->GetStatus();
  return status.is_member && status.is_confirmed && status.is_apply_lag_known &&
         status.log_loss.empty();
}

void Machine::InitializeForHandshake() {
  InitializeDirectory({});
  if (GetName() != options_.join_addresses.front()) return;
  CHECK(DataDirectory(*disk_, options_.data_directory).MarkBootstrapNode().IsOk(),
        "cannot mark {} as the founder", GetName());
}

void Machine::ReplaceDisk(std::unique_ptr<SimulatedFileSystem> disk) {
  CHECK(process_ == nullptr, "{} is running", GetName());
  disk_ = std::move(disk);
  position_required_for_vote_.reset();
  disk_->SetFaultInjector(
      [this](FileOperation, const std::string& path) { return InjectDiskFault(path); });
}

void Machine::StartAfter(Duration delay) {
  if (process_ == nullptr) ScheduleUnlessRestarted(delay, [this] { StartProcess(); });
}

void Machine::ScheduleUnlessRestarted(Duration delay, Task task) {
  context_.scheduler.ScheduleAfter(
      delay, [this, generation = ++schedule_generation_, task = std::move(task)]() mutable {
        if (generation == schedule_generation_) task();
      });
}

void Machine::StartProcess() {
  context_.TraceEvent("{} starts as node {}", GetName(), node_id_);
  committed_position_at_start_ = context_.monitor.GetCommittedPosition();
  SeededRandom& random = context_.random;
  // The lease tolerates a difference of a tenth between two clock rates.
  const double clock_rate = 0.96 + static_cast<double>(random.DrawBelow(81)) / 1000;
  const Duration task_delay = options_.election_timeout / (random.DrawPercent(15) ? 40 : 400);
  process_.reset(new Process{SimulatedProcess(context_.scheduler, clock_rate, task_delay)});
  Process& process = *process_;
  process.engine_factory = std::make_unique<MonitoredEngineFactory>(
      *disk_, context_.monitor, node_id_,
      [this](const Engine& engine) { CheckEngineHoldsDurablePoint(engine); });
  process.transport = context_.network.CreateTransport(GetName(), process.threads);
  const bool had_disk_fault = disk_fault_.has_value();
  Result<std::unique_ptr<CommitNode>> node = CommitNode::Open(
      options_, {*disk_, *process.engine_factory, process.threads, process.threads,
                 *process.transport, random.DrawInteger(), nullptr, MakeFileIdentityGetter()});
  if (process.is_dead) return;
  if (!node.IsOk()) {
    CHECK(had_disk_fault, "{} cannot start: {}", GetName(), node.GetStatus().ToString());
    Crash(CrashKind::kKill, options_.reopen_delay);
    return;
  }
  process.node = *std::move(node);
  process.client = std::make_unique<Client>(context_, *process.node, process.threads, GetName());
}

void Machine::MarkProcessDead() {
  process_->is_dead = true;
  context_.network.MuteTransport(GetName());
  if (process_->client != nullptr) process_->client->Disconnect();
}

void Machine::DestroyProcess() {
  if (process_ == nullptr) return;
  MarkProcessDead();
  if (process_->node != nullptr) {
    const CommitNodeStatus status = process_->node->GetStatus();
    // The repair would hide a file that the node itself has left incomplete.
    const std::string& damage = status.damage.engine_damage;
    CHECK(damage.empty() || had_engine_damage_ || IsReadError({StatusCode::kIoError, damage}),
          "{} reports damage that no fault has caused: {}", GetName(), damage);
    Coverage& coverage = context_.coverage;
    coverage.AddCount(Counter::kRecoveryCommits, status.recovery.committed_count);
    coverage.AddCount(Counter::kRecoveryRollbacks, status.recovery.rolled_back_count);
    coverage.AddCount(Counter::kPurgedSegments, status.statistics.purged_segment_count);
    coverage.AddCount(Counter::kHandovers, status.statistics.handover_count);
    coverage.AddCount(Counter::kSeeds, status.statistics.seed_count);
    coverage.AddCount(Counter::kReopens, status.statistics.reopen_count);
  }
  // The destructors' disk operations fail as long as process_ is set.
  process_->client.reset();
  process_->node.reset();
  process_.reset();
}

void Machine::Crash(CrashKind kind, Duration downtime) {
  context_.TraceEvent("{} crashes: kind={}", GetName(), ToInteger(kind));
  DestroyProcess();
  if (kind == CrashKind::kKill) {
    context_.network.ReportUnreachable(GetName());
  } else {
    context_.coverage.AddCount(Counter::kPowerLosses);
    disk_->LosePower(kind == CrashKind::kPowerLoss ? PowerLossMode::kKeepRandomSubset
                                                   : PowerLossMode::kDropUnsynced);
    CheckEndMarker();
  }
  StartAfter(downtime);
}

std::unique_ptr<SimulatedFileSystem> Machine::CopyDisk() {
  context_.TraceEvent("the disk of {} is copied", GetName());
  return disk_->Clone(context_.random.DrawInteger());
}

void Machine::RestoreOldDisk(std::unique_ptr<SimulatedFileSystem> copy, Duration downtime) {
  context_.TraceEvent("{} gets its old disk", GetName());
  Crash(CrashKind::kKill, downtime);
  ReplaceDisk(std::move(copy));
  context_.monitor.ForgetVotes(node_id_);
  context_.monitor.ForgetAcknowledgements(node_id_);
  context_.coverage.AddCount(Counter::kOldDisks);
}

FileIdentityGetter Machine::MakeFileIdentityGetter() const {
  return [this](const std::string&) { return std::to_string(file_generation_); };
}

void Machine::ConfirmDisk() {
  context_.TraceEvent("the operator confirms {}", GetName());
  is_inspecting_disk_ = true;
  const Status status = DiskConfirmation(*disk_, MakeFileIdentityGetter(), options_.data_directory)
                            .WriteConfirmation();
  is_inspecting_disk_ = false;
  CHECK(status.IsOk(), "cannot confirm {}: {}", GetName(), status.ToString());
  context_.coverage.AddCount(Counter::kOperatorConfirmations);
}

void Machine::RestartWithEmptyDisk(Duration downtime) {
  context_.TraceEvent("{} gets an empty disk", GetName());
  Crash(CrashKind::kKill, downtime);
  EraseDisk();
  InitializeForHandshake();
  context_.coverage.AddCount(Counter::kEmptyDisks);
}

void Machine::ShutDown(Duration downtime) {
  if (!IsRunning()) return;
  const Status status = process_->node->Shutdown();
  context_.TraceEvent("{} shuts down: {}", GetName(), status.ToString());
  if (!process_->is_dead) Crash(CrashKind::kKill, downtime);
}

void Machine::CrashAtOperation(uint64_t operation_count, CrashKind kind, Duration downtime,
                               std::string first_path_suffix) {
  disk_fault_ = DiskFault{.remaining_operation_count = operation_count,
                          .crash_kind = kind,
                          .downtime = downtime,
                          .first_path_suffix = std::move(first_path_suffix)};
}

void Machine::FailOperations(uint64_t operation_count, uint64_t failure_count, int error_number) {
  disk_fault_ = DiskFault{operation_count, failure_count, error_number};
}

void Machine::ClearDiskFaults() { disk_fault_.reset(); }

int Machine::InjectDiskFault(const std::string& path) {
  if (process_ == nullptr || is_inspecting_disk_) return 0;
  has_accessed_raft_state_ |= path.find("raft_state") != std::string::npos;
  if (process_->is_dead) return EIO;
  if (!disk_fault_ || !path.ends_with(disk_fault_->first_path_suffix)) return 0;
  disk_fault_->first_path_suffix.clear();
  if (disk_fault_->remaining_operation_count > 0) {
    --disk_fault_->remaining_operation_count;
    return 0;
  }
  const DiskFault fault = *disk_fault_;
  context_.TraceEvent("{} has a disk fault at {}", GetName(), path);
  if (fault.crash_kind) {
    disk_fault_.reset();
    MarkProcessDead();
    ScheduleUnlessRestarted({}, [this, fault] { Crash(*fault.crash_kind, fault.downtime); });
    return EIO;
  }
  if (--disk_fault_->failure_count == 0) disk_fault_.reset();
  return fault.error_number;
}

// The primary refills a log that lacks entries, so clients rarely notice such a loss.
void Machine::CheckAcknowledgedEntries() {
  is_inspecting_disk_ = true;
  const auto state = DataDirectory(*disk_, options_.data_directory).ReadRaftState();
  if (state.IsOk() && state->has_lost_entries) {
    context_.monitor.ForgetAcknowledgements(node_id_);
  } else if (const auto log = OpenLogReadOnly(*disk_, options_.data_directory); log.IsOk()) {
    const LogIndex last_index = (*log)->GetLastPosition().index;
    const LogIndex acknowledged_index = context_.monitor.GetAcknowledgedIndex(node_id_);
    CHECK(last_index >= acknowledged_index,
          "P1: {} has recovered with last_index={} and without has_lost_entries, but "
          "acknowledged_index={}",
          GetName(), last_index, acknowledged_index);
  }
  is_inspecting_disk_ = false;
}

// A marker that lags matters only if the last batch is damaged too.
void Machine::CheckEndMarker() {
  is_inspecting_disk_ = true;
  const auto marker = Log::ReadEndMarker(*disk_, JoinPath(options_.data_directory, "log"));
  const auto state = DataDirectory(*disk_, options_.data_directory).ReadRaftState();
  // The next start completes the replacement of the log by a seed.
  const bool is_replacing_log =
      std::ranges::any_of(std::array{"seed_point", "log_start_point"}, [&](const char* name) {
        const Result<bool> has_path = disk_->HasPath(JoinPath(options_.data_directory, name));
        return has_path.IsOk() && *has_path;
      });
  is_inspecting_disk_ = false;
  if (is_replacing_log || !marker || !state.IsOk() || state->has_lost_entries) return;
  const LogIndex acknowledged_index = context_.monitor.GetAcknowledgedIndex(node_id_);
  CHECK(marker->last_position.index >= acknowledged_index,
        "P1: the end marker of {} has index={} after a power loss, but acknowledged_index={}",
        GetName(), marker->last_position.index, acknowledged_index);
}

// Recovery takes an engine that ends before the durable point for damaged, and a seed hides that.
void Machine::CheckEngineHoldsDurablePoint(const Engine& engine) {
  is_inspecting_disk_ = true;
  const auto point = DataDirectory(*disk_, options_.data_directory).ReadDurablePoint();
  is_inspecting_disk_ = false;
  if (!point.IsOk()) return;
  const Status status = CheckEngineHoldsPoint(engine, *point);
  CHECK(status.IsOk(), "P2: {} opens an outdated engine: {}", GetName(), status.GetMessage());
}

// After a node has recorded a loss, its log must again cover the earlier commits before it votes.
void Machine::CheckCatchUpBeforeVote(bool is_vote) {
  is_inspecting_disk_ = true;
  if (std::exchange(has_accessed_raft_state_, false) && !position_required_for_vote_) {
    const auto state = DataDirectory(*disk_, options_.data_directory).ReadRaftState();
    if (state.IsOk() && state->has_lost_entries)
      position_required_for_vote_ = committed_position_at_start_;
  }
  if (is_vote && position_required_for_vote_) {
    const Result<std::unique_ptr<Log>> log = OpenLogReadOnly(*disk_, options_.data_directory);
    if (log.IsOk()) {
      const LogPosition last = (*log)->GetLastPosition();
      CHECK(last >= *position_required_for_vote_,
            "P6: {} lost entries and votes with a log that ends at ({}, {}), before ({}, {})",
            GetName(), last.epoch, last.index, position_required_for_vote_->epoch,
            position_required_for_vote_->index);
      context_.coverage.AddCount(Counter::kVotesAfterCatchUp);
    }
    position_required_for_vote_.reset();
  }
  is_inspecting_disk_ = false;
}

bool Machine::CorruptLog() {
  const std::string directory = DataDirectory(*disk_, options_.data_directory).GetLogPath();
  Result<std::vector<std::string>> names = disk_->ListDirectory(directory);
  if (!names.IsOk()) return false;
  // A node refuses to start with a damaged manifest.
  std::erase(*names, "manifest");
  if (names->empty()) return false;
  const std::string path = JoinPath(directory, (*names)[context_.random.DrawBelow(names->size())]);
  const Result<std::string> content = ReadWholeFile(*disk_, path);
  const size_t used_size_bytes = content.IsOk() ? content->find_last_not_of('\0') + 1 : 0;
  if (used_size_bytes == 0) return false;
  const uint64_t offset = context_.random.DrawBelow(used_size_bytes);
  context_.TraceEvent("{} has a corrupt byte at {}:{}", GetName(), path, offset);
  disk_->CorruptByte(path, offset);
  if (path.ends_with("end_marker") && offset % 2 == 0) DestroyEndMarker();
  has_latent_damage_ = true;
  return true;
}

void Machine::DestroyEndMarker() {
  const std::string path = JoinPath(options_.data_directory, "log/end_marker");
  context_.TraceEvent("{} has a corrupt byte in each sector of {}", GetName(), path);
  const size_t size_bytes = ReadWholeFile(*disk_, path)->size();
  // The offsets are odd, so this never reverts the inversion of CorruptLog.
  for (size_t offset = 1; offset < size_bytes; offset += kSectorSizeBytes)
    disk_->CorruptByte(path, offset);
  has_lost_position_bound_ = true;
}

void Machine::VerifyDirectory() {
  const Status status =
      VerifyDataDirectory(*disk_, *CreateMemoryEngineFactory(*disk_), options_.data_directory)
          .GetStatus();
  // Damage in a file that the node never read again is still there.
  const bool has_wrong_rows = status.GetMessage().starts_with("the engine differs");
  if (has_latent_damage_ && status.GetCode() == StatusCode::kDataCorrupted && !has_wrong_rows)
    return;
  CHECK(status.IsOk(), "P2: verify fails on {}: {}", GetName(), status.ToString());
  const Result<std::unique_ptr<Log>> log = OpenLogReadOnly(*disk_, options_.data_directory);
  CHECK(log.IsOk(), "cannot open the log of {}: {}", GetName(), log.GetStatus().ToString());
  context_.history.CheckLog(**log, GetName());
}

}  // namespace tallydb
