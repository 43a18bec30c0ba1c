#include "plant/definition/name_table.h"

#include <gtest/gtest.h>

namespace twinwarp::plant {
namespace {

// This many names have dozens of pairs with equal 32-bit hashes.
TEST(NameTableTest, FindsExactlyTheAppendedNames) {
  constexpr std::uint32_t kNameCount = 400'000;
  NameTable table;
  EXPECT_EQ(table.find_index(""), std::nullopt);
  for (std::uint32_t index = 0; index < kNameCount; ++index) {
    ASSERT_TRUE(table.append_name(std::to_string(2 * index)));
  }
  for (std::uint32_t index = 0; index < kNameCount; ++index) {
    ASSERT_EQ(table.find_index(std::to_string(2 * index)), index);
    ASSERT_EQ(table.find_index(std::to_string(2 * index + 1)), std::nullopt);
  }
}

TEST(NameTableTest, ARepeatedNameTakesAnIndexAndFindsTheFirst) {
  NameTable table;
  EXPECT_TRUE(table.append_name("a"));
  EXPECT_FALSE(table.append_name("a"));
  EXPECT_TRUE(table.append_name("b"));

  EXPECT_EQ(table.find_index("a"), 0);
  EXPECT_EQ(table.find_index("b"), 2);
}

}  // namespace
}  // namespace twinwarp::plant
