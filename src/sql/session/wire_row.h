#pragma once

#include <span>
#include <string>

#include "base/coding.h"
#include "sql/evaluator/routine_caller.h"
#include "sql/tree/statement_description.h"
#include "sql/types/binary_format.h"
#include "sql/types/character_encoding.h"
#include "sql/types/errors.h"
#include "sql/types/session_services.h"
#include "sql/types/text_format.h"

namespace tallydb::sql {

// Appends the body of a DataRow message, which is also a row of binary COPY. `is_binary` takes a
// column index. `charge` must last until the client has read the row.
Status AppendWireRow(const EvaluationContext& context, std::span<const ResultColumn> columns,
                     std::span<const Value> row, const auto& is_binary, LargeValueCharge& charge,
                     std::string& output) {
  const CharacterEncoding* encoding = context.client_encoding;
  AppendBigEndian(output, static_cast<int16_t>(row.size()));
  for (size_t i = 0; i < row.size(); ++i) {
    AppendBigEndian(output, int32_t{-1});
    if (row[i].IsNull()) continue;
    const size_t offset = output.size();
    RETURN_IF_ERROR(ChargeRowValue(offset, row[i], charge));
    if (is_binary(i) && GetElementType(columns[i].type.id) == TypeId::kRecord) {
      RETURN_IF_ERROR(CheckBinaryFieldTypes(
          columns[i].type, row[i], context.session->GetRoutineCaller().HasUsedCompositeType()));
    }
    if (!is_binary(i)) {
      RETURN_IF_ERROR(CheckTextSize(row[i]));
      AppendText(context, row[i], output);
      if (encoding != nullptr) RETURN_IF_ERROR(EncodeTextSuffix(*encoding, output, offset));
    } else if (encoding == nullptr) {
      AppendBinary(columns[i].type, row[i], output);
    } else {
      Arena arena;
      ASSIGN_OR_RETURN(const Value encoded, EncodeValueStrings(*encoding, row[i], arena));
      AppendBinary(columns[i].type, encoded, output);
    }
    StoreBigEndian(&output[offset - sizeof(int32_t)], static_cast<int32_t>(output.size() - offset));
  }
  return MakeOkStatus();
}

}  // namespace tallydb::sql
