#include "scripted/scripted_network.h"

#include <algorithm>

namespace twinwarp::scripted {

void ScriptedNetwork::Port::send_message(NodeIndex receiver, Lane lane,
                                         std::string message) {
  if (network_.observe_envelope_)
    network_.observe_envelope_(parse_message<pb::Envelope>(message));
  const Channel channel{index_, receiver, lane};
  if (processor) {
    processor->record_packet(receiver, message.size());
    if (!network_.cuts_.contains(channel))
      processor->open_link({receiver, lane});
  }
  const auto delay = network_.delay_step_counts_.find(index_);
  if (delay == network_.delay_step_counts_.end() || receiver == index_)
    return network_.queues_[channel].push_back(std::move(message));
  network_.delayed_messages_.emplace(network_.step_ + delay->second,
                                     std::pair(channel, std::move(message)));
}

void ScriptedNetwork::Port::reset_link(NodeIndex peer) {
  if (processor) processor->close_connections(peer);
  if (ProcessorModel* other = network_.ports_.at(peer)->processor)
    other->close_connections(index_);
  for (const Lane lane : {Lane::kLive, Lane::kBulk}) {
    network_.queues_.erase({index_, peer, lane});
    network_.cut_queues_.erase({index_, peer, lane});
    network_.close_connection({index_, peer, lane});
  }
}

std::size_t ScriptedNetwork::Port::get_queued_bytes(NodeIndex peer,
                                                    Lane lane) const {
  std::size_t size = 0;
  for (auto* queues : {&network_.cut_queues_, &network_.queues_}) {
    for (const std::string& message : (*queues)[{index_, peer, lane}])
      size += message.size();
  }
  return size;
}

void ScriptedNetwork::attach_node(NodeIndex node, NetworkHandler& handler) {
  ProcessorModel* const processor = ports_.at(node)->processor;
  if (processor) processor->start_process(handler);
  handlers_[node] = processor ? processor : &handler;
}

void ScriptedNetwork::detach_node(NodeIndex node) {
  handlers_.erase(node);
  ports_.at(node)->get_disk_owners() = {};
  std::erase_if(failures_, [node](const Channel& channel) {
    return std::get<0>(channel) == node;
  });
  for (auto* queues : {&cut_queues_, &queues_}) {
    std::erase_if(*queues, [node](const auto& entry) {
      return std::get<0>(entry.first) == node ||
             std::get<1>(entry.first) == node;
    });
  }
  for (const auto& [peer, handler] : handlers_) {
    for (const Lane lane : {Lane::kLive, Lane::kBulk}) {
      close_connection({node, peer, lane});
      if (!cuts_.contains({node, peer, lane}))
        failures_.emplace(peer, node, lane);
    }
  }
}

void ScriptedNetwork::cut_links(NodeIndex node,
                                const std::vector<NodeIndex>& peers) {
  for (const NodeIndex peer : peers) {
    for (const Lane lane : {Lane::kLive, Lane::kBulk}) {
      if (peer == node) continue;
      cut_lane(node, peer, lane);
      cut_lane(peer, node, lane);
    }
  }
}

void ScriptedNetwork::heal_links() {
  cuts_.clear();
  for (auto& [channel, older] : std::exchange(cut_queues_, {})) {
    std::deque<std::string>& queue = queues_[channel];
    queue.insert(queue.begin(), older.begin(), older.end());
  }
}

void ScriptedNetwork::fail_cut_links() {
  for (const auto& [channel, queue] : std::exchange(cut_queues_, {})) {
    if (queue.empty()) continue;
    ports_.at(std::get<0>(channel))->reset_link(std::get<1>(channel));
    failures_.insert(channel);
  }
}

bool ScriptedNetwork::is_refused(NodeIndex node, NodeIndex observer) const {
  Port& port = *ports_.at(node);
  const DiskOwners& owners = ports_.at(observer)->get_disk_owners();
  const std::uint64_t disk_id = port.get_disk_owners().get_local_disk_id();
  return node != observer &&
         !owners.check_machine(node, disk_id, port.address).ok();
}

bool ScriptedNetwork::use_connection(Channel channel) {
  const auto [sender, receiver, lane] = channel;
  if (!tracks_connections_ || sender == receiver) return true;
  const Channel reverse{receiver, sender, lane};
  if (open_channels_.insert(channel).second) {
    ++handshake_counts_[sender];
    ++handshake_counts_[receiver];
    if (!open_channels_.insert(reverse).second) failures_.insert(reverse);
  }
  if (open_channels_.contains(reverse)) return true;
  open_channels_.erase(channel);
  return false;
}

void ScriptedNetwork::close_connection(Channel channel) {
  const auto [sender, receiver, lane] = channel;
  const Channel reverse{receiver, sender, lane};
  if (open_channels_.erase(channel) > 0 && !cuts_.contains(channel) &&
      open_channels_.erase(reverse) > 0) {
    failures_.insert(reverse);
  }
}

void ScriptedNetwork::deliver_messages() {
  for (auto [entry, end] = delayed_messages_.equal_range(step_); entry != end;
       ++entry)
    queues_[entry->second.first].push_back(std::move(entry->second.second));
  delayed_messages_.erase(step_);
  ++step_;
  std::erase_if(queues_,
                [](const auto& entry) { return entry.second.empty(); });
  std::vector<std::pair<Channel, std::deque<std::string>>> due;
  std::map<NodeIndex, std::size_t> queued_bytes;
  for (auto& [channel, queue] : queues_) {
    if (cuts_.contains(channel)) {
      std::ranges::move(queue, std::back_inserter(cut_queues_[channel]));
      queue.clear();
      continue;
    }
    if (blocked_receivers_.contains(std::get<1>(channel))) continue;
    for (const std::string& message : queue) {
      std::size_t& total = queued_bytes[std::get<0>(channel)];
      peak_queued_bytes_ =
          std::max(peak_queued_bytes_, total += message.size());
    }
    const auto& [sender, receiver, lane] = channel;
    if (handlers_.contains(receiver) && !is_refused(sender, receiver) &&
        !is_refused(receiver, sender) && use_connection(channel)) {
      due.emplace_back(channel, std::exchange(queue, {}));
    } else {
      queue.clear();
      failures_.insert(channel);
    }
  }
  for (const auto& [sender, receiver, lane] : std::exchange(failures_, {})) {
    if (blocked_receivers_.contains(sender)) {
      failures_.emplace(sender, receiver, lane);
    } else {
      handlers_.at(sender)->handle_link_failure(receiver, lane);
    }
  }
  for (const auto& [channel, messages] : due) {
    const auto& [sender, receiver, lane] = channel;
    for (const std::string& message : messages) {
      handlers_.at(receiver)->handle_message(sender, lane, message);
    }
  }
}

}  // namespace twinwarp::scripted
