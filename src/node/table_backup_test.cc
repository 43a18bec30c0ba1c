#include "node/table_backup.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "absl/strings/escaping.h"
#include "table/table_keys.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

TEST(TableBackupTest, ALostAuditFileOfAnyDayIsCopiedAgain) {
  constexpr int kDayCount = 40;
  const fs::path directory =
      fs::temp_directory_path() / fmt::format("table-test-{}", getpid());
  const BodyFetcher fetch_body = [](const std::string& target) {
    const std::string begin =
        absl::HexStringToBytes(target.substr(target.find('=') + 1));
    pb::TableWindow window;
    window.set_end(kTableEnd);
    for (int day = 0; day < kDayCount; ++day) {
      const std::string key = get_first_audit_key((24 * day + 1) * kHour);
      if (key >= begin) window.add_rows()->set_key(key);
    }
    return window.SerializeAsString();
  };
  ASSERT_TRUE(back_up_table(fetch_body, directory, kMaxTime).ok());
  const std::set<std::string> names = list_table_files(directory).value();
  EXPECT_EQ(names.size(), kDayCount);
  for (const char* name : {"audit/1970-01-01", "audit/1970-01-17"})
    EXPECT_TRUE(fs::remove(directory / name));

  EXPECT_TRUE(back_up_table(fetch_body, directory, kMaxTime).ok());

  EXPECT_EQ(list_table_files(directory).value(), names);
  fs::remove_all(directory);
}

}  // namespace
}  // namespace twinwarp
