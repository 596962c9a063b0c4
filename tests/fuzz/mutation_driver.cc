// Usage: <name>_fuzzer [INPUT_COUNT]. Runs a fixed sequence of mutated seed inputs.

#include <absl/strings/numbers.h>

#include <cstdint>
#include <random>

#include "base/check.h"
#include "fuzz_target.h"

namespace tallydb {
namespace {

constexpr uint64_t kDefaultInputCount = 20'000;

void MutateInput(std::string& input, std::string_view other_input, std::mt19937_64& random) {
  if (input.empty()) return;
  const size_t offset = random() % input.size();
  const size_t size_bytes = 1 + random() % 8;
  switch (random() % 8) {
    case 0:
      input.erase(offset, size_bytes);
      break;
    case 1:
      input.insert(offset, other_input.substr(random() % (other_input.size() + 1), random() % 200));
      break;
    case 2:
      input.replace(offset, size_bytes, size_bytes, random() % 2 == 0 ? '\0' : '\xFF');
      break;
    case 3:
      input[offset] = static_cast<char>(random());
      break;
    case 4:
    case 5:
      input[offset] = static_cast<char>(input[offset] + random() % 5 - 2);
      break;
    default:
      input[offset] = static_cast<char>(input[offset] ^ (1 << random() % 8));
  }
}

void RunMutatedInputs(uint64_t input_count) {
  const std::vector<std::string> seed_inputs = MakeSeedInputs();
  for (const std::string& input : seed_inputs) RunFuzzInput(input);
  std::mt19937_64 random(1);
  for (uint64_t number = 0; number < input_count; ++number) {
    std::string input = seed_inputs[random() % seed_inputs.size()];
    for (uint64_t count = 1 + random() % 4; count > 0; --count) {
      MutateInput(input, seed_inputs[random() % seed_inputs.size()], random);
    }
    // An exact allocation lets AddressSanitizer see a read past the end.
    const std::vector<char> bytes(input.begin(), input.end());
    RunFuzzInput({bytes.data(), bytes.size()});
  }
}

}  // namespace
}  // namespace tallydb

int main(int argument_count, char** arguments) {
  uint64_t input_count = tallydb::kDefaultInputCount;
  CHECK(argument_count < 2 || absl::SimpleAtoi(arguments[1], &input_count),
        "INPUT_COUNT=\"{}\" is not a number", arguments[1]);
  tallydb::RunMutatedInputs(input_count);
}
