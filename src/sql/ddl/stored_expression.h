#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/parser/parser.h"
#include "sql/types/arena.h"

namespace tallydb::sql {

// A modifiable copy of a DEFAULT, CHECK or index predicate, whose column names are unqualified.
class StoredExpression {
 public:
  // `resolved_literals` replaces string constants; see SchemaExpressionProperties.
  explicit StoredExpression(const ParseNode& expression,
                            const std::map<int, std::string>& resolved_literals = {});
  static Result<StoredExpression> Parse(std::string_view text);

  const ParseNode& GetNode() const { return *root_; }
  // Returns the text for the catalog, after checking that it parses back to the same tree.
  Result<std::string> Format() const;

  bool UsesColumn(std::string_view name) const;
  void RenameColumn(std::string_view old_name, std::string_view new_name);
  // These find the sequences that nextval names with a constant.
  bool UsesSequence(const Catalog& catalog, ObjectId sequence_id) const;
  void RenameSequence(const Catalog& catalog, ObjectId sequence_id, std::string_view new_name);

 private:
  void ParenthesizeOperands();
  char* CopyString(std::string_view text);
  std::vector<PgQuery__String*> FindSequenceNames(const Catalog& catalog, ObjectId id) const;

  Arena arena_;  // Owns every node.
  ParseNode* root_ = nullptr;
  std::vector<PgQuery__String*> column_names_;
  std::vector<PgQuery__String*> sequence_names_;
  std::vector<ParseNode*> operator_nodes_;
};

}  // namespace tallydb::sql
