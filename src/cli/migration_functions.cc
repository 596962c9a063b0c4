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

  // Returns the kind of object that a name between these tokens has, or 0.
  static char InferObjectKind(const Token& previous, const Token& next) {
    if (previous.Is("::")) return 't';
    if (next.Is("(")) return 'f';
    return previous.Is("from") || previous.Is("join") ? 'r' : 0;
  }

  // Adds the unvisited definitions that `body` names to `pending`. Returns a name that only
  // search_path can resolve, or an empty string.
  std::string ScanBody(const std::string& body, std::vector<Definition>& pending) {
    const Result<TokenStream> tokens = TokenStream::Scan(body);
    if (!tokens.IsOk()) return "";
    // An index below zero wraps, and selects the token kEnd.
    const auto get_token = [&](size_t index) -> const Token& { return tokens->GetToken(index); };
    std::set<std::string> query_names;  // Of WITH.
    for (size_t index = 0; get_token(index).kind != sql::plpgsql::TokenKind::kEnd; ++index) {
      const Token& token = get_token(index);
      if (!token.IsIdentifier() || get_token(index + 1).Is(".")) continue;
      const bool is_qualified = get_token(index - 1).Is(".");
      const Token& previous = get_token(index - (is_qualified ? 3 : 1));
      if (previous.Is("with") || previous.Is("recursive") ||
          (previous.Is(",") && get_token(index + 1).Is("as")))
        query_names.insert(token.text);
      const char kind = InferObjectKind(previous, get_token(index + 1));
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
