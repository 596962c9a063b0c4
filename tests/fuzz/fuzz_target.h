#pragma once

// What each fuzzer defines.

#include <string>
#include <string_view>
#include <vector>

namespace tallydb {

// Valid inputs, from which mutation starts.
std::vector<std::string> MakeSeedInputs();

// Must return, without undefined behaviour, for every `input`.
void RunFuzzInput(std::string_view input);

}  // namespace tallydb
