#pragma once

// The text form of arrays and records. text_format.h is the public interface.

#include <string>
#include <string_view>

#include "sql/types/evaluation_context.h"
#include "sql/types/value.h"

namespace tallydb::sql {

Status ParseArrayText(EvaluationContext& context, const Type& type, std::string_view text,
                      Value& result);
Status ParseRecordText(EvaluationContext& context, const Type& type, std::string_view text,
                       Value& result);
void AppendArrayText(const EvaluationContext& context, const Value& array, std::string& output);
void AppendRecordText(const EvaluationContext& context, const Value& record, std::string& output);

}  // namespace tallydb::sql
