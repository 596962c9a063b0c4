#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <string>
#include <tuple>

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

  const std::string& GetText() const { return source_.text; }
  // Parses the text again if the statement was evicted.
  Result<ParsedStatementPointer> Load();

 private:
  struct Source {
    std::string text;
    size_t statement_index = 0;
    bool is_inner_query = false;
    std::vector<Type> declared_types;

    bool operator<(const Source& other) const {
      const auto get_key = [](const Source& source) {
        return std::tie(source.text, source.statement_index, source.is_inner_query);
      };
      if (get_key(*this) != get_key(other)) return get_key(*this) < get_key(other);
      const auto get_oid = [](const Type& type) { return GetTypeOid(type); };
      return std::ranges::lexicographical_compare(declared_types, other.declared_types, {}, get_oid,
                                                  get_oid);
    }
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
