#include "commit/storage/damage_registry.h"

#include <spdlog/spdlog.h>

namespace tallydb {
namespace {

constexpr size_t kMaximumFindingCount = 8;

}  // namespace

void DamageRegistry::ReportEngineDamage(std::string_view message) {
  std::unique_lock lock(mutex_);
  if (engine_reports_.size() < kMaximumFindingCount) engine_reports_.emplace(message);
  if (!status_.engine_damage.empty()) return;
  status_.engine_damage = message;
  ++status_.damaged_file_count;
  lock.unlock();
  spdlog::error("the storage engine is damaged: {}", message);
}

void DamageRegistry::ClearEngineDamage() {
  const std::lock_guard lock(mutex_);
  status_.engine_damage.clear();
  engine_reports_.clear();
}

std::set<std::string> DamageRegistry::GetEngineDamageReports() const {
  const std::lock_guard lock(mutex_);
  return engine_reports_;
}

bool DamageRegistry::RefuteEngineDamage(const std::set<std::string>& reports) {
  const std::lock_guard lock(mutex_);
  if (reports.empty() || reports != engine_reports_) return false;
  status_.engine_damage.clear();
  refuted_reports_ = std::exchange(engine_reports_, {});
  return true;
}

bool DamageRegistry::WasRefuted(const std::string& report) const {
  const std::lock_guard lock(mutex_);
  return refuted_reports_.contains(report);
}

bool DamageRegistry::HasEngineDamage() const {
  const std::lock_guard lock(mutex_);
  return !status_.engine_damage.empty();
}

void DamageRegistry::ReportDamagedFile(const Status& cause, std::string_view remedy) {
  spdlog::warn("{}: {}", remedy, cause.GetMessage());
  const std::lock_guard lock(mutex_);
  ++status_.damaged_file_count;
}

void DamageRegistry::AddSuspectFile(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (suspect_names_.size() < kMaximumFindingCount) suspect_names_.insert(name);
  ++status_.suspect_file_count;
}

void DamageRegistry::RemoveSuspectFile(const std::string& name) {
  const std::lock_guard lock(mutex_);
  suspect_names_.erase(name);
}

std::set<std::string> DamageRegistry::GetSuspectFiles() const {
  const std::lock_guard lock(mutex_);
  return suspect_names_;
}

void DamageRegistry::AddUnreadableLogIndex(LogIndex index) {
  const std::lock_guard lock(mutex_);
  unreadable_log_indexes_.insert(index);
}

std::set<LogIndex> DamageRegistry::GetUnreadableLogIndexes() const {
  const std::lock_guard lock(mutex_);
  return unreadable_log_indexes_;
}

void DamageRegistry::CollectFindings(Engine& engine) {
  for (const std::string& name : engine.TakeSuspectFiles()) AddSuspectFile(name);
  if (const Status damage = engine.GetDamage(); !damage.IsOk()) {
    ReportEngineDamage(damage.GetMessage());
  }
}

void DamageRegistry::CountScrubbedBytes(uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  status_.scrubbed_bytes += size_bytes;
}

void DamageRegistry::SetScrubEndTime(MonotonicTime time) {
  const std::lock_guard lock(mutex_);
  status_.scrub_end_time = time;
}

DamageStatus DamageRegistry::GetStatus() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

}  // namespace tallydb
