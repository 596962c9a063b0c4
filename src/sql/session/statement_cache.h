#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "sql/executor/statement.h"
#include "sql/parser/parser.h"
#include "sql/session/literal_extractor.h"

namespace tallydb::sql {

struct StatementIdentity;

// One parsed statement with its most recent plan. Connections share it. Thread-safe.
class ParsedStatement {
 public:
  // `node` is a statement of `tree`, or the query inside one. `text` is its part of the tree's
  // text; by default, all.
  ParsedStatement(std::shared_ptr<const ParseTree> tree, const ParseNode& node,
                  std::span<const Type> declared_types = {}, std::string_view text = {});

  const std::shared_ptr<const ParseTree>& GetTree() const { return tree_; }
  const ParseNode& GetNode() const { return node_; }
  // The statements of a simple query have parameters in place of their literals.
  std::string_view GetText() const { return text_; }
  // True for the statements that the planner compiles; the others are utility statements.
  bool IsQuery() const { return is_query_; }
  const std::vector<Type>& GetDeclaredTypes() const { return declared_types_; }

  // For audit records. They have no string constant, and so no password, and no comment or constant
  // displaces a clause.
  std::string GetNormalizedText() const;
  std::string GetShortNormalizedText() const;
  const std::shared_ptr<const StatementIdentity>& GetIdentity() const;

  // Both require a transaction statement. The copy shares the parse tree.
  std::string_view GetGid() const {
    return gid_.empty() ? node_.transaction_stmt->gid : std::string_view(gid_);
  }
  std::shared_ptr<const ParsedStatement> CopyWithGid(std::string gid) const;

  // Requires IsQuery. Compiles the statement unless its plan belongs to `catalog`. A plan with
  // has_context_literals is not shared.
  Result<std::shared_ptr<const CompiledStatement>> GetPlan(
      const std::shared_ptr<const Catalog>& catalog,
      const EvaluationContext& literal_context) const;
  // Returns the statement for `query`, the query inside this PREPARE, DECLARE or COPY statement.
  // Every call has the same arguments, so the callers share one plan.
  std::shared_ptr<const ParsedStatement> GetInnerQuery(const ParseNode& query,
                                                       std::span<const Type> declared_types) const;

  // Includes the plans of the inner query.
  size_t GetPlanSizeBytes() const;
  // Charges later plans to the cache of the thread that compiles them.
  void MarkCached() const { is_cached_ = true; }

 private:
  std::string NormalizeText(bool scans_whole_text) const;

  struct SizedPlan {
    std::shared_ptr<const CompiledStatement> plan;
    size_t size_bytes = 0;
  };

  const std::shared_ptr<const ParseTree> tree_;
  const ParseNode& node_;
  const bool is_query_;
  const std::vector<Type> declared_types_;
  const std::string_view text_;
  mutable std::atomic<bool> is_cached_ = false;
  mutable std::atomic<bool> has_identity_ = false;
  mutable std::shared_ptr<const StatementIdentity> identity_;
  std::string gid_;
  mutable std::mutex mutex_;
  mutable std::vector<SizedPlan> plans_;  // For different search paths.
  mutable std::shared_ptr<const ParsedStatement> inner_query_;
};

using ParsedStatementPointer = std::shared_ptr<const ParsedStatement>;

// Returns the query inside a PREPARE, DECLARE, COPY or CREATE TABLE AS statement, or nullptr.
const ParseNode* FindInnerQuery(const ParseNode& statement);

// Both functions use a cache that belongs to the calling thread, so event loops share no lock and
// no reference count.

// Returns nullptr if `text` has no statement, and kSyntaxError if it has several.
Result<ParsedStatementPointer> ParseStatement(std::string_view text,
                                              std::span<const Type> declared_types = {});

// Returns the statement whose parameters are the literals of `statement`, or nullptr if that kind
// of statement takes no parameters or they would change its meaning. A two-phase statement gets its
// literal as its gid.
ParsedStatementPointer ParseTemplate(const StatementTemplate& statement);

}  // namespace tallydb::sql
