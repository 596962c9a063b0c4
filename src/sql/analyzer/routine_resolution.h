#pragma once

// The signatures of functions and procedures, and the choice between overloads.

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/names/routine_names.h"
#include "sql/tree/query.h"

namespace tallydb::sql {

struct CallSignature {
  QualifiedName name;
  std::vector<Type> argument_types;
  std::vector<std::string_view> argument_names;  // Of the last arguments.
  bool has_variadic_keyword = false;
  bool is_call_statement = false;  // Output parameters then have arguments too.

  bool CanNameBuiltin() const {
    return name.schema.empty() && argument_names.empty() && !has_variadic_keyword;
  }
  // Returns, for example, "transfer(bigint, amount => numeric)".
  std::string Format() const;
};

// A routine that accepts the arguments of a call.
struct RoutineCandidate {
  const Routine* routine = nullptr;
  std::vector<size_t> parameter_indexes;  // For each argument.
  bool collects_variadic_arguments = false;
  bool is_ambiguous = false;

  // The declared type for an argument: that of the elements, for a collected one.
  SignatureType GetArgumentType(size_t argument_index) const;
};

// The types that the polymorphic parameters of one call stand for.
class PolymorphicTypes {
 public:
  // Returns false if `actual` does not fit `declared`, or the earlier arguments.
  bool AddArgument(const SignatureType& declared, const Type& actual);
  // Fails with 42804 if no argument has determined the type.
  Result<Type> ResolveType(const SignatureType& declared) const;

 private:
  Type element_type_;
  Type compatible_type_;
};

// Returns nothing if a built-in function is the best match, or if no routine matches.
Result<std::optional<RoutineCandidate>> SelectRoutine(const Catalog& catalog,
                                                      const CallSignature& call);

// Resolves the types of the parameters and of the result.
Result<RoutineCall> MakeRoutineCall(const Routine& routine, const PolymorphicTypes& types);
// As MakeRoutineCall, with integer for each polymorphic type.
RoutineCall MakeExampleCall(const Routine& routine);

}  // namespace tallydb::sql
