#include "sql/session/apply/row_finder.h"

#include "sql/types/comparison.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

std::vector<std::optional<std::string>> FormatColumnTexts(RowView row,
                                                          std::span<const int> column_indexes) {
  std::vector<std::optional<std::string>> texts;
  for (const int index : column_indexes)
    texts.push_back(row[index].IsNull() ? std::nullopt : std::optional(FormatValue(row[index])));
  return texts;
}

}  // namespace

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

Status RowFinder::VisitMatches(StatementScope& statement, RowView identity,
                               const LatestState& state, absl::FunctionRef<bool()> visit) {
  EncodeIdentity(identity);
  if (has_primary_key_lookup_) {
    ASSIGN_OR_RETURN(const bool has_row,
                     statement.Get(key_ = index_key_, value_, ReadScope::kLatest, &state));
    if (!has_row) return {};
    RETURN_IF_ERROR(DecodeTableRow(table_, value_, row_));
    visit();
    return {};
  }
  ASSIGN_OR_RETURN(const auto cursor,
                   statement.Scan(index_ != nullptr ? MakePrefixRange(index_key_)
                                                    : MakeKeyspaceRange(table_.keyspace),
                                  ScanDirection::kForward, ReadScope::kLatest, &state));
  while (true) {
    ASSIGN_OR_RETURN(const bool has_candidate, cursor->Advance());
    if (!has_candidate) return {};
    if (index_ != nullptr) {
      RETURN_IF_ERROR(DecodeRowKey(table_, *index_, cursor->GetKey(), cursor->GetValue(), key_));
      ASSIGN_OR_RETURN(const bool has_row, statement.Get(key_, value_, ReadScope::kLatest, &state));
      if (!has_row) return MakeDanglingEntryError(table_, *index_);
    }
    RETURN_IF_ERROR(DecodeTableRow(table_, index_ != nullptr ? value_ : cursor->GetValue(), row_));
    if (!HasIdentity(identity)) continue;
    if (index_ == nullptr) key_ = cursor->GetKey();
    if (!visit() || has_unique_key_) return {};
  }
}

Result<RowFinder*> RowFinder::LockRow(StatementScope& statement,
                                      std::span<RowFinder* const> finders, RowView identity,
                                      std::span<const int> other_indexes, RowLockRequest request) {
  if (finders.size() == 1 && finders[0]->has_primary_key_lookup_) {
    RowFinder* const finder = finders[0];
    EncodeIndexColumns(*finder->index_, identity, finder->key_);
    ASSIGN_OR_RETURN(const bool is_present, finder->LockKey(statement, request));
    return is_present ? finder : nullptr;
  }
  const auto find_candidate = [&]() -> Result<RowFinder*> {
    ASSIGN_OR_RETURN(const LatestState state, statement.GetReader().PinLatestState());
    RowFinder* first_finder = nullptr;
    std::string first_key;
    std::vector<std::optional<std::string>> first_texts;
    bool is_ambiguous = false;
    for (RowFinder* const finder : finders) {
      const bool is_only_table = finders.size() == 1;
      bool needs_more = true;
      RETURN_IF_ERROR(finder->VisitMatches(statement, identity, state, [&] {
        const bool is_first = first_finder == nullptr;
        if (is_first) {
          first_finder = finder;
          first_key = finder->key_;
        }
        if (other_indexes.empty() || (is_only_table && finder->has_unique_key_))
          return needs_more = false;
        auto texts = FormatColumnTexts(finder->row_, other_indexes);
        is_ambiguous = !is_first && texts != first_texts;
        first_texts = std::move(texts);
        return needs_more = !is_ambiguous;
      }));
      if (!needs_more) break;
    }
    if (is_ambiguous)
      return Status(StatusCode::kCardinalityViolation, "several rows have the replica identity");
    if (first_finder != nullptr) first_finder->key_ = std::move(first_key);
    return first_finder;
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
