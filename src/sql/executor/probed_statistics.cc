#include "sql/executor/probed_statistics.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/test_thresholds.h"
#include "engine/key_distance.h"
#include "sql/executor/key_ranges.h"
#include "sql/executor/partition_access.h"
#include "sql/executor/table_layout.h"
#include "transaction/engine_reads.h"
#include "transaction/node_context.h"

namespace tallydb::sql {
namespace {

// Of an IN list. Its other values are taken to have the mean size.
constexpr double kMaximumMeasuredRangeCount = 8;
// From each end of an index.
constexpr size_t kMinimumMeasuredGroupCount = 3;
constexpr size_t kMaximumSampledRowSizeBytes = 8 << 10;
constexpr size_t kSampledPartitionCount = 4;

// Returns the keyspace and the first `column_count` values of `key`, or all of a shorter key.
std::string_view GetLeadingColumns(std::string_view key, size_t column_count, Arena& arena) {
  const Arena::Mark mark = arena.GetMark();
  std::string_view remaining = key.substr(kKeyspacePrefixSizeBytes);
  Value value;
  for (size_t index = 0; index < column_count && !remaining.empty(); ++index) {
    if (!DecodeKeyValue(remaining, TypeId::kUnknown, arena, value).IsOk()) remaining = {};
  }
  arena.Rewind(mark);
  return key.substr(0, key.size() - remaining.size());
}

}  // namespace

ProbedStatistics::ProbedStatistics(StatementScope& statement,
                                   std::shared_ptr<const Catalog> catalog,
                                   StoredEstimates* stored_estimates)
    : statement_(statement), catalog_(std::move(catalog)), stored_estimates_(stored_estimates) {
  if (stored_estimates != nullptr)
    stored_estimates->SetTransactionNumber(statement.GetConnection().GetTransactionNumber());
}

ProbedStatistics::Probe ProbedStatistics::ReadEntries(const KeyRange& range,
                                                      ScanDirection direction, EntryVisitor visit) {
  Probe probe;
  if (!status_.IsOk()) return probe;
  size_t size_bytes = 0;
  status_ = [&]() -> Status {
    std::unique_ptr<RowCursor>& cursor = cursors_[direction];
    if (cursor == nullptr || !cursor->TryRestart(range)) {
      ASSIGN_OR_RETURN(cursor, statement_.Scan(range, direction, ReadScope::kEstimate));
    }
    for (std::string previous_key; probe.entry_count < kProbeSize; ++probe.entry_count) {
      ASSIGN_OR_RETURN(const bool has_entry, cursor->Advance());
      if (!has_entry) break;
      const std::string_view key = cursor->GetKey();
      size_bytes +=
          (key.end() - std::ranges::mismatch(key, previous_key).in1) + cursor->GetValue().size();
      previous_key = key;
      if (cursor->IsOwnWrite()) ++probe.own_write_count;
      visit(key, cursor->GetValue());
    }
    return {};
  }();
  has_unmeasured_writes_ |=
      probe.own_write_count > kProbeSize / 2 && probe.entry_count == kProbeSize;
  probe.entry_size_bytes =
      static_cast<double>(size_bytes) / static_cast<double>(std::max<size_t>(probe.entry_count, 1));
  return probe;
}

double ProbedStatistics::EstimateEntryCount(const KeyRange& range, double entry_size_bytes) {
  double entry_count = 0;
  if (status_.IsOk()) status_ = statement_.GetReader().TakeSnapshot();
  if (!status_.IsOk()) return entry_count;
  const EngineSnapshot& snapshot = *statement_.GetReader().FindSnapshot()->snapshot;
  status_ = ReadWithoutBlocking([&](ReadTier tier) {
              return snapshot.EstimateRowCount(range, entry_size_bytes, tier, entry_count);
            }).GetStatus();
  return entry_count;
}

TableStatistics::ScanSize ProbedStatistics::MeasureRange(const Table& table, const Index* index,
                                                         const KeyRange& range) {
  const auto [entry, is_new] = range_sizes_.try_emplace({range.begin, range.end});
  if (!is_new) return entry->second;
  return entry->second = stored_estimates_ != nullptr ? MeasureStoredRange(table, index, range)
                                                      : MeasureCurrentRange(table, index, range);
}

TableStatistics::ScanSize ProbedStatistics::MeasureStoredRange(const Table& table,
                                                               const Index* index,
                                                               const KeyRange& range) {
  const uint64_t key = absl::HashOf(range.begin, range.end);
  if (!stored_estimates_->HasEstimate(key)) {
    const Probe probe =
        ReadEntries(range, ScanDirection::kForward, [](std::string_view, std::string_view) {});
    if (!status_.IsOk()) return {};
    std::optional<size_t> entry_count = stored_estimates_->FindExactCount(key);
    if (!entry_count && probe.entry_count < kProbeSize) {
      entry_count = probe.entry_count;
      stored_estimates_->AddExactCount(key, *entry_count);
    }
    // A loop that fills a range must not keep the plan for the empty range.
    if (entry_count && (probe.entry_count < kProbeSize || probe.own_write_count == 0))
      return {.entry_count = static_cast<double>(*entry_count),
              .entry_size_bytes = probe.entry_size_bytes};
  }
  return stored_estimates_->GetEstimate(key, {.entry_count = kProbeSize, .entry_size_bytes = 1},
                                        [&] { return MeasureCurrentRange(table, index, range); });
}

double ProbedStatistics::MeasureCount(uint64_t key, absl::FunctionRef<double()> measure) {
  if (stored_estimates_ == nullptr) return measure();
  return stored_estimates_
      ->GetEstimate(key, {.entry_count = 1}, [&] { return ScanSize{.entry_count = measure()}; })
      .entry_count;
}

TableStatistics::ScanSize ProbedStatistics::MeasureCurrentRange(const Table& table,
                                                                const Index* index,
                                                                const KeyRange& range) {
  const std::pair key(range.begin, range.end);
  const auto& cached_sizes = GetCache().range_sizes;
  if (const auto cached = cached_sizes.find(key); cached != cached_sizes.end())
    return cached->second;
  const ScanSize size = ProbeRange(table, index, range);
  if (size.entry_count >= StatisticsCache::kMinimumEntryCount && CanCacheResults()) {
    StatisticsCache& cache = GetCache();
    cache.range_sizes.emplace(key, size);
    cache.size_bytes += range.begin.size() + range.end.size();
  }
  return size;
}

StatisticsCache& ProbedStatistics::GetCache() const {
  return GetStatisticsCache(catalog_,
                            statement_.GetConnection().GetNode().clock.GetMonotonicTime());
}

TableStatistics::ScanSize ProbedStatistics::ProbeRange(const Table& table, const Index* index,
                                                       const KeyRange& range) {
  ScanSize size;
  std::vector<std::string> row_keys;
  const Probe probe = ReadEntries(
      range, ScanDirection::kForward, [&](std::string_view key, std::string_view value) {
        if (index != nullptr &&
            !DecodeRowKey(table, *index, key, value, row_keys.emplace_back()).IsOk())
          row_keys.pop_back();
      });
  size.entry_count = static_cast<double>(probe.entry_count);
  size.entry_size_bytes = probe.entry_size_bytes;
  if (probe.entry_count < kProbeSize) return size;
  size.entry_count = std::max(size.entry_count, EstimateEntryCount(range, probe.entry_size_bytes));
  if (row_keys.size() < kProbeSize) return size;

  for (size_t position = 1; position < kProbeSize; ++position) {
    if (row_keys[position - 1] < row_keys[position])
      size.ascending_fraction += 1.0 / (kProbeSize - 1);
  }
  const double row_size_bytes =
      MeasureRange(table, nullptr, MakeKeyspaceRange(table.keyspace)).entry_size_bytes;
  const auto [first_key, last_key] = std::ranges::minmax(row_keys);
  size.row_distance =
      std::max(1.0, EstimateEntryCount({first_key, last_key}, row_size_bytes) / kProbeSize);
  return size;
}

ProbedStatistics::PartitionSample ProbedStatistics::SamplePartitions(
    const std::vector<const Table*>& partitions) {
  PartitionSample sample{.partition_count = static_cast<double>(partitions.size())};
  if (partitions.size() <= kSampledPartitionCount) {
    for (const Table* partition : partitions) sample.members.emplace_back(partition, 1);
    return sample;
  }
  double total_size = 0;
  for (const Table* partition : partitions) {
    double& size = partition_sizes_[partition->id];
    if (size == 0) {
      size = MeasureCount(absl::HashOf(partition->keyspace), [&] {
        return 1 +
               EstimateEntryCount(MakeKeyspaceRange(partition->keyspace), /*entry_size_bytes=*/64);
      });
    }
    total_size += size;
    YieldIfTimeSliceExpired();
  }
  const double interval = total_size / kSampledPartitionCount;
  double position = interval / 2;
  for (const Table* partition : partitions) {
    const double size = partition_sizes_[partition->id];
    const double selection_count =
        std::floor((position + size) / interval) - std::floor(position / interval);
    if (selection_count > 0)
      sample.members.emplace_back(partition, selection_count * interval / size);
    position += size;
  }
  return sample;
}

const ProbedStatistics::PartitionSample& ProbedStatistics::GetPartitionSample(const Table& table) {
  const auto [entry, is_new] = partition_samples_.try_emplace(table.id);
  if (is_new) entry->second = SamplePartitions(catalog_->GetPartitions(table.id).ListAll());
  return entry->second;
}

void ProbedStatistics::RestrictPartitions(const Table& table, const AccessPath& pruning,
                                          Evaluator& evaluator) {
  partition_samples_.erase(table.id);
  samples_.erase(table.keyspace);
  KeyRanges ranges(pruning, table);
  if (!ranges.Evaluate(evaluator).IsOk()) return;
  partition_samples_[table.id] =
      SamplePartitions(ListOverlappingPartitions(catalog_->GetPartitions(table.id), ranges));
}

TableStatistics::ScanSize ProbedStatistics::MeasurePartitions(const Table& table,
                                                              const AccessPath& path,
                                                              Evaluator& evaluator) {
  const PartitionSample& sample = GetPartitionSample(table);
  ScanSize largest;
  double entry_count = 0;
  for (const auto& [partition, factor] : sample.members) {
    AccessPath partition_path = path;
    if (path.index != nullptr) partition_path.index = partition->FindInheritedIndex(path.index->id);
    const ScanSize size = MeasureScan(*partition, partition_path, evaluator);
    entry_count += factor * size.entry_count;
    if (size.entry_count >= largest.entry_count) largest = size;
  }
  largest.entry_count = entry_count;
  largest.partition_count = sample.partition_count;
  return largest;
}

TableStatistics::ScanSize ProbedStatistics::MeasureScan(const Table& table, const AccessPath& path,
                                                        Evaluator& evaluator) {
  if (table.IsPartitioned() && !path.is_point) return MeasurePartitions(table, path, evaluator);
  KeyRanges ranges(path, table);
  // The execution reports the error of a value, if it reaches that value.
  if (!ranges.Evaluate(evaluator).IsOk()) return MeasureScan(table, {}, evaluator);
  ScanSize largest;
  double entry_count = 0;
  double range_count = 0;
  while (ranges.Advance()) {
    if (++range_count > kMaximumMeasuredRangeCount) continue;
    const ScanSize size = path.is_point ? ScanSize{.entry_count = 1}
                                        : MeasureRange(table, path.index, ranges.GetRange());
    entry_count += size.entry_count;
    if (size.entry_count > largest.entry_count) largest = size;
  }
  largest.entry_count = entry_count * std::max(1.0, range_count / kMaximumMeasuredRangeCount);
  largest.range_count = range_count;
  return largest;
}

bool ProbedStatistics::IsSmall(const Table& table) {
  Evaluator evaluator;
  return MeasureScan(table, {}, evaluator).entry_count < kProbeSize && !kUsesTestThresholds;
}

void ProbedStatistics::MeasureGroups(KeyRange& range, ScanDirection direction, size_t column_count,
                                     std::vector<double>& sizes) {
  std::string prefix;
  const Probe probe =
      ReadEntries(range, direction, [&](std::string_view key, std::string_view /*value*/) {
        if (prefix.empty() || !key.starts_with(prefix)) {
          prefix = GetLeadingColumns(key, column_count, arena_);
          sizes.push_back(0);
        }
        ++sizes.back();
      });
  if (probe.entry_count < kProbeSize) {
    range.end = range.begin;
    return;
  }
  const KeyRange last_group = MakePrefixRange(prefix);
  sizes.back() = std::max(sizes.back(), EstimateEntryCount(last_group, probe.entry_size_bytes));
  if (direction == ScanDirection::kForward) {
    range.begin = last_group.end;
  } else {
    range.end = last_group.begin;
  }
}

double ProbedStatistics::EstimateEntriesPerKey(const Table& table, const Index* index,
                                               size_t column_count) {
  if (table.IsPartitioned()) {
    // A key can occur in one partition or in all, so this is the geometric mean of the two cases.
    double largest_count = 1;
    double total_count = 0;
    for (const auto& [partition, factor] : GetPartitionSample(table).members) {
      const double count = EstimateEntriesPerKey(
          *partition, index != nullptr ? partition->FindInheritedIndex(index->id) : nullptr,
          column_count);
      largest_count = std::max(largest_count, count);
      total_count += factor * count;
    }
    return std::sqrt(largest_count * std::max(1.0, total_count));
  }
  const KeyspaceId keyspace = index != nullptr ? index->keyspace : table.keyspace;
  const auto [entry, is_new] = entries_per_key_.try_emplace({keyspace, column_count}, 1);
  if (!is_new) return entry->second;
  // A stored result is replaced once, if a loop fills the table.
  const bool is_small = stored_estimates_ != nullptr && IsSmall(table);
  return entry->second = MeasureCount(absl::HashOf(keyspace, column_count, is_small), [&] {
           return MeasureEntriesPerKey(table, keyspace, column_count);
         });
}

double ProbedStatistics::MeasureEntriesPerKey(const Table& table, KeyspaceId keyspace,
                                              size_t column_count) {
  const std::pair key(keyspace, column_count);
  const auto& cached_counts = GetCache().entries_per_key;
  if (const auto cached = cached_counts.find(key); cached != cached_counts.end())
    return cached->second;
  KeyRange range = MakeKeyspaceRange(keyspace);
  std::vector<double> sizes;
  for (const ScanDirection direction : {ScanDirection::kForward, ScanDirection::kBackward}) {
    const size_t group_count = sizes.size() + kMinimumMeasuredGroupCount;
    while (sizes.size() < group_count && range.begin < range.end)
      MeasureGroups(range, direction, column_count, sizes);
  }
  if (sizes.empty()) return 1;
  // Unless every group has been seen, the largest is dropped: it is often that of NULL or of a
  // house account.
  if (range.begin < range.end) sizes.erase(std::ranges::max_element(sizes));
  const double entry_count =
      std::reduce(sizes.begin(), sizes.end()) / static_cast<double>(sizes.size());
  if (MeasureRange(table, nullptr, MakeKeyspaceRange(table.keyspace)).entry_count >=
          StatisticsCache::kMinimumEntryCount &&
      CanCacheResults())
    GetCache().entries_per_key.emplace(key, entry_count);
  return entry_count;
}

std::string ProbedStatistics::FindMiddleKey(const KeyRange& range, double entry_size_bytes) {
  constexpr int kMaximumBisectionCount = 24;
  constexpr double kTolerance = 0.15;
  const double total_count = EstimateEntryCount(range, entry_size_bytes);
  KeyRange candidates = range;
  for (int step = 0;; ++step) {
    std::string key = AddKeyDistance(candidates.begin, candidates, 0.5);
    const double excess =
        EstimateEntryCount({range.begin, key}, entry_size_bytes) - total_count / 2;
    if (std::abs(excess) <= total_count * kTolerance || step == kMaximumBisectionCount) return key;
    (excess < 0 ? candidates.begin : candidates.end) = std::move(key);
  }
}

std::vector<std::string> ProbedStatistics::ReadSample(const Table& table, ScanSize size) {
  const auto& cached_samples = GetCache().samples;
  if (const auto cached = cached_samples.find(table.keyspace); cached != cached_samples.end())
    return cached->second;
  std::vector<std::string> rows;
  const auto add_rows = [&](const KeyRange& range, ScanDirection direction) {
    std::string last_key = range.begin;
    ReadEntries(range, direction, [&](std::string_view key, std::string_view value) {
      last_key = key;
      if (value.size() <= kMaximumSampledRowSizeBytes) rows.emplace_back(value);
    });
    return last_key;
  };
  KeyRange range = MakeKeyspaceRange(table.keyspace);
  range.begin = add_rows(range, ScanDirection::kForward) + '\0';
  range.end = add_rows(range, ScanDirection::kBackward);
  if (size.entry_count < StatisticsCache::kMinimumEntryCount) return rows;
  // The oldest and the newest rows of a ledger are often untypical.
  const std::string median = FindMiddleKey(range, size.entry_size_bytes);
  for (const std::string& key : {FindMiddleKey({range.begin, median}, size.entry_size_bytes),
                                 median, FindMiddleKey({median, range.end}, size.entry_size_bytes)})
    add_rows({key, range.end}, ScanDirection::kForward);
  if (!CanCacheResults()) return rows;
  StatisticsCache& cache = GetCache();
  for (const std::string& row : rows) cache.size_bytes += row.size();
  return cache.samples[table.keyspace] = std::move(rows);
}

const std::vector<TableStatistics::Row>& ProbedStatistics::GetSampleRows(const Table& table) {
  const auto [entry, is_new] = samples_.try_emplace(table.keyspace);
  std::vector<Row>& rows = entry->second;
  if (!is_new) return rows;
  if (table.IsPartitioned()) {
    for (const auto& [partition, factor] : GetPartitionSample(table).members) {
      std::ranges::copy(GetSampleRows(*partition), std::back_inserter(rows));
    }
    for (Row& row : rows) row.resize(table.columns.size());
    return rows;
  }
  const ScanSize size = MeasureRange(table, nullptr, MakeKeyspaceRange(table.keyspace));
  const auto read_sample = [&] { return ReadSample(table, size); };
  const uint64_t key = absl::HashOf(table.keyspace, size.entry_count < kProbeSize);
  for (const std::string& value : stored_estimates_ != nullptr
                                      ? stored_estimates_->GetSample(key, read_sample)
                                      : read_sample()) {
    if (!DecodeTableRow(table, arena_.CopyBytes(value), rows.emplace_back(table.columns.size()))
             .IsOk())
      rows.pop_back();
  }
  return rows;
}

}  // namespace tallydb::sql
