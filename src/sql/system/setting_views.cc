// pg_settings, and the function that has the same rows.

#include <absl/strings/numbers.h>

#include "sql/functions/registry.h"
#include "sql/functions/row_list.h"
#include "sql/system/system_objects.h"
#include "sql/system/system_state.h"
#include "sql/system/table_builder.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

// The types of pg_settings.vartype other than "string", each with the names of its settings.
constexpr std::pair<std::string_view, std::string_view> kSettingNamesByType[] = {
    {"bool",
     " array_nulls autovacuum check_function_bodies default_transaction_deferrable "
     "default_transaction_read_only"
     " default_with_oids enable_bitmapscan enable_hashagg enable_hashjoin enable_indexonlyscan "
     "enable_indexscan"
     " enable_material enable_mergejoin enable_nestloop enable_seqscan enable_sort "
     "escape_string_warning"
     " in_hot_standby integer_datetimes is_superuser jit plpgsql.check_asserts "
     "plpgsql.print_strict_params"
     " quote_all_identifiers row_security standard_conforming_strings synchronize_seqscans "
     "transaction_deferrable"
     " transaction_read_only transform_null_equals "},
    {"integer",
     " autovacuum_max_workers autovacuum_naptime autovacuum_vacuum_threshold block_size "
     "data_directory_mode"
     " deadlock_timeout default_statistics_target effective_cache_size extra_float_digits"
     " idle_in_transaction_session_timeout idle_session_timeout lock_timeout "
     "log_min_duration_sample"
     " log_min_duration_statement maintenance_work_mem max_connections max_identifier_length "
     "max_index_keys"
     " max_logical_replication_workers max_parallel_maintenance_workers max_parallel_workers"
     " max_parallel_workers_per_gather max_prepared_transactions max_replication_slots "
     "max_wal_senders"
     " max_worker_processes server_version_num statement_timeout temp_buffers transaction_timeout "
     "work_mem "},
    {"real",
     " autovacuum_vacuum_scale_factor cpu_tuple_cost cursor_tuple_fraction random_page_cost "
     "seq_page_cost "},
    {"enum",
     " IntervalStyle backslash_quote bytea_output client_min_messages default_transaction_isolation"
     " password_encryption plan_cache_mode plpgsql.variable_conflict session_replication_role "
     "synchronous_commit"
     " transaction_isolation wal_level xmloption "}};

std::string_view GetSettingTypeName(std::string_view name) {
  for (const auto& [type_name, names] : kSettingNamesByType) {
    if (ContainsWord(names, name)) return type_name;
  }
  return "string";
}

// Returns a duration or size such as "30s" as a number of its base unit, and that unit.
std::pair<std::string, std::string_view> ConvertToBaseUnit(std::string_view name,
                                                           std::string_view text) {
  constexpr std::tuple<std::string_view, int64_t, std::string_view> kUnits[] = {
      {"ms", 1, "ms"},         {"s", 1000, "ms"}, {"min", 60'000, "ms"}, {"h", 3'600'000, "ms"},
      {"d", 86'400'000, "ms"}, {"kB", 1, "kB"},   {"MB", 1 << 10, "kB"}, {"GB", 1 << 20, "kB"}};
  const bool is_duration = name.ends_with("_timeout") || name.ends_with("_naptime") ||
                           name.starts_with("log_min_duration");
  const bool is_size =
      name.ends_with("work_mem") || name == "effective_cache_size" || name == "temp_buffers";
  const std::string_view unit = is_duration ? "ms" : is_size ? "kB" : "";
  std::string_view suffix = text;
  int32_t count = 0;
  const bool has_count =
      absl::SimpleAtoi(std::string(ConsumeWhile(suffix, kDigitCharacters)), &count);
  for (const auto& [unit_name, size, base_unit] : kUnits) {
    if (has_count && base_unit == unit && unit_name == TrimWhitespace(suffix))
      return {std::to_string(count * size), unit};
  }
  return {std::string(text), unit};
}

void ProduceSettings(RowWriter& writer) {
  for (const SystemState::Setting& setting : writer.GetSystemState().ListSettings()) {
    const std::string default_text = setting.default_value.value_or(setting.value);
    const auto [value, unit] = ConvertToBaseUnit(setting.name, setting.value);
    writer.AddRow({setting.name, value, MakeNullIfEmpty(unit),
                   setting.value == default_text ? "default" : "session",
                   ConvertToBaseUnit(setting.name, default_text).first,
                   GetSettingTypeName(setting.name)});
  }
}

GeneratorResult GenerateSettingRows(EvaluationContext& context, Arguments /*arguments*/) {
  std::string rows;
  for (const SystemState::Setting& setting : context.session->GetSystemState().ListSettings()) {
    const auto [value, unit] = ConvertToBaseUnit(setting.name, setting.value);
    for (const Cell& cell : {Cell(setting.name), Cell(value), MakeNullIfEmpty(unit),
                             Cell(GetSettingTypeName(setting.name))})
      AppendRowValue(rows, cell.value);
  }
  return std::make_unique<RowList>(std::move(rows));
}

}  // namespace

void AddSettingsView(TableBuilder& builder) {
  builder.AddTable(
      "pg_settings", 0,
      "name:text setting:text unit:text source:text boot_val:text "
      "sourcefile:text=null sourceline:int4=null pending_restart:bool=f | vartype:text "
      "short_desc:text=",
      ProduceSettings);
}

void RegisterSettingListFunction(FunctionRegistry& registry) {
  using enum TypeId;
  registry
      .AddSetReturning("pg_show_all_settings", {}, kRecord, GenerateSettingRows,
                       {{"name", kText}, {"setting", kText}, {"unit", kText}, {"vartype", kText}})
      .MarkStable();
}

}  // namespace tallydb::sql
