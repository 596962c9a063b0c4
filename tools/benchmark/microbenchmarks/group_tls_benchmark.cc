// Measures what TLS adds to the cost of sending and receiving one peer message on loopback.

#include <fmt/format.h>

#include <ctime>
#include <vector>

#include "base/socket_stream.h"
#include "replication/transport/group_credentials.h"

namespace tallydb {
namespace {

// Returns the CPU time of both ends, which run on this thread.
Result<double> MeasureMicrosecondsPerMessage(TlsContext* tls_context, size_t size_bytes) {
  ASSIGN_OR_RETURN(const SocketAddress any_port, ResolveAddress("127.0.0.1:0"));
  ASSIGN_OR_RETURN(const UniqueDescriptor listener, ListenOn(any_port));
  ASSIGN_OR_RETURN(SocketAddress address, GetLocalAddress(listener.Get()));
  ASSIGN_OR_RETURN(UniqueDescriptor connected, StartConnect(address));
  UniqueDescriptor accepted;
  while (!accepted.IsOpen()) {
    ASSIGN_OR_RETURN(accepted, AcceptConnection(listener.Get(), address));
  }
  SocketStream sender(std::move(connected));
  SocketStream receiver(std::move(accepted));
  if (tls_context != nullptr) {
    RETURN_IF_ERROR(sender.StartTls(*tls_context, TlsRole::kClient));
    RETURN_IF_ERROR(receiver.StartTls(*tls_context, TlsRole::kServer));
  }
  const std::string message(size_bytes, 'x');
  std::vector<char> buffer(256 << 10);
  const size_t message_count = (size_t{1} << 30) / (size_bytes + (16 << 10));
  const std::clock_t start_time = std::clock();
  for (size_t number = 0; number < message_count; ++number) {
    std::string_view unsent = message;
    for (size_t received_bytes = 0; received_bytes < size_bytes;) {
      if (!unsent.empty()) {
        ASSIGN_OR_RETURN(const size_t written_bytes, sender.Write(unsent));
        unsent.remove_prefix(written_bytes);
      }
      ASSIGN_OR_RETURN(const size_t read_bytes, receiver.Read(buffer));
      received_bytes += read_bytes;
    }
  }
  return 1e6 * static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC /
         static_cast<double>(message_count);
}

Status RunBenchmark() {
  ASSIGN_OR_RETURN(const GroupCredentials credentials, GenerateGroupCredentials());
  ASSIGN_OR_RETURN(const std::shared_ptr<TlsContext> context,
                   TlsContext::CreateForPeers(credentials.pem_text));
  for (const size_t size_bytes : {300, 16'000, 64'000, 1'000'000}) {
    for (int run = 0; run < 3; ++run) {
      ASSIGN_OR_RETURN(const double plaintext, MeasureMicrosecondsPerMessage(nullptr, size_bytes));
      ASSIGN_OR_RETURN(const double tls, MeasureMicrosecondsPerMessage(context.get(), size_bytes));
      fmt::print("{:8} bytes: plaintext {:7.1f} us, TLS {:7.1f} us\n", size_bytes, plaintext, tls);
    }
  }
  return MakeOkStatus();
}

}  // namespace
}  // namespace tallydb

int main() {
  const tallydb::Status status = tallydb::RunBenchmark();
  CHECK(status.IsOk(), "{}", status.ToString());
}
