#include <gtest/gtest.h>

#include "plant/tracking/test_line.h"

namespace twinwarp::plant {
namespace {

// A body ships every minute. The sink's reader loses every 20th read, and all
// after `last_read_body`. Returns the twin's jobs after 400 bodies.
double count_jobs_with_lost_reads(bool has_counter, int last_read_body) {
  TestPlant twin(format_series(
      {create_station("weld", 40 * kSecond), create_buffer("store", 2)},
      {has_counter ? create_sensor("weld", "counter")
                   : create_sensor("in", "body_id"),
       create_sensor("out", "body_id")}));
  if (has_counter) twin.add_reading(1, "weld.counter", 0);
  for (int body = 1; body <= 400; ++body) {
    const Duration time = body * kMinute;
    const std::string id = fmt::format("VIN{}", body);
    if (has_counter) {
      twin.add_reading(time, "weld.counter", body);
    } else {
      twin.add_reading(time - 40 * kSecond, "in.body_id", id);
    }
    if (body % 20 != 10 && body <= last_read_body)
      twin.add_reading(time + kSecond, "out.body_id", id);
  }
  return static_cast<double>(
      twin.run_until(401 * kMinute).get_totals().shipped);
}

TEST(SinkOutputTest, LostReadsThatOtherSensorsProveAreJobs) {
  // Three slots lie between the counter and the sink.
  EXPECT_NEAR(count_jobs_with_lost_reads(true, 400), 400, 3);
  EXPECT_NEAR(count_jobs_with_lost_reads(false, 400), 400, 3);
}

TEST(SinkOutputTest, FrozenReaderLosesNoJobs) {
  EXPECT_NEAR(count_jobs_with_lost_reads(true, 100), 400, 3);
}

}  // namespace
}  // namespace twinwarp::plant
