#pragma once

// Simple-protocol statements that differ only in their literals share one parse tree and plan. The
// extractor finds the shared text without running the parser.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/type.h"

namespace tallydb::sql {

struct Literal {
  TypeId type = TypeId::kUnknown;  // kInt4, kInt8, kNumeric, or kUnknown for a string.
  std::string_view text;           // Without the enclosing quotes; inner quotes are still doubled.
  int64_t integer = 0;             // For kInt4 and kInt8.

  bool HasDoubledQuotes() const { return text.find('\'') != std::string_view::npos; }
  // Returns the value of a string literal.
  std::string Unescape() const;
};

// One statement in which literals are replaced by $1, $2 and so on.
struct StatementTemplate {
  std::string_view source_text;
  std::string text;
  std::vector<Literal> literals;
};

// Removes the first statement and its semicolon from `remaining_text` and describes it in
// `statement`, whose text is empty if the statement has no token. Literals whose text is in
// `retained_literals`, or that can be column numbers (ORDER BY 1), stay in the text.
//
// Returns false if the statement is malformed or uses a rare lexical form (such as dollar quotes or
// escape strings); the caller then gives the whole query to the parser.
bool ExtractLiterals(std::string_view& remaining_text, StatementTemplate& statement,
                     std::span<const std::string> retained_literals = {});

}  // namespace tallydb::sql
