#include "server/http_server.h"

#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <thread>

#include "base/executor.h"
#include "base/socket.h"

namespace tallydb {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using Tcp = asio::ip::tcp;

constexpr auto kRequestTimeout = std::chrono::seconds(5);
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);
constexpr int kMaximumConnectionCount = 64;

// One request and its response.
struct Exchange {
  Exchange(Tcp::socket socket, int& open_count) : stream(std::move(socket)), count(++open_count) {}
  ~Exchange() { --count; }

  beast::tcp_stream stream;
  int& count;
  beast::flat_buffer buffer;
  http::request<http::empty_body> request;
  http::response<http::string_body> response;
};

class BeastHttpServer final : public HttpServer {
 public:
  BeastHttpServer(int listener, Tcp protocol, Handler handler)
      : handler_(std::move(handler)), acceptor_(context_, protocol, listener) {
    AcceptNext();
    thread_ = std::jthread([this] {
      SetThreadName("http");
      context_.run();
    });
  }

  ~BeastHttpServer() override { context_.stop(); }

 private:
  void AcceptNext() {
    acceptor_.async_accept([this](beast::error_code error, Tcp::socket socket) {
      if (!error) ReadRequest(std::make_shared<Exchange>(std::move(socket), connection_count_));
      const bool must_pause = error || connection_count_ >= kMaximumConnectionCount;
      accept_timer_.expires_after(must_pause ? kAcceptRetryDelay : Duration::zero());
      accept_timer_.async_wait([this](beast::error_code) { AcceptNext(); });
    });
  }

  void ReadRequest(const std::shared_ptr<Exchange>& exchange) {
    exchange->stream.expires_after(kRequestTimeout);
    http::async_read(exchange->stream, exchange->buffer, exchange->request,
                     [this, exchange](beast::error_code error, size_t) {
                       if (!error) WriteResponse(exchange);
                     });
  }

  void WriteResponse(const std::shared_ptr<Exchange>& exchange) {
    const std::string_view target = exchange->request.target();
    HttpResponse result = handler_(target.substr(0, target.find('?')));
    http::response<http::string_body>& response = exchange->response;
    response.result(result.status_code);
    response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    response.keep_alive(false);
    response.content_length(result.body.size());
    if (exchange->request.method() != http::verb::head) response.body() = std::move(result.body);
    http::async_write(exchange->stream, response, [exchange](beast::error_code, size_t) {});
  }

  const Handler handler_;
  int connection_count_ = 0;
  asio::io_context context_{1};
  Tcp::acceptor acceptor_;
  asio::steady_timer accept_timer_{context_};
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::Start(const std::string& address, Handler handler) {
  ASSIGN_OR_RETURN(const SocketAddress socket_address, ResolveListenAddress(address));
  ASSIGN_OR_RETURN(const UniqueDescriptor listener, ListenOn(socket_address));
  try {
    return std::make_unique<BeastHttpServer>(
        dup(listener.Get()), socket_address.storage.ss_family == AF_INET ? Tcp::v4() : Tcp::v6(),
        std::move(handler));
  } catch (const boost::system::system_error& error) {
    return MakeError(StatusCode::kIoError, "cannot serve HTTP on {}: {}", address, error.what());
  }
}

}  // namespace tallydb
