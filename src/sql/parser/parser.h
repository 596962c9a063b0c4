#pragma once

// PostgreSQL's own grammar (libpg_query), with bounds on the size and depth of the input.

#include <pg_query/pg_query.pb-c.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/status.h"
#include "sql/types/arena.h"

namespace tallydb::sql {

using ParseNode = PgQuery__Node;
using ParseNodeList = std::span<ParseNode* const>;

inline constexpr size_t kMaximumStatementSizeBytes = 16 << 20;
inline constexpr size_t kMaximumTokenCount = 1'000'000;
// Limit on the nesting of one statement; each operator in a chain such as a+b+c adds a level.
inline constexpr size_t kMaximumStatementDepth = 1000;

// The statements of one SQL string. Immutable, so threads can share it.
class ParseTree {
 public:
  // Errors: kSyntaxError (with a position), kProgramLimitExceeded, kStatementTooComplex,
  // kOutOfMemory.
  static Result<std::shared_ptr<const ParseTree>> Parse(std::string_view text);
  // Parses one scalar expression, as DeparseExpression prints it; see GetExpression.
  static Result<std::shared_ptr<const ParseTree>> ParseExpression(std::string_view text);

  ParseTree(const ParseTree&) = delete;

  // The `location` fields of the nodes are byte offsets in this text.
  const std::string& GetText() const { return text_; }
  size_t GetStatementCount() const { return tree_->n_stmts; }
  const ParseNode& GetStatement(size_t index) const { return *tree_->stmts[index]->stmt; }
  std::string_view GetStatementText(size_t index) const {
    const PgQuery__RawStmt& statement = *tree_->stmts[index];
    return std::string_view(text_).substr(
        statement.stmt_location, statement.stmt_len > 0 ? statement.stmt_len : text_.size());
  }
  // Requires a tree from ParseExpression.
  const ParseNode& GetExpression() const;

 private:
  ParseTree(std::string text, Arena arena, PgQuery__ParseResult* tree, LargeValueCharge charge)
      : text_(std::move(text)), arena_(std::move(arena)), tree_(tree), charge_(std::move(charge)) {}

  const std::string text_;
  const Arena arena_;  // Owns the nodes.
  PgQuery__ParseResult* const tree_;
  const LargeValueCharge charge_;  // For the tree and the plans of its statements.
};

// Reserves the memory for the trees and plans of `text`. Fails above kMaximumTokenCount.
Result<LargeValueCharge> ChargeStatementMemory(std::string_view text);

// Returns an allocator for unpacking nodes, whose memory lives as long as `arena`.
ProtobufCAllocator MakeArenaAllocator(Arena& arena);

// Returns SQL text that parses back to `expression`. The catalog stores expressions in this form.
Result<std::string> DeparseExpression(const ParseNode& expression);

// Returns the text of a String node, or an empty view for any other node.
inline std::string_view GetStringValue(const ParseNode& node) {
  return node.node_case == PG_QUERY__NODE__NODE_STRING ? node.string->sval : std::string_view();
}

// Returns the grammar's name for the kind of `node`, such as "CreateTrigStmt", for 0A000 errors.
std::string_view GetNodeTypeName(const ParseNode& node);

// Returns the error "<feature> is not supported" with SQLSTATE 0A000.
Status MakeUnsupportedError(std::string_view feature);

// Sets the position of `error` to the character at byte `location` of `text`, unless `error` has a
// position or `location` is negative.
Status AttachPosition(Status error, std::string_view text, int location);

}  // namespace tallydb::sql

// Usage: for (const ParseNode* target : PARSE_LIST(select, target_list))
#define PARSE_LIST(message, field) \
  ::tallydb::sql::ParseNodeList((message).field, (message).n_##field)
