#include "simulator/writers.h"

#include <algorithm>
#include <memory>

#include "ingest/disorder_watermark.h"

namespace twinwarp::simulator {

HoldingSource::HoldingSource(SimulatedCluster& cluster,
                             InvariantChecker& checker, std::uint32_t id)
    : Client(cluster, checker),
      id_(id),
      name_(fmt::format("gateway{}", id)),
      request_timeout_(get_random().draw_uniform(80, 250) * kMillisecond),
      node_(cluster.draw_node()),
      watermark_(get_time()) {
  if (get_random().draw_one_in(3)) {
    max_disorder_ = get_random().draw_choice({0, 20, 100}) * kMillisecond;
  }
}

void HoldingSource::abandon_source() {
  stop_actions();
  held_since_ = kMaxTime;
  unacknowledged_.clear();
}

void HoldingSource::close_source() {
  abandon_source();
  get_cluster().send_request<bool>(
      node_,
      [name = name_](TwinService& service, Callback<bool> reply) {
        service.close_source(
            name, [reply](const absl::Status& status) { reply(status.ok()); });
      },
      [](const absl::StatusOr<bool>&) {});
}

void HoldingSource::perform_action() {
  produce_readings();
  const Time now = get_time();
  if (produces_readings_ && now > silence_end_time_ + kSecond &&
      get_random().draw_one_in(100)) {
    silence_end_time_ = now + get_random().draw_uniform(0, kSecond);
  }
  if (!lost_nodes_.empty()) silence_end_time_ = now;
  if (now >= std::max(next_send_time_, silence_end_time_)) {
    send_unacknowledged();
  }
}

void HoldingSource::produce_readings() {
  const Time newest_time = draw_rounded_time(get_time());
  if (newest_time <= watermark_) return;
  const LpIndex lp_count = get_cluster().get_model().partitioned.lp_count;
  const LpIndex count_limit = writes_most_lps_ ? 5 * lp_count : 5;
  for (LpIndex count = produces_readings_ ? get_random().draw_index(count_limit)
                                          : 0;
       count > 0; --count) {
    const Time time = draw_rounded_time(
        get_random().draw_uniform(watermark_ + 1, newest_time));
    const Reading reading = draw_reading(std::max(time, watermark_ + 1), id_);
    // With max_disorder, an identity may be drawn again after its answer.
    if (produced_.insert(reading).second) unacknowledged_.insert(reading);
  }
  // It breaks the watermark, so it has the sequence of a plain writer.
  if (produces_readings_ && get_random().draw_one_in(8)) {
    const Duration age = get_random().draw_log_uniform(1, 200 * kMillisecond);
    const Reading reading =
        draw_reading(draw_rounded_time(watermark_ - age), 0);
    if (produced_.insert(reading).second) unacknowledged_.insert(reading);
  }
  watermark_ = std::max(watermark_, newest_time - max_disorder_.value_or(0));
}

IngestBatch HoldingSource::create_batch() const {
  // A backlog goes out oldest first, in requests that fit any memory_budget.
  constexpr std::size_t kMaxBatchSize = 1000;
  IngestBatch batch{.source = name_, .watermark = watermark_};
  for (const Reading& reading : unacknowledged_) {
    if (batch.readings.size() == kMaxBatchSize) {
      batch.watermark = std::min(watermark_, reading.time - 1);
      break;
    }
    batch.readings.push_back(reading);
  }
  if (max_disorder_) batch.watermark.reset();
  return batch;
}

void HoldingSource::send_unacknowledged() {
  if (is_request_outstanding_ || get_random().draw_one_in(10)) {
    const bool was_lost = lost_nodes_.contains(node_);
    do {
      node_ = get_cluster().draw_node();
    } while (was_lost && lost_nodes_.contains(node_));
  }
  is_request_outstanding_ = true;
  next_send_time_ = get_time() + request_timeout_;
  const IngestBatch batch = create_batch();
  const auto watermark = std::make_shared<Time>();
  submit_batch(
      node_, batch, [this] { return held_since_; },
      [this, watermark, readings = batch.readings,
       request = ++request_count_](const absl::Status& status) {
        if (request == request_count_) {
          next_send_time_ = kMinTime;
          is_request_outstanding_ = !status.ok();
        }
        if (!status.ok()) return;
        for (const Reading& reading : readings) unacknowledged_.erase(reading);
        // The source holds from the first current watermark that is confirmed,
        // but the cluster may already have closed its own wall-clock time.
        if (produces_readings_ && *watermark > get_time() - kSecond) {
          held_since_ = std::min(held_since_,
                                 get_time() + get_checker().get_clock_error());
        }
      },
      [this, watermark](const TwinService& service, IngestBatch& received) {
        absl::Status status = max_disorder_
                                  ? add_derived_watermark(service, received)
                                  : absl::OkStatus();
        *watermark = received.get_watermark().value_or(kMinTime);
        return status;
      });
}

absl::Status HoldingSource::add_derived_watermark(const TwinService& service,
                                                  IngestBatch& batch) {
  const absl::StatusOr<Time> now = service.get_cluster_time();
  if (!now.ok()) return now.status();
  DisorderedRequest request{*max_disorder_, batch.readings};
  if (batch.readings.empty()) {
    // A heartbeat's max_disorder must cover the delay that a node cannot
    // detect.
    constexpr Duration kMaxUndetectedDelay = 150 * kMillisecond;
    request.max_disorder += kMaxUndetectedDelay;
    request.arrival_time = service.get_earliest_arrival_time();
    request.estimated_arrival_time = service.describe_arrival(0).time;
  }
  batch.derived_watermark =
      derive_watermark(request, *now, service.get_genesis());
  // `service` may run on a former machine while the current one is off.
  const auto process =
      get_cluster().get_machine(service.get_node_index()).get_process();
  const Time true_time = process ? process->get_time() : get_time();
  const Time limit =
      true_time + get_checker().get_clock_error() - request.max_disorder;
  if (batch.get_watermark() > limit) {
    throw Violation(
        "P2: node {} derived watermark={}, after wall-clock minus max_disorder",
        service.get_node_index(),
        format_offset(batch.get_watermark().value_or(0)));
  }
  return absl::OkStatus();
}

void PlainWriter::perform_action() {
  Random& random = get_random();
  IngestBatch batch;
  if (get_cluster().get_parameters().requests_resends) {
    batch.resend_options = {random.draw_one_in(2), random.draw_one_in(4)};
  }
  for (int count = 1 + random.draw_index(4); count > 0; --count) {
    if (sent_readings_.empty() || !random.draw_one_in(3)) {
      batch.readings.push_back(sent_readings_.emplace_back(draw_new_reading()));
      continue;
    }
    const std::int64_t age = random.draw_log_uniform(1, sent_readings_.size());
    Reading& reading = batch.readings.emplace_back(sent_readings_.end()[-age]);
    if (random.draw_one_in(2)) {
      reading.value =
          get_cluster().get_model().draw_value(reading.sensor, random);
    }
  }
  send_batch(batch, random.draw_index(4));
  // A concurrent request for the same identities, through another node.
  if (random.draw_one_in(4)) {
    Reading& reading = batch.readings.front();
    reading.value =
        get_cluster().get_model().draw_value(reading.sensor, random);
    send_batch(batch, random.draw_index(4));
  }
}

Reading PlainWriter::draw_new_reading() {
  Random& random = get_random();
  const Time commit_point =
      std::max(get_checker().get_commit_point(), kSimulationStart);
  Time time = get_time();
  switch (random.draw_index(8)) {
    case 0:
      time = commit_point + random.draw_uniform(-1, 1);
      break;
    case 1:
    case 2:
      time = random.draw_uniform(commit_point, std::max(commit_point, time));
      break;
    case 3:
      time -= random.draw_log_uniform(kMillisecond, 4 * kSecond);
      break;
    case 4:
      if (random.draw_one_in(10)) return draw_reading(time + 1000 * kHour, 0);
      break;
    default:
      time += random.draw_log_uniform(kMillisecond, 400 * kMillisecond);
      break;
  }
  last_time_ = std::max(last_time_, time);
  // Sequence 0 separates these readings from those of the holding sources.
  return draw_reading(draw_rounded_time(time), 0);
}

void PlainWriter::send_batch(IngestBatch batch, int retry_count) {
  submit_batch(
      get_cluster().draw_node(), batch, [] { return kMaxTime; },
      [this, batch, retry_count](const absl::Status& status) {
        if (!status.ok() && retry_count > 0) send_batch(batch, retry_count - 1);
      });
}

}  // namespace twinwarp::simulator
