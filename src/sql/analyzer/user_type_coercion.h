#pragma once

// The type conversion rules of composite types, enums and domains.

#include <span>
#include <string_view>
#include <vector>

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// Fails unless `type` is composite and its fields are known.
Result<const std::vector<Field>*> GetRecordFields(const Type& type);
// Requires GetRecordFields.
Expression* SelectField(StatementBuilder& builder, Expression* record, size_t field_index);
// Returns null unless `expression` is a result of SelectField, whose first argument is the record.
const Field* FindSelectedField(const Expression& expression);
// Returns true if `expression` runs domain constraints that are not among its arguments.
bool IsElementDomainCheck(const Expression& expression);

// Returns true if the record or array `value` is converted to `target` by CoerceElements.
bool NeedsElementCoercion(const Expression& value, const Type& target);
Result<Expression*> CoerceElements(StatementBuilder& builder, Expression* value, const Type& target,
                                   CastContext cast_context);

// `value` has the base type of `domain`. Adds the checks of the domain's own constraints.
Result<Expression*> ConvertToDomain(StatementBuilder& builder, Expression* value,
                                    const Type& domain);
// `value` results from text or binary input of `type`. Adds the checks of every domain in `type`.
Result<Expression*> CheckContainedDomains(StatementBuilder& builder, Expression* value,
                                          const Type& type);
bool HasDomainConstraints(const Catalog& catalog, const Type& type);
// Compares the constraints of every domain in `type`.
bool HaveSameDomainConstraints(const Catalog& left, const Catalog& right, const Type& type);
// `check` is a result of CheckContainedDomains. Returns true if its constraints are immutable and
// call no routine, so that it needs no session and a repetition has no effect.
bool IsPureDomainCheck(const Expression* check);
// True if `node` itself enforces the constraints of a domain.
bool IsDomainCheck(const Expression& node);
// Returns null unless `type` is a domain with a default.
const UserType* FindDomainWithDefault(const Catalog& catalog, const Type& type);

// SelectCommonType for values of any types. The result has no modifier, unless it is a domain.
Result<Type> SelectCommonValueType(std::span<Expression* const> values,
                                   std::string_view construct_name);
// Returns the type of the first of `values` that has the TypeId of `common_type`, if it is an array
// of a domain with a modifier. Returns `common_type` otherwise, and in a definition.
Type SelectDomainArrayType(StatementBuilder& builder, std::span<Expression* const> values,
                           const Type& common_type);

// Returns kUnknown unless `function` takes a polymorphic array, and the polymorphic arguments that
// have a type, or their elements, have one domain with a modifier.
Type FindCommonElementDomain(const ResolvedFunction& function, const ExpressionList& arguments);
// Converts the polymorphic arguments to the enum or composite type that one of them has.
Status UnifyPolymorphicArguments(StatementBuilder& builder, const ResolvedFunction& function,
                                 ExpressionList& arguments);
// Requires converted `arguments`.
Type GetCallResultType(const ResolvedFunction& function, const ExpressionList& arguments);
// Prepares a record, or an array of them, as the argument of a JSON function.
Result<Expression*> AttachFieldNames(StatementBuilder& builder, Expression* value);

}  // namespace tallydb::sql
