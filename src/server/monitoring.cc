#include "server/monitoring.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "base/audit_log.h"
#include "base/certificate.h"
#include "base/spill_file.h"
#include "server/node_report.h"
#include "server/server_log.h"
#include "sql/publication/slot_rows.h"
#include "sql/subscription/subscription_status.h"

namespace tallydb {
namespace {

using FloatSeconds = std::chrono::duration<double>;
using Labels = std::vector<prometheus::ClientMetric::Label>;

// A replica is unhealthy above this lag, so that a load balancer sends no reads to a stale node.
constexpr auto kMaximumHealthyApplyLag = std::chrono::seconds(5);

double ToDouble(Duration duration) { return FloatSeconds(duration).count(); }
double ToDouble(auto number) { return static_cast<double>(number); }

// One scrape. For Add, a name that ends with "_total" is a counter, and any other a gauge.
class MetricList {
 public:
  template <typename Value>
  void Add(std::string_view suffix, const char* help, Value value, Labels labels = {}) {
    const auto type = suffix.ends_with("_total") ? prometheus::MetricType::Counter
                                                 : prometheus::MetricType::Gauge;
    prometheus::ClientMetric& metric = AddMetric(suffix, help, type, std::move(labels));
    metric.counter.value = metric.gauge.value = ToDouble(value);
  }

  void AddHistogram(std::string_view suffix, const char* help, const StageTiming& timing,
                    Labels labels) {
    prometheus::ClientMetric::Histogram& histogram =
        AddMetric(suffix, help, prometheus::MetricType::Histogram, std::move(labels)).histogram;
    histogram.sample_count = timing.count;
    histogram.sample_sum = ToDouble(timing.total_duration);
    uint64_t cumulative_count = 0;
    for (size_t number = 0; number < timing.bucket_counts.size(); ++number) {
      cumulative_count += timing.bucket_counts[number];
      histogram.bucket.push_back({cumulative_count, ToDouble(StageTiming::GetBucketLimit(number))});
    }
  }

  std::string Serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& AddMetric(std::string_view suffix, const char* help,
                                      prometheus::MetricType type, Labels labels) {
    const std::string name = fmt::format("tallydb_{}", suffix);
    auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, {name, help, type});
    prometheus::ClientMetric& metric = family->metric.emplace_back();
    metric.label = std::move(labels);
    return metric;
  }

  std::vector<prometheus::MetricFamily> families_;
};

void AddRoleMetrics(std::string_view own_role, MetricList& metrics) {
  for (const std::string_view role :
       {kPrimaryRoleName, kReplicaRoleName, kLogOnlyRoleName, kUnavailableRoleName}) {
    metrics.Add("role", "1 for the node's role.", own_role == role, {{"role", std::string(role)}});
  }
}

void AddReplicationMetrics(const NodeReport& report, MetricList& metrics) {
  metrics.Add("build_info", "Always 1.", 1, {{"version", report.version}});
  AddRoleMetrics(report.role, metrics);
  metrics.Add("epoch", "The current epoch.", report.epoch);
  for (const auto& [position, index] : {std::pair{"first", report.first_log_index},
                                        {"last", report.last_log_index},
                                        {"committed", report.commit_index},
                                        {"applied", report.applied_index},
                                        {"engine_durable", report.engine_durable_index}}) {
    metrics.Add("log_index", "Log indexes of this node.", index, {{"position", position}});
  }
  metrics.Add("apply_lag_seconds",
              "The age of the node's data relative to the primary's newest commit.",
              report.apply_lag_seconds);
  metrics.Add("apply_lag_known", "0 while the node hears from no primary or serves no reads.",
              report.is_apply_lag_known);
  metrics.Add("seed_remaining_bytes", "Bytes of a seed that remain to be downloaded.",
              report.seed_total_bytes - report.seed_received_bytes);
  metrics.Add("seed_remaining_seconds", "The estimated time until that download ends.",
              report.seed_remaining_seconds);
  metrics.Add("rebuilding", "1 from the start of a seed until the node serves again.",
              report.is_rebuilding);
  metrics.Add("stopped_by_error", "1 while a disk error has stopped the node.",
              !report.error.empty());
  if (report.role != kPrimaryRoleName) return;
  metrics.Add("tolerates_old_disk",
              "1 if no commit is lost should one disk return to an older state.",
              report.tolerates_old_disk);
  metrics.Add("tolerated_machine_failures", "Commits continue if any this many more voters fail.",
              report.tolerated_machine_count);
  metrics.Add("critical_zones", "Zones whose loss would stop commits now.",
              report.critical_zones.size());
  for (const MemberReport& member : report.members) {
    Labels labels = {{"member", member.peer_address}, {"member_role", member.role}};
    if (!member.zone.empty()) labels.push_back({"member_zone", member.zone});
    metrics.Add("member_active", "1 if the member answers the primary.", member.is_active, labels);
    metrics.Add("member_lag_entries", "Committed entries that the member has not applied.",
                report.commit_index - std::min(member.applied_index, report.commit_index), labels);
  }
}

void AddCommitMetrics(const CommitNodeStatus& status, MetricList& metrics) {
  const CommitStatistics& statistics = status.statistics;
  metrics.Add("commit_records_total", "Commits, prepares and decisions sequenced.",
              statistics.sequenced_record_count);
  metrics.Add("commit_groups_total", "Commit groups sequenced.", statistics.commit_group_count);
  for (const auto& [stage, timing] : {std::pair{"engine_prepare", statistics.engine_prepare},
                                      {"log_sync", statistics.log_write},
                                      {"end_marker_sync", statistics.end_marker_sync},
                                      {"engine_commit", statistics.engine_commit},
                                      {"whole_group", statistics.commit_group},
                                      {"engine_sync", statistics.engine_sync}}) {
    metrics.AddHistogram("commit_stage_seconds", "Durations of a commit stage.", timing,
                         {{"stage", stage}});
  }
  metrics.Add("throttled", "1 while new writers wait for the pipeline.", status.is_throttled);
  metrics.Add("applied_mutations_total", "Keys written to the engine.",
              statistics.applied_mutation_count);
  metrics.Add("log_written_bytes_total", "Bytes appended to the log.", statistics.logged_bytes);
  metrics.Add("log_purged_segments_total", "Segments purged.", statistics.purged_segment_count);
  metrics.Add("read_confirmation_waits_total",
              "Batches of reads that waited for a round trip to a replica.",
              statistics.confirmation_wait_count);
  metrics.Add("handovers_total",
              "Switchovers that this node started because a replica was healthier.",
              statistics.handover_count);
  metrics.Add("reopens_total", "Recoveries after a disk error.", statistics.reopen_count);
  metrics.Add("seeds_total", "Seeds installed.", statistics.seed_count);
}

void AddStorageMetrics(const CommitNodeStatus& status, MetricList& metrics) {
  const EngineStatistics& engine = status.engine_statistics;
  metrics.Add("disk_available_bytes", "Free disk space.", status.available_disk_bytes);
  metrics.Add("disk_space_low", "1 while commits are refused.", status.is_disk_space_low);
  metrics.Add("log_size_bytes", "Size of the retained log.", status.log_size_bytes);
  metrics.Add("engine_size_bytes", "Size of the table files.", engine.table_file_bytes);
  metrics.Add("engine_memtable_bytes", "Memory of the memtables.", engine.memtable_bytes);
  metrics.Add("engine_block_cache_bytes", "Memory of the block cache.", engine.block_cache_bytes);
  metrics.Add("engine_level0_files", "Table files in level 0.", engine.level0_file_count);
  metrics.Add("engine_pending_compaction_bytes", "Bytes that await compaction.",
              engine.pending_compaction_bytes);
  metrics.Add("engine_flushed_bytes_total", "Bytes written by flushes.", engine.flushed_bytes);
  metrics.Add("engine_compacted_bytes_total", "Bytes written by compactions.",
              engine.compacted_bytes);
  metrics.Add("engine_write_stalls_total", "Write stalls.", engine.write_stall_count);
}

void AddDamageMetrics(const DamageStatus& damage, MetricList& metrics) {
  const MonotonicTime now = GetSystemMonotonicTime();
  metrics.Add("engine_damaged", "1 while the engine is damaged and not yet replaced.",
              !damage.engine_damage.empty());
  metrics.Add("damaged_files_total", "Damaged files found.", damage.damaged_file_count);
  metrics.Add("suspect_files_total", "Table files in which a read or a copy has failed.",
              damage.suspect_file_count);
  metrics.Add("scrubbed_bytes_total", "Bytes that the scrub has verified.", damage.scrubbed_bytes);
  metrics.Add("scrub_age_seconds", "The time since the scrub last finished.",
              now - std::min(now, damage.scrub_end_time));
}

void AddSlotMetrics(const ReadView& view, uint64_t history_id, MetricList& metrics) {
  const auto slots = sql::ListSlots(*view.snapshot, history_id);
  if (!slots.IsOk()) return;
  metrics.Add("inactive_slots", "Replication slots without a consumer.",
              std::ranges::count(*slots, 0U, &sql::ReplicationSlot::owner_process_id));
  metrics.Add("lost_slots", "Invalidated replication slots.",
              std::ranges::count_if(*slots, &sql::ReplicationSlot::is_lost));
  uint64_t maximum_lag = 0;
  for (const sql::ReplicationSlot& slot : *slots) {
    const uint64_t lag =
        ToInteger(view.applied_index) + 1 - ToInteger(sql::GetLogIndex(slot.confirmed_lsn));
    metrics.Add("slot_lag_entries", "Log entries after the slot's confirmed position.", lag,
                {{"slot", slot.name}});
    if (!slot.is_lost) maximum_lag = std::max(maximum_lag, lag);
  }
  metrics.Add("maximum_slot_lag_entries", "The highest lag of a valid slot, or 0.", maximum_lag);
}

void AddSubscriptionMetrics(const ReadView& view, uint64_t history_id, MetricList& metrics) {
  const auto statuses = sql::ListSubscriptionStatuses(*view.snapshot, history_id);
  if (!statuses.IsOk()) return;
  size_t failed_count = 0;
  double maximum_lag_seconds = 0;
  for (const sql::SubscriptionStatus& status : *statuses) {
    failed_count += status.HasFailed() ? 1 : 0;
    maximum_lag_seconds = std::max(maximum_lag_seconds, status.GetLagSeconds());
  }
  metrics.Add("failed_subscriptions", "Subscriptions that an error has disabled.", failed_count);
  metrics.Add("maximum_subscription_lag_seconds", "The highest lag of a subscription, or 0.",
              maximum_lag_seconds);
  for (const sql::SubscriptionStatus& status : *statuses) {
    metrics.Add("subscription_lag_seconds",
                "The age of the last state of the source that is applied.", status.GetLagSeconds(),
                {{"subscription", status.subscription.name}});
  }
  for (const sql::SubscriptionStatus& status : *statuses) {
    metrics.Add("subscription_transactions_total", "Applied transactions of the source.",
                status.progress.transaction_count, {{"subscription", status.subscription.name}});
  }
}

void AddTransactionMetrics(const TransactionManager& manager, const NodeReport& report,
                           MetricList& metrics) {
  const TransactionStatistics statistics = manager.GetStatistics();
  metrics.Add("open_prepares", "Undecided prepared transactions.", report.open_prepare_count);
  metrics.Add("oldest_prepare_age_seconds", "The age of the oldest one, or 0.",
              report.oldest_prepare_age_seconds);
  metrics.Add("lock_waits_total", "Lock requests that waited.", statistics.lock_wait_count);
  metrics.Add("lock_wait_seconds_total", "Time in lock waits.", statistics.lock_wait_duration);
  metrics.Add("lock_timeouts_total", "Lock waits that timed out.", statistics.lock_timeout_count);
  metrics.Add("reservations_total", "Updates that reserved a delta instead of locking their row.",
              statistics.reservation_count);
  metrics.Add("deadlocks_total", "Deadlocks detected.", statistics.deadlock_count);
  metrics.Add("serialization_failures_total", "Errors with SQLSTATE 40001.",
              statistics.serialization_failure_count);
  metrics.Add("row_cache_bytes", "Memory of the row cache.", statistics.row_cache_size_bytes);
  metrics.Add("row_cache_misses_total", "Row cache misses.", statistics.row_cache_miss_count);
}

void AddConnectionMetrics(const NodeComponents& node, MetricList& metrics) {
  const pgwire::WireStatistics wire = node.wire_server.GetStatistics();
  metrics.Add("sessions", "Authenticated connections.", wire.session_count);
  metrics.Add("max_sessions", "The setting max_connections.",
              node.config_reloader.GetConfig()->max_connections);
  metrics.Add("pending_logins", "Unauthenticated connections.", wire.pending_login_count);
  metrics.Add("connections_accepted_total", "Sockets accepted.", wire.accepted_connection_count);
  metrics.Add("connections_refused_total", "Connections refused at a limit.",
              wire.refused_connection_count);
  metrics.Add("failed_logins_total", "Failed logins.", wire.failed_login_count);
}

void AddConfigurationMetrics(const NodeComponents& node, MetricList& metrics) {
  metrics.Add("reload_failed", "1 if the last reload of the configuration has failed.",
              node.config_reloader.HasLastReloadFailed());
  metrics.Add("settings_pending_restart", "Reloaded settings that take effect at the next start.",
              node.config_reloader.ListPendingSettings().size());
  const auto tls_context = node.wire_server.GetTlsContext();
  for (unsigned index = 0; tls_context && !tls_context->GetCertificate(index).empty(); ++index) {
    const CertificateSummary certificate = SummarizeCertificate(tls_context->GetCertificate(index));
    metrics.Add("certificate_expiry_timestamp_seconds",
                "The expiry of a certificate in the chain of the SQL port.",
                certificate.expiry.time_since_epoch().count(),
                {{"chain_index", std::to_string(index)}});
  }
}

void AddProcessMetrics(const MemoryGovernor& governor, MetricList& metrics) {
  metrics.Add("audit_records_dropped_total", "Audit records that stderr did not accept.",
              GetDroppedAuditRecordCount());
  metrics.Add("log_lines_dropped_total",
              "Lines of the server log that stderr did not accept in time.",
              GetDroppedLogLineCount());
  timespec cpu_time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
  metrics.Add("cpu_seconds_total", "User and system CPU time.",
              std::chrono::seconds(cpu_time.tv_sec) + Duration(cpu_time.tv_nsec));
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  metrics.Add("resident_memory_bytes", "Resident memory.", resident_page_count * getpagesize());
  metrics.Add("cache_capacity_percent", "The part of their shares that the caches can use.",
              static_cast<uint64_t>(governor.GetCacheFraction() * 100));
  metrics.Add("memory_refusals_total", "Statements refused because the memory was exhausted.",
              governor.GetRefusalCount());
  metrics.Add("temporary_file_bytes", "Size of the spill files.", SpillFile::GetTotalSizeBytes());
}

std::string CollectMetrics(const NodeComponents& node) {
  const NodeReport report = CollectNodeReport(node);
  const CommitNodeStatus status = node.commit_node.GetStatus();
  MetricList metrics;
  AddReplicationMetrics(report, metrics);
  AddCommitMetrics(status, metrics);
  AddStorageMetrics(status, metrics);
  AddDamageMetrics(status.damage, metrics);
  if (node.log_archiver) {
    const LogIndex archived_index =
        std::min(node.log_archiver->GetArchivedIndex(), status.applied_index);
    metrics.Add("log_archived_index", "The last entry in the archive.", ToInteger(archived_index));
    metrics.Add("log_archive_lag_entries", "Applied entries that are not archived.",
                status.applied_index - archived_index);
    metrics.Add("log_archive_gap_entries", "The first gap in the archive after the newest backup.",
                node.log_archiver->GetGapEntryCount());
  }
  if (const auto view = node.commit_node.GetReadView()) {
    const uint64_t history_id = node.transaction_manager.GetOptions().history_id;
    AddSlotMetrics(*view, history_id, metrics);
    AddSubscriptionMetrics(*view, history_id, metrics);
  }
  AddTransactionMetrics(node.transaction_manager, report, metrics);
  AddConnectionMetrics(node, metrics);
  AddConfigurationMetrics(node, metrics);
  AddProcessMetrics(node.memory_governor, metrics);
  return metrics.Serialize();
}

}  // namespace

HttpResponse HandleRequestBeforeStart(std::string_view path) {
  if (path != "/metrics") return {503, fmt::format("{}\n", kUnavailableRoleName)};
  MetricList metrics;
  AddRoleMetrics(kUnavailableRoleName, metrics);
  return {200, metrics.Serialize()};
}

HttpResponse HandleMonitoringRequest(const NodeComponents& node, std::string_view path) {
  if (path == "/metrics") return {200, CollectMetrics(node)};
  const std::string_view role = GetServingRoleName(node);
  const CommitNodeStatus status = node.commit_node.GetStatus();
  const auto respond = [role](bool is_healthy) {
    return HttpResponse{is_healthy ? 200 : 503, fmt::format("{}\n", role)};
  };
  const bool is_primary = role == kPrimaryRoleName;
  const bool is_current_replica = role == kReplicaRoleName && status.is_apply_lag_known &&
                                  !status.is_service_blocked &&
                                  status.apply_lag <= kMaximumHealthyApplyLag;
  if (path == "/health")
    return respond(is_primary || is_current_replica ||
                   (role == kLogOnlyRoleName && status.apply_lag <= kMaximumHealthyApplyLag));
  if (path == "/primary") return respond(is_primary);
  if (path == "/replica") return respond(is_current_replica);
  return {404, "The paths are /metrics, /health, /primary and /replica.\n"};
}

}  // namespace tallydb
