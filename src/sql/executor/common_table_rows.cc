#include "sql/executor/common_table_rows.h"

#include <absl/cleanup/cleanup.h>

#include "sql/executor/execution.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {

void CommonTableRows::Reader::Open(CommonTableRows& rows) {
  rows.StartIfOuterValuesChanged();
  rows_ = &rows;
  run_number_ = rows.run_number_;
  read_count_ = 0;
  reader_.emplace(rows.store_);
}

Result<bool> CommonTableRows::Reader::ReadNext(std::string_view& payload) {
  // The reader of a suspended WITH query resumes with the outer values that it was opened with,
  // but another reader can have started a run with other values in between.
  if (run_number_ != rows_->run_number_) {
    const uint64_t skipped_count = read_count_;
    Open(*rows_);
    while (read_count_ < skipped_count) {
      ASSIGN_OR_RETURN(const bool has_row, ReadNext(payload));
      if (!has_row) return false;
    }
  }
  if (read_count_ == rows_->stored_count_ && !rows_->is_complete_) {
    RETURN_IF_ERROR(rows_->ComputeRow(/*should_store=*/true));
  }
  if (read_count_ == rows_->stored_count_) return false;
  ++read_count_;
  ASSIGN_OR_RETURN(payload, reader_->ReadNextPayload());
  return true;
}

void CommonTableRows::Reader::Close() { reader_.reset(); }

CommonTableRows::CommonTableRows(Execution& execution, const CommonTable& table)
    : execution_(execution), query_(*table.query), store_(execution.GetEnvironment()) {}

void CommonTableRows::StartIfOuterValuesChanged() {
  if (!execution_.RefreshSlotValues(query_.outer_slots, outer_values_)) return;
  ++run_number_;
  store_.Clear();
  stored_count_ = 0;
  root_ = nullptr;
  is_complete_ = false;
}

Status CommonTableRows::ComputeRow(bool should_store) {
  RETURN_IF_ERROR(CheckStackDepth());
  // The operators can keep views of the outer values, and outlive the outer row that owns those.
  Evaluator& evaluator = execution_.GetEvaluator();
  const std::vector<SlotIndex>& outer_slots = query_.outer_slots;
  saved_outer_values_.clear();
  for (const SlotIndex slot : outer_slots) saved_outer_values_.push_back(evaluator.GetSlot(slot));
  execution_.DecodeSlots(outer_slots, *outer_values_);
  const absl::Cleanup restore_slots = [&] {
    for (size_t index = 0; index < outer_slots.size(); ++index) {
      evaluator.GetSlot(outer_slots[index]) = saved_outer_values_[index];
    }
  };
  if (root_ == nullptr) {
    ASSIGN_OR_RETURN(root_, execution_.OpenQuery(query_));
  }
  ASSIGN_OR_RETURN(const bool has_row, root_->Next());
  is_complete_ = !has_row;
  if (!has_row || !should_store) return {};
  payload_.clear();
  RETURN_IF_ERROR(TryAppendRow(payload_, evaluator.GetSlots(query_.output_slots)));
  ++stored_count_;
  return store_.Append({{}, payload_});
}

Status CommonTableRows::RunToEnd() {
  StartIfOuterValuesChanged();
  while (!is_complete_) RETURN_IF_ERROR(ComputeRow(/*should_store=*/false));
  return {};
}

}  // namespace tallydb::sql
