#include "sql/subscription/source_tables.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>

#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr Oid kFirstSourceUserOid = 16384;  // Lower OIDs belong to built-in objects.

using SourceTableMap = std::map<std::string, SourceTable>;  // By the text of the OID.

std::vector<std::string> QuoteKeyParts(std::string_view text,
                                       std::string (*quote)(std::string_view)) {
  std::vector<std::string> parts = SplitKeyParts(std::string(text));
  for (std::string& part : parts) part = quote(part);
  return parts;
}

// Omits the children of a table with inheritance, which are published by themselves.
std::string FormatRangeSource(const SourceTable& table, std::string_view column_names,
                              const CopyRange& range) {
  std::string text =
      fmt::format("{}{} WHERE true", table.is_partitioned ? "" : "ONLY ", table.FormatName());
  const auto quote_bound = [](const std::optional<std::string>& bound) {
    return bound ? QuoteKeyParts(*bound, QuoteLiteral) : std::vector<std::string>();
  };
  const std::vector<std::string> names = QuoteKeyParts(column_names, QuoteRemoteName);
  const std::vector<std::string> lower = quote_bound(range.lower_bound);
  const std::vector<std::string> upper = quote_bound(range.upper_bound);
  // An index scan can end only at the first column of a row comparison, so equal ones precede it.
  size_t index = 0;
  for (; index < std::min(lower.size(), upper.size()) && lower[index] == upper[index]; ++index)
    text += fmt::format(" AND {} = {}", names[index], lower[index]);
  const auto format_suffix = [&](std::span<const std::string> parts) {
    const std::string suffix = absl::StrJoin(parts.subspan(index), ", ");
    return index + 1 == parts.size() ? suffix : '(' + suffix + ')';
  };
  const auto add_bound = [&](std::string_view comparison, std::span<const std::string> values) {
    if (index < values.size())
      text += fmt::format(" AND {} {} {}", format_suffix(names), comparison, format_suffix(values));
  };
  add_bound(">", lower);
  add_bound("<=", upper);
  return text;
}

Result<SourceTableMap> FetchPublication(const SourceServer& server, client::Connection& connection,
                                        std::string_view name) {
  ASSIGN_OR_RETURN(const auto publications,
                   QueryTextRows(connection,
                                 "SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate "
                                 "FROM pg_publication WHERE pubname = " +
                                     QuoteLiteral(name),
                                 1));
  if (publications.empty())
    return MakeError(StatusCode::kUndefinedObject,
                     "publication \"{}\" does not exist on the source", name);
  // Before version 18, `attnames` can list generated columns, which are never sent.
  ASSIGN_OR_RETURN(
      const auto rows,
      QueryTextRows(
          connection,
          fmt::format(
              "SELECT c.oid, t.schemaname, t.tablename, c.relkind, t.rowfilter, a.attname "
              "FROM pg_publication_tables t JOIN pg_namespace n ON n.nspname = t.schemaname "
              "JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename "
              "LEFT JOIN pg_attribute a ON a.attrelid = c.oid AND a.attname = ANY (t.attnames) "
              "AND NOT a.attisdropped AND ({} OR a.attgenerated = '') WHERE t.pubname = {} ORDER "
              "BY a.attnum",
              server.GetMajorVersion() >= 18, QuoteLiteral(name)),
          6));
  SourceTableMap tables;
  for (const std::vector<std::string>& row : rows) {
    SourceTable& table =
        tables
            .try_emplace(row[0], SourceTable{.schema_name = row[1],
                                             .name = row[2],
                                             .is_partitioned = row[3] == "p",
                                             .row_filter = row[4],
                                             .publishes_all_changes = publications[0][0] == "t"})
            .first->second;
    if (!absl::SimpleAtoi(row[0], &table.oid))
      return MakeError(StatusCode::kProtocolViolation, "invalid table OID \"{}\"", row[0]);
    if (!row[5].empty()) table.column_names.push_back(row[5]);
  }
  return tables;
}

}  // namespace

std::string SourceTable::FormatName() const {
  return QuoteRemoteName(schema_name) + '.' + QuoteRemoteName(name);
}

std::string SourceTable::FormatCopyCommand(std::string_view key_names,
                                           const CopyRange& range) const {
  const auto append_name = [](std::string* output, const std::string& text) {
    *output += QuoteRemoteName(text);
  };
  return fmt::format("COPY (SELECT {} FROM {}) TO STDOUT",
                     absl::StrJoin(column_names, ", ", append_name), FormatRows(key_names, range));
}

std::string SourceTable::FormatRows(std::string_view key_names, const CopyRange& range) const {
  return fmt::format("{} AND ({})", FormatRangeSource(*this, key_names, range),
                     row_filter.empty() ? "true" : row_filter);
}

Result<std::vector<SourceTable>> FetchSourceTables(const SourceServer& server,
                                                   client::Connection& connection,
                                                   std::span<const std::string> publication_names) {
  SourceTableMap tables;
  for (const std::string& name : publication_names) {
    ASSIGN_OR_RETURN(SourceTableMap members, FetchPublication(server, connection, name));
    tables.merge(members);
    for (const auto& [oid, member] : members) {  // Those that an earlier publication also has.
      SourceTable& table = tables[oid];
      if (table.column_names != member.column_names) {
        return MakeError(StatusCode::kFeatureNotSupported,
                         "cannot use different column lists for table {} in different publications",
                         table.FormatName());
      }
      table.publishes_all_changes &= member.publishes_all_changes;
      table.row_filter = table.row_filter.empty() || member.row_filter.empty()
                             ? ""
                             : fmt::format("({}) OR ({})", table.row_filter, member.row_filter);
    }
  }
  ASSIGN_OR_RETURN(const auto partitions,
                   QueryTextRows(connection,
                                 "SELECT inhrelid, inhparent FROM pg_inherits JOIN pg_class ON oid "
                                 "= inhrelid WHERE relispartition",
                                 2));
  std::map<std::string, std::string> parent_oids;
  for (const std::vector<std::string>& row : partitions) parent_oids[row[0]] = row[1];
  std::vector<SourceTable> result;
  for (const auto& [oid, table] : tables) {
    // The changes of a partition are sent as those of its highest published ancestor.
    auto parent = parent_oids.find(oid);
    for (size_t depth = 0; parent != parent_oids.end() && !tables.contains(parent->second);
         parent = parent_oids.find(parent->second)) {
      if (++depth > parent_oids.size())
        return Status(StatusCode::kProtocolViolation, "the partitions of the source have a cycle");
    }
    if (parent == parent_oids.end()) result.push_back(table);
  }
  return result;
}

Result<SourceKey> FetchSourceKey(client::Connection& connection, const SourceTable& table) {
  ASSIGN_OR_RETURN(
      const auto rows,
      QueryTextRows(
          connection,
          fmt::format("SELECT a.attname, a.attnum, a.atttypid, a.attcollation, t.typtype = 'e' OR "
                      "t.oid < {1} OR t.typtype = 'd' AND t.typbasetype < {1} FROM pg_class c "
                      "JOIN pg_index i ON i.indrelid = c.oid JOIN generate_series(0, 31) k ON k < "
                      "i.indnkeyatts "
                      "JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum = i.indkey[k] "
                      "JOIN pg_type t ON t.oid = a.atttypid "
                      "WHERE c.oid = {0} AND i.indimmediate AND c.relreplident <> 'n' "
                      "AND CASE c.relreplident WHEN 'i' THEN i.indisreplident ELSE i.indisprimary "
                      "END ORDER BY k",
                      table.oid, kFirstSourceUserOid),
          5));
  SourceKey key;
  for (const std::vector<std::string>& row : rows) {
    if (std::ranges::count(table.column_names, row[0]) == 0) return SourceKey();
    // PostgreSQL finds no operator for a domain over an enum, or for the type of an extension.
    if (row[4] == "t" && key.comparable_count == std::ssize(key.column_names))
      ++key.comparable_count;
    key.column_names.push_back(row[0]);
    key.ordering +=
        (key.ordering.empty() ? "" : ", ") + absl::StrJoin(std::span(row).first(4), " ");
  }
  return key;
}

Result<UnsentKey> FetchUnsentKey(client::Connection& connection, Oid table_oid,
                                 const std::set<std::string>& identity_names,
                                 const std::set<std::string>& sent_names,
                                 std::string_view slot_name) {
  // Transaction ids are not in commit order: only a row below the slot's catalog_xmin certainly
  // precedes the change. The age of a frozen row can have wrapped around.
  const auto format_is_recent = [&](std::string_view alias) {
    return fmt::format(
        "(age({}.xmin) BETWEEN 0 AND coalesce((SELECT age(catalog_xmin) FROM pg_replication_slots "
        "WHERE slot_name = {}), 2147483647))",
        alias, QuoteLiteral(slot_name));
  };
  // The replica identity can have changed since the described change, so every key counts. A column
  // gets a name of `identity_names` only if the row of that name's former column changes too.
  ASSIGN_OR_RETURN(
      const auto rows,
      QueryTextRows(
          connection,
          fmt::format(
              "SELECT indexrelid, a.attgenerated <> '', coalesce(input.attname, a.attname), "
              "{} OR {} OR {} AND EXISTS (SELECT FROM pg_attribute other WHERE other.attrelid = "
              "indrelid AND other.attnum <> a.attnum AND {}) FROM "
              "pg_index i JOIN pg_attribute a ON a.attrelid = indrelid AND a.attnum = ANY "
              "(indkey[0:indnkeyatts - 1]) LEFT JOIN (pg_attrdef d JOIN pg_depend ON classid = "
              "'pg_attrdef'::regclass AND objid = d.oid AND refclassid = 'pg_class'::regclass AND "
              "refobjid = adrelid AND refobjsubid <> adnum JOIN pg_attribute input ON "
              "input.attrelid = adrelid AND input.attnum = refobjsubid) ON adrelid = indrelid AND "
              "adnum = a.attnum WHERE indrelid = {} AND indisunique AND indisvalid AND "
              "indimmediate AND indpred IS NULL AND indexprs IS NULL",
              format_is_recent("i"), format_is_recent("input"), format_is_recent("a"),
              format_is_recent("other"), table_oid),
          4));
  struct UniqueKey {
    std::set<std::string> sent_names;
    std::set<std::string> input_names;  // Without `identity_names`.
    bool precedes_change = true;        // With the current names of its columns.
  };
  std::map<std::string, UniqueKey> keys;
  for (const std::vector<std::string>& row : rows) {
    UniqueKey& key = keys[row[0]];
    if (row[3] == "t") key.precedes_change = false;
    if (row[1] != "t") {
      key.sent_names.insert(row[2]);
    } else if (!identity_names.contains(row[2])) {
      key.input_names.insert(row[2]);
    }
  }
  UnsentKey result{.is_unverified = true};
  bool has_marked_key = false;
  for (auto& [oid, key] : keys) {
    if (key.input_names.empty() && std::ranges::includes(identity_names, key.sent_names)) {
      if (key.precedes_change) return UnsentKey();
      has_marked_key = true;
    }
    if (key.sent_names != identity_names) continue;
    result.input_names.merge(key.input_names);
    if (key.precedes_change) result.is_unverified = false;
  }
  if (!has_marked_key && !result.input_names.empty()) return result;
  // Lists the columns that can have been generated at the change. DROP COLUMN and DROP EXPRESSION
  // remove that mark, and DROP TABLE all rows. A column with atthasmissing has never had it.
  ASSIGN_OR_RETURN(
      const auto columns,
      QueryTextRows(connection,
                    fmt::format("SELECT attname, attnum > 0 AND (attgenerated <> '' OR {} AND NOT "
                                "atthasmissing) FROM pg_attribute a WHERE attrelid = {}",
                                format_is_recent("a"), table_oid),
                    2));
  return UnsentKey{.is_unverified =
                       columns.empty() || std::ranges::any_of(columns, [&](const auto& column) {
                         return column[1] == "t" && !sent_names.contains(column[0]);
                       })};
}

Result<std::optional<std::string>> FetchRangeEnd(client::Connection& connection,
                                                 const SourceTable& table,
                                                 std::string_view key_names,
                                                 const std::optional<std::string>& lower_bound,
                                                 uint64_t row_count) {
  const std::vector<std::string> names = QuoteKeyParts(key_names, QuoteRemoteName);
  ASSIGN_OR_RETURN(
      const auto rows,
      QueryTextRows(connection,
                    fmt::format("SELECT {0} FROM {1} ORDER BY {0} OFFSET {2} LIMIT 1",
                                absl::StrJoin(names, ", "),
                                FormatRangeSource(table, key_names, {lower_bound}), row_count - 1),
                    names.size()));
  return rows.empty() ? std::nullopt : std::optional(JoinKeyParts(rows[0]));
}

Status LockSourceTable(const SourceServer& server, client::TargetConnection& connection,
                       const SourceTable& table) {
  // Unlike LOCK TABLE, a query needs only the privilege on a column.
  RETURN_IF_ERROR(connection.RunQuery(
      fmt::format("SELECT 1 FROM {} LIMIT 1", FormatRangeSource(table, "", {}))));
  return CheckSourceTableIsUnchanged(server, connection, table);
}

Status CheckSourceTableIsUnchanged(const SourceServer& server, client::TargetConnection& connection,
                                   const SourceTable& table) {
  std::string query =
      fmt::format("SELECT {}::regclass::oid = {}", QuoteLiteral(table.FormatName()), table.oid);
  // The tables have the state of the snapshot, and the functions the current one. TallyDB fails
  // such a read itself.
  if (!server.IsTallyDb()) {
    query = fmt::format(
        "WITH RECURSIVE tree (oid) AS (SELECT {1}::oid UNION SELECT inhrelid FROM pg_inherits, "
        "tree WHERE inhparent = oid AND {2}) "
        "{0} AND ARRAY(SELECT relfilenode FROM tree JOIN pg_class USING (oid) ORDER BY oid) = "
        "ARRAY(SELECT coalesce(pg_relation_filenode(oid), 0) FROM "
        "(SELECT {1}::oid UNION SELECT relid::oid FROM pg_partition_tree({1}::oid)) t (oid) ORDER "
        "BY oid)",
        query, table.oid, table.is_partitioned);
  }
  ASSIGN_OR_RETURN(const std::string is_unchanged, connection.QueryValue(query));
  if (is_unchanged == "t") return {};
  return MakeError(StatusCode::kSerializationFailure,
                   "source table {} was rewritten after the snapshot", table.FormatName());
}

}  // namespace tallydb::sql
