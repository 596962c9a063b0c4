#pragma once

// The executor changes its method at thresholds that small tables never reach. Tests lower them
// with an environment variable. No result depends on them.

#include <cstdlib>

namespace tallydb {

inline const bool kUsesTestThresholds = std::getenv("TALLYDB_TEST_THRESHOLDS") != nullptr;

template <typename Number>
Number SelectThreshold(Number usual_value, Number test_value) {
  return kUsesTestThresholds ? test_value : usual_value;
}

}  // namespace tallydb
