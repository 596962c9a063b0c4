#include "sql/executor/row_sorter.h"

namespace tallydb::sql {

Status RowSorter::Sort(Operator& input, uint64_t read_limit) {
  records_.Clear();
  records_.SetReadLimit(read_limit);
  RETURN_IF_ERROR(VisitRows(input, [this] { return AddRow(); }));
  return records_.Finish();
}

Status RowSorter::AddRow() {
  execution_.GetEvaluator().ResetArena(arena_);
  RETURN_IF_ERROR(execution_.EncodeKey(node_.keys, key_).GetStatus());
  if (!records_.IsCandidate(key_)) return {};
  execution_.EncodeSlots(node_.stored_slots, payload_);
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
