#include "sql/routines/stored_rows.h"

#include "sql/types/row_codec.h"

namespace tallydb::sql {

Status StoredRows::AppendRow(std::span<const Value> row) {
  payload_.clear();
  RETURN_IF_ERROR(TryAppendRow(payload_, row));
  ++row_count_;
  return store_.Append({{}, payload_});
}

Status StoredRows::CopyFrom(RowSource& source) {
  if (source.ReturnsRows()) row_type_ = source.GetRowType();
  RETURN_IF_ERROR(source.VisitRows([&](std::span<const Value> row) { return AppendRow(row); }));
  row_count_ = source.GetRowCount();
  return {};
}

Result<bool> StoredRows::FetchRow(std::span<const Value>& row) {
  if (ReturnsRows()) row_.resize(GetFields().size());
  row = row_;
  return ReadRow(row_);
}

Result<bool> StoredRows::GenerateRow(EvaluationContext& /*context*/, std::span<Value> row) {
  return ReadRow(row);
}

Result<bool> StoredRows::ReadRow(std::span<Value> row) {
  Record record;
  ASSIGN_OR_RETURN(const bool has_row, reader_.ReadNext(record));
  if (has_row) RETURN_IF_ERROR(DecodeRow(record.payload, row).GetStatus());
  return has_row;
}

}  // namespace tallydb::sql
