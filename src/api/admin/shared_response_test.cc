#include "api/admin/shared_response.h"

#include <gmock/gmock.h>

#include <string>

namespace twinwarp {
namespace {

// Its clock stands still.
class SharedResponseTest : public testing::Test, public Clock {
  Time get_wall_time() const override { return kHour; }
  Time get_monotonic_time() const override { return kHour; }
};

TEST_F(SharedResponseTest, RequestsWithinTheIntervalShareTheNextResponse) {
  boost::asio::io_context io_context;
  WorkerPool timers(io_context, 1);
  int computation_count = 0;
  SharedResponse shared(*this, timers, [&](const Responder& responder) {
    responder.send_response({.body = std::to_string(++computation_count)});
  });
  shared.set_interval(kMillisecond);
  std::vector<std::string> bodies;

  for (int count = 0; count < 4; ++count) {
    shared.add_request(Responder([&](const HttpResponse& response) {
      bodies.push_back(response.body);
    }));
  }
  while (bodies.size() < 4) io_context.run_one();

  EXPECT_THAT(bodies, testing::ElementsAre("1", "2", "2", "2"));
}

}  // namespace
}  // namespace twinwarp
