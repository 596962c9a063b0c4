#include "sql/plpgsql/token_stream.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <pg_query.h>

#include <algorithm>

#include "sql/parser/offloading.h"
#include "sql/parser/parser.h"
#include "sql/types/strings.h"

namespace tallydb::sql::plpgsql {
namespace {

constexpr std::string_view kReservedWords[] = {
    "all",  "begin",   "by",     "case", "declare", "else",  "end",  "execute",
    "for",  "foreach", "from",   "if",   "in",      "into",  "loop", "not",
    "null", "or",      "strict", "then", "to",      "using", "when", "while"};

TokenKind ClassifyToken(const PgQuery__ScanToken& token, char first_character) {
  if (token.keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD) return TokenKind::kWord;
  switch (token.token) {
    case PG_QUERY__TOKEN__IDENT:
      return first_character == '"' ? TokenKind::kQuotedIdentifier : TokenKind::kWord;
    case PG_QUERY__TOKEN__PARAM:
      return TokenKind::kParameter;
    case PG_QUERY__TOKEN__SCONST:
      return TokenKind::kString;
    case PG_QUERY__TOKEN__ICONST:
      return TokenKind::kInteger;
    case PG_QUERY__TOKEN__UIDENT:
    case PG_QUERY__TOKEN__USCONST:
      return TokenKind::kOther;
    default:
      return TokenKind::kSymbol;
  }
}

std::string NormalizeTokenText(TokenKind kind, std::string_view text) {
  if (kind == TokenKind::kString || kind == TokenKind::kOther) return {};
  std::string normalized(text);
  if (kind == TokenKind::kQuotedIdentifier) {
    normalized = absl::StrReplaceAll(normalized.substr(1, text.size() - 2), {{"\"\"", "\""}});
  } else {
    absl::AsciiStrToLower(&normalized);
  }
  return std::string(TruncateName(normalized));
}

}  // namespace

bool Token::IsIdentifier() const {
  return kind == TokenKind::kQuotedIdentifier ||
         (kind == TokenKind::kWord && !std::ranges::binary_search(kReservedWords, text));
}

Result<TokenStream> TokenStream::Scan(const std::string& source) {
  TokenStream stream(source);
  RETURN_IF_ERROR(
      RunInlineIf(source.size() <= kMaximumInlineSizeBytes, [&] { return stream.ScanTokens(); }));
  return stream;
}

Status TokenStream::ScanTokens() {
  const std::string& source = *source_;
  const PgQueryScanResult result = pg_query_scan(source.c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
  if (result.error != nullptr) return {StatusCode::kSyntaxError, result.error->message};
  Arena arena;
  ProtobufCAllocator allocator = MakeArenaAllocator(arena);
  const PgQuery__ScanResult* scan = pg_query__scan_result__unpack(
      &allocator, result.pbuf.len, reinterpret_cast<const uint8_t*>(result.pbuf.data));
  if (scan == nullptr) return {StatusCode::kInternalError, "cannot unpack the tokens"};

  const auto append_token = [&](Token token) {
    size_t previous_offset = 0;
    if (!tokens_.empty()) {
      previous_offset = tokens_.back().begin_offset;
      token.line_number = tokens_.back().line_number;
      // The scanner reports a wrong end for a token with Unicode escapes.
      if (tokens_.back().kind == TokenKind::kOther) tokens_.back().end_offset = token.begin_offset;
    }
    token.line_number += static_cast<int>(
        std::count(source.data() + previous_offset, source.data() + token.begin_offset, '\n'));
    token.text = NormalizeTokenText(token.kind, GetSourceText(token));
    tokens_.push_back(std::move(token));
  };
  for (const PgQuery__ScanToken* token : std::span(scan->tokens, scan->n_tokens)) {
    if (token->token == PG_QUERY__TOKEN__SQL_COMMENT ||
        token->token == PG_QUERY__TOKEN__C_COMMENT) {
      continue;
    }
    append_token({.kind = ClassifyToken(*token, source[token->start]),
                  .begin_offset = static_cast<size_t>(token->start),
                  .end_offset = static_cast<size_t>(token->end)});
  }
  append_token({.begin_offset = source.size(), .end_offset = source.size()});
  return {};
}

std::string_view TokenStream::GetSourceText(const Token& token) const {
  return std::string_view(*source_).substr(token.begin_offset,
                                           token.end_offset - token.begin_offset);
}

bool TokenStream::Accept(std::string_view expected) {
  if (!Peek().Is(expected)) return false;
  ++index_;
  return true;
}

Status TokenStream::Expect(std::string_view expected) {
  return Accept(expected) ? MakeOkStatus() : MakeSyntaxError();
}

Result<std::string> TokenStream::ReadIdentifier() {
  if (!Peek().IsIdentifier()) return MakeSyntaxError();
  return Read().text;
}

Result<std::vector<std::string_view>> TokenStream::ReadDottedName() {
  if (!Peek().IsVariableName()) return MakeSyntaxError();
  std::vector<std::string_view> names = {Read().text};
  while (Peek().Is(".") && Peek(1).IsIdentifier()) {
    ++index_;
    names.push_back(Read().text);
  }
  return names;
}

Result<std::string> TokenStream::ReadString() {
  if (Peek().kind != TokenKind::kString) return MakeSyntaxError();
  ASSIGN_OR_RETURN(const auto tree, ParseTree::ParseExpression(GetSourceText(Read())));
  return tree->GetExpression().a_const->sval->sval;
}

Status TokenStream::MakeSyntaxError(std::string_view message) const {
  if (Peek().kind == TokenKind::kEnd) {
    return MakeError(StatusCode::kSyntaxError, "{} at end of input", message);
  }
  return AttachToken(
      MakeError(StatusCode::kSyntaxError, "{} at or near \"{}\"", message, GetSourceText(Peek())),
      Peek());
}

Status TokenStream::AttachToken(Status error, const Token& token) const {
  if (error.IsOk() || error.GetFields().position != 0) return error;
  error.GetMutableFields().internal_query = *source_;
  return AttachPosition(std::move(error), *source_, static_cast<int>(token.begin_offset));
}

}  // namespace tallydb::sql::plpgsql
