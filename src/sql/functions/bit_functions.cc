// Bit strings, and the bits and bytes of bytea.

#include <numeric>

#include "sql/functions/registry.h"

namespace tallydb::sql {
namespace {

using enum TypeId;
using Text = std::string_view;

template <typename Operation>
Status CombineBitStrings(EvaluationContext& context, Arguments arguments, Value& result) {
  const Text left = arguments[0].GetBytes();
  const Text right = arguments[1].GetBytes();
  if (left.size() != right.size())
    return {StatusCode{PackSqlState("22026")}, "cannot combine bit strings of different sizes"};
  char* bits = context.arena->AllocateBytes(left.size());
  std::ranges::transform(left, right, bits, [](char first, char second) {
    return "01"[Operation()(first, second) & 1];
  });
  result = Value::MakeBytes(kBit, {bits, left.size()});
  return MakeOkStatus();
}

std::string ShiftBitsLeft(Text bits, int64_t distance) {
  const size_t zero_count = std::min<size_t>(std::abs(distance), bits.size());
  std::string shifted(bits.substr(distance < 0 ? 0 : zero_count, bits.size() - zero_count));
  return shifted.insert(distance < 0 ? 0 : shifted.size(), zero_count, '0');
}

Status CheckElementIndex(int64_t index, int64_t element_count) {
  if (index >= 0 && index < element_count) return MakeOkStatus();
  return MakeError(StatusCode::kArraySubscriptError, "index {} out of valid range, 0..{}", index,
                   element_count - 1);
}

// get_bit with two arguments, and set_bit with three. In both types, bit 0 of a byte comes first.
Status AccessBit(EvaluationContext& context, Arguments arguments, Value& result) {
  const Text bytes = arguments[0].GetBytes();
  const int64_t bits_per_byte = arguments[0].GetType() == kBytea ? 8 : 1;
  RETURN_IF_ERROR(CheckElementIndex(arguments[1].GetInteger(), bits_per_byte * std::ssize(bytes)));
  const auto [offset, shift] = std::div(arguments[1].GetInteger(), bits_per_byte);
  result = Value::MakeInt4(bytes[offset] >> shift & 1);
  if (arguments.size() == 2) return MakeOkStatus();
  const int64_t bit = arguments[2].GetInteger();
  if (bit != 0 && bit != 1) return {StatusCode::kInvalidParameterValue, "new bit must be 0 or 1"};
  std::string changed(bytes);
  changed[offset] = static_cast<char>((bytes[offset] & ~(1 << shift)) | bit << shift);
  result = Value::MakeBytes(arguments[0].GetType(), context.arena->CopyBytes(changed));
  return MakeOkStatus();
}

Status ExtractBits(EvaluationContext& context, Arguments arguments, Value& result) {
  const TypeId types[] = {kBytea, kInt4, kInt4};
  std::vector<Value> byte_arguments(arguments.begin(), arguments.end());
  byte_arguments[0] = arguments[0].WithType(kBytea);
  ASSIGN_OR_RETURN(const ResolvedFunction substring,
                   ResolveFunction("substring", {types, arguments.size()}));
  RETURN_IF_ERROR(substring.scalar(context, byte_arguments, result));
  result = result.WithType(kBit);
  return MakeOkStatus();
}

}  // namespace

void RegisterBitFunctions(FunctionRegistry& registry) {
  registry.AddScalar("&", {kBit, kBit}, kBit, CombineBitStrings<std::bit_and<>>);
  registry.AddScalar("|", {kBit, kBit}, kBit, CombineBitStrings<std::bit_or<>>);
  registry.AddScalar("#", {kBit, kBit}, kBit, CombineBitStrings<std::bit_xor<>>);
  registry.Add<kBit>("~", {kBit}, [](Text bits) {
    std::string inverted(bits);
    for (char& bit : inverted) bit ^= 1;
    return inverted;
  });
  registry.Add<kBit>("<<", {kBit, kInt4},
                     [](Text bits, int64_t distance) { return ShiftBitsLeft(bits, distance); });
  registry.Add<kBit>(">>", {kBit, kInt4},
                     [](Text bits, int64_t distance) { return ShiftBitsLeft(bits, -distance); });
  registry.Add<kVarbit>("||", {kVarbit, kVarbit},
                        [](Text left, Text right) { return std::string(left).append(right); });
  for (const Text name : {"length", "bit_length"})
    registry.Add<kInt4>(name, {kBit}, [](Text bits) { return bits.size(); });
  registry.Add<kInt4>("octet_length", {kBit}, [](Text bits) { return (bits.size() + 7) / 8; });
  registry.AddScalar("substring", {kBit, kInt4}, kBit, ExtractBits);
  registry.AddScalar("substring", {kBit, kInt4, kInt4}, kBit, ExtractBits);
  registry.Add<kInt8>("bit_count", {kBit}, [](Text bits) { return std::ranges::count(bits, '1'); });
  registry.Add<kInt8>("bit_count", {kBytea}, [](Text bytes) {
    return std::accumulate(bytes.begin(), bytes.end(), int64_t{0},
                           [](int64_t sum, uint8_t byte) { return sum + std::popcount(byte); });
  });
  for (const auto& [type, index_type] : {std::pair(kBit, kInt4), std::pair(kBytea, kInt8)}) {
    registry.AddScalar("get_bit", {type, index_type}, kInt4, AccessBit);
    registry.AddScalar("set_bit", {type, index_type, kInt4}, type, AccessBit);
  }
  registry.Add<kInt4>("get_byte", {kBytea, kInt4},
                      [](Text bytes, int64_t index) -> Result<uint8_t> {
                        RETURN_IF_ERROR(CheckElementIndex(index, std::ssize(bytes)));
                        return static_cast<uint8_t>(bytes[index]);
                      });
  registry.Add<kBytea>("set_byte", {kBytea, kInt4, kInt4},
                       [](Text bytes, int64_t index, char byte) -> Result<std::string> {
                         RETURN_IF_ERROR(CheckElementIndex(index, std::ssize(bytes)));
                         return std::string(bytes).replace(index, 1, 1, byte);
                       });
}

}  // namespace tallydb::sql
