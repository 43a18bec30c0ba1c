#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "replication/recovery_client.h"

namespace twinwarp {

// Where one replica of the next epoch gets what it lacks.
struct InstallationPlan {
  NodeIndex node = 0;
  // In the first epoch: the tail to start with.
  std::string initial_tail;
  // The replicas whose readings after the commit time it gets.
  std::vector<ReplicaAddress> sources;
  // The first source also provides the history through the commit time.
  bool needs_history = false;
  // With needs_history: the node keeps the readings that it has prefetched.
  bool keeps_readings = false;
  // Readings that the node has, and that the sources need not send.
  ReadingRuns known_runs;
};

// Installs one replica of an LP. Tails may be larger than any send queue, so it
// copies them in pages, and fetches each while the previous one is installed.
class ReplicaInstaller {
 public:
  // `client` must be destroyed together with the installer. `done` receives an
  // error if an evicted source stops responding; never within this call.
  ReplicaInstaller(RecoveryClient& client, LpIndex lp, InstallationPlan plan,
                   StatusCallback done);

 private:
  void start_source();
  void fetch_page(const pb::ReadingKey& first_key, bool includes_history);
  void install_page(pb::TailReply page);
  void advance_transfer();
  void finish_transfer(const absl::Status& status);

  RecoveryClient& client_;
  const LpIndex lp_;
  InstallationPlan plan_;
  const StatusCallback done_;
  std::size_t source_index_ = 0;
  std::uint32_t page_count_ = 0;
  // The pages that are being fetched or installed.
  std::uint32_t pending_count_ = 0;
  // Of the source's next page, until that is requested.
  std::optional<pb::ReadingKey> next_key_;
  // Present from the first page of the history until its last has arrived.
  std::optional<pb::HistoryCursor> history_cursor_;
  absl::Status fetch_status_;
};

}  // namespace twinwarp
