#include "sql/session/statement_cache.h"

#include <absl/container/inlined_vector.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <string>

#include "base/checksum.h"
#include "base/fiber_memory.h"
#include "sql/parser/normalized_text.h"
#include "sql/parser/token_count.h"
#include "sql/session/statement_statistics.h"
#include "sql/session/template_check.h"
#include "sql/session/thread_statement_cache.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumCachedTextSizeBytes = 48 << 10;
constexpr size_t kMaximumIdentityTextSizeBytes = 1024;
constexpr size_t kMaximumPlanCount = 8;  // Of one statement.

thread_local ThreadStatementCache thread_cache;

// Returns what the calling fiber has retained since GetFiberHeapBytes returned `start_bytes`.
size_t MeasureHeapGrowthBytes(int64_t start_bytes) {
  return std::max<int64_t>(GetFiberHeapBytes() - start_bytes, 0);
}

bool StartsWithAny(std::string_view text, std::initializer_list<const char*> prefixes) {
  return std::ranges::any_of(prefixes, [&](const char* prefix) {
    return absl::StartsWithIgnoreCase({text.data(), text.size()}, prefix);
  });
}

bool CanHaveGid(std::string_view text) {
  return StartsWithAny(text, {"prepare transaction ", "commit prepared ", "rollback prepared "});
}

bool IsTransactionStatement(const ParsedStatement& statement) {
  return statement.GetNode().node_case == PG_QUERY__NODE__NODE_TRANSACTION_STMT;
}

// Excludes DDL, which can hold a password, and statements that are unique by their gid.
bool IsLikelyToRepeat(const ParsedStatement& statement) {
  const ParseNode& node = statement.GetNode();
  if (IsTransactionStatement(statement)) return statement.GetGid().empty();
  return statement.IsQuery() || node.node_case == PG_QUERY__NODE__NODE_EXECUTE_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_PREPARE_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_VARIABLE_SET_STMT;
}

Result<ParsedStatementPointer> ParseWithoutCache(std::string_view text,
                                                 std::span<const Type> declared_types) {
  RETURN_IF_ERROR(ValidateUtf8(text));
  ASSIGN_OR_RETURN(const auto tree, ParseTree::Parse(text));
  if (tree->GetStatementCount() == 0) return nullptr;
  if (tree->GetStatementCount() > 1) {
    return Status(StatusCode::kSyntaxError,
                  "cannot insert multiple commands into a prepared statement");
  }
  return std::make_shared<const ParsedStatement>(tree, tree->GetStatement(0), declared_types);
}

// `text` ends with "$1", where the grammar accepts only a string.
ParsedStatementPointer ParseGidTemplate(const std::string& text) {
  auto statement = ParseWithoutCache(text.substr(0, text.size() - 2) + "''", {});
  return statement.IsOk() && IsTransactionStatement(**statement) ? *statement : nullptr;
}

ParsedStatementPointer ParseCheckedTemplate(const StatementTemplate& statement,
                                            std::span<const Type> types) {
  const auto parameterized = ParseWithoutCache(statement.text, types);
  if (!parameterized.IsOk() || !*parameterized) return nullptr;
  const auto original = ParseWithoutCache(statement.source_text, {});
  const bool is_equivalent =
      original.IsOk() && *original &&
      IsTemplateEquivalent(statement, (*parameterized)->GetNode(), (*original)->GetNode());
  return is_equivalent ? *parameterized : nullptr;
}

ParsedStatementPointer FindOrParseTemplate(const StatementTemplate& statement) {
  const std::string& text = statement.text;
  if (text.size() > kMaximumCachedTextSizeBytes) return nullptr;
  absl::InlinedVector<Type, 32> types;
  for (const Literal& literal : statement.literals) types.push_back({literal.type});
  if (auto entry = thread_cache.Find(thread_cache.MakeKey('T', text, types)))
    return *std::move(entry);

  const int64_t start_bytes = GetFiberHeapBytes();
  ParsedStatementPointer parsed;
  if (StartsWithAny(text, {"select", "insert", "update", "delete", "with", "values", "execute"})) {
    parsed = ParseCheckedTemplate(statement, types);
  } else if (CanHaveGid(text) && text.ends_with("$1") && types[0].id == TypeId::kUnknown) {
    parsed = ParseGidTemplate(text);
  } else {
    return nullptr;
  }
  thread_cache.Insert(thread_cache.MakeKey('T', text, types), parsed,
                      MeasureHeapGrowthBytes(start_bytes));
  return parsed;
}

// XA drivers send a new two-phase statement for each gid. Returns nullptr for other statements.
ParsedStatementPointer ParseTwoPhaseStatement(std::string_view text) {
  StatementTemplate statement;
  if (!CanHaveGid(text) || !ValidateUtf8(text).IsOk() || !ExtractLiterals(text, statement) ||
      !text.empty() || statement.literals.empty()) {
    return nullptr;
  }
  return ParseTemplate(statement);
}

}  // namespace

ParsedStatement::ParsedStatement(std::shared_ptr<const ParseTree> tree, const ParseNode& node,
                                 std::span<const Type> declared_types, std::string_view text)
    : tree_(std::move(tree)),
      node_(node),
      is_query_(IsCompilableStatement(node)),
      declared_types_(declared_types.begin(), declared_types.end()),
      text_(text.empty() ? std::string_view(tree_->GetText()) : text) {}

std::string ParsedStatement::GetNormalizedText() const {
  return NormalizeText(/*scans_whole_text=*/true);
}

std::string ParsedStatement::GetShortNormalizedText() const {
  if (text_.size() <= kMaximumNormalizedSourceSizeBytes) return GetIdentity()->text;
  return std::string(GetBytePrefix(GetNormalizedText(), kMaximumIdentityTextSizeBytes));
}

std::string ParsedStatement::NormalizeText(bool scans_whole_text) const {
  const bool should_compact = scans_whole_text && text_.size() > kMaximumNormalizedSourceSizeBytes;
  const std::string compact_text =
      should_compact ? CompactStatementText(text_, kMaximumNormalizedSourceSizeBytes) : "";
  return NormalizeStatementText(
      should_compact ? std::string_view(compact_text) : std::string_view(text_),
      /*replaces_numbers=*/is_query_ || node_.node_case == PG_QUERY__NODE__NODE_EXECUTE_STMT ||
          node_.node_case == PG_QUERY__NODE__NODE_VARIABLE_SET_STMT ||
          FindInnerQuery(node_) != nullptr);
}

const std::shared_ptr<const StatementIdentity>& ParsedStatement::GetIdentity() const {
  if (has_identity_.load(std::memory_order_acquire)) [[likely]]
    return identity_;
  const std::string text = NormalizeText(/*scans_whole_text=*/!is_query_);
  const std::lock_guard lock(mutex_);
  if (!identity_) {
    identity_ = std::make_shared<const StatementIdentity>(StatementIdentity{
        ComputeChecksum(text), std::string(GetBytePrefix(text, kMaximumIdentityTextSizeBytes))});
    has_identity_.store(true, std::memory_order_release);
  }
  return identity_;
}

Result<std::shared_ptr<const CompiledStatement>> ParsedStatement::GetPlan(
    const std::shared_ptr<const Catalog>& catalog, const EvaluationContext& literal_context) const {
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [plan, size_bytes] : plans_) {
      if (plan->catalog == catalog) return plan;
    }
  }
  const int64_t start_bytes = GetFiberHeapBytes();
  ASSIGN_OR_RETURN(auto plan,
                   CompileStatement(node_, tree_, catalog, declared_types_, &literal_context));
  if (plan->has_context_literals) return plan;
  const size_t size_bytes = MeasureHeapGrowthBytes(start_bytes);
  const size_t old_total_bytes = GetPlanSizeBytes();
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(plans_, [&](const SizedPlan& other) {
      return !other.plan->catalog->HasSameObjects(*catalog);
    });
    if (plans_.size() == kMaximumPlanCount) plans_.erase(plans_.begin());
    plans_.push_back({plan, size_bytes});
  }
  if (const size_t total_bytes = GetPlanSizeBytes(); is_cached_ && total_bytes > old_total_bytes)
    thread_cache.AddCharge(total_bytes - old_total_bytes);
  return plan;
}

size_t ParsedStatement::GetPlanSizeBytes() const {
  const std::lock_guard lock(mutex_);
  size_t total_bytes = inner_query_ ? inner_query_->GetPlanSizeBytes() : 0;
  for (const auto& [plan, size_bytes] : plans_) total_bytes += size_bytes;
  return total_bytes;
}

ParsedStatementPointer ParsedStatement::CopyWithGid(std::string gid) const {
  auto copy = std::make_shared<ParsedStatement>(tree_, node_);
  copy->gid_ = std::move(gid);
  copy->identity_ = GetIdentity();
  copy->has_identity_.store(true, std::memory_order_relaxed);
  return copy;
}

ParsedStatementPointer ParsedStatement::GetInnerQuery(const ParseNode& query,
                                                      std::span<const Type> declared_types) const {
  const std::lock_guard lock(mutex_);
  if (!inner_query_ || !std::ranges::equal(inner_query_->GetDeclaredTypes(), declared_types))
    inner_query_ = std::make_shared<ParsedStatement>(tree_, query, declared_types);
  if (is_cached_) inner_query_->MarkCached();
  return inner_query_;
}

const ParseNode* FindInnerQuery(const ParseNode& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_PREPARE_STMT:
      return statement.prepare_stmt->query;
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      return statement.declare_cursor_stmt->query;
    case PG_QUERY__NODE__NODE_COPY_STMT:
      return statement.copy_stmt->query;
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      return statement.create_table_as_stmt->query;
    default:
      return nullptr;
  }
}

Result<ParsedStatementPointer> ParseStatement(std::string_view text,
                                              std::span<const Type> declared_types) {
  if (text.size() > kMaximumCachedTextSizeBytes) return ParseWithoutCache(text, declared_types);
  if (auto entry = thread_cache.Find(thread_cache.MakeKey('S', text, declared_types))) {
    return *std::move(entry);
  }
  if (declared_types.empty()) {
    if (auto statement = ParseTwoPhaseStatement(text)) return statement;
  }
  const int64_t start_bytes = GetFiberHeapBytes();
  ASSIGN_OR_RETURN(auto statement, ParseWithoutCache(text, declared_types));
  if (statement && IsLikelyToRepeat(*statement)) {
    thread_cache.Insert(thread_cache.MakeKey('S', text, declared_types), statement,
                        MeasureHeapGrowthBytes(start_bytes));
  }
  return statement;
}

ParsedStatementPointer ParseTemplate(const StatementTemplate& statement) {
  ParsedStatementPointer parsed = FindOrParseTemplate(statement);
  if (!parsed || !IsTransactionStatement(*parsed)) return parsed;
  return parsed->CopyWithGid(statement.literals[0].Unescape());
}

}  // namespace tallydb::sql
