#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/analyzer/binding_recorder.h"
#include "sql/analyzer/stored_definition.h"
#include "sql/analyzer/table_use_recorder.h"
#include "sql/analyzer/type_coercer.h"
#include "sql/catalog/catalog.h"
#include "sql/tree/query.h"

namespace tallydb::sql {

inline const Type kBoolType{TypeId::kBool};

// Creates the nodes of an AnalyzedStatement, and owns the other state of its analysis.
class StatementBuilder {
 public:
  // All arguments outlive the builder.
  StatementBuilder(AnalyzedStatement& statement, const Catalog* catalog, std::string_view text)
      : statement_(statement), catalog_(catalog), text_(text) {}

  AnalyzedStatement& GetStatement() { return statement_; }
  TypeCoercer& GetCoercer() { return coercer_; }
  TableUseRecorder& GetTableUses() { return table_uses_; }
  BindingRecorder& GetBindings() { return bindings_; }
  const Catalog& GetCatalog() const {
    return stored_definition_ != nullptr ? stored_definition_->GetCatalog() : *catalog_;
  }
  std::string_view CopyText(std::string_view text) { return statement_.constants.CopyBytes(text); }

  // Returns `error` with the position of byte `location` of the statement text.
  Status AttachLocation(Status error, int location) const;
  // Replaces the text that locations refer to, and returns the previous one.
  std::string_view ExchangeText(std::string_view text) { return std::exchange(text_, text); }

  // True while DDL checks a definition, which is not executed.
  bool IsCheckingDefinition() const { return bindings_.IsCollecting(); }
  bool IsReadingStoredDefinition() const {
    return catalog_ != nullptr && GetCatalog().GetSearchPath().accepts_object_ids;
  }
  // Returns the innermost one, or null.
  const StoredDefinitionScope* GetStoredDefinition() const { return stored_definition_; }
  const StoredDefinitionScope* ExchangeStoredDefinition(const StoredDefinitionScope* definition) {
    return std::exchange(stored_definition_, definition);
  }

  // Queries nest: each BeginQuery is followed by the EndQuery of the same query.
  Query* BeginQuery();
  void EndQuery();
  // Keeps stored rows of the function calls of `source`, an item of the innermost open query, from
  // being reused for another outer row with equal values.
  void RepeatCallsForEachOuterRow(Source& source);
  // Marks every open query.
  void RecordSideEffect();
  // The tables whose policies are being analyzed.
  std::vector<ObjectId>& GetPolicyTableIds() { return policy_table_ids_; }
  // The row of the policy or index that is being analyzed, which reads it without privileges.
  SlotRange& GetPrivilegeExemptSlots() { return privilege_exempt_slots_; }
  // The Expression::security_level of new expressions.
  int& GetSecurityLevel() { return security_level_; }

  // Most walks of expressions and joins recurse without a stack check. Fails with 54001 unless the
  // free stack suffices for a walk of the deepest tree so far.
  Status CheckTreeDepth() const;

  SlotIndex GetSlotCount() const { return static_cast<SlotIndex>(statement_.slots.size()); }
  SlotIndex AddSlot(std::string_view relation_name, std::string_view name, Type type);
  SlotRange AddColumnSlots(std::string_view relation_name, std::span<const ResultColumn> columns);
  SlotRange AddTableSlots(std::string_view relation_name, const Table& table);
  // Marks `slot` as used, and as an outer slot of the open queries that began after its creation.
  void RecordSlotUse(SlotIndex slot);

  Source* MakeSource(SourceKind kind, std::string_view alias);
  Source* MakeTableSource(const Table& table, std::string_view alias);
  // Either input can be null, in which case the other is the result.
  Source* MakeJoin(SourceKind kind, Source* left, Source* right, Expression* condition);

  // Derives the volatility and node count from the arguments of `expression`.
  Expression* Add(ExpressionNode expression);
  // Returns a copy of `expression` with `arguments`, or `expression` if it already has them.
  Expression* ReplaceArguments(Expression* expression, ExpressionList arguments);
  // Returns a copy of `value` that has `collation`, or `value` if it already has it.
  Expression* ApplyCollation(Expression* value, Collation collation);
  // Returns the collation of an operation on `arguments`.
  Collation DeriveCollation(std::span<Expression* const> arguments) const;
  // Makes `slot` carry the collation of `value`, which it can receive.
  void InheritCollation(SlotIndex slot, const Expression& value);
  // A database of release 0.1.0 keeps its lc_ctype, "C".
  Collation GetDatabaseCollation() const {
    const bool has_c_ctype = catalog_ != nullptr && catalog_->GetDatabase().has_c_ctype;
    return has_c_ctype ? Collation::kVersion1 : Collation::kDefault;
  }
  // The collation of new expressions whose arguments have none.
  Collation& GetDefaultCollation() { return default_collation_; }
  // False in a routine that does not propagate collations.
  bool& GetUsesFieldCollations() { return uses_field_collations_; }
  Collation GetFieldCollation(bool has_c_collation) const {
    return has_c_collation && coercer_.UsesFieldCollations() ? Collation::kImplicitC
                                                             : Collation::kDefault;
  }
  // Sets the location of `expression` if it has none and is the newest node, which has no parent.
  void SetLocation(Expression* expression, int location);
  Expression* MakeExpression(ExpressionKind kind, Type type, ExpressionList arguments = {});
  Result<Expression*> MakeFieldSelection(Expression* record, std::string_view field_name);
  Expression* MakeConstant(const Value& value, Type type);
  Expression* MakeConstant(const Value& value) { return MakeConstant(value, {value.GetType()}); }
  // Does not check that the cast exists; see TypeCoercer::Coerce.
  Expression* MakeCast(Expression* value, Type target, CastContext cast_context);
  Expression* MakeSlot(SlotIndex slot);  // Records the use.
  Expression* MakeNot(Expression* value) {
    return MakeExpression(ExpressionKind::kNot, kBoolType, {value});
  }
  // Returns a copy of `value` that is_synthesized.
  Expression* MarkSynthesized(Expression* value);
  // `kind` is kAnd or kOr. Returns a single operand itself, and null if there is none.
  Expression* CombineConditions(ExpressionKind kind, ExpressionList operands);

  // Resolves and applies a prefix or infix operator.
  Result<Expression*> MakeOperator(std::string_view name, ExpressionList operands);
  Result<Expression*> MakeCall(std::string_view name, const ResolvedFunction& function,
                               ExpressionList arguments);
  // Calls `resolve`, which is ResolveFunction or ResolveOperator. In a stored definition, converts
  // the `arguments` that only release 0.1.0 accepted without a cast.
  Result<ResolvedFunction> ResolveBuiltin(decltype(&ResolveFunction) resolve, std::string_view name,
                                          ExpressionList& arguments);

 private:
  // Returns the outermost open query to which `slot` is external, or null. It is opened once for
  // each row that has the slot.
  Query* FindInvokedQuery(SlotIndex slot) const;

  struct OpenQuery {
    Query* query;
    SlotIndex first_slot;
  };

  AnalyzedStatement& statement_;
  const Catalog* const catalog_;
  std::string_view text_;
  std::vector<OpenQuery> open_queries_;
  std::vector<ObjectId> policy_table_ids_;
  SlotRange privilege_exempt_slots_;
  int security_level_ = 0;
  size_t walk_stack_size_bytes_ = 0;

  Collation default_collation_ = GetDatabaseCollation();
  bool uses_field_collations_ = true;
  const StoredDefinitionScope* stored_definition_ = nullptr;

  TypeCoercer coercer_{*this, statement_};
  TableUseRecorder table_uses_{statement_};
  BindingRecorder bindings_{*this};
};

// For analysis and planning. Can suspend the fiber; see CheckScopedInterrupts.
Status CheckStackAndInterrupts();

std::vector<TypeId> GetTypeIds(std::span<Expression* const> expressions);

}  // namespace tallydb::sql
