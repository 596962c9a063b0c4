#include "sql/parser/normalized_text.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <algorithm>
#include <cstdlib>

#include "sql/parser/parser.h"

namespace tallydb::sql {
namespace {

// Shortens `text` if it ends inside a token.
std::span<PgQuery__ScanToken* const> ScanCompleteTokens(std::string& text, Arena& arena) {
  while (!text.empty()) {
    const PgQueryScanResult result = pg_query_scan(text.c_str());
    const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
    if (result.error != nullptr) {
      text.resize(std::min<size_t>(std::max(result.error->cursorpos, 1), text.size()) - 1);
      continue;
    }
    ProtobufCAllocator allocator = MakeArenaAllocator(arena);
    const PgQuery__ScanResult* scan = pg_query__scan_result__unpack(
        &allocator, result.pbuf.len, reinterpret_cast<const uint8_t*>(result.pbuf.data));
    if (scan == nullptr) break;
    return {scan->tokens, scan->n_tokens};
  }
  return {};
}

bool IsReplacedConstant(PgQuery__Token token, bool replaces_numbers) {
  if (token == PG_QUERY__TOKEN__ICONST || token == PG_QUERY__TOKEN__FCONST) return replaces_numbers;
  return token == PG_QUERY__TOKEN__SCONST || token == PG_QUERY__TOKEN__USCONST ||
         token == PG_QUERY__TOKEN__BCONST || token == PG_QUERY__TOKEN__XCONST;
}

}  // namespace

std::string NormalizeStatementText(std::string_view text, bool replaces_numbers) {
  std::string source(text.substr(0, kMaximumNormalizedSourceSizeBytes));
  Arena arena;
  const auto tokens = ScanCompleteTokens(source, arena);
  uint64_t parameter_count = 0;
  for (const PgQuery__ScanToken* token : tokens) {
    if (token->token != PG_QUERY__TOKEN__PARAM) continue;
    parameter_count =
        std::max<uint64_t>(parameter_count, std::strtoull(&source[token->start + 1], nullptr, 10));
  }
  std::string result;
  for (size_t index = 0; index < tokens.size(); ++index) {
    const PgQuery__Token token = tokens[index]->token;
    // The scanner reports a wrong end for a token with Unicode escapes.
    const size_t next_offset = index + 1 < tokens.size() ? tokens[index + 1]->start : source.size();
    const std::string_view extent =
        std::string_view(source).substr(0, next_offset).substr(tokens[index]->start);
    const std::string_view word = extent.substr(0, extent.find_last_not_of(" \t\n\r\f") + 1);
    const bool is_comment =
        token == PG_QUERY__TOKEN__SQL_COMMENT || token == PG_QUERY__TOKEN__C_COMMENT;
    if (IsReplacedConstant(token, replaces_numbers)) {
      result += fmt::format("${}", ++parameter_count);
    } else if (!is_comment) {
      result += word;
    }
    if ((is_comment || word.size() < extent.size()) && !result.empty() && !result.ends_with(' '))
      result.push_back(' ');
  }
  result.resize(result.find_last_not_of(" ;") + 1);
  return result;
}

}  // namespace tallydb::sql
