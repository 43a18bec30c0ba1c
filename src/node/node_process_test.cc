#include "node/node_process.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cluster/genesis_store.h"
#include "cluster/settings.h"
#include "storage/database.h"
#include "transport/port_reservation.h"

namespace twinwarp {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

class StoredVersionTest : public testing::Test {
 protected:
  ~StoredVersionTest() override { fs::remove_all(directory); }

  // Returns the error of a node whose database holds `batch`.
  std::string run_node_with(const WriteBatch& batch) const {
    const auto peer_port = PortReservation::reserve_free_port().value();
    const auto http_port = PortReservation::reserve_free_port().value();
    const nlohmann::json node = {
        {"address", fmt::format("127.0.0.1:{}", peer_port.get_port())},
        {"url", fmt::format("http://127.0.0.1:{}", http_port.get_port())}};
    const ClusterConfig config =
        parse_cluster_config({{"format", kConfigFormat},
                              {"data_dir", directory},
                              {"nodes", nlohmann::json::array({node})}},
                             directory)
            .value();
    const fs::path database = config.nodes[0].get_database_directory();
    EXPECT_TRUE(Database::create_files(database / "log").ok());
    EXPECT_TRUE(Database::open(database / "log").value()->write(batch).ok());
    ProgramSwitch program_switch({"node"});
    std::string error(run_node(config, 0, program_switch).message());
    EXPECT_TRUE(fs::exists(database));
    return error;
  }

  const fs::path directory =
      fs::temp_directory_path() / fmt::format("node-test-{}", getpid());
};

TEST_F(StoredVersionTest, RefusesAnUnknownFormatVersion) {
  WriteBatch batch;
  batch.put("gf", "99");
  EXPECT_THAT(run_node_with(batch), HasSubstr("format_version=99"));
}

TEST_F(StoredVersionTest, RefusesAnUnknownModelVersion) {
  pb::Genesis genesis;
  genesis.set_format_version(kFormatVersion);
  genesis.set_model_version(99);
  WriteBatch batch;
  write_genesis(genesis, 0, batch);
  EXPECT_THAT(run_node_with(batch), HasSubstr("model_version=99"));
}

}  // namespace
}  // namespace twinwarp
