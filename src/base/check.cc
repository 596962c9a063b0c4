#include "base/check.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace tallydb {

void AbortOnFailedCheck(const char* file, int line, const char* condition,
                        std::string_view message) {
  alarm(2);  // Ends the process even if nothing reads stderr.
  fmt::print(stderr, "{}:{}: CHECK({}) failed: {}\n", file, line, condition, message);
  alarm(0);
  std::abort();
}

}  // namespace tallydb
