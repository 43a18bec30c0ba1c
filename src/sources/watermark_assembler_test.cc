#include "sources/watermark_assembler.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

pb::DurableWatermark create_part(std::uint64_t batch_id, std::uint32_t index) {
  pb::DurableWatermark watermark;
  watermark.set_time(100);
  watermark.mutable_part()->set_batch_id(batch_id);
  watermark.mutable_part()->set_index(index);
  watermark.mutable_part()->set_count(2);
  return watermark;
}

TEST(WatermarkAssemblerTest, NeedsEveryPartOfOneBatch) {
  WatermarkAssembler assembler;
  EXPECT_FALSE(assembler.add_part(create_part(7, 0), 50));
  EXPECT_FALSE(assembler.add_part(create_part(7, 0), 50));
  EXPECT_FALSE(assembler.add_part(create_part(8, 1), 50));
  EXPECT_TRUE(assembler.add_part(create_part(7, 1), 50));
}

TEST(WatermarkAssemblerTest, IgnoresAPartWithAProtectedUndecidedReading) {
  WatermarkAssembler assembler;
  EXPECT_FALSE(assembler.add_part(create_part(7, 0), 50));
  pb::DurableWatermark second = create_part(7, 1);
  second.set_undecided_time(51);
  EXPECT_FALSE(assembler.add_part(second, 50));
  EXPECT_TRUE(assembler.add_part(second, 51));
}

}  // namespace
}  // namespace twinwarp
