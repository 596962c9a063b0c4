#pragma once

// An extension is a fixed list of SQL functions, which call built-in ones.

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>

namespace tallydb::sql {

struct ExtensionFunction {
  std::string_view signature;
  std::string_view expression;
};

struct ExtensionDefinition {
  std::string_view name;
  std::string_view version;
  std::string_view comment;
  std::span<const ExtensionFunction> functions;
};

// Returns the extensions that CREATE EXTENSION accepts.
std::span<const ExtensionDefinition> GetExtensionDefinitions();

// Visits plpgsql, which always exists, and the elements of GetExtensionDefinitions.
void VisitAvailableExtensions(
    absl::FunctionRef<void(std::string_view name, std::string_view version,
                           std::string_view comment)>
        visit);

}  // namespace tallydb::sql
