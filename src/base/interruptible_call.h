#pragma once

#include <cstddef>
#include <functional>

#include "base/status.h"

namespace tallydb {

// Runs `function` on the computation pool, and waits until it has returned or the statement is
// interrupted; see base/interrupt_scope.h. After an error `function` can still be running, so it
// must own all its data, whose size is `owned_size_bytes`.
Status RunInterruptibly(std::function<void()> function, size_t owned_size_bytes);

}  // namespace tallydb
