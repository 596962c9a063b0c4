#include "sql/executor/operators/row_sorter.h"

namespace tallydb::sql {

Status RowSorter::Sort(Operator& input, uint64_t read_limit) {
  records_.Clear();
  records_.SetReadLimit(read_limit);
  RETURN_IF_ERROR(node_.presorted_key_count > 0 ? AddLeadingGroups(input, read_limit)
                                                : VisitRows(input, [this] { return AddRow(); }));
  return records_.Finish();
}

// Stops after the group of equal presorted keys that has row number `read_limit`.
Status RowSorter::AddLeadingGroups(Operator& input, uint64_t read_limit) {
  const auto presorted_keys = std::span(node_.keys).first(node_.presorted_key_count);
  std::string last_group_key;
  for (uint64_t row_number = 1;; ++row_number) {
    ASSIGN_OR_RETURN(const bool has_row, input.Next());
    if (!has_row) return {};
    if (row_number >= read_limit) {
      execution_.GetEvaluator().ResetArena(arena_);
      RETURN_IF_ERROR(execution_.EncodeKey(presorted_keys, key_).GetStatus());
      if (row_number == read_limit) last_group_key = key_;
      if (key_ != last_group_key) return {};
    }
    RETURN_IF_ERROR(AddRow());
  }
}

Status RowSorter::AddRow() {
  execution_.GetEvaluator().ResetArena(arena_);
  RETURN_IF_ERROR(execution_.EncodeKey(node_.keys, key_).GetStatus());
  if (!records_.IsCandidate(key_)) return {};
  RETURN_IF_ERROR(execution_.EncodeSlots(node_.stored_slots, payload_));
  return records_.Add({key_, payload_});
}

Result<bool> RowSorter::ReadNext() {
  Record record;
  ASSIGN_OR_RETURN(const bool has_row, records_.ReadNext(record));
  if (has_row) execution_.DecodeSlots(node_.stored_slots, record.payload);
  return has_row;
}

void RowSorter::Clear() {
  records_.Clear();
  arena_.Reset();
  TrimBuffer(key_);
  TrimBuffer(payload_);
}

}  // namespace tallydb::sql
