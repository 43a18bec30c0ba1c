#include "base/core_count.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <thread>

namespace twinwarp {
namespace {

class CoreCountTest : public testing::Test {
 protected:
  ~CoreCountTest() override {
    std::error_code error;
    std::filesystem::remove_all(root_, error);
  }

  void create_file(const std::string& path, const std::string& text) const {
    std::filesystem::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text;
  }

  const std::filesystem::path root_ =
      testing::TempDir() + "core-count-" + std::to_string(getpid());
  const std::uint32_t unlimited_count_ = count_usable_cores(root_);
};

TEST_F(CoreCountTest, FollowsTheAffinity) {
  std::thread([this] {
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    EXPECT_EQ(count_usable_cores(root_), 1);
  }).join();
}

TEST_F(CoreCountTest, FollowsTheLowestQuotaOfVersion2) {
  create_file("proc/self/cgroup", "0::/pod/node\n");
  create_file("sys/fs/cgroup/pod/node/cpu.max", "max 100000\n");
  EXPECT_EQ(count_usable_cores(root_), unlimited_count_);
  create_file("sys/fs/cgroup/pod/cpu.max", "150000 100000\n");
  EXPECT_EQ(count_usable_cores(root_), std::min(unlimited_count_, 2U));
}

TEST_F(CoreCountTest, FollowsTheQuotaOfAContainerWithVersion1) {
  create_file("proc/self/cgroup", "3:memory:/a\n2:cpu,cpuacct:/docker/a\n");
  const std::string directory = "sys/fs/cgroup/cpu,cpuacct/";
  create_file(directory + "cpu.cfs_period_us", "100000\n");
  create_file(directory + "cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(count_usable_cores(root_), unlimited_count_);
  create_file(directory + "cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(count_usable_cores(root_), 1);
}

}  // namespace
}  // namespace twinwarp
