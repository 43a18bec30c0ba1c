#include "flow/quota.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

TEST(QuotaTest, AmountIsReturnedWithTheLastCopyOfItsReservation) {
  Quota quota(10);
  Quota::Reservation first = quota.reserve_amount(6);
  Quota::Reservation copy = first;
  first.reset();

  EXPECT_TRUE(quota.reserve_amount(4));
  EXPECT_FALSE(quota.reserve_amount(5));
  copy.reset();
  EXPECT_TRUE(quota.reserve_amount(10));
}

TEST(QuotaTest, AmountAboveTheLimitFitsAlone) {
  Quota quota(10);
  const Quota::Reservation large = quota.reserve_amount(11);

  EXPECT_TRUE(large);
  EXPECT_FALSE(quota.reserve_amount(1));
  EXPECT_TRUE(quota.reserve_amount(0));
}

}  // namespace
}  // namespace twinwarp
