#pragma once

// How a component declares its settings of tallydb.toml. It defines a struct with one member for
// each setting, and a DeclareSettings function for it. NodeConfig derives from these structs.

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/status.h"

namespace tallydb {

inline constexpr int64_t kLargestSettingValue = 1'000'000'000;

struct IntegerField {
  int64_t* value;
  int64_t minimum;
  int64_t maximum = kLargestSettingValue;
  bool allows_zero = false;
};
struct BooleanField {
  bool* value;
};
struct TextField {
  std::string* value;
  std::vector<std::string> choices;  // Empty allows any text.
  Status (*check_value)(std::string_view) = nullptr;
};
struct AddressField {
  std::string* value;
  bool allows_empty = false;
  std::string_view wildcard_error;  // If not empty, a wildcard host is refused with this text.
};
struct AddressListField {
  std::vector<std::string>* value;
};

struct SettingDeclaration {
  std::string_view name;
  std::variant<IntegerField, BooleanField, TextField, AddressField, AddressListField> field;
  bool is_reloadable = false;  // A change takes effect without a restart.
};

using SettingDeclarations = std::vector<SettingDeclaration>;

constexpr uint64_t ConvertMebibytes(int64_t size_mb) {
  return static_cast<uint64_t>(size_mb) << 20;
}

}  // namespace tallydb

// Both macros declare the member `name` of the local variable `settings`.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define SETTING(name, Field, ...) (SettingDeclaration{#name, Field{&settings.name, __VA_ARGS__}})
#define RELOADABLE_SETTING(name, Field, ...) \
  (SettingDeclaration{#name, Field{&settings.name, __VA_ARGS__}, /*is_reloadable=*/true})
// NOLINTEND(bugprone-macro-parentheses)
