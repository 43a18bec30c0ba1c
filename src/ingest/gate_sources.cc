#include "ingest/gate_sources.h"

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "cluster/version_history.h"
#include "placement/placement.h"
#include "sources/poller_table.h"
#include "sources/source_id.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

constexpr char kUnpagedBindingPrefix = 'o';
constexpr char kBindingPagePrefix = 'O';
// A change rewrites its page, and each page becomes a file.
constexpr std::size_t kBindingsPerPage = 256;
constexpr Duration kGateFlushInterval = 250 * kMillisecond;
// The releases before this one did not record the source of each sensor.
constexpr ModelVersion kFirstFullyBoundVersion = 6;

// Returns the latest time of a reading that such a release can have stored.
Time get_unbound_reading_limit(const pb::Genesis& genesis) {
  for (VersionIndex version = get_newest_version(genesis); version-- > 0;) {
    if (get_model_version(genesis, version) < kFirstFullyBoundVersion) {
      return get_version_end_time(genesis, version) +
             genesis.settings().max_ahead();
    }
  }
  return kMinTime;
}

std::optional<double> find_number(const Value& value) {
  if (value.get_type() != Value::Type::kNumber &&
      value.get_type() != Value::Type::kBoolean) {
    return std::nullopt;
  }
  return value.get_number();
}

}  // namespace

GateSources::GateSources(const NodeContext& context, const ClusterView& view)
    : context_(context), view_(view) {
  context.storage.scan(
      encode_key(kBindingPagePrefix, {}), get_prefix_end(kBindingPagePrefix),
      [this](std::string_view key, std::string_view value) {
        const auto page = parse_message<pb::GateBindings>(value);
        for (const pb::GateBindings::Entry& entry : page.entries()) {
          if (!merge_entry(entry)) continue;
          bindings_.at(entry.sensor()).page_number = decode_key(key);
          pages_[decode_key(key)].push_back(entry.sensor());
        }
        return true;
      });
  context.storage.scan(encode_key(kUnpagedBindingPrefix, {}),
                       get_prefix_end(kUnpagedBindingPrefix),
                       [this](std::string_view, std::string_view value) {
                         const auto entry =
                             parse_message<pb::GateBindings::Entry>(value);
                         if (merge_entry(entry))
                           unpaged_sensors_.insert(entry.sensor());
                         return true;
                       });
  context.messenger.register_receiver<pb::GateBindings>(
      [this](Peer, pb::GateBindings& message) {
        store_newer_entries(message);
      });
}

void GateSources::record_reading(const std::string& source,
                                 const Reading& reading, bool is_holding) {
  Binding& binding = get_or_add_binding(reading.sensor);
  if (reading.time < binding.last_time) return;
  const bool is_bound =
      binding.last_time != kMinTime && binding.entry.source() == source;
  Duration poll_interval = 0;
  // A writer of changes may repeat the states of an object with each job.
  if (is_bound && !is_holding &&
      context_.model.model->is_silence_significant(reading.sensor)) {
    poll_interval = detect_polls(binding, reading);
  } else {
    binding.polls = {};
  }
  binding.last_time = reading.time;
  binding.epoch = view_.configuration.epoch();
  binding.last_number = find_number(reading.value);
  // After take_poll_outages, the entry is no longer in polled_sensors_.
  if (poll_interval > 0) polled_sensors_.insert(reading.sensor);
  if (is_bound && poll_interval == binding.entry.poll_interval()) return;
  binding.entry.set_sensor(reading.sensor);
  binding.entry.set_source(source);
  binding.entry.set_time(reading.time);
  binding.entry.set_poll_interval(poll_interval);
  if (poll_interval == 0) polled_sensors_.erase(reading.sensor);
  unstored_sensors_.insert(reading.sensor);
  unsent_sensors_.insert(reading.sensor);
}

Duration GateSources::detect_polls(Binding& binding,
                                   const Reading& reading) const {
  const Duration known_interval = binding.entry.poll_interval();
  const Duration interval = reading.time - binding.last_time;
  // Another primary may have stored the previous reading.
  if (known_interval > 0 && binding.epoch != view_.configuration.epoch()) {
    binding.polls.resume_polls(known_interval);
    return known_interval;
  }
  if (interval == 0) return known_interval;
  const std::optional<double> number = find_number(reading.value);
  // The other repeated values are events.
  const bool is_repeat =
      number && number == binding.last_number &&
      (*number == 0 || context_.model.model->is_counter_sensor(reading.sensor));
  if (!binding.polls.record_reading(interval, is_repeat)) return 0;
  // Each change rewrites a page, so jitter must cause none.
  return PollDetector::matches_stored_interval(interval, known_interval)
             ? known_interval
             : interval;
}

Time GateSources::get_poll_deadline(const Binding& binding) const {
  return binding.last_time +
         compute_poll_timeout(
             binding.entry.poll_interval(),
             get_max_hold(context_.get_settings(), binding.entry.source()));
}

GateSources::OverduePolls GateSources::list_overdue_polls(
    Time close_time) const {
  OverduePolls polls;
  for (const SensorIndex sensor : polled_sensors_) {
    if (get_poll_deadline(bindings_.at(sensor)) < close_time &&
        get_primary(view_.configuration, context_.model.get_sensor_lp(
                                             sensor)) == context_.get_index()) {
      polls[sensor] = close_time;
    }
  }
  return polls;
}

GateSources::OverduePolls GateSources::list_overdue_polls(
    const ReadingSet& readings) const {
  OverduePolls polls;
  if (polled_sensors_.empty()) return polls;
  for (const Reading& reading : readings) {
    if (polled_sensors_.contains(reading.sensor))
      polls.try_emplace(reading.sensor, reading.time - 1);
  }
  std::erase_if(polls, [this](const auto& poll) {
    return get_poll_deadline(bindings_.at(poll.first)) >= poll.second;
  });
  return polls;
}

ReadingSet GateSources::take_poll_outages(OverduePolls polls, Time frozen_time,
                                          const ReplicaStore& replicas) {
  ReadingSet outages;
  if (polls.empty()) return outages;
  std::map<std::string, Time> watermarks;
  for (const auto& [sensor, time] : polls)
    watermarks[bindings_.at(sensor).entry.source()] = kMinTime;
  for (Reading outage :
       create_outage_readings(watermarks, kMinTime, replicas)) {
    const auto poll = polls.find(outage.sensor);
    if (poll == polls.end()) continue;
    // An earlier primary may have stored the last reading.
    Binding& binding = bindings_.at(outage.sensor);
    binding.last_time = std::max(binding.last_time, outage.time - 1);
    outage.time = std::max(get_poll_deadline(binding), frozen_time) + 1;
    if (get_poll_deadline(binding) < poll->second) {
      outages.insert(outage);
    } else {
      polls.erase(poll);
    }
  }
  for (const auto& [sensor, time] : polls) polled_sensors_.erase(sensor);
  return outages;
}

void GateSources::flush_changes() {
  send_bindings(std::exchange(unsent_sensors_, {}), Lane::kLive);
  store_bindings();
}

std::string GateSources::encode_bindings(LpIndex lp) const {
  pb::GateBindings message;
  if (const auto sensors = lp_sensors_.find(lp); sensors != lp_sensors_.end()) {
    for (const SensorIndex sensor : sensors->second)
      *message.add_entries() = bindings_.at(sensor).entry;
  }
  return message.SerializeAsString();
}

void GateSources::merge_bindings(std::string_view encoded) {
  store_newer_entries(parse_message<pb::GateBindings>(encoded));
}

void GateSources::tick() {
  const Time now = context_.get_running_time();
  if (!view_.is_connected) next_flush_time_ = now + kGateFlushInterval;
  if (now < next_flush_time_) return;
  next_flush_time_ = now + kGateFlushInterval;
  if (const std::uint64_t epoch = view_.configuration.epoch();
      std::exchange(sent_epoch_, epoch) != epoch) {
    std::set<SensorIndex> sensors;
    for (const auto& [sensor, binding] : bindings_) {
      sensors.insert(sensors.end(), sensor);
      // The recovery may have discarded an outage.
      if (binding.entry.poll_interval() > 0) polled_sensors_.insert(sensor);
    }
    send_bindings(sensors, Lane::kBulk);
  }
}

void GateSources::store_bindings() {
  if (unstored_sensors_.empty()) return;
  WriteBatch batch;
  if (!unpaged_sensors_.empty()) {
    unstored_sensors_.merge(std::exchange(unpaged_sensors_, {}));
    batch.erase_range(encode_key(kUnpagedBindingPrefix, {}),
                      get_prefix_end(kUnpagedBindingPrefix));
  }
  std::set<std::uint64_t> page_numbers;
  for (const SensorIndex sensor : std::exchange(unstored_sensors_, {}))
    page_numbers.insert(assign_page(sensor));
  for (const std::uint64_t number : page_numbers) {
    pb::GateBindings page;
    for (const SensorIndex sensor : pages_.at(number))
      *page.add_entries() = bindings_.at(sensor).entry;
    batch.put(encode_key(kBindingPagePrefix, {number}),
              page.SerializeAsString());
  }
  context_.storage.write(std::move(batch), {});
}

std::uint64_t GateSources::assign_page(SensorIndex sensor) {
  std::optional<std::uint64_t>& number = bindings_.at(sensor).page_number;
  if (number) return *number;
  number = pages_.empty() ? 0 : pages_.rbegin()->first;
  if (pages_[*number].size() >= kBindingsPerPage) ++*number;
  pages_[*number].push_back(sensor);
  return *number;
}

std::map<LpIndex, std::map<SensorIndex, Reading>>
GateSources::list_lost_sensors(
    const std::map<std::string, Time>& lost_watermarks,
    const ReplicaStore& replicas) const {
  const Model& model = *context_.model.model;
  std::map<LpIndex, std::map<SensorIndex, Reading>> outages;
  // Empty for an object whose gates have several sources.
  absl::flat_hash_map<ObjectIndex, std::string> gate_sources;
  for (const auto& [sensor, binding] : bindings_) {
    const LpIndex lp = context_.model.get_sensor_lp(sensor);
    if (get_primary(view_.configuration, lp) != context_.get_index()) continue;
    const std::string& source = binding.entry.source();
    if (model.is_silence_significant(sensor)) {
      const auto entry =
          gate_sources.try_emplace(model.get_reading_receiver(sensor), source)
              .first;
      if (entry->second != source) entry->second.clear();
    }
    if (const auto lost = lost_watermarks.find(source);
        lost != lost_watermarks.end()) {
      outages[lp][sensor] = {lost->second, sensor, kLostHoldSequence,
                             Value::from_bad_quality().with_provenance(
                                 {compute_source_id(source)})};
    }
  }
  for (auto& [lp, lp_outages] : outages) {
    for (auto& [sensor, outage] : lp_outages) {
      const auto gate = gate_sources.find(model.get_reading_receiver(sensor));
      if (!model.is_silence_significant(sensor) && gate != gate_sources.end() &&
          gate->second != bindings_.at(sensor).entry.source())
        outage.sequence = kSeparateOutageSequence;
    }
  }
  // Without a gate on its object, a sensor that an earlier release has not
  // bound may belong to any source. The binding of a later reading exists, but
  // this node may have lost its message.
  const Time unbound_limit = get_unbound_reading_limit(context_.genesis);
  for (const LpIndex lp : view_.list_primary_lps(context_.get_index())) {
    for (const Reading& last :
         replicas.find_replica(lp)->tail.checkpoint.last_readings) {
      if (last.time <= unbound_limit && model.is_outage_logged(last.sensor) &&
          !model.is_silence_significant(last.sensor) &&
          !bindings_.contains(last.sensor) &&
          !gate_sources.contains(model.get_reading_receiver(last.sensor))) {
        outages[lp][last.sensor] = {kMinTime, last.sensor, kLostHoldSequence,
                                    Value::from_bad_quality()};
      }
    }
  }
  return outages;
}

ReadingSet GateSources::create_outage_readings(
    const std::map<std::string, Time>& lost_watermarks, Time closed_time,
    const ReplicaStore& replicas) const {
  ReadingSet outages;
  for (auto& [lp, lp_outages] : list_lost_sensors(lost_watermarks, replicas)) {
    std::map<SensorIndex, Reading> gates;
    for (const auto& outage : lp_outages) gates[outage.first].time = kMinTime;
    const auto record_last = [&gates](const Reading& reading) {
      if (const auto gate = gates.find(reading.sensor); gate != gates.end())
        gate->second = reading;
    };
    const Segment& tail = replicas.find_replica(lp)->tail;
    absl::flat_hash_set<SensorIndex> pending;
    for (const auto& gate : gates) pending.insert(gate.first);
    ReadingSet newest;
    tail.readings.search_backward(
        kMaxTime, [&](SensorIndex sensor) { return pending.contains(sensor); },
        [&](const Reading& reading) {
          newest.insert(reading);
          // An earlier reading decides whether a resend is outdated.
          if (!reading.value.is_resent()) pending.erase(reading.sensor);
          return !pending.empty();
        });
    std::vector<Reading> effective = tail.checkpoint.last_readings;
    update_last_readings(get_readings_after(newest, kMinTime), effective);
    std::ranges::for_each(effective, record_last);
    for (const auto& [sensor, last] : gates) {
      if (last.value.get_type() == Value::Type::kBadQuality) continue;
      Reading& outage = lp_outages.at(sensor);
      outage.time = std::max({outage.time, closed_time, last.time}) + 1;
      outages.insert(outage);
    }
  }
  return outages;
}

GateSources::Binding& GateSources::get_or_add_binding(SensorIndex sensor) {
  const auto [binding, is_new] = bindings_.try_emplace(sensor);
  if (is_new)
    lp_sensors_[context_.model.get_sensor_lp(sensor)].push_back(sensor);
  return binding->second;
}

void GateSources::store_newer_entries(const pb::GateBindings& message) {
  for (const pb::GateBindings::Entry& entry : message.entries()) {
    if (merge_entry(entry)) unstored_sensors_.insert(entry.sensor());
  }
  store_bindings();
}

bool GateSources::merge_entry(const pb::GateBindings::Entry& entry) {
  if (!context_.model.is_known_sensor(entry.sensor())) return false;
  Binding& binding = get_or_add_binding(entry.sensor());
  if (entry.time() <= binding.last_time) return false;
  binding.entry = entry;
  binding.last_time = entry.time();
  if (entry.poll_interval() > 0) {
    polled_sensors_.insert(entry.sensor());
  } else {
    polled_sensors_.erase(entry.sensor());
  }
  return true;
}

void GateSources::send_bindings(const std::set<SensorIndex>& sensors,
                                Lane lane) const {
  std::map<NodeIndex, pb::GateBindings> messages;
  for (const SensorIndex sensor : sensors) {
    for (const NodeIndex node : list_log_members(
             view_.configuration, context_.model.get_sensor_lp(sensor))) {
      if (node != context_.get_index())
        *messages[node].add_entries() = bindings_.at(sensor).entry;
    }
  }
  for (const auto& [node, message] : messages) {
    context_.messenger.send_message(node, message, lane);
  }
}

}  // namespace twinwarp
