#pragma once

#include <absl/container/flat_hash_map.h>

#include "sql/analyzer/statement_builder.h"

namespace tallydb::sql {

// Inserts the casts that PostgreSQL's analysis creates and StatementBuilder omits: from a domain to
// its base type, and to the unmodified type of a cast with a modifier. They change no value, but a
// group key can be equal to one.
class ImplicitCastInserter {
 public:
  explicit ImplicitCastInserter(StatementBuilder& builder) : builder_(builder) {}

  // A node that is shared, also between calls, has one result.
  Expression* InsertCasts(Expression* node);

 private:
  Expression* CastArguments(Expression* node);

  StatementBuilder& builder_;
  absl::flat_hash_map<Expression*, Expression*> results_;
};

}  // namespace tallydb::sql
