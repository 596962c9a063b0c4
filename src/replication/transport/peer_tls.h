#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "base/tls_context.h"

namespace tallydb {

// The current TLS context of a transport, which a key rotation replaces. Thread-safe.
class PeerTls {
 public:
  explicit PeerTls(std::shared_ptr<const TlsContext> context) : context_(std::move(context)) {}

  std::shared_ptr<const TlsContext> GetContext() const { return context_; }
  // A GetContext after this call returns a context that is at least as new as the result.
  uint64_t GetVersion() const { return version_; }
  void ReplaceContext(std::shared_ptr<const TlsContext> context) {
    context_ = std::move(context);
    ++version_;
  }

 private:
  std::atomic<std::shared_ptr<const TlsContext>> context_;
  std::atomic<uint64_t> version_ = 0;
};

}  // namespace tallydb
