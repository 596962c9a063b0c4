#include "sql/parser/tree_walker.h"

namespace tallydb::sql {
namespace {

template <typename Member>
const Member& GetMessageMember(const ProtobufCMessage& message, size_t offset) {
  return *reinterpret_cast<const Member*>(reinterpret_cast<const char*>(&message) + offset);
}

std::string PackParseMessage(const ProtobufCMessage& message) {
  std::string bytes(protobuf_c_message_get_packed_size(&message), '\0');
  protobuf_c_message_pack(&message, reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

}  // namespace

void VisitParseMessages(const ProtobufCMessage& message,
                        absl::FunctionRef<void(const ProtobufCMessage&)> visit) {
  visit(message);
  for (const auto& field : std::span(message.descriptor->fields, message.descriptor->n_fields)) {
    const bool is_inactive_alternative =
        (field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0 &&
        GetMessageMember<uint32_t>(message, field.quantifier_offset) != field.id;
    if (field.type != PROTOBUF_C_TYPE_MESSAGE || is_inactive_alternative) continue;
    const auto children =
        field.label == PROTOBUF_C_LABEL_REPEATED
            ? std::span(GetMessageMember<ProtobufCMessage* const*>(message, field.offset),
                        GetMessageMember<size_t>(message, field.quantifier_offset))
            : std::span(&GetMessageMember<ProtobufCMessage*>(message, field.offset), 1);
    for (const ProtobufCMessage* child : children) {
      if (child != nullptr) VisitParseMessages(*child, visit);
    }
  }
}

void NormalizeMessages(ProtobufCMessage& message,
                       absl::FunctionRef<void(ProtobufCMessage&)> visit) {
  VisitParseMessages(message, [&](const ProtobufCMessage& visited) {
    auto& descendant = const_cast<ProtobufCMessage&>(visited);  // The whole tree is mutable.
    visit(descendant);
    if (const auto* field =
            protobuf_c_message_descriptor_get_field_by_name(descendant.descriptor, "location")) {
      const_cast<int32_t&>(GetMessageMember<int32_t>(descendant, field->offset)) = 0;
    }
  });
}

std::string SerializeWithoutLocations(const ProtobufCMessage& message) {
  const std::string bytes = PackParseMessage(message);
  Arena arena;
  ProtobufCAllocator allocator = MakeArenaAllocator(arena);
  ProtobufCMessage* copy = protobuf_c_message_unpack(
      message.descriptor, &allocator, bytes.size(), reinterpret_cast<const uint8_t*>(bytes.data()));
  NormalizeMessages(*copy, [](ProtobufCMessage&) {});
  return PackParseMessage(*copy);
}

}  // namespace tallydb::sql
