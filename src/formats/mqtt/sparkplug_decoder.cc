#include "formats/mqtt/sparkplug_decoder.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/str_split.h"
#include "base/status.h"
#include "formats/mqtt/sparkplug_payload.h"

namespace twinwarp {
namespace {

using Metric = pb::SparkplugMetric;

constexpr std::uint32_t kTemplateDatatype = 19;
constexpr std::uint64_t kSequenceModulus = 256;
// A larger gap is a restart or a loss, so no message waits for it to close.
constexpr std::uint64_t kMaxReorderDistance = 32;

bool is_protocol_metric(std::string_view name) {
  return name == "bdSeq" || name.starts_with("Node Control/") ||
         name.starts_with("Device Control/") || name.starts_with("Properties/");
}

}  // namespace

// Applies the metrics of one birth or data message to their device.
class SparkplugDecoder::PayloadDecoder {
 public:
  // `path` is the group ID, the edge node ID and, if any, the device ID.
  PayloadDecoder(BatchBuilder& builder, SensorTracker& tracker, Device& device,
                 std::vector<PathSegment> path, bool is_birth)
      : builder_(builder),
        tracker_(tracker),
        device_(device),
        path_(std::move(path)),
        is_birth_(is_birth) {}

  // Returns false if an alias is unknown.
  bool decode_payload(const pb::SparkplugPayload& payload) {
    payload_timestamp_ = payload.timestamp();
    for (const Metric& metric : payload.metrics()) {
      add_metric(metric, {.timestamp = payload.timestamp()});
    }
    if (payload.has_body()) {
      builder_.add_invalid("the payload has a body, whose format is unknown");
    }
    return !has_unknown_alias_;
  }

 private:
  // What a metric inherits from its payload or template instance.
  struct Parent {
    // The name of the instance and a slash.
    std::string prefix;
    std::uint64_t timestamp = 0;
    bool is_historical = false;
    absl::StatusOr<bool> is_good = true;
  };

  std::optional<std::string> find_name(const Metric& metric,
                                       const Parent& parent) {
    if (!metric.name().empty()) {
      std::string name = parent.prefix + metric.name();
      if (is_birth_ && metric.has_alias()) {
        device_.alias_names[metric.alias()] = name;
      }
      return name;
    }
    const auto entry = device_.alias_names.find(metric.alias());
    if (metric.has_alias() && entry != device_.alias_names.end()) {
      return entry->second;
    }
    has_unknown_alias_ = true;
    builder_.add_invalid(fmt::format(
        "alias={} is unknown until the next birth: the bridge has missed "
        "messages of this edge node",
        metric.alias()));
    return std::nullopt;
  }

  SeriesName get_series_name(const std::string& name) {
    path_.push_back({name});
    SeriesName series = SeriesName::from_path(path_, SeriesForm::kMetric);
    path_.pop_back();
    return series;
  }

  void add_metric(const Metric& metric, const Parent& parent) {
    const std::optional<std::string> name = find_name(metric, parent);
    if (!name) return;
    if (metric.template_value().is_definition()) {
      return builder_.add_ignored("Sparkplug template definition");
    }
    if (metric.has_datatype()) device_.datatypes[*name] = metric.datatype();
    Parent own{*name + '/',
               metric.has_timestamp() ? metric.timestamp() : parent.timestamp,
               parent.is_historical || metric.is_historical(),
               parent.is_good.value_or(false) ? has_good_quality(metric)
                                              : parent.is_good};
    if (metric.template_value().metrics_size() > 0) {
      for (const Metric& member : metric.template_value().metrics()) {
        add_metric(member, own);
      }
      return;
    }
    if ((metric.is_null() || !own.is_good.value_or(true)) &&
        add_null_members(*name, own)) {
      return;
    }
    // A birth states what holds now, however long ago the value changed.
    const bool is_restated = is_birth_ && !own.is_historical;
    Time change_time = kMinTime;
    if (is_restated && own.timestamp < payload_timestamp_) {
      change_time =
          convert_sparkplug_timestamp(own.timestamp).value_or(kMinTime);
      own.timestamp = payload_timestamp_;
    }
    builder_.select_time(
        convert_sparkplug_timestamp(own.timestamp).value_or(kMaxTime));
    const SeriesName series = get_series_name(*name);
    if (is_protocol_metric(*name) &&
        !builder_.get_resolver().is_known_series(series)) {
      return builder_.add_ignored("Sparkplug control or property metric");
    }
    const std::optional<SensorIndex> sensor = builder_.accept_series(series);
    if (!sensor) return;
    device_.sensors.insert(*sensor);
    device_.missing_sensors.erase(*sensor);
    const absl::StatusOr<Sample> sample = create_sample(metric, *name, own);
    if (is_restated && is_event_sensor(builder_.get_plant(), *sensor)) {
      if (sample.ok() && tracker_.add_event_restatement(*sensor, *sample))
        return;
      builder_.add_ignored("event that a Sparkplug birth repeats");
    } else if (!sample.ok()) {
      builder_.add_sample(*sensor, sample);
    } else if (is_restated) {
      // An edge node that has not polled a metric yet has no measurement.
      const bool is_measured = sample->is_good && !metric.is_null();
      tracker_.add_restatement(*sensor, *sample,
                               is_measured ? change_time : kMinTime);
    } else {
      tracker_.add_measurement(*sensor, *sample, own.is_historical);
    }
  }

  // Returns false unless `name` is a template instance with known members.
  bool add_null_members(const std::string& name, const Parent& instance) {
    if (device_.datatypes[name] != kTemplateDatatype) return false;
    std::set<std::string> member_names;
    for (const auto& [member_name, datatype] : device_.datatypes) {
      if (datatype != kTemplateDatatype &&
          member_name.starts_with(instance.prefix)) {
        member_names.insert(member_name.substr(instance.prefix.size()));
      }
    }
    Metric member;
    member.set_is_null(true);
    for (const std::string& member_name : member_names) {
      member.set_name(member_name);
      add_metric(member, instance);
    }
    return !member_names.empty();
  }

  absl::StatusOr<Sample> create_sample(const Metric& metric,
                                       const std::string& name,
                                       const Parent& own) {
    Sample sample;
    TWINWARP_ASSIGN_OR_RETURN(sample.time,
                              convert_sparkplug_timestamp(own.timestamp));
    TWINWARP_ASSIGN_OR_RETURN(sample.is_good,
                              absl::StatusOr<bool>(own.is_good));
    if (!sample.is_good) return sample;
    TWINWARP_ASSIGN_OR_RETURN(
        sample.value, convert_metric_value(metric, device_.datatypes[name]));
    return sample;
  }

  BatchBuilder& builder_;
  SensorTracker& tracker_;
  Device& device_;
  std::vector<PathSegment> path_;
  std::uint64_t payload_timestamp_ = 0;
  bool is_birth_;
  bool has_unknown_alias_ = false;
};

std::optional<std::string> widen_sparkplug_filter(const std::string& filter) {
  std::vector<std::string> levels = absl::StrSplit(filter, '/');
  if (!is_sparkplug_topic(filter) || levels.size() < 4) return std::nullopt;
  levels.resize(5);
  if (levels[2] == "+" && (levels[3] == "#" || levels[4] == "#"))
    return std::nullopt;
  return fmt::format("spBv1.0/{}/+/{}/#", levels[1],
                     levels[3] == "#" ? "+" : levels[3]);
}

std::uint64_t SparkplugDecoder::EdgeNode::count_missing_messages(
    const Message& message) const {
  if (!message.payload.has_seq() || !last_sequence ||
      message.payload_hash == last_payload_hash) {
    return 0;
  }
  return (message.payload.seq() - *last_sequence - 1) % kSequenceModulus;
}

void SparkplugDecoder::release_sensor(SensorIndex sensor) {
  for (auto& [node_id, node] : edge_nodes_) {
    for (auto& [device_id, device] : node.devices) {
      device.sensors.erase(sensor);
      device.missing_sensors.erase(sensor);
    }
  }
}

SparkplugDecoder::Device& SparkplugDecoder::get_device(
    const std::string& topic) {
  std::vector<std::string> levels = absl::StrSplit(topic, '/');
  levels.resize(5);
  return edge_nodes_[{levels[1], levels[3]}].devices[levels[4]];
}

void SparkplugDecoder::restore_sensor(const std::string& topic,
                                      SensorIndex sensor, bool is_dead) {
  Device& device = get_device(topic);
  if (!is_dead) device.sensors.insert(sensor);
}

void SparkplugDecoder::decode_message(const MqttMessage& message,
                                      bool reads_metrics, Time earliest_time,
                                      Time now) {
  // spBv1.0/GROUP/TYPE/NODE[/DEVICE]
  std::vector<std::string> levels = absl::StrSplit(message.topic, '/');
  const std::size_t level_count = levels.size();
  levels.resize(5);
  const std::string& type = levels[2];
  if (levels[1] == "STATE" || type == "NCMD" || type == "DCMD") {
    return builder_.add_ignored("Sparkplug command or host state");
  }
  const bool is_device_message = level_count == 5 && type.starts_with('D');
  const bool is_node_message = level_count == 4 && type.starts_with('N');
  const std::string action =
      is_device_message || is_node_message ? type.substr(1) : "";
  absl::StatusOr<pb::SparkplugPayload> payload =
      action == "BIRTH" || action == "DATA" || action == "DEATH"
          ? parse_sparkplug_payload(message.payload)
          : absl::InvalidArgumentError(
                "topic must be spBv1.0/GROUP/TYPE/NODE[/DEVICE]");
  if (!payload.ok()) {
    if (reads_metrics)
      builder_.add_invalid(std::string(payload.status().message()));
    return;
  }
  order_message(
      {levels[1], levels[3]},
      {.topic = message.topic,
       .action = action,
       .device_id = is_device_message ? std::optional(levels[4]) : std::nullopt,
       .payload = *std::move(payload),
       .payload_hash = std::hash<std::string>()(message.payload),
       .reads_metrics = reads_metrics,
       .earliest_time = earliest_time,
       .deadline = now + (message.packet_id == 0 ? kReorderTimeout : 0)},
      now);
}

void SparkplugDecoder::order_message(const NodeId& id, Message message,
                                     Time now) {
  const EdgeNode& node = edge_nodes_[id];
  const bool changes_session = !message.device_id && message.action != "DATA";
  if (changes_session || !node.is_in_session ||
      node.count_missing_messages(message) > kMaxReorderDistance) {
    release_messages(id, /*skips_gaps=*/true, now);
    return apply_message(id, message, now);
  }
  waiting_messages_[id].push_back(std::move(message));
  release_messages(id, /*skips_gaps=*/false, now);
}

void SparkplugDecoder::release_messages(const NodeId& id, bool skips_gaps,
                                        Time now) {
  auto entry = waiting_messages_.extract(id);
  if (entry.empty()) return;
  const EdgeNode& node = edge_nodes_[id];
  const auto count_missing = [&](const Message& message) {
    return node.count_missing_messages(message);
  };
  for (std::vector<Message>& messages = entry.mapped(); !messages.empty();) {
    const auto next = std::ranges::min_element(messages, {}, count_missing);
    if (!skips_gaps && count_missing(*next) > 0) {
      waiting_messages_.insert(std::move(entry));
      return;
    }
    apply_message(id, *next, now);
    messages.erase(next);
  }
}

void SparkplugDecoder::expire_messages(Time deadline, Time earliest_time,
                                       Time now) {
  tracker_.start_message({}, now, now);
  std::set<NodeId> ids;
  for (const auto& [id, messages] : waiting_messages_) {
    for (const Message& message : messages) {
      if (message.deadline <= deadline) ids.insert(id);
    }
  }
  for (const NodeId& id : ids) release_messages(id, /*skips_gaps=*/true, now);
  for (const NodeId& id : nodes_without_birth_) {
    request_rebirth(id, edge_nodes_[id], now);
  }
  for (const auto& [id, time] : birth_deadlines_) {
    if (time <= deadline) end_missing_sensors(edge_nodes_[id], earliest_time);
  }
  std::erase_if(birth_deadlines_,
                [&](const auto& entry) { return entry.second <= deadline; });
}

Time SparkplugDecoder::get_earliest_waiting_time() const {
  Time time = kMaxTime;
  for (const auto& [id, messages] : waiting_messages_) {
    time = std::min(time, messages.front().earliest_time);
  }
  return time;
}

void SparkplugDecoder::apply_message(const NodeId& id, const Message& message,
                                     Time now) {
  EdgeNode& node = edge_nodes_[id];
  const pb::SparkplugPayload& payload = message.payload;
  tracker_.start_message({message.topic}, message.payload_hash, now);
  if (!message.device_id && message.action == "DEATH") {
    apply_node_death(node, find_birth_sequence(payload), message.earliest_time);
    // It sends a birth by itself when it returns.
    if (!node.is_in_session) nodes_without_birth_.erase(id);
    return;
  }
  const bool is_birth = message.action == "BIRTH";
  const bool is_node_birth = is_birth && !message.device_id;
  const bool has_gap = node.count_missing_messages(message) > 0;
  node.has_skipped_message |= !message.reads_metrics;
  // A constant sequence shows no gap.
  if (has_gap && !is_node_birth && payload.seq() != node.last_sequence)
    apply_gap(id, node, message.earliest_time);
  // A gap may hide a birth that gave the aliases other meanings.
  if (is_node_birth || has_gap) {
    for (auto& [device_id, device] : node.devices) device.alias_names.clear();
    node.is_in_session = is_node_birth;
  }
  if (is_node_birth) {
    node.birth_sequence = find_birth_sequence(payload);
    nodes_without_birth_.erase(id);
    birth_deadlines_[id] = now + kBirthTimeout;
    for (auto& [device_id, device] : node.devices)
      device.missing_sensors = device.sensors;
  }
  node.last_payload_hash = message.payload_hash;
  if (payload.has_seq()) node.last_sequence = payload.seq();

  Device& device = node.devices[message.device_id.value_or("")];
  bool needs_rebirth = !node.is_in_session;
  if (message.action == "DEATH") {
    const Time time =
        convert_sparkplug_timestamp(payload.timestamp()).value_or(kMaxTime);
    end_device(device,
               tracker_.is_too_far_ahead(time) ? message.earliest_time : time);
  } else if (message.reads_metrics) {
    if (is_birth) {
      device.alias_names.clear();
      device.datatypes.clear();
    }
    std::vector<PathSegment> path = {{id.first}, {id.second}};
    if (message.device_id) path.push_back({*message.device_id});
    needs_rebirth |=
        !PayloadDecoder(builder_, tracker_, device, std::move(path), is_birth)
             .decode_payload(payload);
  } else if (is_birth) {
    device.missing_sensors.clear();
  }
  if (needs_rebirth && message.reads_metrics) request_rebirth(id, node, now);
}

void SparkplugDecoder::apply_gap(const NodeId& id, EdgeNode& node, Time time) {
  const auto is_subscribed = [&](const char* type, const char* device_level) {
    return is_subscribed_(fmt::format("spBv1.0/{}/{}/{}{}", id.first, type,
                                      id.second, device_level));
  };
  // Only a wildcard matches an empty device ID.
  if (node.has_skipped_message ||
      (is_subscribed("NDATA", "") && is_subscribed("DDATA", "/"))) {
    // Any metric may have changed in a gap.
    return end_node(node, time);
  }
  if (std::exchange(node.has_gap_warning, true)) return;
  warnings_.push_back(fmt::format(
      "a sequence gap may be a loss or another device's message, and gets no "
      "bad quality; let the bridge subscribe to spBv1.0/{}/+/{}/#",
      id.first, id.second));
}

void SparkplugDecoder::end_sessions(Time earliest_time, Time now) {
  for (auto& [id, node] : edge_nodes_) {
    node.next_rebirth_time = kMinTime;
    request_rebirth(id, node, now);
    release_messages(id, /*skips_gaps=*/true, now);
    tracker_.start_message({}, now, now);
    end_node(node, earliest_time);
  }
}

void SparkplugDecoder::request_rebirths(Time now) {
  for (auto& [id, node] : edge_nodes_) {
    if (node.is_in_session) request_rebirth(id, node, now);
  }
}

void SparkplugDecoder::end_sensor(const Device& device, SensorIndex sensor,
                                  Time time) {
  // Under its new name, a sensor may belong to another device.
  if (!builder_.get_plant().sensor_history.list_former_names(sensor).empty()) {
    const std::string& topic = tracker_.get_origin(sensor).topic;
    if (!is_sparkplug_topic(topic) || &get_device(topic) != &device) return;
  }
  tracker_.add_death(sensor, time);
}

void SparkplugDecoder::end_device(Device& device, Time time) {
  for (const SensorIndex sensor : device.sensors)
    end_sensor(device, sensor, time);
  device.sensors.clear();
  device.missing_sensors.clear();
  device.alias_names.clear();
}

void SparkplugDecoder::end_missing_sensors(EdgeNode& node, Time time) {
  for (auto& [id, device] : node.devices) {
    for (const SensorIndex sensor : std::exchange(device.missing_sensors, {})) {
      end_sensor(device, sensor, time);
      device.sensors.erase(sensor);
    }
  }
}

void SparkplugDecoder::end_node(EdgeNode& node, Time time) {
  for (auto& [id, device] : node.devices) end_device(device, time);
  node.is_in_session = false;
  node.last_sequence.reset();
}

void SparkplugDecoder::apply_node_death(EdgeNode& node,
                                        std::optional<std::uint64_t> sequence,
                                        Time time) {
  if (node.devices.empty()) {
    return builder_.add_invalid(
        "the edge node is dead, but its sensors are unknown: it has sent "
        "nothing since the bridge started");
  }
  // The will of an earlier session may arrive after the next birth.
  if (node.is_in_session && sequence && node.birth_sequence &&
      sequence != node.birth_sequence) {
    return builder_.add_ignored("death of an earlier Sparkplug session");
  }
  end_node(node, time);
}

void SparkplugDecoder::request_rebirth(const NodeId& id, EdgeNode& node,
                                       Time now) {
  nodes_without_birth_.insert(id);
  // The second condition fails after the clock has stepped back.
  if (now < node.next_rebirth_time &&
      node.next_rebirth_time <= now + kRebirthInterval) {
    return;
  }
  node.next_rebirth_time = now + kRebirthInterval;
  commands_.push_back({fmt::format("spBv1.0/{}/NCMD/{}", id.first, id.second),
                       encode_rebirth_request(now)});
}

}  // namespace twinwarp
