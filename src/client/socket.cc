#include "client/socket.h"

#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <map>
#include <mutex>

#include "base/coding.h"
#include "base/file_system.h"

namespace tallydb::client {
namespace {

static_assert(POLLIN == EPOLLIN && POLLOUT == EPOLLOUT);
constexpr uint32_t kTlsRequestCode = 80877103;
// The members that follow the socket in the object that owns it.
constexpr size_t kPrefetchedOwnerSizeBytes = 256;
constexpr uint32_t kClosedEvents = EPOLLERR | EPOLLHUP | EPOLLRDHUP;

// Returns the process-wide context that trusts the current contents of `root_certificate_path`.
Result<std::shared_ptr<TlsContext>> GetTlsContext(const std::string& root_certificate_path) {
  struct Entry {
    std::string roots;
    std::shared_ptr<TlsContext> context;
  };
  static std::mutex mutex;
  static auto& entries = *new std::map<std::string, Entry>;
  const Result<std::string> roots =
      root_certificate_path.empty() ? std::string()
                                    : ReadWholeFile(GetPosixFileSystem(), root_certificate_path);
  if (!roots.IsOk()) return TlsContext::CreateForClient(root_certificate_path);  // For its error.
  const std::lock_guard lock(mutex);
  Entry& entry = entries[root_certificate_path];
  if (entry.context == nullptr || entry.roots != *roots) {
    ASSIGN_OR_RETURN(entry.context, TlsContext::CreateForClient(root_certificate_path));
    entry.roots = *roots;
  }
  return entry.context;
}

}  // namespace

Status Socket::MakeFailure(std::string_view cause) const {
  return MakeError(StatusCode::kConnectionFailure, "connection to {} failed: {}",
                   endpoint_.ToString(), cause);
}

Status Socket::AddEndpoint(const Status& status) const {
  return status.IsOk() ? MakeOkStatus() : MakeFailure(status.GetMessage());
}

Socket::~Socket() { DetachFromLoop(); }

void Socket::DetachFromLoop() {
  if (loop_ == nullptr) return;
  if (timer_) loop_->CancelTimer(*std::exchange(timer_, std::nullopt));
  std::exchange(loop_, nullptr)->Unwatch(stream_->GetDescriptor(), *this);
}

Status Socket::Connect() {
  const auto addresses = ResolveAddresses(endpoint_.ToString());
  RETURN_IF_ERROR(AddEndpoint(addresses.GetStatus()));
  return ConnectToAny(*addresses);
}

Status Socket::ConnectToAny(std::span<const SocketAddress> addresses) {
  Status status;
  for (const SocketAddress& address : addresses) {
    DetachFromLoop();
    pending_events_ = 0;
    status = ConnectTo(address);
    if (status.IsOk()) break;
  }
  return status;
}

Status Socket::ConnectTo(const SocketAddress& address) {
  Result<UniqueDescriptor> descriptor = StartConnect(address);
  RETURN_IF_ERROR(AddEndpoint(descriptor.GetStatus()));
  // A machine that loses power after it has received a request never closes the connection.
  if (!address.IsLoopback()) EnableKeepalive(descriptor->Get(), std::chrono::seconds(1));
  stream_.emplace(*std::move(descriptor));
  if (IsInFiber()) {
    RETURN_IF_ERROR(AddEndpoint(EventLoop::GetCurrent()->Watch(
        stream_->GetDescriptor(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, *this)));
    loop_ = EventLoop::GetCurrent();
  }
  RETURN_IF_ERROR(WaitForEvent(POLLOUT));
  return AddEndpoint(GetConnectStatus(stream_->GetDescriptor()));
}

Result<char> Socket::ExchangeRequestCode(uint32_t code) {
  std::string request;
  AppendBigEndian<uint32_t>(request, 2 * sizeof(code));
  AppendBigEndian(request, code);
  RETURN_IF_ERROR(SendBytes(request));
  char answer = 0;
  RETURN_IF_ERROR(ReceiveBytes({&answer, 1}).GetStatus());
  return answer;
}

Status Socket::NegotiateTls(const ConnectionOptions& options) {
  if (options.tls_mode == TlsMode::kDisable) return MakeOkStatus();
  ASSIGN_OR_RETURN(const char answer, ExchangeRequestCode(kTlsRequestCode));
  if (answer == 'S') return StartTls(options);
  if (answer == 'N' && options.tls_mode == TlsMode::kPrefer) return MakeOkStatus();
  return MakeFailure("the server refused TLS");
}

SocketStream Socket::ReleaseStream() {
  DetachFromLoop();
  return *std::move(stream_);
}

Status Socket::StartTls(const ConnectionOptions& options) {
  // As in libpq, the weaker modes also verify the chain if the root certificate exists.
  const bool verifies_server = options.tls_mode >= TlsMode::kVerifyCa ||
                               access(options.root_certificate_path.c_str(), F_OK) == 0;
  if (verifies_server && options.root_certificate_path.empty()) {
    return MakeFailure("sslmode verify-ca and verify-full require a root certificate");
  }
  const auto context = GetTlsContext(verifies_server ? options.root_certificate_path : "");
  RETURN_IF_ERROR(AddEndpoint(context.GetStatus()));
  const std::string expected_host = options.tls_mode == TlsMode::kVerifyFull ? endpoint_.host : "";
  RETURN_IF_ERROR(AddEndpoint(stream_->StartTls(**context, TlsRole::kClient, expected_host)));
  while (true) {
    const Result<bool> is_complete = stream_->ContinueHandshake();
    if (!is_complete.IsOk() || *is_complete) return AddEndpoint(is_complete.GetStatus());
    RETURN_IF_ERROR(WaitForEvent(stream_->IsHandshakeWriting() ? POLLOUT : POLLIN));
  }
}

Status Socket::SendBytes(std::string_view bytes) {
  while (!bytes.empty()) {
    const Result<size_t> size = stream_->Write(bytes);
    RETURN_IF_ERROR(AddEndpoint(size.GetStatus()));
    bytes.remove_prefix(*size);
    if (!bytes.empty()) RETURN_IF_ERROR(WaitForEvent(POLLOUT));
  }
  return MakeOkStatus();
}

Result<size_t> Socket::ReceiveBytes(std::span<char> buffer) {
  receive_buffer_ = buffer.data();
  while (true) {
    // The server can send so fast that no wait sees a stop request.
    if (is_drained_ || stop_token_.stop_requested()) RETURN_IF_ERROR(WaitForEvent(POLLIN));
    const Result<size_t> size = stream_->Read(buffer);
    RETURN_IF_ERROR(AddEndpoint(size.GetStatus()));
    is_drained_ = *size < buffer.size();
    if (*size > 0) return *size;
  }
}

Result<size_t> Socket::PollBytes(std::span<char> buffer, Duration timeout) {
  if (is_drained_ && !PollEvent(POLLIN, timeout)) return size_t{0};
  const Result<size_t> size = stream_->Read(buffer);
  RETURN_IF_ERROR(AddEndpoint(size.GetStatus()));
  is_drained_ = *size < buffer.size();
  return *size;
}

bool Socket::PollEvent(short poll_event, Duration timeout) {
  const std::stop_callback interrupt_wait(stop_token_, [this] { Interrupt(); });
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout);
  pollfd request{.fd = stream_->GetDescriptor(), .events = poll_event};
  return TEMP_FAILURE_RETRY(poll(&request, 1, static_cast<int>(timeout_ms.count()))) > 0;
}

void Socket::Interrupt() {
  if (stream_) shutdown(stream_->GetDescriptor(), SHUT_RDWR);
}

void Socket::HandleIoEvents(uint32_t epoll_events) {
  hot_memory_.Prefetch([&](PrefetchList& list) {
    list.AddRange(this, sizeof(*this) + kPrefetchedOwnerSizeBytes);
    list.AddObject(receive_buffer_);
    stream_->ListHotMemory(list);
  });
  pending_events_ |= epoll_events;
  waiter_.Signal();
}

void Socket::ArmTimer() {
  if (timer_) loop_->CancelTimer(*timer_);
  timer_ = loop_->AddTimer(deadline_, [this] {
    timer_.reset();
    if (deadline_ == kNoDeadline) return;
    if (deadline_ > GetSystemMonotonicTime()) return ArmTimer();
    deadline_ = kNoDeadline;
    waiter_.Signal();
  });
}

Status Socket::WaitForEvent(short poll_event) {
  using std::chrono::milliseconds;
  const milliseconds timeout_ms = std::chrono::ceil<milliseconds>(timeout_);
  bool is_ready = true;
  if (loop_ == nullptr) {
    is_ready = PollEvent(poll_event, timeout_);
    if (stop_token_.stop_requested()) return MakeFailure("the operation was canceled");
  } else {
    const auto has_event = [&] { return (pending_events_ & (poll_event | kClosedEvents)) != 0; };
    deadline_ = GetSystemMonotonicTime() + timeout_;
    if (!timer_ || timer_->first > deadline_) ArmTimer();
    while (!has_event() && deadline_ != kNoDeadline) waiter_.Wait();
    deadline_ = kNoDeadline;
    is_ready = has_event();
    pending_events_ &= ~static_cast<uint32_t>(poll_event);
  }
  if (is_ready) return MakeOkStatus();
  return MakeFailure(fmt::format("no response within {} ms", timeout_ms.count()));
}

}  // namespace tallydb::client
