#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "rpc/messenger.h"
#include "scripted/processor_model.h"
#include "transport/network.h"

namespace twinwarp::scripted {

// Delivers each message in the step after it was sent. A link that is cut keeps
// its messages, as TCP does, until it is healed or reset.
class ScriptedNetwork {
 public:
  // The Network of one node.
  class Port : public Network {
   public:
    Port(ScriptedNetwork& network, NodeIndex index)
        : network_(network), index_(index) {
      network.ports_[index] = this;
    }

    void send_message(NodeIndex receiver, Lane lane,
                      std::string message) override;
    void set_address(NodeIndex, const std::string&) override {}
    void reset_link(NodeIndex peer) override;
    std::size_t get_queued_bytes(NodeIndex peer, Lane lane) const override;

    // A test changes it to put the node on another machine.
    std::string address;
    // If set, it gets the node's input, and the cost of its output.
    ProcessorModel* processor = nullptr;

   private:
    ScriptedNetwork& network_;
    NodeIndex index_;
  };

  void attach_node(NodeIndex node, NetworkHandler& handler);
  // The peers that can reach `node` see a link failure.
  void detach_node(NodeIndex node);

  // In both directions.
  void cut_links(NodeIndex node, const std::vector<NodeIndex>& peers);
  void cut_lane(NodeIndex sender, NodeIndex receiver, Lane lane) {
    cuts_.emplace(sender, receiver, lane);
  }
  // The later messages of `sender` to other nodes take `step_count` more steps.
  void delay_messages(NodeIndex sender, int step_count) {
    delay_step_counts_[sender] = step_count;
  }
  void heal_links();
  // Loses the messages that cut links have kept, as a long cut does.
  void fail_cut_links();
  // Messages and link failures wait for a node that is not receiving.
  void set_receiving(NodeIndex node, bool is_receiving) {
    if (is_receiving) {
      blocked_receivers_.erase(node);
    } else {
      blocked_receivers_.insert(node);
    }
  }

  // Passes each `Message` that a node sends to `observe`.
  template <typename Message>
  void observe_messages(std::function<void(const Message&)> observe) {
    observe_envelope_ = [observe =
                             std::move(observe)](const pb::Envelope& envelope) {
      for (const pb::Frame& frame : envelope.frames()) {
        if (frame.type() == Messenger::hash_type_name(Message().GetTypeName()))
          observe(parse_message<Message>(frame.body()));
      }
    };
  }

  // From now on, each end of a lane knows its connection as in TCP. The peer of
  // a reset sees a link failure: at once, or after a cut at the next message.
  void track_connections() { tracks_connections_ = true; }
  // By node, since the last call. Requires track_connections.
  std::map<NodeIndex, int> take_handshake_counts() {
    return std::exchange(handshake_counts_, {});
  }

  void deliver_messages();
  // The most bytes that one node has had queued.
  std::size_t get_peak_queued_bytes() const { return peak_queued_bytes_; }

 private:
  // Sender, receiver and lane.
  using Channel = std::tuple<NodeIndex, NodeIndex, Lane>;

  // Whether `observer` knows that `node` runs on a former machine.
  bool is_refused(NodeIndex node, NodeIndex observer) const;
  // Returns false if the receiver has closed the sender's connection.
  bool use_connection(Channel channel);
  void close_connection(Channel channel);

  std::map<NodeIndex, Port*> ports_;
  std::map<NodeIndex, NetworkHandler*> handlers_;
  std::map<Channel, std::deque<std::string>> queues_;
  // The older messages of cut links, which no step has to visit.
  std::map<Channel, std::deque<std::string>> cut_queues_;
  std::map<NodeIndex, int> delay_step_counts_;
  int step_ = 0;
  // By the step in which they enter their queues.
  std::multimap<int, std::pair<Channel, std::string>> delayed_messages_;
  std::set<Channel> cuts_;
  std::set<NodeIndex> blocked_receivers_;
  // The channels whose sender has yet to learn of a failure.
  std::set<Channel> failures_;
  bool tracks_connections_ = false;
  // Those whose sender has a connection.
  std::set<Channel> open_channels_;
  std::map<NodeIndex, int> handshake_counts_;
  std::size_t peak_queued_bytes_ = 0;
  std::function<void(const pb::Envelope&)> observe_envelope_;
};

}  // namespace twinwarp::scripted
