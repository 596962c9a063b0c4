// The operators and functions of inet and cidr.

#include "sql/functions/registry.h"
#include "sql/types/network_address.h"

namespace tallydb::sql {
namespace {

using enum TypeId;

bool ContainsNetwork(const Value& outer, const Value& inner) {
  return GetNetworkAddress(outer).Contains(GetNetworkAddress(inner));
}

using AddressBits = unsigned __int128;

AddressBits GetAddressBits(const Value& value) {
  AddressBits bits = 0;
  for (const char byte : GetNetworkAddress(value).bytes)
    bits = bits << 8 | static_cast<uint8_t>(byte);
  return bits;
}

// Returns `value` with the low `bits` as its address.
Value ReplaceAddress(EvaluationContext& context, const Value& value, AddressBits bits) {
  NetworkAddress address = GetNetworkAddress(value);
  for (size_t index = address.bytes.size(); index-- > 0; bits >>= 8)
    address.bytes[index] = static_cast<char>(bits);
  return MakeNetworkValue(kInet, address, *context.arena);
}

Status MakeAddressRangeError() {
  return {StatusCode::kNumericValueOutOfRange, "result is out of range"};
}

Result<Value> AddOffset(EvaluationContext& context, const Value& value, __int128 offset) {
  const AddressBits bits = GetAddressBits(value);
  AddressBits sum = 0;
  if (__builtin_add_overflow(bits, offset, &sum)) return MakeAddressRangeError();
  const Value result = ReplaceAddress(context, value, sum);
  if (GetAddressBits(result) != sum) return MakeAddressRangeError();
  return result;
}

Status CheckSameFamily(const Value& left, const Value& right) {
  if (left.GetBytes().size() == right.GetBytes().size()) return MakeOkStatus();
  return {StatusCode::kInvalidParameterValue, "cannot combine inet values of different sizes"};
}

Result<int64_t> SubtractAddresses(const Value& left, const Value& right) {
  RETURN_IF_ERROR(CheckSameFamily(left, right));
  int64_t difference = 0;
  if (__builtin_sub_overflow(GetAddressBits(left), GetAddressBits(right), &difference))
    return MakeAddressRangeError();
  return difference;
}

template <typename Operation>
Status CallBitwise(EvaluationContext& context, Arguments operands, Value& result) {
  RETURN_IF_ERROR(CheckSameFamily(operands[0], operands[1]));
  const Value longer = std::ranges::max(
      operands, {}, [](const Value& value) { return GetNetworkAddress(value).prefix_length; });
  result = ReplaceAddress(context, longer,
                          Operation()(GetAddressBits(operands[0]), GetAddressBits(operands[1])));
  return MakeOkStatus();
}

void RegisterArithmetic(FunctionRegistry& registry) {
  using Context = EvaluationContext&;
  registry.Add<kInet>("+", {kInet, kInt8}, [](Context context, const Value& value, int64_t offset) {
    return AddOffset(context, value, offset);
  });
  registry.Add<kInet>("+", {kInt8, kInet}, [](Context context, int64_t offset, const Value& value) {
    return AddOffset(context, value, offset);
  });
  registry.Add<kInet>("-", {kInet, kInt8},
                      [](Context context, const Value& value, int64_t offset) -> Result<Value> {
                        // PostgreSQL's negation of this offset overflows, and it then subtracts
                        // instead of adding.
                        if (offset == INT64_MIN)
                          return Status(
                              StatusCode::kFeatureNotSupported,
                              "subtracting the smallest bigint from an address is not supported");
                        return AddOffset(context, value, -offset);
                      });
  registry.Add<kInt8>("-", {kInet, kInet}, [](const Value& left, const Value& right) {
    return SubtractAddresses(left, right);
  });
  registry.Add<kInet>("~", {kInet}, [](Context context, const Value& value) {
    return ReplaceAddress(context, value, ~GetAddressBits(value));
  });
  registry.AddScalar("&", {kInet, kInet}, kInet, CallBitwise<std::bit_and<>>);
  registry.AddScalar("|", {kInet, kInet}, kInet, CallBitwise<std::bit_or<>>);
}

}  // namespace

void RegisterNetworkFunctions(FunctionRegistry& registry) {
  RegisterArithmetic(registry);

  using Operand = const Value&;
  const auto add_operator = [&](std::string_view name, auto test) {
    registry.Add<kBool>(name, {kInet, kInet}, test);
  };
  add_operator(">>=", [](Operand left, Operand right) { return ContainsNetwork(left, right); });
  add_operator("<<=", [](Operand left, Operand right) { return ContainsNetwork(right, left); });
  add_operator(">>", [](Operand left, Operand right) {
    return ContainsNetwork(left, right) && !ContainsNetwork(right, left);
  });
  add_operator("<<", [](Operand left, Operand right) {
    return ContainsNetwork(right, left) && !ContainsNetwork(left, right);
  });
  add_operator("&&", [](Operand left, Operand right) {
    return ContainsNetwork(left, right) || ContainsNetwork(right, left);
  });
  registry.Add<kText>("host", {kInet},
                      [](Operand value) { return GetNetworkAddress(value).FormatHost(); });
  registry.Add<kInt4>("masklen", {kInet},
                      [](Operand value) { return GetNetworkAddress(value).prefix_length; });
  registry.Add<kInt4>("family", {kInet}, [](Operand value) {
    return GetNetworkAddress(value).GetBitCount() == 32 ? 4 : 6;
  });
  registry.Add<kCidr>("network", {kInet}, [](EvaluationContext& context, Operand value) {
    return MakeNetworkValue(kCidr, GetNetworkAddress(value).GetNetwork(), *context.arena);
  });
}

}  // namespace tallydb::sql
