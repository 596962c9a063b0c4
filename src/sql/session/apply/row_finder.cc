#include "sql/session/apply/row_finder.h"

#include "sql/types/comparison.h"
#include "sql/types/text_format.h"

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

bool HaveEqualText(RowView left, RowView right, std::span<const int> column_indexes) {
  return std::ranges::all_of(column_indexes, [&](int index) {
    return CompareValues(left[index], right[index]) == 0 &&
           (HaveIdenticalColumns(left, right, {&index, 1}) ||
            FormatValue(left[index]) == FormatValue(right[index]));
  });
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

void RowFinder::EncodeIdentity(RowView identity) {
  has_unique_key_ =
      index_ != nullptr && EncodeIndexColumns(*index_, identity, index_key_) && index_->is_unique;
}

bool RowFinder::HasIdentity(RowView identity) const {
  if (!has_unique_key_) return HaveEqualText(row_, identity, identity_indexes_);
  std::string key;
  EncodeIndexColumns(*index_, row_, key);
  return key == index_key_;
}

Result<bool> RowFinder::FindKey(StatementScope& statement, RowView identity,
                                const LatestState& state) {
  EncodeIdentity(identity);
  if (has_primary_key_lookup_)
    return statement.Get(key_ = index_key_, value_, ReadScope::kLatest, &state);
  ASSIGN_OR_RETURN(const auto cursor,
                   statement.Scan(index_ != nullptr ? MakePrefixRange(index_key_)
                                                    : MakeKeyspaceRange(table_.keyspace),
                                  ScanDirection::kForward, ReadScope::kLatest, &state));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_candidate, cursor->Advance());
    if (!has_candidate) return false;
    if (index_ != nullptr) {
      RETURN_IF_ERROR(DecodeRowKey(table_, *index_, cursor->GetKey(), cursor->GetValue(), key_));
      ASSIGN_OR_RETURN(const bool has_row, statement.Get(key_, value_, ReadScope::kLatest, &state));
      if (!has_row) return MakeDanglingEntryError(table_, *index_);
    }
    RETURN_IF_ERROR(DecodeTableRow(table_, index_ != nullptr ? value_ : cursor->GetValue(), row_));
    if (!HasIdentity(identity)) continue;
    if (index_ == nullptr) key_ = cursor->GetKey();
    return true;
  }
}

Result<RowFinder*> RowFinder::LockRow(StatementScope& statement,
                                      std::span<RowFinder* const> finders, RowView identity,
                                      RowLockRequest request) {
  if (finders.size() == 1 && finders[0]->has_primary_key_lookup_) {
    RowFinder* const finder = finders[0];
    EncodeIndexColumns(*finder->index_, identity, finder->key_);
    ASSIGN_OR_RETURN(const bool is_present, finder->LockKey(statement, request));
    return is_present ? finder : nullptr;
  }
  const auto find_candidate = [&]() -> Result<RowFinder*> {
    ASSIGN_OR_RETURN(const LatestState state, statement.GetReader().PinLatestState());
    for (RowFinder* const finder : finders) {
      ASSIGN_OR_RETURN(const bool is_found, finder->FindKey(statement, identity, state));
      if (is_found) return finder;
    }
    return nullptr;
  };
  request.expects_row = true;
  // Before the lock, a local transaction can give the row another key or partition.
  while (true) {
    RETURN_IF_ERROR(statement.CheckInterrupts());
    ASSIGN_OR_RETURN(RowFinder* const finder, find_candidate());
    if (finder == nullptr) return nullptr;
    ASSIGN_OR_RETURN(const bool is_present, finder->LockKey(statement, request));
    if (is_present && finder->HasIdentity(identity)) return finder;
  }
}

}  // namespace tallydb::sql
