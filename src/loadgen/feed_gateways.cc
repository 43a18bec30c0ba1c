#include "loadgen/feed_gateways.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

// Values of OutgoingReading::context.
constexpr std::uint64_t kOriginal = 0;
constexpr std::uint64_t kDuplicate = 1;

bool is_distinct(const OutgoingReading& entry) {
  return entry.context == kOriginal;
}

}  // namespace

FeedGateways::FeedGateways(boost::asio::io_context& io_context,
                           ClusterClient& client, const Clock& clock,
                           const plant::PlantDefinition& definition,
                           GatewayOptions options, GatewayShard shard)
    : clock_(clock), options_(std::move(options)), timer_(io_context) {
  set_plant(definition, std::move(shard));
  for (std::uint32_t index = shard_.begin; index < shard_.end; ++index) {
    gateways_.push_back(
        {.writer = std::make_unique<ReadingWriter>(
             client, fmt::format("{}-{}", options_.source_prefix, index),
             std::bind_front(&FeedGateways::handle_result, this,
                             gateways_.size()))});
  }
}

void FeedGateways::enable_resending() {
  for (Gateway& gateway : gateways_) {
    gateway.writer->enable_resending();
  }
}

void FeedGateways::register_sources(Time max_time, StatusCallback done) {
  if (!options_.is_holding) return done(absl::OkStatus());
  done_ = std::move(done);
  timer_.expires_after(std::chrono::nanoseconds(0));
  send_heartbeat(max_time);
}

// The first sources hold the commit point while the others register, so their
// watermarks must advance meanwhile.
void FeedGateways::send_heartbeat(Time max_time) {
  ReadingWriter& writer = *gateways_[next_gateway_ % gateways_.size()].writer;
  if (is_stop_requested_ || !writer.get_status().ok()) {
    return wait_for_writers(&ReadingWriter::close_source, std::move(done_));
  }
  if (registered_count_ == gateways_.size()) {
    return std::exchange(done_, nullptr)(absl::OkStatus());
  }
  ++next_gateway_;
  writer.flush_readings(
      get_watermark(std::min(clock_.get_wall_time(), max_time)));
  schedule_tick(std::min(options_.flush_interval, kSecond),
                [this, max_time] { send_heartbeat(max_time); });
}

void FeedGateways::send_stream(ReadingStream& stream,
                               std::function<void(const NamedReading&)> observe,
                               StatusCallback done) {
  stream_ = &stream;
  observe_ = std::move(observe);
  done_ = std::move(done);
  backlog_start_time_ = clock_.get_wall_time() + options_.backlog_after;
  timer_.expires_after(std::chrono::nanoseconds(0));
  handle_tick();
}

void FeedGateways::handle_tick() {
  const Time now = clock_.get_wall_time();
  Gateway& gateway = gateways_[next_gateway_++ % gateways_.size()];
  if (now >= backlog_start_time_ &&
      now - backlog_start_time_ < options_.backlog) {
    gateway.has_backlog = true;
  } else {
    // The first advance provides the watermark.
    if (stream_time_ == kMinTime || !is_paused_()) advance_stream(now);
    release_readings(gateway, stream_time_);
    gateway.writer->flush_readings(get_watermark(stream_time_));
  }

  if (stream_->is_exhausted() || is_stop_requested_ ||
      !gateway.writer->get_status().ok()) {
    for (Gateway& closing : gateways_) release_readings(closing, kMaxTime);
    wait_for_writers(&ReadingWriter::close_source, std::move(done_));
    return;
  }
  schedule_tick(options_.flush_interval, [this] { handle_tick(); });
}

void FeedGateways::schedule_tick(Duration interval,
                                 std::function<void()> tick) {
  const std::chrono::nanoseconds period(interval);
  // After a pause of this process, each gateway makes up one flush.
  timer_.expires_at(
      std::max(timer_.expiry(), std::chrono::steady_clock::now() - period) +
      period / std::ssize(gateways_));
  timer_.async_wait([tick = std::move(tick)](boost::system::error_code error) {
    if (!error) tick();
  });
}

void FeedGateways::set_plant(const plant::PlantDefinition& definition,
                             GatewayShard shard) {
  definition_ = &definition;
  shard_ = std::move(shard);
  sensor_routes_.reserve(definition.sensors.size());
  while (sensor_routes_.size() < definition.sensors.size()) {
    sensor_routes_.push_back(find_route(sensor_routes_.size()));
  }
}

FeedGateways::Route FeedGateways::find_route(SensorIndex sensor) const {
  if (sensor < sensor_routes_.size()) return sensor_routes_[sensor];
  const ObjectIndex object = plant::get_sensor_object(*definition_, sensor);
  return {shard_.object_gateways[object], definition_->objects[object].lp};
}

void FeedGateways::advance_stream(Time now) {
  std::vector<Reading> readings;
  std::vector<GatewayQueue*> queues;
  std::bernoulli_distribution is_duplicated(options_.duplicate_share);
  std::uniform_int_distribution<Duration> draw_repeat_delay(0, kSecond);
  // Delayed readings do not count, since only an advance releases them. A share
  // for each tick limits those that wait for their gateway's next flush.
  if (statistics_.get_undecided_count() >= kMaxPendingCount) return;
  std::size_t generated_count = 0;
  while (stream_time_ < now &&
         generated_count < kMaxPendingCount / gateways_.size() / 4) {
    readings.clear();
    const Time previous_time =
        std::exchange(stream_time_, stream_->generate_readings(now, readings));
    if (stream_time_ == previous_time && readings.empty()) return;
    generated_count += readings.size();
    // In a loop of their own, the cache misses overlap.
    queues.clear();
    for (const Reading& reading : readings) {
      queues.push_back(
          &gateways_[find_route(reading.sensor).gateway - shard_.begin].queue);
    }
    for (std::size_t index = 0; index < readings.size(); ++index) {
      const Reading& reading = readings[index];
      GatewayQueue& queue = *queues[index];
      const Time arrival_time =
          reading.time + options_.delay.draw_delay(random_);
      queue.add_entry({reading, arrival_time});
      if (options_.duplicate_share > 0 && is_duplicated(random_)) {
        queue.add_entry(
            {reading, arrival_time + draw_repeat_delay(random_), true});
      }
    }
  }
}

void FeedGateways::release_readings(Gateway& gateway, Time time) {
  std::vector<GatewayQueue::Entry> entries = gateway.queue.take_arrived(time);
  if (std::exchange(gateway.has_backlog, false) &&
      options_.is_backlog_shuffled) {
    std::shuffle(entries.begin(), entries.end(), random_);
  }
  for (const GatewayQueue::Entry& entry : entries) {
    const SensorIndex sensor = entry.reading.sensor;
    if (sensor >= sensor_routes_.size()) continue;
    __builtin_prefetch(&sensor_routes_[sensor]);
    plant::prefetch_text(definition_->sensor_names.get_name(sensor));
  }
  for (const GatewayQueue::Entry& entry : entries) {
    const Reading& reading = entry.reading;
    NamedReading named{
        plant::get_sensor_name(*definition_, reading.sensor, reading.time),
        reading.time, reading.sequence, reading.value};
    if (!entry.is_duplicate) observe_(named);
    gateway.writer->add_reading({std::move(named),
                                 entry.is_duplicate ? kDuplicate : kOriginal,
                                 find_route(reading.sensor).lp});
  }
  statistics_.sent_count += entries.size();
}

void FeedGateways::handle_result(std::size_t gateway_index,
                                 const WriteResult& result) {
  if (!std::exchange(gateways_[gateway_index].has_response, true)) {
    ++registered_count_;
  }
  statistics_.add_result(result);
  for (const OutgoingReading& resend : result.resends) {
    if (!record_resend(resend.reading)) continue;
    observe_(resend.reading);
    ++acknowledged_count_;
  }
  for (const OutgoingReading& entry : result.readings) {
    if (is_distinct(entry)) ++acknowledged_count_;
  }
  for (const WriteRefusal& refusal : result.refusals) {
    if (is_distinct(result.readings[refusal.index])) {
      --acknowledged_count_;
    }
  }
}

bool FeedGateways::record_resend(const NamedReading& resend) {
  if (resends_.size() == kMaxPendingCount) resends_.erase(resends_.begin());
  return resends_.emplace(resend.time, resend.sequence, resend.sensor).second;
}

std::optional<Time> FeedGateways::get_watermark(Time time) const {
  if (!options_.is_holding) return std::nullopt;
  return time - options_.allowance;
}

void FeedGateways::wait_for_writers(
    void (ReadingWriter::*operation)(StatusCallback), StatusCallback done) {
  struct Join {
    std::size_t remaining_count;
    StatusCallback done;
    absl::Status status;
  };
  const auto join =
      std::make_shared<Join>(Join{gateways_.size(), std::move(done)});
  for (Gateway& gateway : gateways_) {
    (*gateway.writer.*operation)([join](const absl::Status& status) {
      join->status.Update(status);
      if (--join->remaining_count == 0) join->done(join->status);
    });
  }
}

}  // namespace twinwarp
