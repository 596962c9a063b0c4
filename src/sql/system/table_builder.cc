#include "sql/system/table_builder.h"

#include <absl/strings/str_split.h>

#include "sql/evaluator/routine_caller.h"
#include "sql/types/array.h"
#include "sql/types/row_codec.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

constexpr Oid kFirstViewOid = 12000;

}  // namespace

RowWriter::RowWriter(EvaluationContext& context, const Value& lookup_value,
                     const VirtualTable& table,
                     std::span<const std::optional<std::string>> constants,
                     VirtualTable::RowConsumer consume)
    : context_(context),
      lookup_value_(lookup_value),
      table_(table),
      consume_(consume),
      row_(table.columns.size()) {
  EvaluationContext constant_context{.arena = &arena_};
  for (size_t index = 0; index < constants.size(); ++index) {
    if (!constants[index]) {
      cell_column_indexes_.push_back(index);
    } else if (*constants[index] != "null" && status_.IsOk()) {
      status_ =
          ParseText(constant_context, table.columns[index].type, *constants[index], row_[index]);
    }
  }
}

Value RowWriter::MakeIntegerArray(TypeId type, std::span<const int64_t> integers) {
  std::vector<Value> elements;
  for (const int64_t integer : integers) {
    elements.push_back(Value::MakeInteger(GetElementType(type), integer));
  }
  return MakeArray(type, elements, arena_);
}

void RowWriter::AddRow(std::initializer_list<Cell> cells) {
  CHECK(cells.size() == cell_column_indexes_.size(), "{}: {} cells for {} columns", table_.name,
        cells.size(), cell_column_indexes_.size());
  if (!status_.IsOk()) return;
  auto column_index = cell_column_indexes_.begin();
  for (const Cell& cell : cells) {
    const VirtualTable::Column& column = table_.columns[*column_index];
    CHECK(cell.value.IsNull() ||
              GetRepresentation(cell.value.GetType()) == GetRepresentation(column.type.id),
          "{}.{}: cell of type {}", table_.name, column.name, FormatType(cell.value.GetType()));
    row_[*column_index++] = cell.value.IsNull() ? Value() : cell.value.WithType(column.type.id);
  }
  status_ = consume_(row_);
}

SystemTable& TableBuilder::AddTable(std::string_view name, Oid oid, std::string_view columns,
                                    Produce produce) {
  VirtualTable table{.name = std::string(name)};
  std::vector<std::optional<std::string>> constants;
  size_t stable_column_count = SIZE_MAX;
  for (const absl::string_view declaration : absl::StrSplit(std::string(columns), ' ')) {
    if (declaration == "|") {
      stable_column_count = table.columns.size();
      continue;
    }
    const std::vector<std::string> parts = absl::StrSplit(declaration, absl::ByAnyChar(":="));
    const Result<Type> type = ResolveTypeName(parts.at(1));
    CHECK(type.IsOk(), "{}.{}: {}", name, parts[0], type.GetStatus().ToString());
    table.columns.push_back({parts[0], *type});
    constants.push_back(parts.size() > 2 ? std::optional(parts[2]) : std::nullopt);
  }
  table.produce_rows = [table, constants, produce](EvaluationContext& context,
                                                   const Value& lookup_value,
                                                   VirtualTable::RowConsumer consume) {
    RowWriter writer(context, lookup_value, table, constants, consume);
    if (produce == nullptr) return writer.GetStatus();
    // Any column can hold names that are formatted for the search path.
    context.session->GetRoutineCaller().RecordSearchPathRead(
        writer.GetCatalog(), [&](const Catalog& catalog) {
          EvaluationContext naming_context = context;
          naming_context.statement_catalog = &catalog;
          std::string rows;
          const auto append_row = [&](std::span<const Value> row) {
            return TryAppendRow(rows, row);
          };
          RowWriter naming_writer(naming_context, lookup_value, table, constants, append_row);
          produce(naming_writer);
          return rows;
        });
    produce(writer);
    return writer.GetStatus();
  };
  if (oid == 0) oid = kFirstViewOid + tables_.size();
  return tables_.emplace_back(SystemTable{std::move(table), oid, schema_oid_, stable_column_count});
}

}  // namespace tallydb::sql
