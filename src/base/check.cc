#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace tallydb {

void AbortOnFailedCheck(const char* file, int line, const char* condition,
                        std::string_view message) {
  fmt::print(stderr, "{}:{}: CHECK({}) failed: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace tallydb
