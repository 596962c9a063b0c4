#pragma once

#include <map>
#include <string>
#include <vector>

#include "sql/analyzer/variable_references.h"

namespace tallydb::sql {

// Records the answers of a resolver, so that a statement can be analyzed again without it. The
// statement of the first analysis must outlive that of the second, which shares its nodes.
class RecordedVariables final : public VariableResolver {
 public:
  explicit RecordedVariables(VariableResolver& source)
      : source_(&source),
        conflict_rule_(source.GetConflictRule()),
        transition_trigger_(source.GetTransitionTrigger()),
        propagates_collations_(source.PropagatesCollations()) {}

  // From this call on, the object does not change.
  void StopRecording() { source_ = nullptr; }

  NameConflictRule GetConflictRule() const override { return conflict_rule_; }
  TransitionTrigger GetTransitionTrigger() const override { return transition_trigger_; }
  bool PropagatesCollations() const override { return propagates_collations_; }

  Result<Expression*> ResolveName(StatementBuilder& builder,
                                  std::span<const std::string_view> names) override {
    std::vector<std::string> key(names.begin(), names.end());
    if (source_ != nullptr) {
      ASSIGN_OR_RETURN(Expression* const variable, source_->ResolveName(builder, names));
      if (variable != nullptr) variables_.emplace(std::move(key), variable);
      return variable;
    }
    const auto variable = variables_.find(key);
    return variable != variables_.end() ? builder.Add(*variable->second) : nullptr;
  }

 private:
  VariableResolver* source_;
  const NameConflictRule conflict_rule_;
  const TransitionTrigger transition_trigger_;
  const bool propagates_collations_;
  std::map<std::vector<std::string>, Expression*> variables_;
};

}  // namespace tallydb::sql
