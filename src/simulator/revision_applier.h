#pragma once

#include <vector>

#include "simulator/client.h"

namespace twinwarp::simulator {

// Applies the revisions of the model through random nodes, so that several
// requests compete for each, and checks that all nodes agree on the switches.
class RevisionApplier : public Client {
 public:
  using Client::Client;

  // Whether every node knows every switch. Throws Violation.
  bool record_switches() const;
  // Throws Violation unless the checker has every acknowledged switch.
  void verify_replies() const;

 private:
  void perform_action() override;

  std::vector<pb::VersionSwitch> acknowledged_;
};

}  // namespace twinwarp::simulator
