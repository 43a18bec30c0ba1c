#pragma once

#include "simulator/client.h"

namespace twinwarp::simulator {

// Reads the commit point, committed history and speculative state from random
// nodes.
class Reader : public Client {
 public:
  using Client::Client;

 private:
  void perform_action() override;
  void read_commit_point(NodeIndex node);
  void read_history(NodeIndex node);
  void read_speculative_state(NodeIndex node);
  Time draw_query_time() const;
};

}  // namespace twinwarp::simulator
