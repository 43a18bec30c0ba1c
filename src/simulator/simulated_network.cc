#include "simulator/simulated_network.h"

#include <algorithm>
#include <utility>

namespace twinwarp::simulator {
namespace {

constexpr Duration kMaxRetransmissionDelay = 60 * kMillisecond;
// How long the last messages of a closed connection may remain in transit.
constexpr Duration kMaxLingerDuration = 500 * kMillisecond;

}  // namespace

SimulatedNetwork::FaultId SimulatedNetwork::add_fault(LinkFault fault) {
  faults_.emplace(next_fault_, std::move(fault));
  return next_fault_++;
}

void SimulatedNetwork::reset_connections(NodeIndex sender, NodeIndex receiver) {
  Endpoint* const endpoint = find_endpoint(sender);
  if (endpoint == nullptr || sender == receiver) return;
  endpoint->visit_connections(receiver, [&](const ConnectionPointer& target) {
    if (environment_.get_random().draw_one_in(2)) fail_connection(*target);
  });
}

SimulatedNetwork::Endpoint* SimulatedNetwork::find_endpoint(
    NodeIndex node) const {
  return node < endpoints_.size() ? endpoints_[node] : nullptr;
}

void SimulatedNetwork::add_former_machine(NodeIndex node) {
  Endpoint* const endpoint = std::exchange(endpoints_[node], nullptr);
  former_machines_[node].endpoint = endpoint;
  if (endpoint == nullptr) return;
  endpoint->is_former_ = true;
  for (const auto& [key, connection] : endpoint->connections_) {
    connection->is_from_former_machine = true;
    connection->sender_disk_id =
        endpoint->get_disk_owners().get_local_disk_id();
  }
}

SimulatedNetwork::Endpoint*& SimulatedNetwork::get_endpoint(NodeIndex node,
                                                            bool is_former) {
  return is_former ? former_machines_.at(node).endpoint : endpoints_[node];
}

bool SimulatedNetwork::reaches_former_machine(NodeIndex observer,
                                              bool is_former,
                                              NodeIndex node) const {
  return has_former_machine(node) &&
         (is_former || former_machines_.at(node).peers.contains(observer));
}

bool SimulatedNetwork::accepts_connection(Endpoint& target,
                                          const Connection& connection) const {
  const bool is_former = connection.is_from_former_machine;
  return is_former == reaches_former_machine(target.index_, target.is_former_,
                                             connection.sender) &&
         (!is_former || connection.sender == target.index_ ||
          target.get_disk_owners().find_replacement(
              connection.sender, connection.sender_disk_id) == nullptr);
}

bool SimulatedNetwork::is_cut(NodeIndex sender, NodeIndex receiver,
                              Lane lane) const {
  if (sender == receiver) return false;
  return silent_nodes_.contains(receiver) ||
         std::any_of(faults_.begin(), faults_.end(), [&](const auto& entry) {
           return entry.second.max_delay == 0 &&
                  entry.second.lane.value_or(lane) == lane &&
                  entry.second.is_affected(sender, receiver);
         });
}

Duration SimulatedNetwork::draw_latency(const Connection& connection) {
  if (connection.sender == connection.receiver) return 0;
  Random& random = environment_.get_random();
  const Duration max_latency = connection.lane == Lane::kLive
                                   ? options_.max_latency
                                   : options_.max_bulk_latency;
  Duration latency = random.draw_uniform(max_latency / 8, max_latency);
  for (const auto& [id, fault] : faults_) {
    if (fault.is_affected(connection.sender, connection.receiver)) {
      latency += random.draw_uniform(0, fault.max_delay);
    }
  }
  return latency;
}

void SimulatedNetwork::enqueue_message(const ConnectionPointer& connection,
                                       std::string message, Time send_time) {
  environment_.add_to_fingerprint(message);
  if (observer_) {
    observer_(connection->sender, connection->receiver, connection->lane,
              message);
  }
  const Time now = environment_.get_time();
  const Duration latency = send_time - now + draw_latency(*connection);
  connection->queued_bytes += message.size();
  connection->packets.push_back({now, now + latency, std::move(message)});
  schedule_delivery(connection, latency);
}

void SimulatedNetwork::schedule_delivery(const ConnectionPointer& connection,
                                         Duration delay) {
  if (std::exchange(connection->is_delivery_scheduled, true)) return;
  environment_.schedule_task(delay, [this, connection] {
    connection->is_delivery_scheduled = false;
    if (!connection->packets.empty()) deliver_packets(connection);
  });
}

void SimulatedNetwork::deliver_packets(const ConnectionPointer& connection) {
  const Time now = environment_.get_time();
  std::deque<Packet>& packets = connection->packets;
  const bool is_link_cut =
      is_cut(connection->sender, connection->receiver, connection->lane);
  if (is_link_cut &&
      now < packets.front().send_time + options_.connection_timeout) {
    schedule_delivery(connection, environment_.get_random().draw_uniform(
                                      kMillisecond, kMaxRetransmissionDelay));
    return;
  }
  Endpoint* const target =
      reaches_former_machine(connection->sender,
                             connection->is_from_former_machine,
                             connection->receiver)
          ? get_endpoint(connection->receiver, true)
          : find_endpoint(connection->receiver);
  if (target != nullptr && connection->receiver_process == nullptr) {
    connection->receiver_process = target->process_;
    // The handshake of a connection announces the sender's address.
    target->added_peers_.insert(connection->sender);
  }
  if (is_link_cut || target == nullptr ||
      !accepts_connection(*target, *connection) ||
      connection->receiver_process != target->process_) {
    packets.clear();
    fail_connection(*connection);
    return;
  }
  for (; !packets.empty() && packets.front().arrival_time <= now;
       packets.pop_front()) {
    connection->queued_bytes -= packets.front().message.size();
    target->process_->post_task(
        connection->stream,
        [target, sender = connection->sender, lane = connection->lane,
         message = std::move(packets.front().message)] {
          target->handler_.handle_message(sender, lane, message);
        });
  }
  if (!packets.empty()) {
    schedule_delivery(connection, packets.front().arrival_time - now);
  }
}

void SimulatedNetwork::close_connection(Connection& connection) {
  if (std::exchange(connection.is_closed, true)) return;
  Random& random = environment_.get_random();
  connection.packets.resize(random.draw_index(connection.packets.size() + 1));
  if (!connection.packets.empty()) {
    connection.packets[random.draw_index(connection.packets.size())]
        .arrival_time +=
        random.draw_log_uniform(100 * kMicrosecond, kMaxLingerDuration);
  }
}

void SimulatedNetwork::fail_connection(Connection& connection) {
  if (connection.is_closed) return;
  close_connection(connection);
  // The sender may use a new connection before it learns of the failure.
  Endpoint* const endpoint =
      get_endpoint(connection.sender, connection.is_from_former_machine);
  environment_.schedule_task(
      environment_.get_random().draw_log_uniform(10 * kMicrosecond,
                                                 10 * kMillisecond),
      [endpoint, process = endpoint->process_, peer = connection.receiver,
       lane = connection.lane] {
        process->post_task(kLinkFailureStream, [endpoint, peer, lane] {
          endpoint->handler_.handle_link_failure(peer, lane);
        });
      });
}

void SimulatedNetwork::fail_connections_to(NodeIndex receiver) {
  for (Endpoint* const endpoint : endpoints_) {
    if (endpoint == nullptr) continue;
    const bool is_reset_lost = silent_nodes_.contains(receiver) ||
                               is_cut(receiver, endpoint->index_, Lane::kLive);
    endpoint->visit_connections(receiver, [&](const ConnectionPointer& target) {
      environment_.schedule_task(
          is_reset_lost ? options_.connection_timeout : options_.max_latency,
          [this, target] { fail_connection(*target); });
    });
  }
}

SimulatedNetwork::Endpoint::Endpoint(SimulatedNetwork& network, NodeIndex index,
                                     std::uint32_t listed_node_count,
                                     std::shared_ptr<Process> process,
                                     NetworkHandler& handler, bool is_former)
    : network_(network),
      index_(index),
      listed_node_count_(listed_node_count),
      process_(std::move(process)),
      handler_(handler),
      is_former_(is_former) {
  if (network.endpoints_.size() <= index) network.endpoints_.resize(index + 1);
  network.get_endpoint(index, is_former) = this;
  if (!is_former) network.silent_nodes_.erase(index);
}

SimulatedNetwork::Endpoint::~Endpoint() {
  network_.get_endpoint(index_, is_former_) = nullptr;
  for (const auto& [key, connection] : connections_) {
    if (connection->receiver == index_) connection->packets.clear();
    network_.close_connection(*connection);
  }
  network_.fail_connections_to(index_);
}

void SimulatedNetwork::Endpoint::send_message(NodeIndex receiver, Lane lane,
                                              std::string message) {
  ConnectionPointer& connection = connections_[{receiver, lane}];
  if (connection == nullptr || connection->is_closed) {
    connection = std::make_shared<Connection>(
        Connection{network_.next_stream_++, index_, receiver, lane, is_former_,
                   get_disk_owners().get_local_disk_id()});
  }
  if (receiver >= listed_node_count_ && !added_peers_.contains(receiver)) {
    network_.fail_connection(*connection);
    return;
  }
  network_.enqueue_message(connection, std::move(message),
                           process_->get_time());
}

void SimulatedNetwork::Endpoint::set_address(NodeIndex peer,
                                             const std::string& address) {
  if (!address.empty()) added_peers_.insert(peer);
}

void SimulatedNetwork::Endpoint::reset_link(NodeIndex peer) {
  visit_connections(peer, [this](const ConnectionPointer& connection) {
    network_.close_connection(*connection);
  });
}

std::size_t SimulatedNetwork::Endpoint::get_queued_bytes(NodeIndex peer,
                                                         Lane lane) const {
  const auto entry = connections_.find({peer, lane});
  if (entry == connections_.end() || entry->second->is_closed) return 0;
  return entry->second->queued_bytes;
}

void SimulatedNetwork::Endpoint::visit_connections(
    NodeIndex peer, absl::FunctionRef<void(const ConnectionPointer&)> visit) {
  for (auto entry = connections_.lower_bound({peer, Lane::kLive});
       entry != connections_.end() && entry->first.first == peer; ++entry) {
    visit(entry->second);
  }
}

}  // namespace twinwarp::simulator
