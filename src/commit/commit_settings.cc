#include "commit/commit_settings.h"

namespace tallydb {

SettingDeclarations DeclareSettings(CommitSettings& settings) {
  return {
      SETTING(sql_address, AddressField),
      SETTING(peer_address, AddressField, /*allows_empty=*/false,
              "other nodes cannot reach a wildcard; set peer_listen_address to it instead"),
      SETTING(join_addresses, AddressListField),
      SETTING(is_voter, BooleanField),
      SETTING(is_log_only, BooleanField),
      SETTING(zone, TextField, {}, CheckZoneName),
      SETTING(accept_reduced_tolerance, BooleanField),
      SETTING(log_segment_size_mb, IntegerField, 1, 4096),
      SETTING(log_retention_seconds, IntegerField, 0),
      SETTING(log_retention_size_mb, IntegerField, 0),
      SETTING(minimum_free_space_mb, IntegerField, 0),
      SETTING(apply_worker_count, IntegerField, 1, 256),
      SETTING(engine_sync_interval_ms, IntegerField, 1),
      SETTING(sync_engine_prepare, BooleanField),
      SETTING(election_timeout_ms, IntegerField, 50, 600'000),
      SETTING(read_lease, BooleanField),
      SETTING(disk_timeout_ms, IntegerField, 100),
      SETTING(max_primary_delay_ms, IntegerField, 1, 600'000),
      SETTING(max_apply_lag_ms, IntegerField, 10),
      SETTING(seed_rate_mb_per_second, IntegerField, 1),
      SETTING(scrub_rate_mb_per_second, IntegerField, 1),
      SETTING(scrub_interval_seconds, IntegerField, 1),
  };
}

CommitOptions MakeCommitOptions(const CommitSettings& settings) {
  CommitOptions options;
  options.peer_address = settings.peer_address;
  options.sql_address = settings.sql_address;
  options.member_role = settings.is_voter ? MemberRole::kVoter : MemberRole::kNonVoter;
  options.join_addresses = settings.join_addresses;
  options.is_log_only = settings.is_log_only;
  options.zone = settings.zone;
  if (settings.accept_reduced_tolerance) options.founding_check = ToleranceCheck::kSkipped;
  options.log_segment_size_bytes = ConvertMebibytes(settings.log_segment_size_mb);
  options.retains_log_for_absent_members = settings.log_retention_seconds < 0;
  if (settings.log_retention_seconds >= 0)
    options.log_retention = std::chrono::seconds(settings.log_retention_seconds);
  options.log_retention_size_bytes = ConvertMebibytes(settings.log_retention_size_mb);
  options.apply_worker_count = settings.apply_worker_count;
  options.sync_engine_prepare = settings.sync_engine_prepare;
  options.engine_sync_interval = std::chrono::milliseconds(settings.engine_sync_interval_ms);
  options.read_lease = settings.read_lease;
  options.election_timeout = std::chrono::milliseconds(settings.election_timeout_ms);
  options.disk_timeout = std::chrono::milliseconds(settings.disk_timeout_ms);
  options.maximum_primary_delay = std::chrono::milliseconds(settings.max_primary_delay_ms);
  options.maximum_apply_lag = std::chrono::milliseconds(settings.max_apply_lag_ms);
  options.minimum_free_space_bytes = ConvertMebibytes(settings.minimum_free_space_mb);
  options.seed_bytes_per_second = ConvertMebibytes(settings.seed_rate_mb_per_second);
  options.scrub_bytes_per_second = ConvertMebibytes(settings.scrub_rate_mb_per_second);
  options.scrub_interval = std::chrono::seconds(settings.scrub_interval_seconds);
  return options;
}

}  // namespace tallydb
