#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/status.h"

namespace tallydb {

struct HttpResponse {
  int status_code = 200;
  std::string body;  // Plain text.
};

// Answers one request per connection, on one thread. Requests have a size limit and a timeout.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(std::string_view path)>;

  static Result<std::unique_ptr<HttpServer>> Start(const std::string& address, Handler handler);
  virtual ~HttpServer() = default;
};

}  // namespace tallydb
