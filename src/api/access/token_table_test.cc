#include "api/access/token_table.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

// For a token-hashes.json without an ID.
TokenTable create_table(const std::string& authority_id) {
  TokenTable table;
  table.set_file({.authority_id = authority_id});
  return table;
}

TEST(TokenTableTest, AGrantWithoutAnIdIsBoundToTheFirstAuthority) {
  // Release 436a7b59 knew no authority.
  const pb::TableRow grant = create_table("").create_grant_row(
      {.name = "erp", .role = Role::kAdmin, .sha256 = "hash"});
  TokenTable upgraded = create_table("first");
  EXPECT_FALSE(upgraded.create_binding_row());
  upgraded.merge_row(grant);
  const pb::TableRow binding = upgraded.create_binding_row().value();

  for (const std::string authority_id : {"first", "second"}) {
    for (const bool is_binding_first : {false, true}) {
      TokenTable restored = create_table(authority_id);
      restored.merge_row(is_binding_first ? binding : grant);
      restored.merge_row(is_binding_first ? grant : binding);
      EXPECT_EQ(restored.list_tokens().size(), authority_id == "first" ? 1 : 0);
      EXPECT_FALSE(restored.create_binding_row());
    }
  }
}

}  // namespace
}  // namespace twinwarp
