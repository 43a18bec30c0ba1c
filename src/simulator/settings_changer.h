#pragma once

#include <cstdint>
#include <map>

#include "simulator/client.h"

namespace twinwarp::simulator {

// Changes the settings of the running cluster, and checks that each
// acknowledged change survives. No value falls below the initial one, which the
// other checks therefore use as a bound.
class SettingsChanger : public Client {
 public:
  using Client::Client;

  std::uint64_t get_change_count() const { return acknowledged_.size(); }
  // Whether every node has the same settings, and they are at least as new as
  // the acknowledged ones. Throws Violation if they contradict those.
  bool have_nodes_converged() const;

 private:
  void perform_action() override;
  pb::SettingsChange draw_change();
  void check_settings(const pb::Settings& settings) const;

  std::uint64_t request_count_ = 0;
  // By version.
  std::map<std::uint64_t, pb::Settings> acknowledged_;
};

}  // namespace twinwarp::simulator
