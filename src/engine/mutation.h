#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "engine/keyspace.h"

namespace tallydb {

enum class MutationType : uint8_t {
  kPut = 1,
  kDelete = 2,
  // Deletes a whole keyspace; `key` is its prefix. No later mutation writes to that keyspace.
  kDropKeyspace = 3,
};

// A final row image, never a delta. Does not own its bytes.
struct Mutation {
  MutationType type = MutationType::kPut;
  std::string_view key;
  std::string_view value;  // Empty unless type is kPut.
};

// A mutation list is the concatenation of encoded mutations. Log entries, prepare records and
// spill files share this encoding.
inline void AppendMutation(std::string& mutation_list, const Mutation& mutation) {
  mutation_list.push_back(static_cast<char>(mutation.type));
  AppendLengthPrefixed(mutation_list, mutation.key);
  if (mutation.type == MutationType::kPut) AppendLengthPrefixed(mutation_list, mutation.value);
}

// Returns the next mutation of a list, or nullopt at its end or, with reader.HasFailed(), if the
// list is malformed.
inline std::optional<Mutation> ReadMutation(ByteReader& reader) {
  if (reader.IsAtEnd()) return std::nullopt;
  Mutation mutation{.type = MutationType{reader.ReadBigEndian<uint8_t>()}};
  mutation.key = reader.ReadLengthPrefixed();
  if (mutation.type == MutationType::kPut) mutation.value = reader.ReadLengthPrefixed();
  if (mutation.type < MutationType::kPut || mutation.type > MutationType::kDropKeyspace ||
      mutation.key.size() < kKeyspacePrefixSizeBytes) {
    reader.MarkFailed();
  }
  if (reader.HasFailed()) return std::nullopt;
  return mutation;
}

}  // namespace tallydb
