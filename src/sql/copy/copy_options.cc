#include "sql/copy/copy_options.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "sql/parser/option_list.h"

namespace tallydb::sql {
namespace {

Status MakeInvalidOptionError(std::string message) {
  return {StatusCode::kInvalidParameterValue, std::move(message)};
}

class CopyOptionParser {
 public:
  CopyOptionParser(const PgQuery__CopyStmt& statement, std::span<const std::string> column_names)
      : is_from_(statement.is_from), column_names_(column_names) {
    for (const ParseNode* option : PARSE_LIST(statement, options)) {
      remaining_options_[option->def_elem->defname] = option->def_elem;
    }
    result_.columns.resize(column_names.size());
  }

  Result<CopyOptions> Parse(const CharacterEncoding* client_encoding) && {
    using Column = CopyOptions::ColumnOptions;
    CopyFormat& format = result_.format;
    RETURN_IF_ERROR(ParseFormat());
    format.encoding = client_encoding;
    RETURN_IF_ERROR(ParseCharacter("delimiter", format.delimiter));
    RETURN_IF_ERROR(ParseCharacter("quote", format.quote));
    format.escape = format.quote;
    RETURN_IF_ERROR(ParseCharacter("escape", format.escape));
    if (const auto* option = TakeOption("null")) {
      ASSIGN_OR_RETURN(format.null_text, GetOptionText(*option));
    }
    RETURN_IF_ERROR(ParseHeader());
    RETURN_IF_ERROR(ParseColumnList("force_quote", !is_from_, &Column::force_quote));
    RETURN_IF_ERROR(ParseColumnList("force_not_null", is_from_, &Column::force_not_null));
    RETURN_IF_ERROR(ParseColumnList("force_null", is_from_, &Column::force_null));
    RETURN_IF_ERROR(ParseEncoding());
    if (const auto* option = TakeOption("freeze")) {
      ASSIGN_OR_RETURN(result_.has_freeze, GetOptionBoolean(*option));
    }
    if (!remaining_options_.empty()) {
      return MakeError(StatusCode::kSyntaxError, "option \"{}\" not recognized",
                       remaining_options_.begin()->first);
    }
    RETURN_IF_ERROR(CheckFormat());
    return std::move(result_);
  }

 private:
  const PgQuery__DefElem* TakeOption(std::string_view name) {
    const auto entry = remaining_options_.extract(name);
    return entry.empty() ? nullptr : entry.mapped();
  }

  Status ParseFormat() {
    const auto* option = TakeOption("format");
    if (option == nullptr) return MakeOkStatus();
    ASSIGN_OR_RETURN(const std::string name, GetOptionText(*option));
    result_.format.is_binary = name == "binary";
    if (result_.format.is_binary &&
        (remaining_options_.contains("delimiter") || remaining_options_.contains("null")))
      return {StatusCode::kSyntaxError, "cannot specify DELIMITER or NULL in BINARY mode"};
    if (name == "csv") result_.format = {.is_csv = true, .delimiter = ',', .null_text = ""};
    if (name == "csv" || name == "text" || name == "binary") return MakeOkStatus();
    return MakeInvalidOptionError(fmt::format("COPY format \"{}\" not recognized", name));
  }

  Status ParseCharacter(std::string_view name, char& character) {
    const auto* option = TakeOption(name);
    if (option == nullptr) return MakeOkStatus();
    if (name != "delimiter" && !result_.format.is_csv) {
      return MakeUnsupportedError(fmt::format("COPY {} outside CSV mode", name));
    }
    ASSIGN_OR_RETURN(const std::string text, GetOptionText(*option));
    if (text.size() != 1) {
      return MakeError(StatusCode::kFeatureNotSupported,
                       "COPY {} must be a single one-byte character", name);
    }
    character = text[0];
    return MakeOkStatus();
  }

  Status ParseHeader() {
    const auto* option = TakeOption("header");
    if (option == nullptr) return MakeOkStatus();
    if (const auto text = GetOptionText(*option);
        text.IsOk() && absl::AsciiStrToLower(*text) == "match") {
      result_.header = CopyHeader::kMatch;
      return is_from_ ? MakeOkStatus() : MakeUnsupportedError("HEADER MATCH in COPY TO");
    }
    ASSIGN_OR_RETURN(const bool has_header, GetOptionBoolean(*option));
    if (has_header) result_.header = CopyHeader::kPresent;
    return MakeOkStatus();
  }

  Status ParseColumnList(std::string_view name, bool is_valid_for_direction,
                         bool CopyOptions::ColumnOptions::*flag) {
    const auto* option = TakeOption(name);
    if (option == nullptr) return MakeOkStatus();
    if (!result_.format.is_csv || !is_valid_for_direction) {
      return MakeUnsupportedError(fmt::format("COPY {} in this format and direction", name));
    }
    if (option->arg != nullptr && option->arg->node_case == PG_QUERY__NODE__NODE_A_STAR) {
      for (auto& column : result_.columns) column.*flag = true;
      return MakeOkStatus();
    }
    if (option->arg == nullptr || option->arg->node_case != PG_QUERY__NODE__NODE_LIST) {
      return MakeInvalidOptionError(
          fmt::format("argument to option \"{}\" must be a list of column names", name));
    }
    for (const ParseNode* item : PARSE_LIST(*option->arg->list, items)) {
      const auto column = std::ranges::find(column_names_, GetStringValue(*item));
      if (column == column_names_.end()) {
        return MakeError(StatusCode::kInvalidColumnReference,
                         "{} column \"{}\" not referenced by COPY", name, GetStringValue(*item));
      }
      result_.columns[column - column_names_.begin()].*flag = true;
    }
    return MakeOkStatus();
  }

  Status ParseEncoding() {
    const auto* option = TakeOption("encoding");
    if (option == nullptr) return MakeOkStatus();
    ASSIGN_OR_RETURN(const std::string text, GetOptionText(*option));
    ASSIGN_OR_RETURN(result_.format.encoding, ResolveEncoding(text));
    return MakeOkStatus();
  }

  Status CheckFormat() const {
    const CopyFormat& format = result_.format;
    if (format.is_binary && result_.header != CopyHeader::kAbsent)
      return MakeUnsupportedError("HEADER in BINARY mode");
    const char delimiter = format.delimiter;
    if ((format.null_text + delimiter).find_first_of("\r\n") != std::string::npos) {
      return MakeInvalidOptionError(
          "COPY delimiter and null representation cannot use newline or carriage return");
    }
    if (format.is_csv ? delimiter == format.quote
                      : absl::ascii_islower(delimiter) || absl::ascii_isdigit(delimiter) ||
                            delimiter == '\\' || delimiter == '.') {
      return MakeInvalidOptionError(fmt::format("COPY delimiter cannot be \"{}\"", delimiter));
    }
    if (format.null_text.find(delimiter) != std::string::npos ||
        (format.is_csv && format.null_text.find(format.quote) != std::string::npos)) {
      return MakeUnsupportedError("a COPY delimiter or quote in the NULL specification");
    }
    return MakeOkStatus();
  }

  const bool is_from_;
  const std::span<const std::string> column_names_;
  std::map<std::string_view, const PgQuery__DefElem*> remaining_options_;
  CopyOptions result_;
};

}  // namespace

Result<CopyOptions> ParseCopyOptions(const PgQuery__CopyStmt& statement,
                                     std::span<const std::string> column_names,
                                     const CharacterEncoding* client_encoding) {
  RETURN_IF_ERROR(CheckOptionsAreDistinct(PARSE_LIST(statement, options)));
  return CopyOptionParser(statement, column_names).Parse(client_encoding);
}

}  // namespace tallydb::sql
