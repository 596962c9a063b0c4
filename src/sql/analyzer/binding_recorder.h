#pragma once

#include <span>
#include <string_view>

#include "sql/analyzer/stored_definition.h"
#include "sql/tree/query.h"

namespace tallydb::sql {

// Fills the NameBindings of a definition. Records nothing before CollectBindings, or inside another
// stored definition, such as a view that the definition reads.
class BindingRecorder {
 public:
  explicit BindingRecorder(StatementBuilder& builder) : builder_(builder) {}

  // Collects in `bindings` what is resolved from now on in the builder's current text.
  void CollectBindings(NameBindings& bindings);
  bool IsCollecting() const { return bindings_ != nullptr; }

  void RecordBinding(int location, Oid oid);
  void RecordFunctionColumns(int location, std::span<const ResultColumn> columns);
  void RecordLiteral(int location, std::string_view text, const Type& type);
  // Call before converting the literal at `location` to the type that replaces its first one.
  void RemoveLiteralBinding(int location);
  void RecordSourceBinding(const Table& table, SlotRange column_slots);
  // `query` reads `slot` through a primary key among its group keys.
  void RecordKeyDependence(const Query& query, SlotIndex slot);
  void RecordConversionRules(ConversionRules rules);
  void RecordCheckedLiteral();

 private:
  bool IsInBoundText() const;

  StatementBuilder& builder_;
  NameBindings* bindings_ = nullptr;
  const StoredDefinitionScope* bound_definition_ = nullptr;  // Null for the text of a statement.
};

}  // namespace tallydb::sql
