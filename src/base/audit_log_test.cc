#include "base/audit_log.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <thread>

namespace tallydb {
namespace {

// Replaces stderr with a stream socket, as systemd does.
class AuditLogTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets_.data()), 0);
    original_stderr_ = dup(STDERR_FILENO);
    dup2(sockets_[1], STDERR_FILENO);
    SetAuditLevel(AuditLevel::kChanges);
  }

  void TearDown() override {
    SetAuditLevel(AuditLevel::kOff);
    ReadUntilQueueIsEmpty();
    dup2(original_stderr_, STDERR_FILENO);
    for (const int descriptor : {original_stderr_, sockets_[0], sockets_[1]}) close(descriptor);
  }

  std::string ReadAvailableOutput() {
    std::string output;
    std::array<char, 4096> buffer{};
    for (;;) {
      const ssize_t size_bytes = recv(sockets_[0], buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (size_bytes <= 0) return output;
      output.append(buffer.data(), size_bytes);
    }
  }

  std::string ReadUntilQueueIsEmpty() {
    std::string output;
    for (; HasQueuedAuditRecords(); std::this_thread::yield()) output += ReadAvailableOutput();
    return output + ReadAvailableOutput();
  }

 private:
  std::array<int, 2> sockets_{};
  int original_stderr_ = -1;
};

TEST_F(AuditLogTest, WritesRecordBeforeReturning) {
  for (int index = 0; index < 100; ++index) {
    WriteAuditRecord(AuditLevel::kChanges, "role", {});
    ASSERT_TRUE(ReadAvailableOutput().ends_with("\"event\":\"role\"}\n")) << "index=" << index;
  }
}

TEST_F(AuditLogTest, KeepsOrderWhileReaderIsBlocked) {
  constexpr int kRecordCount = 5000;
  for (int index = 0; index < kRecordCount; ++index)
    WriteAuditRecord(AuditLevel::kChanges, "role", {{"index", std::to_string(index)}});
  const std::string output = ReadUntilQueueIsEmpty();
  size_t offset = 0;
  for (int index = 0; index < kRecordCount; ++index) {
    offset = output.find(R"("index":")" + std::to_string(index) + "\"}\n", offset);
    ASSERT_NE(offset, std::string::npos) << "index=" << index;
  }
}

}  // namespace
}  // namespace tallydb
