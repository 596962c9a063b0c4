#pragma once

// The tokens of a PL/pgSQL body, from PostgreSQL's own scanner.

#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace tallydb::sql::plpgsql {

enum class TokenKind : uint8_t {
  kWord,  // An unquoted identifier or keyword.
  kQuotedIdentifier,
  kParameter,
  kString,
  kInteger,
  kSymbol,  // An operator or punctuation.
  kOther,
  kEnd,
};

struct Token {
  TokenKind kind = TokenKind::kEnd;
  std::string text;  // An identifier is normalized as in SQL. Empty for kString and kOther.
  size_t begin_offset = 0;
  size_t end_offset = 0;
  int line_number = 1;

  // `expected` is a keyword in lower case, or a symbol.
  bool Is(std::string_view expected) const {
    return (kind == TokenKind::kWord || kind == TokenKind::kSymbol) && text == expected;
  }
  // True for an identifier that is not a reserved word of PL/pgSQL.
  bool IsIdentifier() const;
  bool IsVariableName() const { return kind == TokenKind::kParameter || IsIdentifier(); }
};

class TokenStream {
 public:
  // `source` must outlive the stream.
  static Result<TokenStream> Scan(const std::string& source);

  const std::string& GetSource() const { return *source_; }
  // The index of the next token. Every index after the last token has a kEnd token.
  size_t GetIndex() const { return index_; }
  const Token& GetToken(size_t index) const { return tokens_[std::min(index, tokens_.size() - 1)]; }
  const Token& Peek(size_t distance = 0) const { return GetToken(index_ + distance); }
  const Token& Read() { return GetToken(index_++); }

  // Reads the next token if it is `expected`.
  bool Accept(std::string_view expected);
  bool AcceptAssignmentOperator() { return Accept(":=") || Accept("="); }
  Status Expect(std::string_view expected);
  Result<std::string> ReadIdentifier();
  // Reads names that are separated by periods. The views are valid as long as the stream.
  Result<std::vector<std::string_view>> ReadDottedName();
  // Returns the value of a string literal.
  Result<std::string> ReadString();

  // Returns kSyntaxError with `message`, followed by the next token.
  Status MakeSyntaxError(std::string_view message = "syntax error") const;
  // Gives `error` the position of `token` in the source, unless it has a position.
  Status AttachToken(Status error, const Token& token) const;

 private:
  explicit TokenStream(const std::string& source) : source_(&source) {}

  Status ScanTokens();
  std::string_view GetSourceText(const Token& token) const;

  const std::string* source_;
  std::vector<Token> tokens_;
  size_t index_ = 0;
};

}  // namespace tallydb::sql::plpgsql
