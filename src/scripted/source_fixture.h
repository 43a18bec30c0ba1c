#pragma once

#include <string>

#include "scripted/cluster_fixture.h"

namespace twinwarp::scripted {

// Adds sources that hold the commit point.
class SourceFixture : public ClusterFixture {
 protected:
  // Returns the watermark of `source`, which is the current time.
  Time send_heartbeat(const std::string& source = "gateway") {
    const Time watermark = get_cluster().get_time();
    EXPECT_TRUE(
        write_batch(2, {.source = source, .watermark = watermark}).ok());
    return watermark;
  }

  // Empty if status does not list `source`.
  std::string read_source_state(const std::string& source = "gateway") {
    const pb::ClusterStatus status = read_status(2);
    for (const pb::SourceStatus& entry : status.sources()) {
      if (entry.name() == source) return entry.state();
    }
    return "";
  }

  absl::Status close_source(const std::string& source = "gateway",
                            bool is_poll = false) {
    return run_command([&](StatusCallback done) {
      get_cluster().get_service(2).close_source(source, std::move(done),
                                                absl::OkStatus, {}, is_poll);
    });
  }
};

}  // namespace twinwarp::scripted
