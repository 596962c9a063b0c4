#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/parser/parser.h"
#include "sql/tree/expression.h"

namespace tallydb::sql {

class StatementBuilder;
struct AnalyzedStatement;
struct Scope;
struct ScopeRelation;

// Receives each * or relation.* that expands to columns.
using StarVisitor =
    std::function<Status(const Scope&, const ParseNode& star, std::string_view qualifier)>;

// Callbacks for the inspection of a view's query. Each can be null.
struct ViewVisitors {
  StarVisitor visit_star;
  // Receives each FROM item after its inputs. The last relation of the scope has its columns.
  std::function<Status(const Scope&, const ParseNode& item)> visit_from_item;
  std::function<Status(const Scope&, const ParseNode& reference, const ScopeRelation&)>
      visit_whole_row;
};

// What analysis has resolved in an expression or query that DDL will store, by the location of the
// node. StoredExpression writes it into the text.
struct NameBindings {
  struct Literal {
    std::string text;  // Does not depend on the time, the time zone or the name of an object.
    Type type;         // kUnknown if the literal has several uses with different types.
  };

  // Relations, user-defined types and routines; the extension of an operator.
  std::map<int, Oid> objects;
  // By each of its calls, the columns of a ROWS FROM that has several.
  std::map<int, std::vector<std::string>> function_column_names;
  std::map<int, Literal> literals;
  std::vector<std::pair<const Table*, SlotRange>> sources;  // The tables and views in FROM clauses.
  // The rules that analysis has applied. Missing if all rules give the same result.
  std::optional<ConversionRules> conversion_rules;
  // Analysis has checked the domains in an array or row literal.
  bool has_checked_literal = false;

  std::vector<SlotIndex> key_dependent_slots;  // Ungrouped, but determined by a grouped key.
  bool has_version1_view_oids = false;  // Of the catalog. The OIDs of system views depend on it.
};

// While it exists, the builder analyzes text from the catalog: names resolve independently of the
// session, and locations are neither reported nor bound.
class StoredDefinitionScope {
 public:
  // `view` is set if the text is its query.
  StoredDefinitionScope(StatementBuilder& builder, ConversionRules conversion_rules,
                        const Table* view = nullptr, ViewVisitors visitors = {});
  StoredDefinitionScope(const StoredDefinitionScope&) = delete;
  ~StoredDefinitionScope();

  const Catalog& GetCatalog() const { return catalog_; }
  ConversionRules GetConversionRules() const { return conversion_rules_; }
  const Table* GetView() const { return view_; }
  const StarVisitor& GetStarVisitor() const { return visitors_.visit_star; }
  const ViewVisitors& GetVisitors() const { return visitors_; }
  bool IsInsideView(const Table& view) const {
    return view_ == &view || (outer_ != nullptr && outer_->IsInsideView(view));
  }

 private:
  StatementBuilder& builder_;
  const Catalog catalog_;
  const ConversionRules conversion_rules_;
  const Table* const view_;
  const ViewVisitors visitors_;
  const std::string_view outer_text_;
  const StoredDefinitionScope* const outer_;
};

// Analyzes `query`, which is that of `view` or a rewrite of it, for inspection. Applies no policy,
// and does not check the privileges of the owner of `view`. Fills `bindings` unless it is null.
Status AnalyzeStoredView(const Catalog& catalog, Table view, const ParseNode& query,
                         AnalyzedStatement& statement, ViewVisitors visitors = {},
                         NameBindings* bindings = nullptr);

}  // namespace tallydb::sql
