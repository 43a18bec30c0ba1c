#include "node/program_check.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "node/credentials.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;

class ProgramCheckTest : public testing::Test {
 protected:
  ~ProgramCheckTest() override { fs::remove_all(directory_); }

  ClusterConfig create_config(const char* credentials_name) const {
    const nlohmann::json node = {{"address", "127.0.0.1:7400"},
                                 {"url", "https://127.0.0.1:7443"}};
    ClusterConfig config =
        parse_cluster_config({{"format", kConfigFormat},
                              {"credentials", credentials_name},
                              {"nodes", nlohmann::json::array({node})}},
                             directory_)
            .value();
    EXPECT_TRUE(create_credentials(config).ok());
    return config;
  }

  const fs::path directory_ =
      fs::temp_directory_path() / fmt::format("check-test-{}", getpid());
};

TEST_F(ProgramCheckTest, RefusesTlsFilesWithWhichTheNodeCannotRun) {
  const ClusterConfig config = create_config("own");
  create_config("other");
  const auto expect_error = [&](const char* expected) {
    EXPECT_THAT(std::string(check_program(config, 0, "invalid").message()),
                testing::HasSubstr(expected));
  };
  expect_error("not a genesis");
  fs::remove(directory_ / "own/node-0.key");
  expect_error("node-0.key");
  fs::rename(directory_ / "other/node-0.key", directory_ / "own/node-0.key");
  expect_error("is not the key of");
  fs::rename(directory_ / "other/node-0.pem", directory_ / "own/node-0.pem");
  expect_error("is not a valid certificate of");
}

}  // namespace
}  // namespace twinwarp
