#include "sql/executor/index_builds/index_catch_up.h"

#include <algorithm>
#include <set>

#include "transaction/engine_reads.h"
#include "transaction/node_context.h"

namespace tallydb::sql {
namespace {

// A writer of a unique key waits for at most one step.
constexpr size_t kCatchUpStepEntryCount = 1024;
constexpr size_t kCatchUpStepComparisonCount = 1 << 20;
constexpr size_t kUninterruptedComparisonCount = 512;

Result<LockedRowState> LockUniqueKey(StatementScope& statement, std::string_view key, bool can_wait,
                                     std::string& value) {
  return statement.GetRowLocker().LockRow(
      key,
      {.mode = RowLockMode::kUpdate,
       .wait_policy = can_wait ? WaitPolicy::kWait : WaitPolicy::kSkipLocked,
       .lock_absent_key = true,
       .check_snapshot = false},
      value);
}

bool ReservesIndexedColumn(const IndexBuilder& builder, const PrepareRecord& record) {
  const auto is_indexed = [&](const ColumnReservation& column) {
    const int index = builder.GetTable().row_layout.GetColumnIndex(ToInteger(column.position));
    return column.uses != kColumnRead && index >= 0 && builder.ReadsColumn(index);
  };
  return std::ranges::any_of(record.reservations, [&](const auto& row) {
    return GetKeyspace(row.first) == builder.GetTable().keyspace &&
           std::ranges::any_of(row.second.columns, is_indexed);
  });
}

// Returns false if a key is too long, or if `entries` exceed `available_bytes`, which it reduces.
bool TryAddEntries(std::vector<IndexEntry> entries, size_t& available_bytes,
                   std::set<IndexEntry>& output) {
  for (IndexEntry& entry : entries) {
    const size_t size_bytes = entry.key.size() + entry.value.size();
    if (entry.key.size() > kMaximumKeySizeBytes || size_bytes > available_bytes) return false;
    if (output.insert(std::move(entry)).second) available_bytes -= size_bytes;
  }
  return true;
}

// Adds a deletion of the key of `entry` to `amendment`, unless it has that key. Returns false if
// the key is unique, and is locked or belongs to another row.
Result<bool> ClaimEntryKey(IndexBuilder& builder, const IndexEntry& entry,
                           PrepareAmendment& amendment) {
  if (!amendment.writes.try_emplace(entry.key).second || !builder.GetIndex().is_unique) return true;
  std::string value;
  ASSIGN_OR_RETURN(const LockedRowState state,
                   LockUniqueKey(builder.GetStatement(), entry.key, /*can_wait=*/false, value));
  amendment.locked_keys.push_back(entry.key);
  return state == LockedRowState::kAbsent || (HasValue(state) && value == entry.value);
}

}  // namespace

Result<bool> IndexCatchUp::RunStep(IndexBuilder& builder) {
  StatementScope& statement = builder.GetStatement();
  std::vector<IndexEntry> entries = std::exchange(unverified_entries_, {});
  const auto add_row = [&](std::string_view key, std::string_view value) -> Status {
    ASSIGN_OR_RETURN(auto row_entries, builder.ListEntries(key, value));
    std::ranges::move(row_entries, std::back_inserter(entries));
    return {};
  };
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    entries.push_back({std::string(key), std::string(value)});
    return MakeOkStatus();
  };
  const auto is_compared = [&] { return changed_rows_.IsAtEnd() && changed_entries_.IsAtEnd(); };
  for (size_t count = 0; count < kCatchUpStepComparisonCount &&
                         entries.size() < kCatchUpStepEntryCount && !is_compared();
       count += kUninterruptedComparisonCount) {
    RETURN_IF_ERROR(statement.GetWaiter().CheckInterruptsNow());
    RETURN_IF_ERROR(changed_rows_.CompareKeys(kUninterruptedComparisonCount, add_row));
    RETURN_IF_ERROR(changed_entries_.CompareKeys(kUninterruptedComparisonCount, add_entry));
  }
  std::ranges::sort(entries);
  entries.erase(std::ranges::unique(entries).begin(), entries.end());
  ASSIGN_OR_RETURN(const auto view, statement.GetReader().ReadLatestView());
  for (IndexEntry& entry : entries) {
    RETURN_IF_ERROR(statement.CheckInterrupts());
    ASSIGN_OR_RETURN(const bool was_wrong, CorrectEntry(builder, *view->snapshot, entry));
    // Its row can change before the correction commits.
    if (was_wrong) unverified_entries_.push_back(std::move(entry));
  }
  return is_compared() && unverified_entries_.empty();
}

Result<bool> IndexCatchUp::CorrectEntry(IndexBuilder& builder, const EngineSnapshot& snapshot,
                                        const IndexEntry& entry) {
  const auto is_in_row = [&](const std::string& value) -> Result<bool> {
    std::string row_key;
    RETURN_IF_ERROR(
        DecodeRowKey(builder.GetTable(), builder.GetIndex(), entry.key, value, row_key));
    ASSIGN_OR_RETURN(const auto row_entries, builder.ReadEntries(snapshot, row_key));
    return std::ranges::count(row_entries, entry.key, &IndexEntry::key) != 0;
  };
  std::string stored_value;
  ASSIGN_OR_RETURN(const bool has_key, ReadEngineRow(snapshot, entry.key, stored_value));
  ASSIGN_OR_RETURN(const bool is_expected, is_in_row(entry.value));
  if (is_expected == (has_key && stored_value == entry.value)) return false;

  StatementScope& statement = builder.GetStatement();
  if (builder.GetIndex().is_unique) {
    const bool replaces_entry = is_expected && has_key;
    ASSIGN_OR_RETURN(const bool is_duplicate, replaces_entry ? is_in_row(stored_value) : false);
    if (is_duplicate) return builder.MakeDuplicateError();
    // Only the first lock is awaited: a step that holds none cannot deadlock with a writer.
    std::string newest_value;
    ASSIGN_OR_RETURN(const LockedRowState state,
                     LockUniqueKey(statement, entry.key,
                                   statement.GetRowLocker().GetRowLockCount() == 0, newest_value));
    if (state != (has_key ? LockedRowState::kPresent : LockedRowState::kAbsent) ||
        (has_key && newest_value != stored_value))
      return true;
    if (replaces_entry) unverified_entries_.push_back({entry.key, stored_value});
  }
  RETURN_IF_ERROR(is_expected ? statement.Put(entry.key, entry.value)
                              : statement.Delete(entry.key));
  return true;
}

Result<std::optional<PrepareAmendment>> ComputeIndexAmendment(IndexBuilder& builder,
                                                              const PrepareRecord& record,
                                                              const EngineSnapshot& snapshot) {
  if (ReservesIndexedColumn(builder, record)) return std::nullopt;
  PrepareAmendment amendment{builder.GetIndex().keyspace};
  std::set<IndexEntry> old_entries;
  std::set<IndexEntry> new_entries;
  // The amended record and its decision must each fit one log entry.
  size_t available_bytes =
      builder.GetStatement().GetConnection().GetNode().options.large_write_threshold_bytes;
  for (ByteReader reader(record.mutation_list); const auto mutation = ReadMutation(reader);) {
    RETURN_IF_ERROR(builder.GetStatement().CheckInterrupts());
    // Its later statements can have known the index. It holds the locks of those writes.
    if (GetKeyspace(mutation->key) == amendment.keyspace)
      amendment.writes.try_emplace(std::string(mutation->key));
    if (GetKeyspace(mutation->key) != builder.GetTable().keyspace) continue;
    ASSIGN_OR_RETURN(auto entries, builder.ReadEntries(snapshot, mutation->key));
    if (!TryAddEntries(std::move(entries), available_bytes, old_entries)) return std::nullopt;
    if (mutation->type != MutationType::kPut) continue;
    std::vector<IndexEntry> row_entries;
    const auto list_new_entries = [&]() -> Status {
      ASSIGN_OR_RETURN(row_entries, builder.ListEntries(mutation->key, mutation->value));
      return {};
    };
    // An error for this row fails the build only after a commit, in IndexCatchUp.
    ASSIGN_OR_RETURN(const bool is_evaluated,
                     builder.GetEvaluator().RunSpeculatively(list_new_entries));
    if (!is_evaluated) return std::nullopt;
    if (!TryAddEntries(std::move(row_entries), available_bytes, new_entries)) return std::nullopt;
  }
  std::vector<IndexEntry> changed_entries;
  // The removed entries are first, because an added one can take the key of one.
  std::ranges::set_difference(old_entries, new_entries, std::back_inserter(changed_entries));
  std::ranges::set_difference(new_entries, old_entries, std::back_inserter(changed_entries));
  for (const IndexEntry& entry : changed_entries) {
    ASSIGN_OR_RETURN(const bool is_claimed, ClaimEntryKey(builder, entry, amendment));
    if (!is_claimed) return std::nullopt;
  }
  for (const IndexEntry& entry : new_entries) {
    const auto write = amendment.writes.find(entry.key);
    if (write == amendment.writes.end()) continue;
    if (write->second) return std::nullopt;  // Two of its rows have one unique key.
    write->second = entry.value;
  }
  return std::optional(std::move(amendment));
}

}  // namespace tallydb::sql
