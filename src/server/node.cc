#include "server/node.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "backup/log_archiver.h"
#include "backup/log_service.h"
#include "base/audit_log.h"
#include "base/checksum.h"
#include "base/disk_read_limiter.h"
#include "base/fiber.h"
#include "base/fiber_memory.h"
#include "base/scram.h"
#include "base/serial_commit_polling.h"
#include "base/wait_for_callback.h"
#include "commit/commit_node.h"
#include "commit/storage/disk_confirmation.h"
#include "pgwire/wire_server.h"
#include "replication/transport/tcp_transport.h"
#include "server/address_prefetcher.h"
#include "server/admin_protocol.h"
#include "server/admin_service.h"
#include "server/archive_registry_client.h"
#include "server/call_authorization.h"
#include "server/client_access.h"
#include "server/commit_timeline.h"
#include "server/component_options.h"
#include "server/http_server.h"
#include "server/listen_address.h"
#include "server/load_monitor.h"
#include "server/monitoring.h"
#include "server/node_directory.h"
#include "server/node_report.h"
#include "server/pid_file.h"
#include "server/preferred_primary.h"
#include "server/publication_service.h"
#include "server/read_index.h"
#include "server/service_monitor.h"
#include "sql/publication/writer_barrier.h"
#include "sql/session/thread_statement_cache.h"
#include "sql/types/large_values.h"

namespace tallydb {
namespace {

constexpr auto kSwitchoverTimeout = std::chrono::seconds(3);
constexpr auto kBootstrapRetryDelay = std::chrono::milliseconds(200);
constexpr auto kBootstrapPollInterval = std::chrono::milliseconds(20);

std::vector<sql::SystemState::GroupMember> ListGroupMembers(const CommitNodeStatus& status,
                                                            const CommitTimeline& timeline) {
  std::vector<sql::SystemState::GroupMember> rows;
  for (const Member& member : status.membership.members) {
    rows.push_back({member.id, member.sql_address, member.id == status.primary_id, member.IsVoter(),
                    status.epoch});
    if (member.id != status.node_id && status.role != NodeRole::kPrimary) continue;
    const MemberReport report = MakeMemberReport(member, status);
    rows.back().durable_index = LogIndex{report.durable_index};
    rows.back().applied_index = LogIndex{report.applied_index};
    for (const ReplicaStatus& replica : status.replicas) {
      if (replica.member.id != member.id) continue;
      rows.back().is_streaming = replica.is_active;
      rows.back().is_catching_up = replica.needs_seed || replica.has_lost_entries ||
                                   (replica.apply_progress.is_rebuilding && !member.is_log_only);
      rows.back().apply_lag = timeline.GetLag(replica.apply_progress.applied_index);
    }
  }
  return rows;
}

sql::SystemState::LogState DescribeLogState(const CommitNodeStatus& status,
                                            const std::optional<backup::LogArchiver>& archiver) {
  sql::SystemState::LogState state;
  if (status.role != NodeRole::kPrimary) {
    state.is_receiving = status.is_apply_lag_known;
    state.replay_time =
        std::chrono::time_point_cast<WallTime::duration>(GetSystemWallTime() - status.apply_lag);
  }
  if (!archiver) return state;
  const backup::ArchiveActivity activity = archiver->GetActivity();
  state.archived_index = archiver->GetArchivedIndex();
  if (activity.last_advance_time != WallTime())
    state.last_archive_time = activity.last_advance_time;
  state.archive_failure_count = activity.failure_count;
  if (activity.failure_count > 0) state.last_archive_failure_time = activity.last_failure_time;
  return state;
}

// Large values beyond `counted_value_bytes` come on top of the budget.
int64_t MeasureBudgetedMemoryBytes(int64_t counted_value_bytes) {
  if (!HasJemalloc()) return 0;  // A sanitizer's memory has no relation to the budget.
  // A value of max_message_size_mb must be usable with any budget, and its commit copies it.
  constexpr int64_t kCopyCount = 3;
  const int64_t excess_bytes = std::max<int64_t>(
      static_cast<int64_t>(sql::GetLargeValueMemoryUsage()) - counted_value_bytes, 0);
  const auto limit_bytes = static_cast<int64_t>(sql::GetLargeValueMemoryLimit());
  return MeasurePrivateMemoryBytes() - excess_bytes -
         std::min(kCopyCount * excess_bytes, limit_bytes);
}

void SetLogLevels(const NodeConfig& config) {
  spdlog::set_level(spdlog::level::from_str(config.log_level));
  SetAuditLevel(config.audit_log == "all"       ? AuditLevel::kAll
                : config.audit_log == "changes" ? AuditLevel::kChanges
                                                : AuditLevel::kOff);
}

class ServerNode final : public Node {
 public:
  ServerNode(std::string data_directory, NodeConfig config, PidFile pid_file)
      : data_directory_(std::move(data_directory)),
        config_(std::move(config)),
        pid_file_(std::move(pid_file)) {}

  ~ServerNode() override {
    StopServices();
    scan_executor_.reset();
    commit_node_.reset();
    pid_file_.Remove();
  }

  Status Open() {
    SetLogLevels(config_);
    StartAuditSpool(JoinPath(data_directory_, "audit-spool"),
                    (static_cast<uint64_t>(config_.minimum_free_space_mb) << 20) / 2 * 3);
    if (const Status status = pid_file_.WriteProcessId(); !status.IsOk()) {
      spdlog::warn("{}", status.GetMessage());  // A full disk must not prevent a restart.
    }
    ASSIGN_OR_RETURN(ComponentOptions options,
                     MakeComponentOptions(config_, data_directory_, DetectMachineResources()));
    sql::SetLargeValueMemoryLimit(options.large_value_memory_bytes);
    StartMemoryGovernor(options);
    SpillFile::SetLimits(options.spill);
    SetMaximumBlockingThreadCount(config_.disk_read_thread_count);
    options.wire.serial_polling = serial_polling_.get();

    const auto choose_address = std::bind_front(ChooseListenAddress, data_directory_);
    ASSIGN_OR_RETURN(const auto sql_listen_address, choose_address(config_.GetSqlListenAddress()));
    ASSIGN_OR_RETURN(const auto peer_listen_address,
                     choose_address(config_.GetPeerListenAddress()));
    ASSIGN_OR_RETURN(const auto http_listen_address, choose_address(config_.http_address));
    ASSIGN_OR_RETURN(const auto sql_address, ResolveListenAddress(sql_listen_address));
    listens_on_loopback_ = sql_address.IsLoopback();
    RETURN_IF_ERROR(
        LoadClientAccessFiles(config_, data_directory_, listens_on_loopback_, options.wire));
    ASSIGN_OR_RETURN(GroupCredentials credentials,
                     LoadGroupCredentials(JoinPath(data_directory_, kCredentialsFileName)));
    options.wire.mock_salt_secret = GetMockSaltSecret(credentials);
    RETURN_IF_ERROR(OpenCommitNode(options, std::move(credentials), peer_listen_address));
    options.transaction.role_change_callback = [this](NodeRole role) {
      const std::lock_guard lock(wire_server_mutex_);
      if (wire_server_) wire_server_->HandleRoleChange(role == NodeRole::kPrimary);
    };
    options.wire.report_blocked_loop =
        [this, monitor = ServiceMonitor(*commit_node_, options.commit.disk_timeout)](
            bool is_blocked) mutable {
          monitor.UpdateHealth(is_blocked);
          // The thread that calls role_change_callback can be waiting for a hung disk.
          const std::lock_guard lock(wire_server_mutex_);
          if (wire_server_ && transaction_manager_->GetRole() != NodeRole::kPrimary)
            wire_server_->HandleRoleChange(/*is_primary=*/false);
        };
    options.wire.is_former_primary = commit_node_->GetStatus().was_primary_before_start;
    RETURN_IF_ERROR(OpenDatabase(options));
    // Until now a client is refused at once, and tries its next host.
    ASSIGN_OR_RETURN(UniqueDescriptor listener, ListenOn(sql_address));
    {
      const std::lock_guard lock(wire_server_mutex_);
      wire_server_ =
          std::make_unique<pgwire::WireServer>(std::move(listener), options.wire, *database_);
      wire_server_->HandleRoleChange(transaction_manager_->GetRole() == NodeRole::kPrimary);
    }

    upgrade_service_.emplace(*commit_node_, *transaction_manager_, *database_);
    const NodeComponents components{
        config_,           *commit_node_,    *transaction_manager_, *database_,
        *wire_server_,     log_archiver_,    *read_index_service_,  group_id_,
        *memory_governor_, config_reloader_, *upgrade_service_,     data_directory_};
    load_monitor_.emplace(*commit_node_);
    address_prefetcher_.emplace(*commit_node_, *transport_);
    preferred_primary_monitor_.emplace(*commit_node_, *transport_, config_reloader_);
    if (!config_.http_address.empty()) {
      ASSIGN_OR_RETURN(http_server_,
                       HttpServer::Start(http_listen_address, [components](std::string_view path) {
                         return HandleMonitoringRequest(components, path);
                       }));
    }
    admin_service_ = std::make_unique<AdminService>(*transport_, components, *scan_executor_);
    spdlog::info(
        "TallyDB {} started: node_id={}, sql_address={}, peer_address={}, memory_budget_mb={}, "
        "sql_thread_count={}",
        TALLYDB_VERSION, commit_node_->GetStatus().node_id, config_.sql_address,
        config_.peer_address, options.memory_budget_bytes >> 20,
        options.wire.GetMaximumEventLoopCount());
    if (options.wire.maximum_socket_count < options.wire.maximum_session_count) {
      spdlog::warn("the open file limit allows {} connections, fewer than max_connections={}",
                   options.wire.maximum_socket_count, options.wire.maximum_session_count);
    }
    return MakeOkStatus();
  }

  void ReloadConfiguration() override { std::ignore = config_reloader_.Reload(); }

  void SwitchOver() override {
    commit_node_->BeginShutdown();
    const CommitNodeStatus status = commit_node_->GetStatus();
    const size_t active_voter_count = std::ranges::count_if(
        status.replicas,
        [](const auto& replica) { return replica.is_active && replica.member.IsVoter(); });
    if (status.role != NodeRole::kPrimary || active_voter_count == 0) return;
    const auto outcome = WaitForCallback<Status>([this](StatusCallback callback) {
      commit_node_->TransferPrimary(NodeId{}, kSwitchoverTimeout, std::move(callback));
    });
    spdlog::info("switchover before shutdown: {}", outcome.ToString());
  }

  Status Shutdown() override {
    commit_node_->BeginShutdown();
    StopServices();
    return commit_node_->Shutdown();
  }

 private:
  Status ApplyReloadedConfig(const NodeConfig& config) {
    ASSIGN_OR_RETURN(ComponentOptions options,
                     MakeComponentOptions(config, data_directory_, DetectMachineResources()));
    RETURN_IF_ERROR(
        ValidateChangedArchiveKey(*config_reloader_.GetConfig(), config, data_directory_));
    RETURN_IF_ERROR(
        LoadClientAccessFiles(config, data_directory_, listens_on_loopback_, options.wire));
    RETURN_IF_ERROR(
        database_->ReplaceSettings({.default_settings = options.database.default_settings,
                                    .access_audit = options.database.access_audit,
                                    .maximum_session_count = options.wire.maximum_session_count}));
    SetLogLevels(config);
    const std::lock_guard lock(wire_server_mutex_);
    if (wire_server_) wire_server_->ReplaceLoginOptions(std::move(options.wire));
    return MakeOkStatus();
  }

  void StartMemoryGovernor(ComponentOptions& options) {
    const auto budget_bytes = static_cast<int64_t>(options.governor_budget_bytes);
    const std::optional<ScaledSizeLimits>& limits = options.scaled_limits;
    const int64_t counted_value_bytes =
        limits ? static_cast<int64_t>(limits->large_value_memory_bytes) : budget_bytes / 8;
    memory_governor_ = std::make_unique<MemoryGovernor>(
        budget_bytes, std::bind_front(MeasureBudgetedMemoryBytes, counted_value_bytes));
    if (limits) {
      memory_governor_->SetRowSizeLimit(static_cast<int64_t>(limits->maximum_row_size_bytes));
      sql::SetUsualLargeValueMemoryLimit(limits->large_value_memory_bytes);
    }
    memory_governor_->SetEventLoopCount(
        static_cast<int64_t>(options.wire.GetMaximumEventLoopCount()));
    options.engine.memory_governor = options.transaction.memory_governor = memory_governor_.get();
    const auto resize_statement_caches = [budget_bytes](double fraction) {
      sql::ThreadStatementCache::SetTotalLimit(
          static_cast<size_t>(fraction * static_cast<double>(budget_bytes) / 16));
      if (fraction < 0.25) sql::EvictCachedLargeValues();
    };
    resize_statement_caches(1);
    statement_cache_registration_ = memory_governor_->RegisterCache(resize_statement_caches);
  }

  Status OpenCommitNode(const ComponentOptions& options, GroupCredentials credentials,
                        const std::string& listen_address) {
    // The primary is expected to have as many event loops as this node.
    constexpr size_t kSqlThreadCountPerResponder = 8;
    ASSIGN_OR_RETURN(group_id_, GetGroupId(credentials));
    ASSIGN_OR_RETURN(
        transport_,
        CreateTcpTransport(
            {.listen_address = listen_address,
             .credentials = std::move(credentials),
             .serial_polling = serial_polling_.get(),
             .authorize_call = std::bind_front(AuthorizeCall, std::cref(config_reloader_)),
             .reader_memory_limit_bytes = std::max<size_t>(kMinimumReaderMemoryLimitBytes,
                                                           options.governor_budget_bytes / 8),
             .loop_call_thread_count =
                 options.wire.event_loop_count / kSqlThreadCountPerResponder}));
    engine_factory_ = CreateRocksDbEngineFactory(options.engine);
    const DataDirectory directory(GetPosixFileSystem(), data_directory_);
    ASSIGN_OR_RETURN(const bool is_initialized, directory.IsInitialized());
    if (!is_initialized) {
      if (config_.join_addresses.empty()) {
        return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                         "\"{}\" holds no data, and join_addresses is empty", data_directory_);
      }
      RETURN_IF_ERROR(config_.is_log_only
                          ? directory.InitializeLogOnly(GenerateNodeId(), Membership{})
                          : directory.Initialize(*engine_factory_, GenerateNodeId(), Membership{}));
    }
    const CommitEnvironment environment{
        GetPosixFileSystem(),  *engine_factory_,
        GetSystemClock(),      *executor_factory_,
        *transport_,           LoadBigEndian<uint64_t>(GenerateRandomBytes(8).data()),
        serial_polling_.get(), GetPosixFileIdentity,
        &GetDiskReadLimiter()};
    CommitOptions commit_options = options.commit;
    commit_options.commit_record_path = PrepareCommitRecordPath(group_id_, data_directory_);
    ASSIGN_OR_RETURN(commit_node_, CommitNode::Open(commit_options, environment));
    commit_timeline_.emplace(*commit_node_);
    log_service_.emplace(*transport_, *commit_node_);
    read_index_service_.emplace(*transport_, *commit_node_);
    if (config_.is_log_only) {
      commit_node_->SetPurgeLimit(LogIndex{UINT64_MAX});  // Only full nodes archive.
    } else if (!config_.log_archive_directory.empty()) {
      ASSIGN_OR_RETURN(const auto key,
                       backup::RepositoryKey::Load(config_.GetRepositoryKeyPath(data_directory_)));
      log_archiver_.emplace(
          backup::LogArchiverOptions{
              JoinPath(data_directory_, config_.log_archive_directory), group_id_,
              std::bind_front(RegisterArchiveOnPrimary, std::ref(*commit_node_),
                              std::ref(*transport_), group_id_),
              std::chrono::milliseconds(config_.log_archive_interval_ms),
              [this] { return read_index_service_->FetchReadIndex(); }, key,
              std::chrono::seconds(config_.scrub_interval_seconds)},
          *commit_node_, *transport_);
    } else {
      archive_unregistration_thread_ =
          StartArchiveUnregistration(*commit_node_, *transport_, group_id_);
    }
    return MakeOkStatus();
  }

  Status OpenDatabase(const ComponentOptions& options) {
    TransactionManagerOptions transaction_options = options.transaction;
    transaction_options.history_id = ComputeChecksum(group_id_);
    transaction_options.can_publish_unlocked_table = sql::CanPublishUnlockedTable;
    transaction_manager_ = std::make_unique<TransactionManager>(*commit_node_, transaction_options);
    sql::DatabaseOptions database_options = options.database;
    database_options.is_log_only = config_.is_log_only;
    database_options.maximum_session_count = options.wire.maximum_session_count;
    database_options.list_group_members = [this] {
      return ListGroupMembers(commit_node_->GetStatus(), *commit_timeline_);
    };
    database_options.get_log_state = [this] {
      return DescribeLogState(commit_node_->GetStatus(), log_archiver_);
    };
    database_options.data_directory = data_directory_;
    database_options.fetch_read_index = [this] { return read_index_service_->FetchReadIndex(); };
    database_options.reload_configuration = [this] {
      Status status;
      RunBlocking([&] { status = config_reloader_.Reload().GetStatus(); });
      return status;
    };
    database_options.group_access = &group_access_.emplace(
        *transport_, *commit_node_, options.commit.log_retention_size_bytes, log_archiver_);
    ASSIGN_OR_RETURN(database_, sql::Database::Create(*transaction_manager_, database_options));
    slot_service_.emplace(*transport_, *database_->FindReplicationSlots());
    const std::string path = JoinPath(data_directory_, kBootstrapFileName);
    Result<std::string> verifier = ReadWholeFile(GetPosixFileSystem(), path);
    if (verifier.GetStatus().GetCode() == StatusCode::kUndefinedFile) return MakeOkStatus();
    RETURN_IF_ERROR(verifier.GetStatus());
    bootstrap_thread_ = std::jthread(
        [this, path, verifier = *std::move(verifier)](const std::stop_token& stop_token) {
          while (!stop_token.stop_requested() && !TryBootstrap(verifier)) {
            SleepFor(kBootstrapPollInterval);
          }
          if (!stop_token.stop_requested()) std::ignore = GetPosixFileSystem().Remove(path);
        });
    return MakeOkStatus();
  }

  // Returns whether this or another founding node has committed the first administrator.
  bool TryBootstrap(const std::string& verifier) {
    if (transaction_manager_->GetRole() == NodeRole::kPrimary) {
      const Status status = database_->Bootstrap(kDatabaseName, kAdministratorName, verifier);
      if (status.IsOk()) return true;
      spdlog::warn("cannot create the first administrator: {}", status.ToString());
      SleepFor(kBootstrapRetryDelay);
    }
    if (database_->FindPasswordVerifier(kAdministratorName).IsOk()) return true;
    RequestRoleForBootstrap();
    return false;
  }

  // After `init --found-with`, only the founder has the verifier, but any node can be elected.
  void RequestRoleForBootstrap() {
    const CommitNodeStatus status = commit_node_->GetStatus();
    const Member* primary = status.membership.FindMember(status.primary_id);
    const MonotonicTime now = GetSystemMonotonicTime();
    if (status.role == NodeRole::kReplica && primary != nullptr) {
      if (now < bootstrap_request_time_) return;
      const MemberRequest request{ToInteger(status.node_id),
                                  kSwitchoverTimeout / std::chrono::milliseconds(1)};
      transport_->Call(primary->peer_address, kPromoteMethod.name, EncodeAdminMessage(request),
                       kSwitchoverTimeout, [](const Result<std::string>&) {});
    }
    bootstrap_request_time_ = now + kSwitchoverTimeout;
  }

  void StopServices() {
    preferred_primary_monitor_.reset();
    address_prefetcher_.reset();
    load_monitor_.reset();
    admin_service_.reset();
    http_server_.reset();
    std::unique_lock lock(wire_server_mutex_);
    std::unique_ptr<pgwire::WireServer> wire_server = std::move(wire_server_);
    lock.unlock();
    wire_server.reset();
    bootstrap_thread_ = {};
    upgrade_service_.reset();
    slot_service_.reset();
    database_.reset();
    transaction_manager_.reset();
    log_archiver_.reset();
    archive_unregistration_thread_ = {};
    read_index_service_.reset();
    log_service_.reset();
    commit_timeline_.reset();
  }

  const std::string data_directory_;
  const NodeConfig config_;
  const PidFile pid_file_;
  ConfigReloader config_reloader_{data_directory_, config_,
                                  std::bind_front(&ServerNode::ApplyReloadedConfig, this)};
  bool listens_on_loopback_ = false;
  const std::unique_ptr<SerialCommitPolling> serial_polling_ =
      config_.busy_poll_us > 0 ? std::make_unique<SerialCommitPolling>(GetSystemClock()) : nullptr;
  const std::unique_ptr<ExecutorFactory> executor_factory_ =
      CreateThreadExecutorFactory(serial_polling_.get());
  std::unique_ptr<MemoryGovernor> memory_governor_;
  std::shared_ptr<void> statement_cache_registration_;
  std::string group_id_;
  std::unique_ptr<Transport> transport_;
  std::unique_ptr<EngineFactory> engine_factory_;
  std::unique_ptr<CommitNode> commit_node_;
  std::optional<CommitTimeline> commit_timeline_;
  std::optional<backup::LogService> log_service_;
  std::optional<ReadIndexService> read_index_service_;
  std::optional<backup::LogArchiver> log_archiver_;
  std::jthread archive_unregistration_thread_;
  std::unique_ptr<TransactionManager> transaction_manager_;
  std::optional<PublicationGroupAccess> group_access_;
  std::unique_ptr<sql::Database> database_;
  std::optional<SlotService> slot_service_;
  MonotonicTime bootstrap_request_time_ = GetSystemMonotonicTime() + kSwitchoverTimeout;
  std::jthread bootstrap_thread_;
  std::optional<UpgradeService> upgrade_service_;
  std::mutex wire_server_mutex_;  // Guards the pointer for the transaction manager's thread.
  std::unique_ptr<pgwire::WireServer> wire_server_;
  std::unique_ptr<HttpServer> http_server_;
  std::unique_ptr<AdminService> admin_service_;
  std::optional<LoadMonitor> load_monitor_;
  std::optional<AddressPrefetcher> address_prefetcher_;
  std::optional<PreferredPrimaryMonitor> preferred_primary_monitor_;
  std::unique_ptr<Executor> scan_executor_ =
      GetThreadExecutorFactory().CreateExecutor("admin-scan");
};

}  // namespace

Result<std::unique_ptr<Node>> Node::Start(const std::string& data_directory) {
  ASSIGN_OR_RETURN(NodeConfig config, LoadNodeConfig(data_directory));
  ASSIGN_OR_RETURN(PidFile pid_file, PidFile::Acquire(data_directory));
  RETURN_IF_ERROR(RemoveCreationMarker(data_directory));
  auto node = std::make_unique<ServerNode>(data_directory, std::move(config), std::move(pid_file));
  RETURN_IF_ERROR(node->Open());
  return node;
}

}  // namespace tallydb
