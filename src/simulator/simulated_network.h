#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulator/process.h"
#include "transport/network.h"

namespace twinwarp::simulator {

struct NetworkOptions {
  Duration max_latency = kMillisecond;
  // Replaces max_latency on all lanes except Lane::kLive.
  Duration max_bulk_latency = kMillisecond;
  // How long a connection retransmits before it fails.
  Duration connection_timeout = kSecond;
};

struct LinkFault {
  std::function<bool(NodeIndex sender, NodeIndex receiver)> is_affected;
  // The largest added delay; 0 means that the link is cut.
  Duration max_delay = 0;
  // Restricts a cut to this lane.
  std::optional<Lane> lane;
};

// Connections between the nodes' Endpoints, with every loss and reordering that
// the Network contract allows.
class SimulatedNetwork {
 public:
  class Endpoint;
  using FaultId = std::uint64_t;
  using MessageObserver = std::function<void(
      NodeIndex sender, NodeIndex receiver, Lane lane, std::string_view)>;

  SimulatedNetwork(Environment& environment, const NetworkOptions& options)
      : environment_(environment), options_(options) {}

  FaultId add_fault(LinkFault fault);
  void remove_fault(FaultId fault) { faults_.erase(fault); }

  // Fails each connection from `sender` to `receiver` with probability 1/2.
  void reset_connections(NodeIndex sender, NodeIndex receiver);

  // Makes the process of `node` a former machine, so that another can start
  // with its index. Former machines reach only each other at first.
  void add_former_machine(NodeIndex node);
  // `peers` then reach the former machine instead of the current one.
  void set_former_peers(NodeIndex node, std::set<NodeIndex> peers) {
    former_machines_.at(node).peers = std::move(peers);
  }
  // Requires: its process has stopped.
  void remove_former_machine(NodeIndex node) { former_machines_.erase(node); }
  bool has_former_machine(NodeIndex node) const {
    return former_machines_.contains(node);
  }

  // `observer` is called for each message that is sent.
  void set_observer(MessageObserver observer) {
    observer_ = std::move(observer);
  }

 private:
  struct Packet {
    Time send_time;
    Time arrival_time;
    std::string message;
  };

  struct Connection {
    StreamId stream;
    NodeIndex sender;
    NodeIndex receiver;
    Lane lane;
    bool is_from_former_machine;
    std::uint64_t sender_disk_id;
    // The incarnation that accepted the connection; null until then.
    std::shared_ptr<Process> receiver_process;
    std::deque<Packet> packets;
    std::size_t queued_bytes = 0;
    // A closed connection takes no messages, but may still deliver some.
    bool is_closed = false;
    bool is_delivery_scheduled = false;
  };
  using ConnectionPointer = std::shared_ptr<Connection>;

  struct FormerMachine {
    Endpoint* endpoint = nullptr;
    std::set<NodeIndex> peers;
  };

  Endpoint*& get_endpoint(NodeIndex node, bool is_former);
  Endpoint* find_endpoint(NodeIndex node) const;
  // Whether `observer` finds a former machine at the index `node`.
  bool reaches_former_machine(NodeIndex observer, bool is_former,
                              NodeIndex node) const;
  bool accepts_connection(Endpoint& target, const Connection& connection) const;
  bool is_cut(NodeIndex sender, NodeIndex receiver, Lane lane) const;
  Duration draw_latency(const Connection& connection);
  void enqueue_message(const ConnectionPointer& connection, std::string message,
                       Time send_time);
  void schedule_delivery(const ConnectionPointer& connection, Duration delay);
  void deliver_packets(const ConnectionPointer& connection);
  void close_connection(Connection& connection);
  void fail_connection(Connection& connection);
  void fail_connections_to(NodeIndex receiver);

  Environment& environment_;
  NetworkOptions options_;
  // Null for a node that is not running.
  std::vector<Endpoint*> endpoints_;
  std::map<NodeIndex, FormerMachine> former_machines_;
  // Stopped nodes that do not even refuse connections.
  std::set<NodeIndex> silent_nodes_;
  std::map<FaultId, LinkFault> faults_;
  FaultId next_fault_ = 0;
  StreamId next_stream_ = kFirstConnectionStream;
  MessageObserver observer_;
};

// The Network of one incarnation of a node. Destruction is a crash.
class SimulatedNetwork::Endpoint : public Network {
 public:
  // Nodes below `listed_node_count` are reachable without set_address.
  Endpoint(SimulatedNetwork& network, NodeIndex index,
           std::uint32_t listed_node_count, std::shared_ptr<Process> process,
           NetworkHandler& handler, bool is_former = false);
  ~Endpoint() override;

  // Makes the crash a power loss, which peers detect only by timeout.
  void suppress_resets() {
    if (!is_former_) network_.silent_nodes_.insert(index_);
  }

  void send_message(NodeIndex receiver, Lane lane,
                    std::string message) override;
  void set_address(NodeIndex peer, const std::string& address) override;
  void reset_link(NodeIndex peer) override;
  std::size_t get_queued_bytes(NodeIndex peer, Lane lane) const override;

 private:
  friend class SimulatedNetwork;

  void visit_connections(
      NodeIndex peer, absl::FunctionRef<void(const ConnectionPointer&)> visit);

  SimulatedNetwork& network_;
  NodeIndex index_;
  std::uint32_t listed_node_count_;
  std::shared_ptr<Process> process_;
  NetworkHandler& handler_;
  bool is_former_;
  std::set<NodeIndex> added_peers_;
  std::map<std::pair<NodeIndex, Lane>, ConnectionPointer> connections_;
};

}  // namespace twinwarp::simulator
