#include "node/program_check.h"

#include <nlohmann/json.hpp>

#include "cluster/version_history.h"
#include "formats/series/tag_map.h"
#include "model/live_plant.h"
#include "model/model_version.h"
#include "node/certificates.h"
#include "node/credentials.h"
#include "node/wire_version.h"

namespace twinwarp {

nlohmann::json describe_program() {
  return {{"version", TWINWARP_VERSION},
          {"format_version", kFormatVersion},
          {"wire_version", get_wire_version()},
          {"model_version", get_program_model_version()}};
}

absl::Status check_program(const ClusterConfig& config, NodeIndex index,
                           std::string_view genesis) {
  TWINWARP_RETURN_IF_ERROR(check_node_index(config, index));
  if (const auto& directory = config.credentials_directory) {
    TWINWARP_RETURN_IF_ERROR(read_token_file(*directory).status());
    TWINWARP_RETURN_IF_ERROR(
        check_node_files(get_tls_files(*directory, index),
                         config.nodes[index].http_address.host));
  }
  if (!config.tag_map_file.empty())
    TWINWARP_RETURN_IF_ERROR(load_tag_map(config.tag_map_file).status());
  pb::Genesis cluster;
  if (!cluster.ParseFromArray(genesis.data(), static_cast<int>(genesis.size())))
    return absl::InvalidArgumentError("standard input is not a genesis");
  TWINWARP_RETURN_IF_ERROR(
      check_format_version("the cluster", cluster.format_version()));
  TWINWARP_RETURN_IF_ERROR(
      check_model_support(cluster, get_program_model_version()));
  return load_live_plant(
             create_model_source(cluster, get_newest_revision_id(cluster)))
      .status();
}

}  // namespace twinwarp
