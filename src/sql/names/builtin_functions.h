#pragma once

// The identities of the built-in functions and operators in the system tables.

#include <span>
#include <string_view>
#include <vector>

#include "sql/functions/registry.h"

namespace tallydb::sql {

// One overload. Its OID is not PostgreSQL's, and can change with the release.
struct BuiltinFunction {
  Oid oid = 0;
  std::string name;
  const FunctionDefinition* definition = nullptr;
  std::vector<Oid> parameter_type_oids;
  Oid result_type_oid = 0;

  bool IsOperator() const { return name.find_first_of("+-*/<>=~!@#%^&|?") == 0; }
};

// Sorted by name.
std::span<const BuiltinFunction> GetBuiltinFunctions();
std::span<const BuiltinFunction> FindBuiltinFunctions(std::string_view name);
// Returns nullptr if no built-in function has `oid`.
const BuiltinFunction* FindBuiltinFunction(Oid oid);

// Returns the names of the input, output, receive and send functions of `type`. Drivers select
// their codecs by them.
std::vector<std::string> ListTypeFunctionNames(const Type& type);

}  // namespace tallydb::sql
