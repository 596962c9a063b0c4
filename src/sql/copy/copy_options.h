#pragma once

#include <span>
#include <string>
#include <vector>

#include "sql/copy/copy_format.h"
#include "sql/parser/parser.h"

namespace tallydb::sql {

enum class CopyHeader : uint8_t { kAbsent, kPresent, kMatch };

struct CopyOptions {
  // The CSV options of one column.
  struct ColumnOptions {
    bool force_quote = false;
    bool force_not_null = false;
    bool force_null = false;
  };

  CopyFormat format;
  CopyHeader header = CopyHeader::kAbsent;
  bool has_freeze = false;
  std::vector<ColumnOptions> columns;
};

// `column_names` are the copied columns, in the order of the fields.
Result<CopyOptions> ParseCopyOptions(const PgQuery__CopyStmt& statement,
                                     std::span<const std::string> column_names,
                                     const CharacterEncoding* client_encoding);

}  // namespace tallydb::sql
