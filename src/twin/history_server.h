#pragma once

#include <map>
#include <memory>
#include <string>

#include "twin/node_state.h"
#include "twin/twin.pb.h"
#include "twin/twin_service.h"

namespace twinwarp {

// Evaluates history functions on this node's segments, one segment per task.
class HistoryServer {
 public:
  HistoryServer(const NodeContext& context, NodeState& state);

  void register_function(std::string name, HistoryFunction function) {
    functions_[std::move(name)] = std::move(function);
  }

 private:
  struct Job {
    pb::HistoryRequest request;
    Callback<pb::HistoryReply> done;
    SegmentId id;
    pb::HistoryReply reply;
  };

  void post_segment(const std::shared_ptr<Job>& job);
  void find_segment(const std::shared_ptr<Job>& job);
  void evaluate_segment(const std::shared_ptr<Job>& job,
                        const Segment& segment);

  const NodeContext& context_;
  NodeState& state_;
  std::map<std::string, HistoryFunction> functions_;
};

// Returns the first segment of the interval (from, to], or of the instant `to`
// if from == to.
inline SegmentId find_first_segment(const SegmentLayout& layout, LpIndex lp,
                                    Time from, Time to) {
  return layout.find_segment(lp, std::min(from + 1, to));
}

}  // namespace twinwarp
