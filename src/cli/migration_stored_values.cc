#include "cli/migration_stored_values.h"

#include "cli/migration_filters.h"
#include "cli/migration_replication.h"
#include "cli/migration_table_access.h"

namespace tallydb::cli {
namespace {

// The node tree also has the functions of operators and casts. Only a superuser defines one in C.
// The subscription can have had another owner, so the current one exempts no table.
constexpr std::string_view kStoredExpressionQuery = R"sql(
SELECT table_oid, index_name, id, expression FROM (
  SELECT indrelid, indexrelid::regclass::text, 'index ' || indexrelid, concat(indexprs, indpred),
      format('CASE WHEN %s THEN ROW(%s)::text END', coalesce(pg_get_expr(indpred, indrelid), 'true'),
             pg_get_expr(indexprs, indrelid))
    FROM pg_index WHERE indrelid IN ({0}) AND indisready AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
  UNION ALL SELECT adrelid, '', 'column ' || d.oid, adbin::text, format('ROW(%s)::text', pg_get_expr(adbin, adrelid))
    FROM pg_attrdef d JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
    WHERE attgenerated <> '' AND adrelid IN ({0})
) expressions (table_oid, index_name, id, node_tree, expression) WHERE EXISTS (
  SELECT FROM regexp_matches(node_tree, 'funcid ([0-9]+)', 'g') node JOIN pg_proc p ON p.oid = node[1]::oid
    JOIN pg_language l ON l.oid = prolang
    WHERE lanname NOT IN ('c', 'internal') AND pronamespace <> 'pg_catalog'::regnamespace)
ORDER BY id)sql";

// The functions must not see the settings of the command's session.
constexpr std::string_view kDefaultSettings =
    "SET LOCAL datestyle TO DEFAULT; SET LOCAL intervalstyle TO DEFAULT; SET LOCAL timezone TO "
    "DEFAULT; SET LOCAL extra_float_digits TO DEFAULT; SET LOCAL bytea_output TO DEFAULT; SET "
    "LOCAL "
    "row_security TO DEFAULT; SET LOCAL session_replication_role TO DEFAULT; "
    "SET LOCAL standard_conforming_strings TO DEFAULT; SET LOCAL array_nulls TO DEFAULT; "
    "SET LOCAL transform_null_equals TO DEFAULT; SET LOCAL quote_all_identifiers TO DEFAULT;";

struct StoredExpression {
  const SideTable* table = nullptr;
  std::string index_name;  // Quoted and qualified. Empty for a generated column.
  std::string id;
  std::string text;  // Has the type text.
};

Result<std::vector<StoredExpression>> FetchStoredExpressions(const SideSchema& schema) {
  MigrationSide& side = schema.GetSide();
  std::vector<StoredExpression> expressions;
  if (side.IsTallyDb() || side.GetServer().GetMajorVersion() >= 16) return expressions;
  std::set<sql::Oid> oids = schema.ListMigratedOids(/*includes_ancestors=*/false);
  std::erase_if(oids, [&](sql::Oid oid) { return schema.GetTables().at(oid).is_partitioned; });
  ASSIGN_OR_RETURN(const auto rows,
                   side.QueryRows(fmt::format(kStoredExpressionQuery, FormatOidList(oids)), 4));
  for (const std::vector<std::string>& row : rows)
    expressions.push_back(
        {&schema.GetTables().at(std::stoul(row[0])), row[1], row[2], EscapeStringLiterals(row[3])});
  return expressions;
}

Status RefreshExpression(const SideSchema& schema, const StoredExpression& expression,
                         Duration lock_timeout) {
  MigrationSide& side = schema.GetSide();
  if (!expression.index_name.empty()) {
    fmt::print(stderr, "Rebuilding index {} of the {}\n", expression.index_name, side.GetLabel());
    const std::string script = fmt::format("{} SET LOCAL search_path TO DEFAULT; REINDEX INDEX {};",
                                           kDefaultSettings, expression.index_name);
    // Each attempt is short, because the other users of the table queue behind it.
    const MonotonicTime deadline = GetSystemMonotonicTime() + lock_timeout;
    Status status = side.RunTableScripts({script});
    while (status.GetCode() == StatusCode::kLockNotAvailable && GetSystemMonotonicTime() < deadline)
      status = side.RunTableScripts({script});
    if (status.IsOk()) return {};
    return MakeError(status.GetCode(),
                     "cannot rebuild index {}, whose keys the subscription has computed as another "
                     "role than the table's owner: {}",
                     expression.index_name, status.GetMessage());
  }
  std::set<std::string> names = {expression.table->FormatName()};
  for (const SideTable* ancestor : schema.ListAncestors(*expression.table))
    names.insert(ancestor->FormatName());
  MigrationRecord record = side.GetRecord();
  for (RecordedTable& table : record.tables) {
    if (names.contains(table.FormatName())) table.version.clear();
  }
  return side.StoreRecord(std::move(record));
}

// Whether the table's owner and `applier_name` get equal results for the rows after `baseline`.
bool AreRecentResultsEqual(MigrationSide& side, const StoredExpression& expression,
                           const StoredValueBaseline& baseline, const std::string& applier_name) {
  if (!expression.table->is_accessed_as_owner || !baseline.expression_ids.contains(expression.id))
    return false;
  const auto read_digest = [&](const SideTable& table, std::string_view condition) {
    return QueryUserTables(
        side, {&table},
        fmt::format("SELECT sum(hashtextextended(concat(ctid, {}) COLLATE \"C\", 0)) FROM {} WHERE "
                    "age(xmin) <= (SELECT age('{}'::xid)) AND {}",
                    expression.text, table.FormatScan(), baseline.transaction_id, condition),
        1, kDefaultSettings);
  };
  SideTable applied_table = *expression.table;
  applied_table.owner_name = applier_name;
  // Only the applier has an empty search_path. The operator must parse nothing in the default one.
  const auto expected =
      read_digest(*expression.table, "(SELECT set_config('search_path', NULL, true)) IS NOT NULL");
  if (expected.IsOk() && expected->at(0)[0].empty()) return true;  // No row is recent.
  const auto actual = read_digest(applied_table, "true");
  return expected.IsOk() && actual.IsOk() && *expected == *actual;
}

}  // namespace

Result<StoredValueBaseline> RefreshStoredValues(const SideSchema& follower, Duration lock_timeout) {
  StoredValueBaseline baseline;
  ASSIGN_OR_RETURN(const auto expressions, FetchStoredExpressions(follower));
  if (expressions.empty()) return baseline;
  ASSIGN_OR_RETURN(
      baseline.transaction_id,
      follower.GetSide().QueryList("SELECT pg_snapshot_xmin(pg_current_snapshot())::xid"));
  for (const StoredExpression& expression : expressions) {
    RETURN_IF_ERROR(RefreshExpression(follower, expression, lock_timeout));
    baseline.expression_ids.insert(expression.id);
  }
  return baseline;
}

Status RefreshRecentStoredValues(const SideSchema& follower, const StoredValueBaseline& baseline) {
  MigrationSide& side = follower.GetSide();
  ASSIGN_OR_RETURN(const auto expressions, FetchStoredExpressions(follower));
  if (expressions.empty()) return {};
  ASSIGN_OR_RETURN(
      const std::string applier_name,
      side.QueryList("SELECT pg_get_userbyid(subowner) FROM pg_subscription WHERE oid = " +
                     FormatSubscriptionOid(side)));
  for (const StoredExpression& expression : expressions) {
    if (!AreRecentResultsEqual(side, expression, baseline, applier_name))
      RETURN_IF_ERROR(RefreshExpression(follower, expression, /*lock_timeout=*/Duration::zero()));
  }
  return {};
}

}  // namespace tallydb::cli
