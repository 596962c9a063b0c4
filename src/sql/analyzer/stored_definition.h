#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sql/analyzer/expression.h"
#include "sql/catalog/catalog.h"

namespace tallydb::sql {

class StatementBuilder;

// What analysis has resolved in an expression or query that DDL will store, by the location of the
// node. StoredExpression writes it into the text.
struct NameBindings {
  struct Literal {
    std::string text;  // Does not depend on the time, the time zone or the name of an object.
    Type type;         // kUnknown if the literal has several uses with different types.
  };

  std::map<int, Oid> objects;  // Relations, user-defined types and routines.
  std::map<int, Literal> literals;
  std::vector<std::pair<const Table*, SlotRange>> sources;  // The tables and views in FROM clauses.

  std::vector<SlotIndex> key_dependent_slots;  // Ungrouped, but determined by a grouped key.
  std::string version2_feature;      // A type or overload in use that release 0.1.0 lacks, if any.
  bool has_version1_origin = false;  // Of the catalog. The OIDs of system views depend on it.
};

// While it exists, the builder analyzes text from the catalog: names resolve independently of the
// session, and locations are neither reported nor bound.
class StoredDefinitionScope {
 public:
  // `view` is set if the text is its query.
  explicit StoredDefinitionScope(StatementBuilder& builder, const Table* view = nullptr);
  StoredDefinitionScope(const StoredDefinitionScope&) = delete;
  ~StoredDefinitionScope();

  const Catalog& GetCatalog() const { return catalog_; }
  const Table* GetView() const { return view_; }
  bool IsInsideView(const Table& view) const {
    return view_ == &view || (outer_ != nullptr && outer_->IsInsideView(view));
  }

 private:
  StatementBuilder& builder_;
  const Catalog catalog_;
  const Table* const view_;
  const std::string_view outer_text_;
  const StoredDefinitionScope* const outer_;
};

}  // namespace tallydb::sql
