#include "sql/ddl/storage_parameters.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <set>

#include "sql/parser/option_list.h"
#include "sql/types/strings.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {
namespace {

struct StorageParameter {
  RelationKind kind;
  std::string_view name;
  // The range of a number. Both are 0 for a Boolean or a choice.
  double minimum = 0;
  double maximum = 0;
};

constexpr StorageParameter kStorageParameters[] = {
    {RelationKind::kTable, "row_locking"},
    {RelationKind::kTable, "fillfactor", 10, 100},
    {RelationKind::kTable, "toast_tuple_target", 128, 8160},
    {RelationKind::kTable, "parallel_workers", 0, 1024},
    {RelationKind::kTable, "vacuum_truncate"},
    {RelationKind::kTable, "autovacuum_enabled"},
    {RelationKind::kTable, "autovacuum_analyze_scale_factor", 0, 100},
    {RelationKind::kTable, "autovacuum_analyze_threshold", 0, INT32_MAX},
    {RelationKind::kTable, "autovacuum_freeze_max_age", 1e5, 2e9},
    {RelationKind::kTable, "autovacuum_freeze_min_age", 0, 1e9},
    {RelationKind::kTable, "autovacuum_freeze_table_age", 0, 2e9},
    {RelationKind::kTable, "autovacuum_multixact_freeze_max_age", 1e4, 2e9},
    {RelationKind::kTable, "autovacuum_multixact_freeze_min_age", 0, 1e9},
    {RelationKind::kTable, "autovacuum_multixact_freeze_table_age", 0, 2e9},
    {RelationKind::kTable, "autovacuum_vacuum_cost_delay", 0, 100},
    {RelationKind::kTable, "autovacuum_vacuum_cost_limit", 1, 1e4},
    {RelationKind::kTable, "autovacuum_vacuum_insert_scale_factor", 0, 100},
    {RelationKind::kTable, "autovacuum_vacuum_insert_threshold", -1, INT32_MAX},
    {RelationKind::kTable, "autovacuum_vacuum_scale_factor", 0, 100},
    {RelationKind::kTable, "autovacuum_vacuum_threshold", 0, INT32_MAX},
    {RelationKind::kTable, "log_autovacuum_min_duration", -1, INT32_MAX},
    {RelationKind::kIndex, "fillfactor", 10, 100},
    {RelationKind::kIndex, "deduplicate_items"},
    {RelationKind::kIndex, "fastupdate"},
    {RelationKind::kIndex, "gin_pending_list_limit", 64, INT32_MAX},
    {RelationKind::kIndex, "pages_per_range", 1, 131072},
    {RelationKind::kIndex, "autosummarize"},
    {RelationKind::kView, "check_option"},
    {RelationKind::kView, "security_barrier"},
    {RelationKind::kView, "security_invoker"},
};

constexpr std::string_view kUnsupportedStorageParameters[] = {"user_catalog_table",
                                                              "vacuum_index_cleanup", "oids"};

Result<std::string> GetStorageParameterText(const PgQuery__DefElem& option) {
  if (option.arg == nullptr) return "true";
  return GetOptionText(option);
}

// Gives the parameters that have an effect one spelling.
bool NormalizeStorageParameter(const StorageParameter& parameter, std::string& text) {
  if (parameter.name == "row_locking") {
    text = ConvertToLowercase(text);
    return text == "exclusive" || text == "escrow";
  }
  if (parameter.name == "check_option") {
    text = ConvertToLowercase(text);
    return text == "local" || text == "cascaded";
  }
  if (double number = 0; parameter.maximum != 0) {
    return absl::SimpleAtod(text, &number) && number >= parameter.minimum &&
           number <= parameter.maximum;
  }
  EvaluationContext context;
  Value flag;
  if (!ParseText(context, {TypeId::kBool}, text, flag).IsOk()) return false;
  if (parameter.kind == RelationKind::kView) text = flag.GetBool() ? "true" : "false";
  return true;
}

void EraseStorageParameter(std::string_view name, std::vector<std::string>& parameters) {
  std::erase_if(parameters, [&](std::string_view parameter) {
    return parameter.substr(0, parameter.find('=')) == name;
  });
}

}  // namespace

Status SetStorageParameters(RelationKind kind, ParseNodeList options,
                            std::vector<std::string>& parameters) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidParameterValue;
  std::set<std::string_view> names;
  for (const ParseNode* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    ASSIGN_OR_RETURN(std::string text, GetStorageParameterText(option));
    if (name == "oids" && text == "false") continue;
    if (*option.defnamespace != '\0' ||
        std::ranges::count(kUnsupportedStorageParameters, name) != 0) {
      return MakeUnsupportedError(fmt::format("storage parameter \"{}\"",
                                              QualifiedName{option.defnamespace, name}.Format()));
    }
    const auto* parameter = std::ranges::find_if(kStorageParameters, [&](const auto& entry) {
      return entry.kind == kind && entry.name == name;
    });
    if (parameter == std::end(kStorageParameters)) {
      return MakeError(kInvalid, "unrecognized parameter \"{}\"", name);
    }
    if (!names.insert(name).second) {
      return MakeError(kInvalid, "parameter \"{}\" specified more than once", name);
    }
    if (!NormalizeStorageParameter(*parameter, text)) {
      return MakeError(kInvalid, "invalid value for option \"{}\": {}", name, text)
          .WithDetail(name == "row_locking" ? "Valid values are \"exclusive\" and \"escrow\"."
                                            : "");
    }
    EraseStorageParameter(name, parameters);
    parameters.push_back(fmt::format("{}={}", name, text));
  }
  return MakeOkStatus();
}

Status ResetStorageParameters(ParseNodeList options, std::vector<std::string>& parameters) {
  for (const ParseNode* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    if (option.arg != nullptr)
      return {StatusCode::kSyntaxError, "RESET must not include values for parameters"};
    if (*option.defnamespace == '\0') EraseStorageParameter(option.defname, parameters);
  }
  return MakeOkStatus();
}

RowLocking GetRowLocking(const std::vector<std::string>& parameters) {
  return std::ranges::count(parameters, "row_locking=escrow") != 0 ? RowLocking::kEscrow
                                                                   : RowLocking::kExclusive;
}

}  // namespace tallydb::sql
