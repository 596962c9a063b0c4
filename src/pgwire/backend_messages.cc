#include "pgwire/backend_messages.h"

namespace tallydb::pgwire {

void AppendReport(std::string& output, BackendType type, std::string_view severity,
                  const ErrorFields& fields) {
  const auto append_field = [&output](char field_type, std::string_view value) {
    if (value.empty()) return;
    output.push_back(field_type);
    AppendString(output, value);
  };
  const size_t offset = BeginMessage(output, type);
  append_field('S', severity);
  append_field('V', severity);
  append_field('C', FormatSqlState(fields.code));
  append_field('M', fields.message);
  append_field('D', fields.detail);
  append_field('H', fields.hint);
  if (fields.position > 0) {
    append_field(fields.internal_query.empty() ? 'P' : 'p', std::to_string(fields.position));
  }
  append_field('q', fields.internal_query);
  append_field('W', fields.context);
  const bool has_default_schema = fields.schema_name.empty() && !fields.table_name.empty();
  append_field('s', has_default_schema && !fields.is_user_defined ? "public" : fields.schema_name);
  append_field('t', fields.table_name);
  append_field('c', fields.column_name);
  append_field('d', fields.data_type_name);
  append_field('n', fields.constraint_name);
  append_field('R', fields.routine_name);
  output.push_back('\0');
  EndMessage(output, offset);
}

void AppendFatalError(std::string& output, const Status& status) {
  AppendReport(output, BackendType::kErrorResponse, "FATAL", status.GetFields());
}

void AppendRowDescription(std::string& output, std::span<const sql::FieldDescription> fields,
                          const sql::CharacterEncoding* encoding) {
  const size_t offset = BeginMessage(output, BackendType::kRowDescription);
  AppendBigEndian(output, static_cast<uint16_t>(fields.size()));
  for (const sql::FieldDescription& field : fields) {
    const size_t name_offset = output.size();
    AppendString(output, field.name);
    if (encoding != nullptr) std::ignore = sql::EncodeTextSuffix(*encoding, output, name_offset);
    AppendBigEndian(output, field.table_oid);
    AppendBigEndian(output, field.column_number);
    AppendBigEndian(output, field.type_oid);
    AppendBigEndian(output, field.type_size_bytes);
    AppendBigEndian(output, field.type_modifier);
    AppendBigEndian(output, static_cast<int16_t>(field.is_binary));
  }
  EndMessage(output, offset);
}

void AppendParameterDescription(std::string& output, std::span<const uint32_t> type_oids) {
  const size_t offset = BeginMessage(output, BackendType::kParameterDescription);
  AppendBigEndian(output, static_cast<uint16_t>(type_oids.size()));
  for (const uint32_t type_oid : type_oids) AppendBigEndian(output, type_oid);
  EndMessage(output, offset);
}

void AppendCopyResponse(std::string& output, BackendType type, int column_count, bool is_binary) {
  const size_t offset = BeginMessage(output, type);
  output.push_back(static_cast<char>(is_binary));
  AppendBigEndian(output, static_cast<uint16_t>(column_count));
  for (int i = 0; i < column_count; ++i) AppendBigEndian(output, static_cast<int16_t>(is_binary));
  EndMessage(output, offset);
}

}  // namespace tallydb::pgwire
