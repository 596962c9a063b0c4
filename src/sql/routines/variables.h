#pragma once

// The parameters and variables of a routine, and the names by which its body refers to them.

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/analyzer/variable_references.h"
#include "sql/types/collation.h"
#include "sql/types/user_type.h"

namespace tallydb::sql {

// Identifies a variable in its table and in a Frame. It is also the index of the parameter by which
// an embedded statement reads the variable.
using VariableIndex = int;

struct Variable {
  std::string name;
  Type type;
  // Takes the type of each value that it receives, as a variable of type `record` does.
  bool has_dynamic_type = false;
  bool is_constant = false;
  bool is_not_null = false;
  bool is_zero_based = false;  // TG_ARGV, whose subscripts start at 0.
  // Set by the %TYPE of a column. Every other string variable has the collation of the call.
  std::optional<bool> has_c_collation;

  bool IsRow() const { return type.id == TypeId::kRecord; }
  Status CheckIsAssignable() const;
  bool IsCursor() const { return type == GetRefcursorType(); }
};

// The names that are visible at one point of a body form a list, from the innermost to the
// outermost. A label, whose name can be empty, starts each scope.
struct NameEntry {
  enum class Kind : uint8_t { kVariable, kBlockLabel, kLoopLabel };

  Kind kind = Kind::kVariable;
  std::string name;
  VariableIndex variable = 0;
  const NameEntry* previous = nullptr;
};

class VariableTable {
 public:
  struct Match {
    VariableIndex variable = 0;
    size_t name_count = 1;  // 2 if the first name is a label. Any further name is a field.
  };

  VariableIndex AddVariable(Variable variable);
  const Variable& GetVariable(VariableIndex index) const { return variables_[index]; }
  size_t GetVariableCount() const { return variables_.size(); }

  // These change the current list of names.
  void BeginScope(std::string_view label, NameEntry::Kind kind = NameEntry::Kind::kBlockLabel);
  void EndScope();
  void AddName(std::string_view name, VariableIndex variable);
  bool HasNameInInnermostScope(std::string_view name) const;
  // The result stays valid and unchanged.
  const NameEntry* GetCurrentNames() const { return current_names_; }

  // Finds the variable that the leading `names` of a dotted name refer to.
  std::optional<Match> FindVariable(const NameEntry* visible_names,
                                    std::span<const std::string_view> names) const;

  // Returns the index of a new EmbeddedQuery that uses this table.
  size_t AddQuery() { return query_count_++; }
  size_t GetQueryCount() const { return query_count_; }

  TransitionTrigger GetTransitionTrigger() const { return transition_trigger_; }
  void SetTransitionTrigger(TransitionTrigger trigger) { transition_trigger_ = trigger; }
  NameConflictRule GetConflictRule() const { return conflict_rule_; }
  void SetConflictRule(NameConflictRule rule) { conflict_rule_ = rule; }
  bool PropagatesCollations() const { return propagates_collations_; }
  void SetPropagatesCollations(bool propagates) { propagates_collations_ = propagates; }
  void SetHasCCallCollation(bool has_c_collation) { has_c_call_collation_ = has_c_collation; }
  Collation GetCollation(VariableIndex index) const;

 private:
  std::vector<Variable> variables_;
  std::deque<NameEntry> entries_;
  const NameEntry* current_names_ = nullptr;
  size_t query_count_ = 0;
  TransitionTrigger transition_trigger_;
  NameConflictRule conflict_rule_ = NameConflictRule::kError;
  bool propagates_collations_ = true;
  bool has_c_call_collation_ = false;
};

// Returns the index of a field of `type`, the current type of the variable `variable_name`.
Result<size_t> ResolveField(std::string_view variable_name, const Type& type,
                            std::string_view field_name);

}  // namespace tallydb::sql
