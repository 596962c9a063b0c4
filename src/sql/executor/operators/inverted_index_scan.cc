// Reads the rows that have the tokens of the conditions, by intersecting the entries of a GIN
// index.

#include "sql/executor/operators/operators.h"
#include "sql/executor/table_layout.h"
#include "sql/planner/table_statistics.h"

namespace tallydb::sql {

namespace {

// The entries of one token, in the order of their locators.
class PostingCursor {
 public:
  explicit PostingCursor(std::string prefix) : prefix_(std::move(prefix)) {}

  // Moves to the first locator that is at least `target`. Returns false if there is none.
  Result<bool> SeekTo(Execution& execution, std::string_view target) {
    for (uint64_t step_count = 0; cursor_ == nullptr || GetLocator() < target; ++step_count) {
      if (cursor_ == nullptr || step_count == kSeekCost) {
        execution.AddReadCost(kSeekCost);
        ASSIGN_OR_RETURN(cursor_, execution.GetStatement().Scan(
                                      {prefix_ + std::string(target), MakePrefixRange(prefix_).end},
                                      ScanDirection::kForward));
      }
      execution.AddReadCost(1);
      ASSIGN_OR_RETURN(const bool has_entry, cursor_->Advance());
      if (!has_entry) return false;
    }
    return true;
  }

  std::string_view GetLocator() const { return cursor_->GetKey().substr(prefix_.size()); }

 private:
  std::string prefix_;
  std::unique_ptr<RowCursor> cursor_;
};

class InvertedIndexScan final : public BasicOperator<TableScanPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    unions_.clear();
    locator_.clear();
    evaluator_.ResetArena(arena_);
    // A reused key has two rows, which only a table scan tells apart.
    if (!execution_.GetStatement().HasReusedKeys()) {
      for (const TokenCondition& condition : node_.access.token_conditions)
        RETURN_IF_ERROR(AddCondition(condition));
    }
    if (!unions_.empty()) return {};
    if (table_scan_ == nullptr) {
      table_scan_plan_.payload.emplace<TableScanPlan>(node_).access = {};
      table_scan_ = CreateTableScan(table_scan_plan_, execution_);
    }
    return table_scan_->Open();
  }

  Result<bool> Next() override {
    if (unions_.empty()) return table_scan_->Next();
    for (size_t position = 0, match_count = 0; match_count < unions_.size();
         ++position, ++match_count) {
      RETURN_IF_ERROR(execution_.CheckReadCost());
      ASSIGN_OR_RETURN(const std::string_view locator,
                       SeekUnion(unions_[position % unions_.size()]));
      if (locator.empty()) return false;
      if (locator != locator_) match_count = 0;
      locator_ = locator;
    }
    row_key_.assign(MakeKey(table_.keyspace)).append(locator_);
    locator_ += '\0';
    RETURN_IF_ERROR(ProduceRow());
    return true;
  }

  void Close() override {
    unions_.clear();
    if (table_scan_ != nullptr) table_scan_->Close();
    TrimBuffer(row_);
    BasicOperator::Close();
  }

 private:
  // The filter enforces the tokens above these limits.
  static constexpr size_t kMaximumUnionCount = 16;
  static constexpr size_t kMaximumUnionSize = 256;

  Status AddCondition(const TokenCondition& condition) {
    const Index& index = *node_.access.index;
    Value operand;
    RETURN_IF_ERROR(evaluator_.Evaluate(*condition.operand, operand));
    std::vector<IndexToken> tokens;
    if (!operand.IsNull()) {
      RETURN_IF_ERROR(AppendOperandTokens(GetTokenScheme(table_, index.columns[condition.position]),
                                          condition.position, condition.token_operator, operand,
                                          tokens));
      NormalizeTokens(tokens);
    }
    const auto add_union = [&](std::span<const IndexToken> alternatives) {
      if (unions_.size() == kMaximumUnionCount || alternatives.size() > kMaximumUnionSize) return;
      std::vector<PostingCursor>& cursors = unions_.emplace_back();
      for (const IndexToken token : alternatives)
        cursors.emplace_back(MakeTokenPrefix(index, token));
    };
    if (operand.IsNull() || NeedsOnlyOneToken(condition.token_operator)) {
      add_union(tokens);
    } else {
      for (const IndexToken& token : tokens) add_union({&token, 1});
    }
    return {};
  }

  // Returns the smallest locator of `cursors` that is at least locator_, or an empty view.
  Result<std::string_view> SeekUnion(std::vector<PostingCursor>& cursors) {
    std::string_view smallest;
    for (auto cursor = cursors.begin(); cursor != cursors.end();) {
      ASSIGN_OR_RETURN(const bool has_entry, cursor->SeekTo(execution_, locator_));
      if (has_entry && (smallest.empty() || cursor->GetLocator() < smallest))
        smallest = cursor->GetLocator();
      cursor = has_entry ? cursor + 1 : cursors.erase(cursor);
    }
    return smallest;
  }

  Status ProduceRow() {
    execution_.AddReadCost(kLookupCost);
    ASSIGN_OR_RETURN(const bool is_found, execution_.GetStatement().Get(row_key_, row_));
    if (!is_found) return MakeDanglingEntryError(table_, *node_.access.index);
    if (source_.HasKeySlots()) {
      evaluator_.GetSlot(source_.key_slot) = Value::MakeBytes(TypeId::kBytea, row_key_);
      evaluator_.GetSlot(source_.row_slot) = Value::MakeBytes(TypeId::kBytea, row_);
    }
    return DecodeTableRow(table_, row_,
                          evaluator_.GetSlots(source_.columns).first(node_.decoded_column_count));
  }

  const Source& source_ = *node_.source;
  const Table& table_ = *source_.table;
  // A row must have one token of each union. Without a union, table_scan_ reads every row.
  std::vector<std::vector<PostingCursor>> unions_;
  std::string locator_;  // The rows before it have been produced or rejected.
  std::string row_key_;
  std::string row_;
  PlanNode table_scan_plan_;
  OperatorPointer table_scan_;
};

}  // namespace

OperatorPointer CreateInvertedIndexScan(const PlanNode& node, Execution& execution) {
  return std::make_unique<InvertedIndexScan>(node, execution);
}

}  // namespace tallydb::sql
