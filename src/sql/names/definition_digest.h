#pragma once

#include <cstdint>
#include <string_view>

#include "sql/catalog/catalog.h"

namespace tallydb::sql {

// A hash of those properties of catalog objects that can determine the result of a function. It
// omits their names and identifiers, so an object keeps its digest if it is created again.
//
// The catalog stores the values. Any change of the computation needs a migration of all bindings.
class DefinitionDigest {
 public:
  // With `includes_errors`, it also covers what only decides whether a use by `role_id` fails.
  DefinitionDigest(const Catalog& catalog, ObjectId role_id, bool includes_errors)
      : catalog_(catalog), role_id_(role_id), includes_errors_(includes_errors) {}

  // For `member_count`, see BoundName.
  void AddObject(ObjectId id, int member_count = -1);
  void AddColumnType(ObjectId table_id, std::string_view column_name);
  void AddText(std::string_view text);
  uint64_t GetValue() const { return value_; }

 private:
  void AddNumber(int64_t number);
  void AddType(const Type& type);
  void AddRoutine(const Routine& routine);
  void AddUserType(const UserType& type, size_t label_count);
  void AddTable(const Table& table, size_t column_count);

  const Catalog& catalog_;
  const ObjectId role_id_;
  const bool includes_errors_;
  uint64_t value_ = 0;
};

}  // namespace tallydb::sql
