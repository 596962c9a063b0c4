#include "sql/parser/parser.h"

#include <absl/cleanup/cleanup.h>
#include <pg_query.h>

#include <algorithm>

#include "base/fiber.h"
#include "base/stack_usage.h"
#include "sql/parser/depth_limit.h"
#include "sql/parser/offloading.h"
#include "sql/parser/token_count.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

constexpr std::string_view kExpressionPrefix = "SELECT ";
// The tree of a text up to this size always fits the empty stack of a fiber.
constexpr size_t kUnmeasuredSizeBytes = 400;
// A deeper tree needs the stack of a thread.
constexpr size_t kMaximumInlineDepth = 200;
// The stack space that the libraries, which do not check it, need for each level of a tree.
constexpr size_t kLevelStackSizeBytes = 4096;
// A text up to this size can stay in a statement cache, which has a limit of its own.
constexpr size_t kUnchargedSizeBytes = 64 << 10;
// The memory that a token takes while its statement is compiled.
constexpr size_t kTokenSizeBytes = 300;
// The scanner cannot be interrupted, and takes about 0.1 s for this much; see ScanCost.
constexpr size_t kMaximumLookaheadBytes = 64 << 20;

// Returns no tokens if `text` has a lexical error.
std::span<PgQuery__ScanToken* const> ScanTokens(const std::string& text, Arena& arena) {
  const PgQueryScanResult result = pg_query_scan(text.c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
  if (result.error != nullptr) return {};
  ProtobufCAllocator allocator = MakeArenaAllocator(arena);
  const PgQuery__ScanResult* scan = pg_query__scan_result__unpack(
      &allocator, result.pbuf.len, reinterpret_cast<const uint8_t*>(result.pbuf.data));
  if (scan == nullptr) return {};
  return {scan->tokens, scan->n_tokens};
}

bool IsComment(const PgQuery__ScanToken& token) {
  return token.token == PG_QUERY__TOKEN__C_COMMENT || token.token == PG_QUERY__TOKEN__SQL_COMMENT;
}

// The library's one-token lookahead after these keywords does not skip comments, so it rejects
// NOT /* comment */ IN. Returns `text` with spaces for such comments.
std::string BlankLookaheadComments(std::string text) {
  constexpr PgQuery__Token kLookaheadTokens[] = {PG_QUERY__TOKEN__NOT,    PG_QUERY__TOKEN__NULLS_P,
                                                 PG_QUERY__TOKEN__WITH,   PG_QUERY__TOKEN__UESCAPE,
                                                 PG_QUERY__TOKEN__UIDENT, PG_QUERY__TOKEN__USCONST};
  Arena arena;
  for (bool follows_keyword = false; const PgQuery__ScanToken* token : ScanTokens(text, arena)) {
    if (!IsComment(*token)) {
      follows_keyword = std::ranges::count(kLookaheadTokens, token->token) > 0;
    } else if (follows_keyword) {
      std::fill(text.begin() + token->start, text.begin() + token->end, ' ');
    }
  }
  return text;
}

Result<PgQuery__ParseResult*> RunParser(const std::string& text, Arena& arena);

// The library's grammar accepts GRANTED BY in a REVOKE of roles, but omits it from the tree. It
// retains the same clause in a REVOKE of privileges.
Status RestoreRevokeGrantor(PgQuery__GrantRoleStmt& statement, const std::string& text,
                            Arena& arena) {
  const PgQuery__ScanToken* previous_token = nullptr;
  Arena token_arena;
  for (const PgQuery__ScanToken* token : ScanTokens(text, token_arena)) {
    if (IsComment(*token)) continue;
    if (token->token == PG_QUERY__TOKEN__BY && previous_token != nullptr &&
        previous_token->token == PG_QUERY__TOKEN__GRANTED) {
      ASSIGN_OR_RETURN(
          const PgQuery__ParseResult* tree,
          RunParser("REVOKE ALL ON t FROM PUBLIC " + text.substr(previous_token->start), arena));
      statement.grantor = tree->stmts[0]->stmt->grant_stmt->grantor;
      break;
    }
    previous_token = token;
  }
  return MakeOkStatus();
}

Result<PgQuery__ParseResult*> RunParser(const std::string& text, Arena& arena) {
  const PgQueryProtobufParseResult result = pg_query_parse_protobuf(text.c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_protobuf_parse_result(result); };
  if (result.error != nullptr) {
    if (const std::string blanked = BlankLookaheadComments(text); blanked != text)
      return RunParser(blanked, arena);
    Status error(StatusCode::kSyntaxError, result.error->message);
    error.GetMutableFields().position = result.error->cursorpos;
    return error;
  }
  ProtobufCAllocator allocator = MakeArenaAllocator(arena);
  PgQuery__ParseResult* tree = pg_query__parse_result__unpack(
      &allocator, result.parse_tree.len, reinterpret_cast<const uint8_t*>(result.parse_tree.data));
  if (tree == nullptr) return MakeError(StatusCode::kInternalError, "cannot unpack the parse tree");
  for (const PgQuery__RawStmt* statement : std::span(tree->stmts, tree->n_stmts)) {
    const ParseNode& node = *statement->stmt;
    if (node.node_case != PG_QUERY__NODE__NODE_GRANT_ROLE_STMT || node.grant_role_stmt->is_grant)
      continue;
    const size_t size_bytes = statement->stmt_len > 0 ? statement->stmt_len : text.size();
    RETURN_IF_ERROR(RestoreRevokeGrantor(*node.grant_role_stmt,
                                         text.substr(statement->stmt_location, size_bytes), arena));
  }
  return tree;
}

}  // namespace

Result<LargeValueCharge> ChargeStatementMemory(std::string_view text) {
  LargeValueCharge charge;
  if (text.size() <= kMaximumInlineSizeBytes ||
      (text.size() <= kUnchargedSizeBytes &&
       !HasOperatorRun(text, kMaximumLookaheadBytes / kUnchargedSizeBytes)))
    return charge;
  const auto [token_count, lookahead_bytes] = RunInlineIf(/*is_inline=*/false, [&] {
    return EstimateScanCost(text, {kMaximumTokenCount, kMaximumLookaheadBytes});
  });
  if (lookahead_bytes > kMaximumLookaheadBytes) {
    return MakeError(
               StatusCode::kStatementTooComplex,
               "statement has too many adjacent comment delimiters or signs: scanner lookahead "
               "exceeds {} bytes",
               kMaximumLookaheadBytes)
        .WithHint("Separate them with spaces.");
  }
  if (token_count > kMaximumTokenCount) {
    return MakeError(StatusCode::kProgramLimitExceeded, "statement has more than {} tokens",
                     kMaximumTokenCount)
        .WithHint("Use COPY, or pass the values as array parameters.");
  }
  RETURN_IF_ERROR(charge.GrowTo(text.size() + token_count * kTokenSizeBytes));
  return charge;
}

Result<std::shared_ptr<const ParseTree>> ParseTree::Parse(std::string_view text) {
  if (text.size() > kMaximumStatementSizeBytes) {
    return MakeError(StatusCode::kProgramLimitExceeded,
                     "statement is too long: size_bytes={}, limit is {}", text.size(),
                     kMaximumStatementSizeBytes);
  }
  if (text.find('\0') != std::string_view::npos) {
    return MakeError(StatusCode::kCharacterNotInRepertoire, "statement contains a NUL byte");
  }
  ASSIGN_OR_RETURN(LargeValueCharge charge, ChargeStatementMemory(text));
  std::string owned_text(text);
  Arena arena;
  const bool is_short = text.size() <= kMaximumInlineSizeBytes;
  size_t depth = 0;
  if (text.size() > kUnmeasuredSizeBytes) {
    ASSIGN_OR_RETURN(depth,
                     RunInlineIf(is_short, [&] { return MeasureStatementDepth(owned_text); }));
  }
  // A routine or a stored definition can be parsed at any depth of a recursion.
  const auto fits_stack = [level_count =
                               std::max(depth, std::min(text.size(), kUnmeasuredSizeBytes))] {
    return !IsStackNearlyFull() && level_count * kLevelStackSizeBytes < GetFreeStackSizeBytes();
  };
  const bool is_inline = is_short && depth <= kMaximumInlineDepth && fits_stack();
  const auto parse = [&]() -> Result<PgQuery__ParseResult*> {
    if (is_inline || fits_stack()) return RunParser(owned_text, arena);
    return Status(StatusCode::kStatementTooComplex, "stack depth limit exceeded");
  };
  const absl::Cleanup measure_stack = [] { MeasureDeepStackUsage(); };
  ASSIGN_OR_RETURN(PgQuery__ParseResult* const tree, RunInlineIf(is_inline, parse));
  return std::shared_ptr<const ParseTree>(
      new ParseTree(std::move(owned_text), std::move(arena), tree, std::move(charge)));
}

Result<std::shared_ptr<const ParseTree>> ParseTree::ParseExpression(std::string_view text) {
  ASSIGN_OR_RETURN(auto tree, Parse(fmt::format("{}({})", kExpressionPrefix, text)));
  if (tree->GetStatementCount() != 1 || tree->GetStatement(0).select_stmt->n_target_list != 1) {
    return MakeError(StatusCode::kSyntaxError, "expected one expression: {}", text);
  }
  return tree;
}

ProtobufCAllocator MakeArenaAllocator(Arena& arena) {
  return {.alloc = [](void* data, size_t size_bytes) -> void* {
            return static_cast<Arena*>(data)->AllocateArray<uint64_t>(size_bytes / 8 + 1).data();
          },
          .free = [](void*, void*) {},
          .allocator_data = &arena};
}

const ParseNode& ParseTree::GetExpression() const {
  return *GetStatement(0).select_stmt->target_list[0]->res_target->val;
}

Result<std::string> DeparseExpression(const ParseNode& expression) {
  // The library deparses only statements, so `expression` becomes the target of a SELECT.
  PgQuery__ResTarget target = PG_QUERY__RES_TARGET__INIT;
  target.val = const_cast<ParseNode*>(&expression);
  ParseNode target_node = PG_QUERY__NODE__INIT;
  target_node.node_case = PG_QUERY__NODE__NODE_RES_TARGET;
  target_node.res_target = &target;
  ParseNode* target_pointer = &target_node;
  PgQuery__SelectStmt select = PG_QUERY__SELECT_STMT__INIT;
  select.op = PG_QUERY__SET_OPERATION__SETOP_NONE;
  select.limit_option = PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_DEFAULT;
  select.n_target_list = 1;
  select.target_list = &target_pointer;
  ParseNode select_node = PG_QUERY__NODE__INIT;
  select_node.node_case = PG_QUERY__NODE__NODE_SELECT_STMT;
  select_node.select_stmt = &select;
  PgQuery__RawStmt statement = PG_QUERY__RAW_STMT__INIT;
  statement.stmt = &select_node;
  PgQuery__RawStmt* statement_pointer = &statement;
  PgQuery__ParseResult tree = PG_QUERY__PARSE_RESULT__INIT;
  tree.version = PG_VERSION_NUM;
  tree.n_stmts = 1;
  tree.stmts = &statement_pointer;

  std::string packed(pg_query__parse_result__get_packed_size(&tree), '\0');
  pg_query__parse_result__pack(&tree, reinterpret_cast<uint8_t*>(packed.data()));
  const PgQueryDeparseResult result = RunInlineIf(packed.size() <= kMaximumInlineSizeBytes, [&] {
    return pg_query_deparse_protobuf({packed.size(), packed.data()});
  });
  const absl::Cleanup free_result = [&] { pg_query_free_deparse_result(result); };
  if (result.error != nullptr) {
    return MakeError(StatusCode::kFeatureNotSupported, "cannot store the expression: {}",
                     result.error->message);
  }
  return std::string(std::string_view(result.query).substr(kExpressionPrefix.size()));
}

std::string_view GetNodeTypeName(const ParseNode& node) {
  const ProtobufCFieldDescriptor* field =
      protobuf_c_message_descriptor_get_field(&pg_query__node__descriptor, node.node_case);
  if (field == nullptr) return "empty node";
  return static_cast<const ProtobufCMessageDescriptor*>(field->descriptor)->short_name;
}

Status MakeUnsupportedError(std::string_view feature) {
  return MakeError(StatusCode::kFeatureNotSupported, "{} is not supported", feature);
}

Status AttachPosition(Status error, std::string_view text, int location) {
  if (error.IsOk() || error.GetFields().position != 0 || location < 0 ||
      static_cast<size_t>(location) >= text.size()) {
    return error;
  }
  error.GetMutableFields().position = 1 + CountCharacters(text.substr(0, location));
  return error;
}

}  // namespace tallydb::sql
