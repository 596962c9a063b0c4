// Bob Jenkins's lookup3 hash, with PostgreSQL's initial state and layout of the last block.

#include "sql/types/text_hash.h"

#include <array>
#include <bit>

namespace tallydb::sql {
namespace {

using HashWords = std::array<uint32_t, 3>;

void AddHashBlock(HashWords& words, std::string_view block) {
  for (size_t index = 0; index < block.size(); ++index) {
    // A partial block leaves the low byte of the last word unused.
    const size_t position = index >= 8 && block.size() < sizeof(words) ? index + 1 : index;
    words[position / 4] += uint32_t{static_cast<uint8_t>(block[index])} << (position % 4 * 8);
  }
}

void MixHashWords(HashWords& words) {
  size_t index = 0;
  for (const int rotation : {4, 6, 8, 16, 19, 4}) {
    uint32_t& previous = words[(index + 2) % 3];
    words[index] = (words[index] - previous) ^ std::rotl(previous, rotation);
    index = (index + 1) % 3;
    previous += words[index];
  }
}

void FinalizeHashWords(HashWords& words) {
  size_t index = 1;
  for (const int rotation : {14, 11, 25, 16, 4, 14, 24}) {
    const uint32_t previous = words[index];
    index = (index + 1) % 3;
    words[index] = (words[index] ^ previous) - std::rotl(previous, rotation);
  }
}

}  // namespace

uint64_t ComputeTextHash(std::string_view text, uint64_t seed) {
  constexpr uint32_t kInitialWord = 0x9E3779B9 + 3923095;
  HashWords words{};
  words.fill(kInitialWord + static_cast<uint32_t>(text.size()));
  if (seed != 0) {
    words[0] += static_cast<uint32_t>(seed >> 32);
    words[1] += static_cast<uint32_t>(seed);
    MixHashWords(words);
  }
  for (; text.size() >= sizeof(words); text.remove_prefix(sizeof(words))) {
    AddHashBlock(words, text.substr(0, sizeof(words)));
    MixHashWords(words);
  }
  AddHashBlock(words, text);
  FinalizeHashWords(words);
  return uint64_t{words[1]} << 32 | words[2];
}

}  // namespace tallydb::sql
