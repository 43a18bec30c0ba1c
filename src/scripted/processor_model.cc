#include "scripted/processor_model.h"

#include <algorithm>

#include "base/system_clock.h"
#include "rpc/envelope.pb.h"
#include "rpc/message_codec.h"

namespace twinwarp::scripted {
namespace {

// As on virtual machines with one core, with TLS.
constexpr Duration kPacketCost = 200 * kMicrosecond;
constexpr Duration kByteCost = 5;
constexpr Duration kHandshakeCost = 3 * kMillisecond;

}  // namespace

void ProcessorModel::start_process(NetworkHandler& handler) {
  handler_ = &handler;
  ready_handlers_.clear();
  is_tick_queued_ = is_handshake_queued_ = false;
  inputs_.clear();
  open_links_.clear();
  opening_links_.clear();
}

void ProcessorModel::handle_message(NodeIndex sender, Lane lane,
                                    std::string_view message) {
  add_input({sender, lane}, std::string(message));
}

void ProcessorModel::handle_link_failure(NodeIndex peer, Lane lane) {
  add_input({peer, lane}, std::nullopt);
}

void ProcessorModel::record_packet(NodeIndex peer, std::size_t size) {
  if (peer == index_) return;
  ++usage_.packet_count;
  usage_.byte_count += size;
  add_cost(kPacketCost + kByteCost * static_cast<Duration>(size));
}

void ProcessorModel::close_connections(NodeIndex peer) {
  for (const Lane lane : {Lane::kLive, Lane::kBulk}) {
    open_links_.erase({peer, lane});
    if (std::erase(opening_links_, Link(peer, lane)) > 0)
      inputs_.erase({peer, lane});
  }
}

void ProcessorModel::run_step(bool is_tick_due,
                              absl::FunctionRef<void()> run_tick,
                              absl::FunctionRef<void()> run_work) {
  if (is_tick_due && !std::exchange(is_tick_queued_, true))
    ready_handlers_.emplace_back();
  remaining_time_ = std::min<Duration>(remaining_time_, 0) + kMillisecond;
  if (remaining_time_ <= 0) return;
  for (; remaining_time_ > 0 && !ready_handlers_.empty();
       ready_handlers_.pop_front()) {
    if (ready_handlers_.front()) {
      ready_handlers_.front()();
    } else {
      is_tick_queued_ = false;
      run_code(run_tick);
    }
  }
  if (!opening_links_.empty() && !std::exchange(is_handshake_queued_, true))
    ready_handlers_.emplace_back([this, post_time = cpu_time_] {
      finish_handshakes(
          std::min((cpu_time_ - post_time) / 2, 20 * kMillisecond));
    });
  run_code(run_work);
}

void ProcessorModel::add_input(Link link, std::optional<std::string> message) {
  auto& input = inputs_[link];
  if (input.empty() && (!message || open_link(link)))
    ready_handlers_.emplace_back([this, link] { read_link(link); });
  input.push_back(std::move(message));
}

bool ProcessorModel::open_link(Link link) {
  if (link.first == index_ || open_links_.contains(link)) return true;
  if (std::ranges::count(opening_links_, link) == 0)
    opening_links_.push_back(link);
  return false;
}

void ProcessorModel::finish_handshakes(Duration duration) {
  is_handshake_queued_ = false;
  for (const Time end_time = cpu_time_ + duration;
       !opening_links_.empty() && cpu_time_ <= end_time;) {
    const Link link = opening_links_.front();
    opening_links_.pop_front();
    open_links_.insert(link);
    ++usage_.handshake_count;
    add_cost(kHandshakeCost);
    read_link(link);
  }
}

void ProcessorModel::add_cost(Duration cost) {
  remaining_time_ -= cost;
  cpu_time_ += cost;
  usage_.cpu_time += cost;
}

void ProcessorModel::run_code(absl::FunctionRef<void()> code) {
  if (code_slowdown_ == 0) return code();
  const SystemClock clock;
  const Duration start_time = clock.get_cpu_time();
  code();
  const auto cost = static_cast<Duration>(
      code_slowdown_ * static_cast<double>(clock.get_cpu_time() - start_time));
  add_cost(cost);
  usage_.code_time += cost;
  usage_.max_task_time = std::max(usage_.max_task_time, cost);
}

void ProcessorModel::read_link(Link link) {
  const NodeIndex peer = link.first;
  const auto input = inputs_.extract(link);
  if (input.empty()) return;
  for (const std::optional<std::string>& message : input.mapped()) {
    if (!message) {
      open_links_.erase(link);
      run_code([&, this] {
        handler_->handle_link_failure(link.first, link.second);
      });
      continue;
    }
    record_packet(peer, message->size());
    if (peer != index_) {
      const auto envelope = parse_message<pb::Envelope>(*message);
      for (const pb::Frame& frame : envelope.frames())
        ++usage_.frame_counts[frame.type()];
    }
    run_code([&, this] {
      handler_->handle_message(link.first, link.second, *message);
    });
  }
}

}  // namespace twinwarp::scripted
