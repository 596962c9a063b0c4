#include <cstdint>
#include <string>

#include "base/check.h"
#include "base/file_system.h"
#include "fuzz_target.h"

// Writes the seed inputs to the corpus directory, which is the first argument.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  using namespace tallydb;
  FileSystem& file_system = GetPosixFileSystem();
  if (*argument_count < 2 || !file_system.ListDirectory((*arguments)[1]).IsOk()) return 0;
  int number = 0;
  for (const std::string& input : MakeSeedInputs()) {
    const std::string path = JoinPath((*arguments)[1], "seed-" + std::to_string(++number));
    const Status status = WriteSyncedFile(file_system, path, input);
    CHECK(status.IsOk(), "{}", status.ToString());
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size_bytes) {
  tallydb::RunFuzzInput({reinterpret_cast<const char*>(bytes), size_bytes});
  return 0;
}
