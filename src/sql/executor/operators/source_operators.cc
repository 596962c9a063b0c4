// The operators that produce rows without an input or a stored table.

#include <algorithm>

#include "sql/evaluator/routine_caller.h"
#include "sql/executor/operators/operators.h"
#include "sql/executor/snapshot_catalog.h"
#include "sql/names/virtual_table.h"
#include "sql/types/array.h"
#include "sql/types/row_codec.h"
#include "sql/types/session_services.h"

namespace tallydb::sql {
namespace {

// Without a source, it produces one row of no columns.
class ValuesScan final : public BasicOperator<ValuesPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    next_row_index_ = 0;
    return {};
  }

  Result<bool> Next() override {
    const Source* source = node_.source;
    if (source == nullptr) return next_row_index_++ == 0;
    if (next_row_index_ == source->rows.size()) return false;
    RETURN_IF_ERROR(CheckInterrupts());
    evaluator_.ResetArena(arena_);
    RETURN_IF_ERROR(evaluator_.EvaluateAll(source->rows[next_row_index_++],
                                           evaluator_.GetSlots(source->columns).data()));
    return true;
  }

 private:
  size_t next_row_index_ = 0;
};

// Replaces the record in the first of `slots` with its fields.
void ExpandRecordSlots(std::span<Value> slots) {
  ElementReader reader(slots[0]);
  for (Value& slot : slots) {
    if (!reader.ReadNext(slot)) slot = {};
  }
}

class FunctionScan final : public BasicOperator<FunctionScanPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    generators_.clear();
    row_count_ = 0;
    evaluator_.ResetArena(argument_arena_);
    for (const SetCall& call : node_.calls) {
      std::unique_ptr<RowGenerator>& generator = generators_.emplace_back();
      if (!call.HasGenerator()) continue;
      arguments_.resize(call.arguments.size());
      RETURN_IF_ERROR(evaluator_.EvaluateAll(call.arguments, arguments_.data()));
      if (call.is_strict && std::ranges::any_of(arguments_, &Value::IsNull)) continue;
      if (call.is_volatile) evaluator_.RecordSideEffect();
      evaluator_.GetContext().collation = call.collation;
      if (call.routine == nullptr) {
        ASSIGN_OR_RETURN(generator, call.create_generator(evaluator_.GetContext(), arguments_));
        continue;
      }
      RETURN_IF_ERROR(evaluator_.RunRoutineCall([&](RoutineCaller& caller) -> Status {
        ASSIGN_OR_RETURN(generator,
                         caller.CallTableFunction(*call.routine, arguments_, GetCallSite(call)));
        return {};
      }));
    }
    return {};
  }

  Result<bool> Next() override {
    RETURN_IF_ERROR(CheckInterrupts());
    evaluator_.ResetArena(arena_);
    bool has_row = false;
    for (size_t index = 0; index < generators_.size(); ++index) {
      ASSIGN_OR_RETURN(const bool has_values, AdvanceCall(node_.calls[index], generators_[index]));
      has_row |= has_values;
      if (node_.calls[index].expands_record)
        ExpandRecordSlots(evaluator_.GetSlots(node_.calls[index].slots));
    }
    ++row_count_;
    if (node_.source != nullptr && node_.source->ordinality_slot) {
      evaluator_.GetSlot(*node_.source->ordinality_slot) = Value::MakeInt8(row_count_);
    }
    return has_row;
  }

  void Close() override {
    generators_.clear();
    argument_arena_.Reset();
    BasicOperator::Close();
  }

 private:
  CallSite GetCallSite(const SetCall& call) const {
    if (node_.source != nullptr) return CallSite::kFromClause;
    return call.is_read_at_once && execution_.IsReadToEnd() ? CallSite::kSelectListReadAtOnce
                                                            : CallSite::kSelectList;
  }

  Result<bool> AdvanceCall(const SetCall& call, std::unique_ptr<RowGenerator>& generator) {
    const std::span<Value> row = evaluator_.GetSlots(call.slots);
    if (!call.HasGenerator() && row_count_ == 0) {
      RETURN_IF_ERROR(evaluator_.Evaluate(*call.arguments[0], row[0]));
      return true;
    }
    if (generator != nullptr) {
      ASSIGN_OR_RETURN(const bool has_row,
                       generator->GenerateRow(evaluator_.GetContext(),
                                              call.expands_record ? row.first(1) : row));
      if (has_row) return true;
      generator.reset();
    }
    std::ranges::fill(row, Value());
    return false;
  }

  std::vector<std::unique_ptr<RowGenerator>> generators_;  // Null once exhausted.
  std::vector<Value> arguments_;
  Arena argument_arena_;
  int64_t row_count_ = 0;
};

class CommonTableScan final : public BasicOperator<StoredRowScanPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    reader_.Open(execution_.GetCommonTableRows(*node_.source->common_table));
    return {};
  }

  Result<bool> Next() override {
    RETURN_IF_ERROR(CheckInterrupts());
    std::string_view payload;
    ASSIGN_OR_RETURN(const bool has_row, reader_.ReadNext(payload));
    if (!has_row) return false;
    RETURN_IF_ERROR(DecodeRow(payload, evaluator_.GetSlots(node_.source->columns)).GetStatus());
    return true;
  }

  void Close() override { reader_.Close(); }

 private:
  CommonTableRows::Reader reader_;
};

// Reads the rows of a working table, or of a virtual table, which it stores first.
class StoredRowScan final : public BasicOperator<StoredRowScanPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    const RecordStore* rows = &virtual_rows_;
    if (node_.source->kind == SourceKind::kWorkingTable) {
      rows = execution_.GetWorkingRows(*node_.source->common_table).get();
    } else if (!has_virtual_rows_ || !node_.values.empty()) {
      RETURN_IF_ERROR(StoreVirtualRows());
    }
    reader_.emplace(*rows);
    return {};
  }

  Result<bool> Next() override {
    RETURN_IF_ERROR(CheckInterrupts());
    Record record;
    ASSIGN_OR_RETURN(const bool has_row, reader_->ReadNext(record));
    if (!has_row) return false;
    RETURN_IF_ERROR(
        DecodeRow(record.payload, evaluator_.GetSlots(node_.source->columns)).GetStatus());
    return true;
  }

  void Close() override {
    reader_.reset();
    virtual_rows_.Clear();
    has_virtual_rows_ = false;
    BasicOperator::Close();
  }

 private:
  Status StoreVirtualRows() {
    virtual_rows_.Clear();
    has_virtual_rows_ = true;
    evaluator_.ResetArena(arena_);
    Value lookup_value;
    RETURN_IF_ERROR(evaluator_.EvaluateAll(node_.values, &lookup_value));
    if (!node_.values.empty() && lookup_value.IsNull()) return {};
    std::string payload;
    EvaluationContext context = evaluator_.GetContext();
    ASSIGN_OR_RETURN(const auto catalog, FindSnapshotCatalog(execution_.GetEnvironment()));
    context.statement_catalog = (catalog ? catalog : execution_.GetPlan().catalog).get();
    return node_.source->virtual_table->produce_rows(context, lookup_value,
                                                     [&](std::span<const Value> row) {
                                                       payload.clear();
                                                       AppendRow(payload, row);
                                                       return virtual_rows_.Append({{}, payload});
                                                     });
  }

  RecordStore virtual_rows_{execution_.GetEnvironment()};
  bool has_virtual_rows_ = false;
  std::optional<RecordStore::Reader> reader_;
};

}  // namespace

OperatorPointer CreateValuesScan(const PlanNode& node, Execution& execution) {
  return std::make_unique<ValuesScan>(node, execution);
}

OperatorPointer CreateFunctionScan(const PlanNode& node, Execution& execution) {
  return std::make_unique<FunctionScan>(node, execution);
}

OperatorPointer CreateStoredRowScan(const PlanNode& node, Execution& execution) {
  if (node.As<StoredRowScanPlan>().source->kind == SourceKind::kCommonTable) {
    return std::make_unique<CommonTableScan>(node, execution);
  }
  return std::make_unique<StoredRowScan>(node, execution);
}

}  // namespace tallydb::sql
