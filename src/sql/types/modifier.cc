#include "sql/types/modifier.h"

#include "sql/types/bit_string.h"
#include "sql/types/datetime.h"
#include "sql/types/errors.h"
#include "sql/types/numeric.h"
#include "sql/types/strings.h"

namespace tallydb::sql {
namespace {

Status ApplyLength(int32_t modifier, bool is_explicit_cast, Arena& arena, Value& value) {
  const TypeId type = value.GetType();
  const size_t length = GetModifierLength(modifier);
  const std::string_view text = value.GetBytes();
  const std::string_view prefix = GetCharacterPrefix(text, length);
  if (!is_explicit_cast && text.find_first_not_of(' ', prefix.size()) != std::string_view::npos) {
    return MakeError(StatusCode::kStringDataRightTruncation, "value too long for type {}",
                     FormatType({type, modifier}));
  }
  value = Value::MakeBytes(type, prefix);
  const size_t padding_size = type == TypeId::kBpchar ? length - CountCharacters(prefix) : 0;
  if (padding_size > 0) {
    RETURN_IF_ERROR(CheckValueSize(prefix.size() + padding_size));
    char* padded = arena.AllocateBytes(prefix.size() + padding_size);
    std::fill_n(std::ranges::copy(prefix, padded).out, padding_size, ' ');
    value = Value::MakeBytes(type, {padded, prefix.size() + padding_size});
  }
  return MakeOkStatus();
}

}  // namespace

Status ApplyTypeModifier(int32_t modifier, bool is_explicit_cast, Arena& arena, Value& value) {
  if (modifier < 0) return MakeOkStatus();
  switch (value.GetType()) {
    case TypeId::kVarchar:
    case TypeId::kBpchar:
      return ApplyLength(modifier, is_explicit_cast, arena, value);
    case TypeId::kBit:
    case TypeId::kVarbit:
      return ApplyBitLength(modifier, is_explicit_cast, arena, value);
    case TypeId::kNumeric:
      return ApplyNumericModifier(value, modifier, arena, value);
    case TypeId::kTimestamp:
    case TypeId::kTimestampTz:
      if (GetInfinitySign(value) != 0) return MakeOkStatus();
      return StoreDateTime(value.GetType(), RoundMicroseconds(value.GetInteger(), modifier), value);
    case TypeId::kTime:
      value = Value::MakeInteger(
          TypeId::kTime, static_cast<int64_t>(RoundMicroseconds(value.GetInteger(), modifier)));
      return MakeOkStatus();

    case TypeId::kInterval: {
      ASSIGN_OR_RETURN(const Interval interval,
                       ApplyIntervalModifier(GetInterval(value), modifier));
      value = MakeInterval(interval, arena);
      return MakeOkStatus();
    }
    default:
      return MakeOkStatus();
  }
}

}  // namespace tallydb::sql
