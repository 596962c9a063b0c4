#include "sql/session/statement_cache.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <string>

#include "base/checksum.h"
#include "base/coding.h"
#include "base/memory_governor.h"
#include "sql/parser/normalized_text.h"
#include "sql/parser/token_count.h"
#include "sql/session/statement_statistics.h"
#include "sql/session/template_check.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

// A parse tree and its plan take about 60 times the size of their text.
constexpr size_t kMaximumCachedTextSizeBytes = 48 << 10;
constexpr size_t kGenerationSizeBytes = 96 << 10;
constexpr size_t kMaximumIdentityTextSizeBytes = 1024;
constexpr size_t kMaximumPlanCount = 8;  // Of one statement.

// Approximates LRU with two generations: a full new generation replaces the old one, and a hit in
// the old one moves the entry.
class StatementCache {
 public:
  // Valid until the next call.
  const std::string& MakeKey(char kind, std::string_view text, std::span<const Type> types) {
    key_.assign(1, kind);
    AppendLengthPrefixed(key_, text);
    for (const Type& type : types) {
      key_.push_back(static_cast<char>(type.id));
      AppendVarint(key_, type.descriptor ? GetTypeOid(type) : 0);
    }
    return key_;
  }

  // Returns nullptr after a miss. The entry itself can be null.
  const ParsedStatementPointer* Find(const std::string& key) {
    if (const auto entry = new_entries_.find(key); entry != new_entries_.end()) {
      return &entry->second;
    }
    const auto old_entry = old_entries_.extract(key);
    return old_entry.empty() ? nullptr : &Insert(key, old_entry.mapped());
  }

  const ParsedStatementPointer& Insert(const std::string& key, ParsedStatementPointer statement) {
    new_size_bytes_ += key.size();
    if (new_size_bytes_ > MemoryGovernor::ScaleThreadCacheSize(kGenerationSizeBytes)) {
      old_entries_ = std::exchange(new_entries_, {});
      new_size_bytes_ = key.size();
    }
    return new_entries_[key] = std::move(statement);
  }

 private:
  std::string key_;
  absl::flat_hash_map<std::string, ParsedStatementPointer> new_entries_;
  absl::flat_hash_map<std::string, ParsedStatementPointer> old_entries_;
  size_t new_size_bytes_ = 0;
};

thread_local StatementCache thread_cache;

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
  if (const auto* entry = thread_cache.Find(thread_cache.MakeKey('T', text, types))) return *entry;

  ParsedStatementPointer parsed;
  if (StartsWithAny(text, {"select", "insert", "update", "delete", "with", "values", "execute"})) {
    parsed = ParseCheckedTemplate(statement, types);
  } else if (CanHaveGid(text) && text.ends_with("$1") && types[0].id == TypeId::kUnknown) {
    parsed = ParseGidTemplate(text);
  } else {
    return nullptr;
  }
  return thread_cache.Insert(thread_cache.MakeKey('T', text, types), std::move(parsed));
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
  // Comments and constants must not displace the clauses of DDL from its audit record.
  const bool should_compact = !is_query_ && text_.size() > kMaximumNormalizedSourceSizeBytes;
  const std::string compact_text =
      should_compact ? CompactStatementText(text_, kMaximumNormalizedSourceSizeBytes) : "";
  return NormalizeStatementText(
      should_compact ? std::string_view(compact_text) : std::string_view(text_),
      /*replaces_numbers=*/is_query_ || node_.node_case == PG_QUERY__NODE__NODE_EXECUTE_STMT ||
          FindInnerQuery(node_) != nullptr);
}

const std::shared_ptr<const StatementIdentity>& ParsedStatement::GetIdentity() const {
  if (has_identity_.load(std::memory_order_acquire)) [[likely]]
    return identity_;
  const std::string text = GetNormalizedText();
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
    for (const auto& plan : plans_) {
      if (plan->catalog == catalog) return plan;
    }
  }
  ASSIGN_OR_RETURN(auto plan,
                   CompileStatement(node_, tree_, catalog, declared_types_, &literal_context));
  if (plan->has_context_literals) return plan;
  const std::lock_guard lock(mutex_);
  std::erase_if(plans_,
                [&](const auto& other) { return !other->catalog->HasSameObjects(*catalog); });
  if (plans_.size() == kMaximumPlanCount) plans_.erase(plans_.begin());
  return plans_.emplace_back(std::move(plan));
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
  if (const auto* entry = thread_cache.Find(thread_cache.MakeKey('S', text, declared_types))) {
    return *entry;
  }
  if (declared_types.empty()) {
    if (auto statement = ParseTwoPhaseStatement(text)) return statement;
  }
  ASSIGN_OR_RETURN(auto statement, ParseWithoutCache(text, declared_types));
  if (statement && IsLikelyToRepeat(*statement)) {
    thread_cache.Insert(thread_cache.MakeKey('S', text, declared_types), statement);
  }
  return statement;
}

ParsedStatementPointer ParseTemplate(const StatementTemplate& statement) {
  ParsedStatementPointer parsed = FindOrParseTemplate(statement);
  if (!parsed || !IsTransactionStatement(*parsed)) return parsed;
  return parsed->CopyWithGid(statement.literals[0].Unescape());
}

}  // namespace tallydb::sql
