#include "api/ingest/refusal_log.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace twinwarp {
namespace {

const Refusal kLateRefusal = {.code = RefusalCode::kTooLate};

TEST(RefusalLogTest, BacklogIsCountedButDoesNotDisplaceOtherSources) {
  RefusalLog log;
  log.record_refusals(1, "small", {&kLateRefusal, 1});
  log.record_refusals(2, "large", std::vector(150'000, kLateRefusal));

  EXPECT_EQ(log.export_log("", 0)["counts"]["large"]["too_late"], 150'000);
  EXPECT_EQ(log.export_log("", 1)["refusals"][0]["source"], "large");
  EXPECT_EQ(log.export_log("small", 10)["refusals"].size(), 1U);
}

TEST(RefusalLogTest, SizeIsBoundedForAnyNumberOfSources) {
  constexpr std::size_t kSourceCount = 5000;
  RefusalLog log;
  for (std::size_t index = 0; index < kSourceCount; ++index) {
    log.record_refusals(1, std::to_string(index), {&kLateRefusal, 1});
  }

  const nlohmann::json exported = log.export_log("", kSourceCount);
  EXPECT_EQ(exported["refusals"].size(), RefusalLog::kMaxEntryCount);
  EXPECT_EQ(exported["counts"].size(), RefusalLog::kMaxSourceCount + 1);
  EXPECT_EQ(exported["counts"]["(other)"]["too_late"],
            kSourceCount - RefusalLog::kMaxSourceCount);
}

}  // namespace
}  // namespace twinwarp
