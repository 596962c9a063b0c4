#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/analyzer/stored_definition.h"
#include "sql/catalog/catalog.h"
#include "sql/tree/query.h"

namespace tallydb::sql {

inline const Type kBoolType{TypeId::kBool};

// Creates the nodes of an AnalyzedStatement, and applies PostgreSQL's type conversion rules.
class StatementBuilder {
 public:
  // All arguments outlive the builder.
  StatementBuilder(AnalyzedStatement& statement, const Catalog* catalog, std::string_view text)
      : statement_(statement), catalog_(catalog), text_(text) {}

  AnalyzedStatement& GetStatement() { return statement_; }
  const Catalog& GetCatalog() const {
    return stored_definition_ != nullptr ? stored_definition_->GetCatalog() : *catalog_;
  }
  std::string_view CopyText(std::string_view text) { return statement_.constants.CopyBytes(text); }

  // Returns `error` with the position of byte `location` of the statement text.
  Status AttachLocation(Status error, int location) const;
  // Replaces the text that locations refer to, and returns the previous one.
  std::string_view ExchangeText(std::string_view text) { return std::exchange(text_, text); }

  // Makes literals such as 'today' constants, read in `context`.
  void SetLiteralContext(const EvaluationContext& context) { literal_context_ = context; }
  bool HasResolvedLiterals() const { return has_resolved_literals_; }
  // Call if Bind or EXECUTE checks the domains of the parameters.
  void AssumeCheckedParameters() { has_checked_parameters_ = true; }
  // Collects in `bindings` what is resolved from now on, in the current text.
  void CollectBindings(NameBindings& bindings) {
    bindings_ = &bindings;
    bound_definition_ = stored_definition_;
  }
  // Returns null without CollectBindings, and inside a stored definition that the text refers to.
  NameBindings* FindBindings() const {
    return stored_definition_ == bound_definition_ ? bindings_ : nullptr;
  }
  // True while DDL checks a definition, which is not executed.
  bool IsCheckingDefinition() const { return bindings_ != nullptr; }
  bool IsReadingStoredDefinition() const {
    return catalog_ != nullptr && GetCatalog().GetSearchPath().accepts_object_ids;
  }
  // Sets the rules of the text outside stored definitions, and returns the previous ones.
  ConversionRules ExchangeConversionRules(ConversionRules rules) {
    return std::exchange(conversion_rules_, rules);
  }
  // Call only where the ConversionRules give different results, because the call sets
  // NameBindings::conversion_rules.
  bool UsesVersion2Conversions() const;
  // While this is set, a conversion to a domain omits its constraints. Returns the previous value.
  bool ExchangeOmitsDomainChecks(bool omits_domain_checks) {
    return std::exchange(omits_domain_checks_, omits_domain_checks);
  }
  bool OmitsDomainChecks() const { return omits_domain_checks_; }
  // Set during the conversion of a literal to the type of a field of a composite type.
  bool& GetRowFieldFlag() { return is_row_field_; }
  void RecordBinding(int location, Oid oid);
  void RecordFunctionColumns(int location, std::span<const ResultColumn> columns);
  // Call before converting the literal at `location` to the type that replaces its first one.
  void RemoveLiteralBinding(int location);
  void RecordSourceBinding(const Table& table, SlotRange column_slots);

  void RecordKeyDependence(SlotIndex slot);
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
  // The result is valid until the next call.
  TableUse& RecordTableUse(const Table& table, PrivilegeSet privileges, bool is_written);
  void RecordImplicitTableUse(const Table& table);
  // These fill TableUse::column_privileges. `slots` hold a row of `table`.
  void RecordColumnUse(const Table& table, int column_index, PrivilegeSet privileges);
  void RecordUsedColumns(const Table& table, SlotRange slots);
  // Delays RecordUsedColumns until FinishColumnUses, which follows the analysis.
  void RecordReadableRow(const Table& table, SlotRange slots) {
    readable_rows_.emplace_back(&table, slots);
  }
  void FinishColumnUses();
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
    const bool has_c_ctype = catalog_ != nullptr && catalog_->GetDatabase().has_version1_origin;
    return has_c_ctype ? Collation::kVersion1 : Collation::kDefault;
  }
  // The collation of new expressions whose arguments have none.
  Collation& GetDefaultCollation() { return default_collation_; }
  // Sets the location of `expression` if it has none and is the newest node, which has no parent.
  void SetLocation(Expression* expression, int location);
  Expression* MakeExpression(ExpressionKind kind, Type type, ExpressionList arguments = {});
  Result<Expression*> MakeFieldSelection(Expression* record, std::string_view field_name);
  Expression* MakeConstant(const Value& value, Type type);
  Expression* MakeConstant(const Value& value) { return MakeConstant(value, {value.GetType()}); }
  Expression* MakeSlot(SlotIndex slot);  // Records the use.
  Expression* MakeNot(Expression* value) {
    return MakeExpression(ExpressionKind::kNot, kBoolType, {value});
  }
  // Returns a copy of `value` that is_synthesized.
  Expression* MarkSynthesized(Expression* value);
  // `kind` is kAnd or kOr. Returns a single operand itself, and null if there is none.
  Expression* CombineConditions(ExpressionKind kind, ExpressionList operands);
  Result<Expression*> MakeParameter(int number);

  // Resolves and applies a prefix or infix operator.
  Result<Expression*> MakeOperator(std::string_view name, ExpressionList operands);
  Result<Expression*> MakeCall(std::string_view name, const ResolvedFunction& function,
                               ExpressionList arguments);
  // Calls `resolve`, which is ResolveFunction or ResolveOperator. In a stored definition, converts
  // the `arguments` that only release 0.1.0 accepted without a cast.
  Result<ResolvedFunction> ResolveBuiltin(decltype(&ResolveFunction) resolve, std::string_view name,
                                          ExpressionList& arguments);
  // Can also wrap and append arguments; see ResolvedFunction.
  Status CoerceArguments(const ResolvedFunction& function, ExpressionList& arguments);

  // Converts `value`; a literal or parameter of unknown type takes the type. Fails with 42846.
  Result<Expression*> Coerce(Expression* value, Type target, CastContext cast_context);
  // The same for an argument of `construct_name`, such as "WHERE". Fails with 42804.
  Result<Expression*> CoerceArgument(Expression* value, TypeId target,
                                     std::string_view construct_name);
  // If `value` is a row constructor, gives its untyped parameters the types of the fields of
  // `target`. Requires that `value` has no other use.
  Result<Expression*> InferFieldParameters(Expression* value, const Type& target,
                                           CastContext cast_context);
  // InferFieldParameters, then Coerce.
  Result<Expression*> CoerceUnshared(Expression* value, const Type& target,
                                     CastContext cast_context);
  Result<Expression*> CoerceToColumn(Expression* value, const Column& column);
  // Converts a value of unknown type to text, and returns any other unchanged.
  Result<Expression*> ResolveUnknown(Expression* value);
  // The same for a field of a row constructor. InferFieldParameters can replace the type.
  Result<Expression*> ResolveUnknownField(Expression* field);
  // Converts an int2vector or oidvector to an array with lower bound 1, where PostgreSQL keeps 0.
  // Returns any other `value` unchanged.
  Expression* ConvertVectorToArray(Expression* value);
  // Converts each of `values` to their common type, which it returns.
  Result<Type> CoerceToCommonType(std::span<Expression*> values, std::string_view construct_name);

 private:
  // Returns the outermost open query to which `slot` is external, or null. It is opened once for
  // each row that has the slot.
  Query* FindInvokedQuery(SlotIndex slot) const;

  struct OpenQuery {
    Query* query;
    SlotIndex first_slot;
  };

  Result<Expression*> CoerceParameter(const Expression& parameter, const Type& target);
  // Neither converts the fields of a record nor checks the constraints of a domain.
  Result<Expression*> CoerceRepresentation(Expression* value, const Type& target,
                                           CastContext cast_context);
  Result<Expression*> CoerceLiteral(Expression* literal, const Type& target,
                                    CastContext cast_context);
  Expression* MakeCast(Expression* value, Type target, CastContext cast_context);

  AnalyzedStatement& statement_;
  const Catalog* const catalog_;
  std::string_view text_;
  std::vector<OpenQuery> open_queries_;
  std::vector<ObjectId> policy_table_ids_;
  SlotRange privilege_exempt_slots_;
  int security_level_ = 0;
  size_t walk_stack_size_bytes_ = 0;
  std::vector<std::pair<const Table*, SlotRange>> readable_rows_;

  std::optional<EvaluationContext> literal_context_;
  bool has_resolved_literals_ = false;
  Collation default_collation_ = GetDatabaseCollation();
  NameBindings* bindings_ = nullptr;
  const StoredDefinitionScope* bound_definition_ = nullptr;
  bool has_checked_parameters_ = false;
  bool is_row_field_ = false;
  bool omits_domain_checks_ = false;
  ConversionRules conversion_rules_ = ConversionRules::kVersion4;
  // The indexes of the parameters whose only reference is a field that ResolveUnknownField made
  // text.
  std::set<int> field_parameter_indexes_;
  const StoredDefinitionScope* stored_definition_ = nullptr;
};

// For analysis and planning. Can suspend the fiber; see CheckScopedInterrupts.
Status CheckStackAndInterrupts();

std::vector<TypeId> GetTypeIds(std::span<Expression* const> expressions);

}  // namespace tallydb::sql
