#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "transport/network.h"

namespace twinwarp::scripted {

// The one core of a scripted machine, on which messages take time. As in the
// event loop of a node, the connections that have input, the tick and the
// handshakes take turns. See journal/voter-load.md for the costs.
class ProcessorModel : public NetworkHandler {
 public:
  using Link = std::pair<NodeIndex, Lane>;
  struct Usage {
    Duration cpu_time = 0;
    // The part of `cpu_time` in the node's code, and its longest handler.
    Duration code_time = 0;
    Duration max_task_time = 0;
    // In both directions.
    std::uint64_t packet_count = 0;
    std::uint64_t byte_count = 0;
    std::uint64_t handshake_count = 0;
    // The received frames, by pb::Frame::type.
    std::map<std::uint32_t, std::uint64_t> frame_counts;
  };

  // The node's code takes `code_slowdown` times as long as it does on this
  // thread. With 0, the model is deterministic.
  ProcessorModel(NodeIndex index, double code_slowdown)
      : index_(index), code_slowdown_(code_slowdown) {}

  // Forgets all input and connections.
  void start_process(NetworkHandler& handler);
  void handle_message(NodeIndex sender, Lane lane,
                      std::string_view message) override;
  void handle_link_failure(NodeIndex peer, Lane lane) override;
  void record_packet(NodeIndex peer, std::size_t size);
  // Returns whether `link` is open, and otherwise queues its handshake.
  bool open_link(Link link);
  void close_connections(NodeIndex peer);

  // Runs for 1 ms, unless earlier work still takes that time. `run_work`
  // follows the handlers.
  void run_step(bool is_tick_due, absl::FunctionRef<void()> run_tick,
                absl::FunctionRef<void()> run_work);

  Duration get_cpu_time() const { return cpu_time_; }
  std::size_t get_handshake_backlog() const { return opening_links_.size(); }
  // Since the last call.
  Usage take_usage() { return std::exchange(usage_, {}); }

 private:
  void add_input(Link link, std::optional<std::string> message);
  void add_cost(Duration cost);
  void run_code(absl::FunctionRef<void()> code);
  void read_link(Link link);
  // Like PacedExecutor.
  void finish_handshakes(Duration duration);

  const NodeIndex index_;
  const double code_slowdown_;
  NetworkHandler* handler_ = nullptr;
  // An empty one is the tick.
  std::deque<std::function<void()>> ready_handlers_;
  bool is_tick_queued_ = false;
  // An empty message is a link failure.
  std::map<Link, std::vector<std::optional<std::string>>> inputs_;
  std::set<Link> open_links_;
  std::deque<Link> opening_links_;
  bool is_handshake_queued_ = false;
  // Of the current step; negative while earlier work lasts.
  Duration remaining_time_ = 0;
  Duration cpu_time_ = 0;
  Usage usage_;
};

}  // namespace twinwarp::scripted
