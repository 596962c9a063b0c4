// The operators that hold at most one row.

#include "sql/executor/operators/operators.h"

namespace tallydb::sql {
namespace {

class Append final : public Operator {
 public:
  Append(const PlanNode& node, Execution& execution) {
    for (const PlanNode* input : node.inputs) inputs_.push_back(&execution.CreateOperator(*input));
  }

  Status Open() override {
    input_index_ = 0;
    return inputs_[0]->Open();
  }

  Result<bool> Next() override {
    while (true) {
      ASSIGN_OR_RETURN(const bool has_row, inputs_[input_index_]->Next());
      if (has_row || ++input_index_ == inputs_.size()) return has_row;
      RETURN_IF_ERROR(inputs_[input_index_]->Open());
    }
  }

 private:
  std::vector<Operator*> inputs_;
  size_t input_index_ = 0;
};

class Invocation final : public BasicOperator<InvocationPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    evaluator_.GetSlot(node_.query->invocation_slot) = Value::MakeInt8(++invocation_count_);
    return input_->Open();
  }

  Result<bool> Next() override { return input_->Next(); }

 private:
  int64_t invocation_count_ = 0;
};

class RowNumber final : public BasicOperator<RowNumberPlan> {
 public:
  using BasicOperator::BasicOperator;

  Result<bool> Next() override {
    evaluator_.GetSlot(node_.slot) = Value::MakeInt8(++row_number_);
    return input_->Next();
  }

 private:
  int64_t row_number_ = 0;
};

class Filter final : public BasicOperator<FilterPlan> {
 public:
  using BasicOperator::BasicOperator;

  void SetExpectedRowCount(uint64_t row_count) override { input_->SetExpectedRowCount(row_count); }

  Result<bool> Next() override {
    while (true) {
      ASSIGN_OR_RETURN(const bool has_row, input_->Next());
      if (!has_row) return false;
      evaluator_.ResetArena(arena_);
      ASSIGN_OR_RETURN(const bool is_match, evaluator_.TestConditions(node_.conditions));
      if (is_match) return true;
    }
  }

  bool HasSpilledLookup() const override { return input_->HasSpilledLookup(); }
};

class Project final : public BasicOperator<ProjectPlan> {
 public:
  using BasicOperator::BasicOperator;

  void SetExpectedRowCount(uint64_t row_count) override { input_->SetExpectedRowCount(row_count); }

  Result<bool> Next() override {
    ASSIGN_OR_RETURN(const bool has_row, input_->Next());
    if (!has_row) return false;
    evaluator_.ResetArena(arena_);
    for (size_t index = 0; index < node_.values.size(); ++index) {
      RETURN_IF_ERROR(
          evaluator_.Evaluate(*node_.values[index], evaluator_.GetSlot(node_.slots[index])));
    }
    return true;
  }
};

class Unique final : public BasicOperator<UniquePlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    previous_key_.reset();
    return input_->Open();
  }

  Result<bool> Next() override {
    while (true) {
      ASSIGN_OR_RETURN(const bool has_row, input_->Next());
      if (!has_row) return false;
      evaluator_.ResetArena(arena_);
      RETURN_IF_ERROR(execution_.EncodeKey(node_.keys, key_).GetStatus());
      if (previous_key_ == key_) continue;
      previous_key_ = key_;
      return true;
    }
  }

  void Close() override {
    previous_key_.reset();
    TrimBuffer(key_);
    BasicOperator::Close();
  }

 private:
  std::string key_;
  std::optional<std::string> previous_key_;
};

class Limit final : public BasicOperator<LimitPlan> {
 public:
  using BasicOperator::BasicOperator;

  Status Open() override {
    evaluator_.ResetArena(arena_);
    ASSIGN_OR_RETURN(remaining_, EvaluateRowLimits(node_, evaluator_));
    if (remaining_.limit == 0) return {};
    RETURN_IF_ERROR(input_->Open());
    if (remaining_.limit <= INT64_MAX)
      input_->SetExpectedRowCount(remaining_.limit + remaining_.offset);
    return {};
  }

  Result<bool> Next() override {
    if (remaining_.limit == 0) return false;
    --remaining_.limit;
    for (; remaining_.offset > 0; --remaining_.offset) {
      ASSIGN_OR_RETURN(const bool has_row, input_->Next());
      if (!has_row) return false;
    }
    return input_->Next();
  }

 private:
  RowLimits remaining_;
};

// Leaves `count` unchanged if `expression` is null or its value is NULL.
Status EvaluateRowCount(Evaluator& evaluator, const Expression* expression, std::string_view name,
                        StatusCode error_code, uint64_t& count) {
  Value value;
  if (expression != nullptr) RETURN_IF_ERROR(evaluator.Evaluate(*expression, value));
  if (value.IsNull()) return {};
  if (value.GetInteger() < 0) return MakeError(error_code, "{} must not be negative", name);
  count = value.GetInteger();
  return {};
}

}  // namespace

Result<RowLimits> EvaluateRowLimits(const LimitPlan& node, Evaluator& evaluator) {
  RowLimits limits;
  RETURN_IF_ERROR(EvaluateRowCount(evaluator, node.offset, "OFFSET",
                                   StatusCode::kInvalidRowCountInResultOffsetClause,
                                   limits.offset));
  RETURN_IF_ERROR(EvaluateRowCount(evaluator, node.limit, "LIMIT",
                                   StatusCode::kInvalidRowCountInLimitClause, limits.limit));
  return limits;
}

OperatorPointer CreateAppend(const PlanNode& node, Execution& execution) {
  return std::make_unique<Append>(node, execution);
}

OperatorPointer CreateInvocation(const PlanNode& node, Execution& execution) {
  return std::make_unique<Invocation>(node, execution);
}

OperatorPointer CreateRowNumber(const PlanNode& node, Execution& execution) {
  return std::make_unique<RowNumber>(node, execution);
}

OperatorPointer CreateFilter(const PlanNode& node, Execution& execution) {
  return std::make_unique<Filter>(node, execution);
}

OperatorPointer CreateProject(const PlanNode& node, Execution& execution) {
  return std::make_unique<Project>(node, execution);
}

OperatorPointer CreateUnique(const PlanNode& node, Execution& execution) {
  return std::make_unique<Unique>(node, execution);
}

OperatorPointer CreateLimit(const PlanNode& node, Execution& execution) {
  return std::make_unique<Limit>(node, execution);
}

}  // namespace tallydb::sql
