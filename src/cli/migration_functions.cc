#include "cli/migration_functions.h"

#include "sql/plpgsql/token_stream.h"

namespace tallydb::cli {
namespace {

using sql::plpgsql::Token;
using sql::plpgsql::TokenStream;

// The body of a type has its checks, and casts to its parts. A function with its own search_path
// has none, because it also sets the path of its callees.
constexpr std::string_view kNamedObjectQuery = R"sql(
SELECT kind, nspname, name, CASE WHEN nspname <> 'pg_catalog' THEN body END FROM (
  SELECT 'f', pronamespace, proname, CASE WHEN lanname IN ('sql', 'plpgsql')
      AND coalesce(proconfig::text, '') NOT LIKE '%search_path=%'
      THEN coalesce(pg_get_function_sqlbody(p.oid), prosrc) END
    FROM pg_proc p JOIN pg_language l ON l.oid = prolang
  UNION ALL SELECT 'r', relnamespace, relname, NULL FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm')
  UNION ALL SELECT 't', typnamespace, typname,
      CASE typtype WHEN 'd' THEN 'NULL::' || format_type(typbasetype, NULL) END FROM pg_type
  UNION ALL SELECT 't', typnamespace, typname, pg_get_constraintdef(c.oid)
    FROM pg_constraint c JOIN pg_type t ON t.oid = contypid
  UNION ALL SELECT 't', relnamespace, relname, 'NULL::' || format_type(atttypid, NULL)
    FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relkind = 'c' AND NOT attisdropped
) objects (kind, schema_oid, name, body) JOIN pg_namespace n ON n.oid = schema_oid
WHERE nspname <> 'information_schema')sql";

// Tracks the clauses in which a name is that of a type or a table.
class ClauseTracker {
 public:
  // Must be called for each token, in order.
  void AdvanceToToken(const Token& previous, const Token& token) {
    constexpr std::array kFromListEnds = {";",     "except", "for",    "group",     "intersect",
                                          "into",  "loop",   "order",  "returning", "select",
                                          "union", "using",  "values", "where",     "window"};
    if (token.Is("(") || token.Is("[")) levels_.push_back({.is_cast = previous.Is("cast")});
    if ((token.Is(")") || token.Is("]")) && levels_.size() > 1) levels_.pop_back();
    Level& level = levels_.back();
    if (std::ranges::any_of(kFromListEnds, [&](const char* word) { return token.Is(word); }))
      level.is_in_from_list = false;
    if (token.Is("select") || token.Is("perform") || token.Is(";")) level.is_query = !token.Is(";");
    if (token.Is("from") && level.is_query && !previous.Is("distinct"))
      level.is_in_from_list = true;
    if (token.Is("declare") || token.Is("begin")) is_in_declarations_ = token.Is("declare");
  }

  // Returns the kind of object that the name from `first_index` to `last_index` has, or 0.
  char InferObjectKind(const TokenStream& tokens, size_t first_index, size_t last_index) const {
    const Token& previous = tokens.GetToken(first_index - 1);
    const Token& next = tokens.GetToken(last_index + 1);
    if (IsColumnTypeReference(tokens, last_index)) return 'r';
    if (next.Is(".") || (next.Is("%") && tokens.GetToken(last_index + 2).Is("type"))) return 0;
    const Token& before_variable = tokens.GetToken(first_index - (previous.Is("constant") ? 3 : 2));
    if (previous.Is("::") || (previous.Is("as") && levels_.back().is_cast) ||
        (is_in_declarations_ && !previous.Is("declare") &&
         (before_variable.Is("declare") || before_variable.Is(";"))))
      return 't';
    if (next.Is("(")) return 'f';
    return previous.Is("from") || previous.Is("join") ||
                   (previous.Is(",") && levels_.back().is_in_from_list)
               ? 'r'
               : 0;
  }

 private:
  // One level of parentheses or brackets.
  struct Level {
    bool is_cast = false;
    bool is_query = false;
    bool is_in_from_list = false;
  };

  // Whether `.column%TYPE` follows the token at `index`.
  static bool IsColumnTypeReference(const TokenStream& tokens, size_t index) {
    return tokens.GetToken(index + 1).Is(".") && tokens.GetToken(index + 3).Is("%") &&
           tokens.GetToken(index + 4).Is("type");
  }

  std::vector<Level> levels_ = std::vector<Level>(1);
  bool is_in_declarations_ = false;
};

// Follows the names in SQL text to the functions and domains of users. The catalogs do not show
// what a function calls, and running it would give it the privileges of the operator.
class FunctionSearch {
 public:
  Status FetchObjects(MigrationSide& side) {
    ASSIGN_OR_RETURN(const auto rows, side.QueryRows(kNamedObjectQuery, 4));
    for (const std::vector<std::string>& row : rows)
      objects_[{row[0][0], row[2]}][row[1]].push_back(row[3]);
    return {};
  }

  // `expression` has qualified names, and belongs to the table `table_name`.
  Status CheckCalledFunctions(const std::string& expression, std::string_view table_name) {
    std::vector<Definition> pending = {{"", &expression}};
    while (!pending.empty()) {
      const auto [name, body] = std::move(pending.back());
      pending.pop_back();
      const std::string unqualified_name = ScanBody(*body, pending);
      if (unqualified_name.empty() || name.empty()) continue;
      return MakeError(StatusCode::kObjectNotInPrerequisiteState,
                       "function {} names {} without a schema; PostgreSQL applies changes with an "
                       "empty search_path, so use ALTER FUNCTION ... SET search_path for {} of "
                       "table {}",
                       name, unqualified_name, expression, table_name);
    }
    return {};
  }

 private:
  struct Definition {
    std::string function_name;  // Empty for an expression.
    const std::string* body;
  };

  // Adds the unvisited definitions that `body` names to `pending`. Returns a name that only
  // search_path can resolve, or an empty string.
  std::string ScanBody(const std::string& body, std::vector<Definition>& pending) {
    const Result<TokenStream> tokens = TokenStream::Scan(body);
    if (!tokens.IsOk()) return "";
    // An index below zero wraps, and selects the token kEnd.
    const auto get_token = [&](size_t index) -> const Token& { return tokens->GetToken(index); };
    std::set<std::string> query_names;  // Of WITH.
    ClauseTracker clauses;
    for (size_t index = 0; get_token(index).kind != sql::plpgsql::TokenKind::kEnd; ++index) {
      const Token& token = get_token(index);
      clauses.AdvanceToToken(get_token(index - 1), token);
      if (!token.IsIdentifier()) continue;
      const bool is_qualified = get_token(index - 1).Is(".");
      const Token& previous = get_token(index - (is_qualified ? 3 : 1));
      if (previous.Is("with") || previous.Is("recursive") ||
          (previous.Is(",") && get_token(index + 1).Is("as")))
        query_names.insert(token.text);
      const char kind = clauses.InferObjectKind(*tokens, index - (is_qualified ? 2 : 0), index);
      const auto entry = objects_.find({kind, token.text});
      if (entry == objects_.end()) continue;
      if (!is_qualified) {
        if (entry->second.contains("pg_catalog") || query_names.contains(token.text) ||
            get_token(index - 2).Is("distinct"))
          continue;
        return token.text;
      }
      const auto schema = entry->second.find(get_token(index - 2).text);
      if (schema == entry->second.end()) continue;
      for (const std::string& other_body : schema->second) {
        if (visited_bodies_.insert(&other_body).second)
          pending.push_back({kind == 'f' ? schema->first + '.' + token.text : "", &other_body});
      }
    }
    return "";
  }

  // The bodies of kNamedObjectQuery, by kind and name, and by schema.
  std::map<std::pair<char, std::string>, std::map<std::string, std::vector<std::string>>> objects_;
  std::set<const std::string*> visited_bodies_;
};

}  // namespace

Status CheckApplierExpressions(const SideSchema& schema) {
  MigrationSide& side = schema.GetSide();
  ASSIGN_OR_RETURN(
      const auto rows,
      side.QueryRows(
          fmt::format(
              "SELECT table_oid::regclass, expression FROM (SELECT conrelid, pg_get_expr(conbin, "
              "conrelid) FROM pg_constraint WHERE contype = 'c' AND conrelid IN ({0}) UNION ALL "
              "SELECT indrelid, concat_ws(', ', pg_get_expr(indexprs, indrelid), "
              "pg_get_expr(indpred, indrelid)) FROM pg_index WHERE indrelid IN ({0}) UNION ALL "
              "SELECT adrelid, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON "
              "attrelid = adrelid AND attnum = adnum WHERE attgenerated <> '' AND adrelid IN "
              "({0})) "
              "expressions (table_oid, expression) WHERE expression LIKE '%.%(%' UNION ALL "
              "SELECT attrelid::regclass, format('%I::text::%s', attname, format_type(atttypid, "
              "atttypmod)) FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE typnamespace "
              "<> "
              "'pg_catalog'::regnamespace AND (typtype IN ('c', 'd') OR typcategory = 'A') AND "
              "attrelid IN ({0})",
              FormatOidList(schema.ListMigratedOids(/*includes_ancestors=*/false))),
          2));
  if (rows.empty()) return {};
  FunctionSearch search;
  RETURN_IF_ERROR(search.FetchObjects(side));
  for (const std::vector<std::string>& row : rows)
    RETURN_IF_ERROR(search.CheckCalledFunctions(row[1], row[0]));
  return {};
}

}  // namespace tallydb::cli
