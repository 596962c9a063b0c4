#include "sql/parser/depth_limit.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <algorithm>
#include <vector>

#include "sql/parser/parser.h"

namespace tallydb::sql {
namespace {

constexpr size_t kMaximumCopiedSizeBytes = 64 << 20;
constexpr size_t kNamePartSizeBytes = 64;  // The scanner truncates longer identifiers.

bool IsComment(int token) {
  return token == PG_QUERY__TOKEN__SQL_COMMENT || token == PG_QUERY__TOKEN__C_COMMENT;
}

// An upper bound on the depth of the tokens between one pair of brackets.
struct BracketLevel {
  size_t chain_length = 0;     // Set operations and joins, which nest across list separators.
  size_t operator_count = 0;   // Operators and keywords of the current list item.
  size_t nested_depth = 0;     // Deepest bracket of the current list item.
  size_t completed_depth = 0;  // Deepest earlier list item.
  size_t open_between_count = 0;
  bool is_case = false;  // Opened by CASE.

  size_t GetItemDepth() const { return std::max(completed_depth, operator_count + nested_depth); }
  size_t GetDepth() const { return 1 + chain_length + GetItemDepth(); }
  void EndItem() {
    completed_depth = GetItemDepth();
    operator_count = nested_depth = 0;
  }
};

void CloseLevel(std::vector<BracketLevel>& levels) {
  const size_t depth = levels.back().GetDepth();
  levels.pop_back();
  levels.back().nested_depth = std::max(levels.back().nested_depth, depth);
}

// No CASE expression contains these tokens directly. An open CASE was then a column label.
bool EndsCaseExpression(int token) {
  return token == ')' || token == ']' || token == ',' || token == ';' ||
         token == PG_QUERY__TOKEN__UNION || token == PG_QUERY__TOKEN__INTERSECT ||
         token == PG_QUERY__TOKEN__EXCEPT || token == PG_QUERY__TOKEN__JOIN;
}

// Two grammar actions take quadratic memory: each period of a setting's name copies the name so
// far, and each minus sign before a number copies the number.
size_t CountCopiedBytes(std::span<PgQuery__ScanToken* const> tokens) {
  size_t copied_size_bytes = 0;
  size_t name_size_bytes = 0;
  size_t sign_count = 0;
  bool follows_period = false;
  for (const PgQuery__ScanToken* token : tokens) {
    const int kind = token->token;
    if (IsComment(kind)) continue;
    const size_t size_bytes = std::max(token->end - token->start, 0);
    if (kind == '.') copied_size_bytes += name_size_bytes;
    if (kind == PG_QUERY__TOKEN__FCONST) copied_size_bytes += sign_count * size_bytes;
    if (kind != '.') name_size_bytes = (follows_period ? name_size_bytes : 0) + kNamePartSizeBytes;
    if (kind != '(') sign_count = kind == '-' ? sign_count + 1 : 0;
    follows_period = kind == '.';
  }
  return copied_size_bytes;
}

void AddToken(PgQuery__Token token, std::vector<BracketLevel>& levels) {
  while (levels.back().is_case && EndsCaseExpression(token)) CloseLevel(levels);
  BracketLevel& level = levels.back();
  switch (static_cast<int>(token)) {
    case '(':
    case '[':
    case PG_QUERY__TOKEN__CASE:
      levels.push_back({.is_case = token == PG_QUERY__TOKEN__CASE});
      break;
    case ')':
    case ']':
      if (levels.size() > 1) CloseLevel(levels);
      break;
    case PG_QUERY__TOKEN__END_P:
      if (level.is_case) CloseLevel(levels);
      break;
    case ';':
      if (levels.size() == 1) level = {};
      break;
    case PG_QUERY__TOKEN__BETWEEN:
      ++level.open_between_count;
      ++level.chain_length;
      break;
    case PG_QUERY__TOKEN__AND:
      if (level.open_between_count == 0) {
        level.EndItem();
      } else {  // The AND of BETWEEN continues the item.
        --level.open_between_count;
        --level.chain_length;
        ++level.operator_count;
      }
      break;
    case ',':
    case PG_QUERY__TOKEN__OR:  // The grammar flattens chains of AND and of OR into lists.
    case PG_QUERY__TOKEN__WHEN:
      level.EndItem();
      break;
    case PG_QUERY__TOKEN__UNION:
    case PG_QUERY__TOKEN__INTERSECT:
    case PG_QUERY__TOKEN__EXCEPT:
    case PG_QUERY__TOKEN__JOIN:
      ++level.chain_length;
      level.EndItem();
      break;
    case PG_QUERY__TOKEN__IDENT:
    case PG_QUERY__TOKEN__ICONST:
    case PG_QUERY__TOKEN__FCONST:
    case PG_QUERY__TOKEN__SCONST:
    case PG_QUERY__TOKEN__PARAM:
    case '.':
      break;
    default:
      ++level.operator_count;
  }
}

}  // namespace

Result<size_t> MeasureStatementDepth(const std::string& text) {
  const PgQueryScanResult result = pg_query_scan(text.c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
  if (result.error != nullptr) return size_t{0};
  PgQuery__ScanResult* scan = pg_query__scan_result__unpack(
      nullptr, result.pbuf.len, reinterpret_cast<const uint8_t*>(result.pbuf.data));
  if (scan == nullptr) return MakeError(StatusCode::kInternalError, "cannot unpack the tokens");
  const absl::Cleanup free_scan = [&] { pg_query__scan_result__free_unpacked(scan, nullptr); };

  if (CountCopiedBytes({scan->tokens, scan->n_tokens}) > kMaximumCopiedSizeBytes) {
    return Status(StatusCode::kStatementTooComplex,
                  "statement has names with too many parts, or numbers with too many signs");
  }
  std::vector<BracketLevel> levels(1);
  const auto is_too_deep = [&] {
    return levels.size() - 1 + levels.back().GetDepth() > kMaximumStatementDepth;
  };
  size_t deepest_statement = 0;
  bool follows_period = false;  // A keyword is then a name.
  for (size_t index = 0; index < scan->n_tokens && !is_too_deep(); ++index) {
    const PgQuery__Token token = scan->tokens[index]->token;
    if (IsComment(token)) continue;
    if (!std::exchange(follows_period, token == '.')) AddToken(token, levels);
    deepest_statement = std::max(deepest_statement, levels[0].GetDepth());
  }
  while (levels.size() > 1 && !is_too_deep()) CloseLevel(levels);
  if (!is_too_deep()) return std::max(deepest_statement, levels[0].GetDepth());
  return MakeError(StatusCode::kStatementTooComplex,
                   "statement is nested too deeply: the limit is {} levels",
                   kMaximumStatementDepth);
}

}  // namespace tallydb::sql
