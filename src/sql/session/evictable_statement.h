#pragma once

#include <list>
#include <memory>
#include <string>

#include "sql/session/statement_cache.h"

namespace tallydb::sql {

// A large prepared statement of idle sessions. Its parse tree and plan take about a hundred times
// the size of its text, so sessions share them, and they are freed, least recently used first, when
// they exceed their share of the memory for large values or another statement needs it.
// Thread-safe.
class EvictableStatement {
 public:
  static bool IsLarge(const ParsedStatement& statement);
  // Returns the object of all statements that equal `statement`.
  static std::shared_ptr<EvictableStatement> Share(const ParsedStatementPointer& statement);

  EvictableStatement(const EvictableStatement&) = delete;
  ~EvictableStatement();

  // Parses the text again if the statement was evicted.
  Result<ParsedStatementPointer> Load();

 private:
  struct Source {
    std::string text;
    size_t statement_index = 0;
    bool is_inner_query = false;
    std::vector<TypeId> declared_types;

    auto operator<=>(const Source&) const = default;
  };
  class Registry;

  explicit EvictableStatement(Source source);

  const Source source_;
  const LargeValueCharge text_charge_;
  // Guarded by the registry's mutex.
  ParsedStatementPointer parsed_;
  std::list<EvictableStatement*>::iterator position_;  // Valid with `parsed_`.
};

}  // namespace tallydb::sql
