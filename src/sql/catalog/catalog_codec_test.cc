#include "sql/catalog/catalog_codec.h"

#include <gtest/gtest.h>

#include "base/testing/status_assertions.h"
#include "sql/catalog/row_formatter.h"
#include "sql/types/key_codec.h"
#include "sql/types/row_codec.h"

namespace tallydb::sql {
namespace {

const Table kTable{
    .id = 20000,
    .name = "t",
    .keyspace = KeyspaceId{20001},
    .columns = {{.name = "id", .type = {TypeId::kInt8}},
                {.name = "note", .type = {TypeId::kText}, .missing_value_row = {"\xFF\0", 2}}},
    .primary_key = Index{.id = 20002, .name = "t_pkey", .columns = {{0}}},
    .access = {.grants = {{kPublicRoleId, kPrivilegeSelect}}}};

TEST(CatalogCodecTest, IgnoresTheStoredOriginBeforeVersion3) {
  for (const bool is_stored : {false, true}) {
    const auto bytes = EncodeCatalogObject(DatabaseDefinition{.has_version1_origin = is_stored});
    EXPECT_TRUE(GetValueOrAbort(HasVersion1Origin(bytes, GroupFormat::kVersion1)));
    EXPECT_FALSE(GetValueOrAbort(HasVersion1Origin(bytes, GroupFormat::kVersion2)));
    EXPECT_EQ(GetValueOrAbort(HasVersion1Origin(bytes, GroupFormat::kVersion3)), is_stored);
    const CatalogObject database = GetValueOrAbort(DecodeCatalogObject(bytes));
    EXPECT_FALSE(std::get<DatabaseDefinition>(database).has_version1_expressions);
  }
}

TEST(CatalogCodecTest, TableRoundTripsWithBinaryData) {
  const Table table =
      std::get<Table>(GetValueOrAbort(DecodeCatalogObject(EncodeCatalogObject(kTable))));
  EXPECT_EQ(table.columns[1].missing_value_row, kTable.columns[1].missing_value_row);
  EXPECT_EQ(table.primary_key->name, "t_pkey");
  EXPECT_EQ(table.access.grants, kTable.access.grants);
}

TEST(CatalogCodecTest, ColumnOmitsDefaultValues) {
  const std::string bytes = EncodeCatalogObject(kTable);
  EXPECT_EQ(bytes.find("statistics_target"), std::string::npos);
  // The default values are therefore part of the stored format.
  const Column column = std::get<Table>(GetValueOrAbort(DecodeCatalogObject(bytes))).columns[0];
  EXPECT_FALSE(column.is_not_null || column.is_dropped || column.has_c_collation ||
               column.is_generated);
  EXPECT_EQ(column.identity, IdentityKind::kNone);
  EXPECT_EQ(column.statistics_target, -1);
  EXPECT_EQ(column.conversion_rules, ConversionRules::kVersion2);
}

TEST(CatalogCodecTest, RefusesTruncatedRowAndUnknownVersion) {
  std::string bytes = EncodeCatalogObject(kTable);
  EXPECT_EQ(DecodeCatalogObject(bytes.substr(0, bytes.size() - 1)).GetStatus().GetCode(),
            StatusCode::kDataCorrupted);
  bytes[0] = 3;
  EXPECT_EQ(DecodeCatalogObject(bytes).GetStatus().GetCode(), StatusCode::kFeatureNotSupported);
}

TEST(RowFormatterTest, NamesColumnsOnceItHasSeenTheirTable) {
  std::string key = MakeKey(kTable.keyspace);
  AppendKeyValue(key, Value::MakeInt8(7));
  std::string row;
  AppendRow(row, {{Value::MakeInt8(7), Value()}});
  RowFormatter formatter;
  EXPECT_EQ(formatter.Format({MutationType::kPut, key, row}).columns[0].name, "column1");

  std::string definitions;
  AppendMutation(definitions,
                 {MutationType::kPut, MakeCatalogKey(kTable.id), EncodeCatalogObject(kTable)});
  ASSERT_TRUE(formatter.ApplyDefinitions(definitions, /*is_committed=*/true).IsOk());

  const FormattedMutation put = formatter.Format({MutationType::kPut, key, row});
  EXPECT_EQ(put.relation_name, "t");
  EXPECT_EQ(put.columns.at(1).name, "note");
  EXPECT_EQ(put.columns.at(1).text, std::nullopt);
  EXPECT_EQ(formatter.Format({MutationType::kDelete, key}).columns.at(0).text, "7");
}

}  // namespace
}  // namespace tallydb::sql
