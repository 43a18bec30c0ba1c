#include "api/worker_pool.h"

#include <gtest/gtest.h>

#include <boost/asio/executor_work_guard.hpp>
#include <stdexcept>

namespace twinwarp {
namespace {

TEST(WorkerPoolTest, AnExceptionFailsOnlyItsRequest) {
  boost::asio::io_context io_context;
  const auto guard = boost::asio::make_work_guard(io_context);
  WorkerPool pool(io_context, /*thread_count=*/1);
  const auto get_status = [&](const std::function<HttpResponse()>& work) {
    int status = 0;
    pool.respond_from_worker(Responder([&](const HttpResponse& response) {
                               status = response.status;
                             }),
                             work);
    io_context.run_one();
    return status;
  };

  EXPECT_EQ(
      get_status([]() -> HttpResponse { throw std::out_of_range("index"); }),
      503);
  EXPECT_EQ(get_status([] { return HttpResponse(); }), 200);
}

}  // namespace
}  // namespace twinwarp
