#include "sql/session/apply/row_finder.h"

namespace tallydb::sql {

const Index* FindLookupIndex(const Table& table, std::span<const int> column_indexes) {
  const Index* best_index = nullptr;
  for (const Index* index : table.ListIndexes()) {
    if (!index->is_valid || index->IsInverted() || !index->predicate.empty() ||
        std::ranges::any_of(index->columns, [&](const IndexColumn& column) {
          return std::ranges::count(column_indexes, column.column_index) == 0;
        }))
      continue;
    if (index->is_unique) return index;
    if (best_index == nullptr || index->columns.size() > best_index->columns.size())
      best_index = index;
  }
  return best_index;
}

RowFinder::RowFinder(const Table& table, std::vector<int> identity_indexes)
    : table_(table),
      identity_indexes_(std::move(identity_indexes)),
      index_(FindLookupIndex(table, identity_indexes_)),
      has_primary_key_lookup_(index_ != nullptr && index_->keyspace == table.keyspace),
      row_(table.columns.size()) {}

Result<bool> RowFinder::LockKey(StatementScope& statement, const RowLockRequest& request) {
  ASSIGN_OR_RETURN(const LockedRowState state,
                   statement.GetRowLocker().LockRow(key_, request, value_));
  if (HasValue(state)) RETURN_IF_ERROR(DecodeTableRow(table_, value_, row_));
  return HasValue(state);
}

Result<bool> RowFinder::LockRow(StatementScope& statement, RowView identity,
                                const RowLockRequest& request) {
  const bool is_unique =
      index_ != nullptr && EncodeIndexColumns(*index_, identity, key_) && index_->is_unique;
  if (has_primary_key_lookup_) return LockKey(statement, request);
  ASSIGN_OR_RETURN(
      const auto cursor,
      statement.Scan(index_ != nullptr ? MakePrefixRange(key_) : MakeKeyspaceRange(table_.keyspace),
                     ScanDirection::kForward, ReadScope::kLatest));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_candidate, cursor->Advance());
    if (!has_candidate) return false;
    if (index_ != nullptr) {
      RETURN_IF_ERROR(DecodeRowKey(table_, *index_, cursor->GetKey(), cursor->GetValue(), key_));
    } else {
      RETURN_IF_ERROR(DecodeTableRow(table_, cursor->GetValue(), row_));
      if (!HaveIdenticalColumns(row_, identity, identity_indexes_)) continue;
      key_ = cursor->GetKey();
    }
    ASSIGN_OR_RETURN(const bool is_present, LockKey(statement, request));
    const std::vector<int> compared_indexes =
        is_unique ? index_->ListColumnIndexes() : identity_indexes_;
    if (is_present && HaveIdenticalColumns(row_, identity, compared_indexes)) return true;
  }
}

}  // namespace tallydb::sql
