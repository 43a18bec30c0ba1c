#include "connectors/mqtt_bridge.h"

#include <fmt/format.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <nlohmann/json.hpp>

#include "absl/strings/numbers.h"
#include "base/system_clock.h"
#include "client/blocking_retry.h"
#include "connectors/arrival_log.h"
#include "connectors/cluster_plant.h"
#include "connectors/subscription_filter.h"
#include "plant/model/sensors.h"

namespace twinwarp {
namespace {

constexpr Duration kMarkerInterval = 50 * kMillisecond;
constexpr RetryPolicy kReconnectPolicy{.initial_delay = 50 * kMillisecond,
                                       .max_delay = 200 * kMillisecond};
constexpr Duration kLogInterval = 5 * kSecond;
constexpr Duration kCountsInterval = kMinute;
constexpr std::size_t kMaxRefusalsPerMessage = 500;
// The context of a reading that no message has caused.
constexpr std::size_t kNoMessage = SIZE_MAX;

// Works in rounds: receive a batch, make it durable, acknowledge it.
//
// The clock cannot tell how much the broker still queues for the bridge. So the
// bridge publishes markers with its time to itself: once one returns, so have
// the messages that reached the broker before it.
class MqttBridge {
 public:
  MqttBridge(const BridgeOptions& options, plant::PlantDefinition& plant,
             WriteStatistics& statistics)
      : options_(options),
        statistics_(statistics),
        topic_prefix_("twinwarp/" + options.source),
        plant_(plant),
        decoder_(plant, options.format),
        arrivals_(options.state_file),
        client_(io_context_, options.cluster),
        revisions_(io_context_, client_,
                   {plant.revision, "/v1/sensors?revision={}",
                    [this, &plant](const std::string& body) {
                      absl::Status status = add_sensors(body, plant);
                      client_.start_routing(list_sensor_lps(plant));
                      return status;
                    }}),
        writer_(client_, options.source,
                [this](const WriteResult& result) { handle_result(result); }) {
    writer_.enable_resending();
    client_.start_routing(list_sensor_lps(plant));
    signals_.async_wait([this](auto... /*result*/) { is_stopping_ = true; });
  }

  absl::Status run_until_stopped() {
    RetrySchedule schedule(kReconnectPolicy);
    while (!is_stopping_) {
      absl::Status status = run_session();
      if (!absl::IsUnavailable(status)) return status;
      log_warning(std::string(status.message()));
      has_lost_broker_ = true;
      io_context_.run_for(std::chrono::nanoseconds(
          schedule.take_next_delay(clock_.get_monotonic_time()).value_or(0)));
    }
    return absl::OkStatus();
  }

 private:
  MqttOptions create_session_options() {
    MqttOptions broker = options_.broker;
    broker.client_id = "twinwarp-" + options_.source;
    broker.topic_filters.insert(broker.topic_filters.end(),
                                options_.will_filters.begin(),
                                options_.will_filters.end());
    broker.topic_filters.push_back(get_marker_topic());
    for (const std::string& filter : options_.broker.topic_filters) {
      if (const auto wider_filter = widen_sparkplug_filter(filter)) {
        broker.optional_filters.push_back(*wider_filter);
      }
    }
    if (!delivers_copies_.ok()) {
      delivers_copies_ = probe_delivers_copies(broker, get_marker_topic());
    }
    broker.uses_subscription_ids = delivers_copies_.value_or(false);
    return broker;
  }

  absl::Status run_session() {
    const MqttOptions broker = create_session_options();
    TWINWARP_ASSIGN_OR_RETURN(session_, MqttSession::connect_to_broker(broker));
    copies_ = {};
    is_new_session_ = true;
    next_marker_time_ = clock_.get_monotonic_time() +
                        (has_lost_broker_ ? options_.reconnect_grace : 0);
    for (bool was_subscribed = false; !is_stopping_; io_context_.poll()) {
      TWINWARP_ASSIGN_OR_RETURN(
          messages_, session_->acknowledge_and_receive(kMarkerInterval));
      if (!forward_messages()) return writer_.get_status();
      if (!session_->is_subscribed()) continue;
      if (!std::exchange(was_subscribed, true)) {
        fmt::print(stderr, "mqtt-bridge: subscribed at {}:{}\n", broker.host,
                   broker.port);
        if (!delivers_copies_.ok()) {
          fmt::print(stderr,
                     "mqtt-bridge: overlapping filters may repeat messages, "
                     "because the probe of the broker failed: {}\n",
                     std::string(delivers_copies_.status().message()));
        }
      }
      publish_marker();
    }
    session_->acknowledge_and_disconnect();
    return absl::OkStatus();
  }

  // Returns false if a reading is undecided after a signal or an error.
  bool forward_messages() {
    const bool is_connected = !messages_.empty() || session_->is_subscribed();
    if (is_connected && std::exchange(is_new_session_, false)) {
      // Sparkplug messages have QoS 0, so the broker has not kept them.
      add_result(decoder_.handle_reconnect(get_decoder_times()), kNoMessage);
    }
    for (std::size_t index = 0; index < messages_.size(); ++index) {
      add_message(index);
    }
    const MqttDecoder::Times times = get_decoder_times();
    add_result(decoder_.expire_messages(times.arrival_time, times), kNoMessage);
    if (const absl::Status status = arrivals_.save_file(); !status.ok()) {
      log_warning("--state-file: " + std::string(status.message()));
    }
    writer_.flush_readings(std::exchange(unsent_watermark_, std::nullopt));
    is_idle_ = false;
    writer_.wait_until_idle([this](const absl::Status&) { is_idle_ = true; });
    while (!is_idle_ && !is_stopping_) io_context_.run_one();
    publish_refusals();
    log_counts();
    return is_idle_ && writer_.get_status().ok();
  }

  void add_message(std::size_t index) {
    const ReceivedMessage& message = messages_[index];
    arrivals_.release_packet_id(message);
    if (message.topic == get_marker_topic()) return handle_marker(message);
    // The traffic of bridges is no input.
    if (message.topic.starts_with("twinwarp/") &&
        (message.topic.ends_with("/marker") ||
         message.topic.ends_with("/refusals"))) {
      return;
    }
    if (copies_.is_copy(message, message.subscription_id)) {
      statistics_.ignored.add_count("copy for an overlapping --topic");
    } else if (matches_any_filter(options_.will_filters, message.topic)) {
      add_result(decoder_.decode_will(message, get_decoder_times()), index);
    } else if (matches_any_filter(options_.broker.topic_filters,
                                  message.topic)) {
      add_result(decode_message(message), index);
    } else {
      // The session keeps the subscriptions of earlier runs.
      statistics_.ignored.add_count("topic that no --topic matches");
      add_result(decoder_.skip_message(message, get_decoder_times()), index);
    }
  }

  // A redelivery gets its first arrival time, and so is a duplicate.
  MqttDecoder::Result decode_message(const ReceivedMessage& message) {
    MqttDecoder::Times times = get_decoder_times();
    const std::optional<Time> first_time = arrivals_.find_first_time(message);
    times.arrival_time = first_time.value_or(times.arrival_time);
    MqttDecoder::Result result = decoder_.decode_message(message, times);
    const auto has_arrival_time = [&](const ReadingBatch::Entry& entry) {
      return entry.reading.time == times.arrival_time;
    };
    if (!first_time &&
        std::ranges::any_of(result.batch.entries, has_arrival_time)) {
      arrivals_.add_message(message, times.arrival_time);
    }
    return result;
  }

  void add_result(const MqttDecoder::Result& result, std::size_t index) {
    const ReadingBatch& batch = result.batch;
    statistics_.sent_count += batch.entries.size() + batch.refusals.size();
    statistics_.ignored.add_counts(batch.ignored);
    for (const ReadingBatch::Entry& entry : batch.entries) {
      const Reading& reading = entry.reading;
      writer_.add_reading({{plant::get_sensor_name(plant_, reading.sensor),
                            reading.time, reading.sequence, reading.value},
                           index});
    }
    for (const ReadingBatch::Refusal& refusal : batch.refusals) {
      const std::string code =
          refusal.is_unknown_sensor ? "unknown_sensor" : "invalid";
      statistics_.add_refusal(code, refusal.message);
      add_refusal(index, code, refusal.message);
    }
    for (const MqttMessage& command : result.commands) {
      publish_message(command, 0);
    }
  }

  MqttDecoder::Times get_decoder_times() {
    // Strictly increasing, so that arrival times do not conflict.
    arrival_time_ = std::max(arrival_time_ + 1, clock_.get_wall_time());
    return {
        watermark_ ? *watermark_ + 1 : arrival_time_ - options_.max_disorder,
        arrival_time_};
  }

  void handle_marker(const MqttMessage& message) {
    Time time = 0;
    if (!options_.is_holding || !absl::SimpleAtoi(message.payload, &time) ||
        time < 0 || time > clock_.get_wall_time()) {
      return;
    }
    // The marker was sent after the acknowledgements of earlier messages.
    arrivals_.erase_before(time);
    watermark_ = unsent_watermark_ =
        std::min(time - options_.max_disorder,
                 decoder_.get_earliest_waiting_time()) -
        1;
  }

  void publish_marker() {
    const Time now = clock_.get_monotonic_time();
    if (!options_.is_holding || now < next_marker_time_) return;
    next_marker_time_ = now + kMarkerInterval;
    publish_message(
        {get_marker_topic(), std::to_string(clock_.get_wall_time())}, 1);
  }

  void handle_result(const WriteResult& result) {
    statistics_.add_result(result);
    for (const WriteRefusal& refusal : result.refusals) {
      add_refusal(result.readings[refusal.index].context, refusal.code,
                  refusal.message);
    }
  }

  void add_refusal(std::size_t index, const std::string& code,
                   const std::string& text) {
    const std::string topic =
        index < messages_.size() ? messages_[index].topic : "";
    log_warning(fmt::format("{} refused so far; topic={}: {}: {}",
                            statistics_.refused_count, topic, code, text));
    refusals_.push_back({{"topic", topic}, {"code", code}, {"message", text}});
    if (refusals_.size() == kMaxRefusalsPerMessage) publish_refusals();
  }

  void publish_refusals() {
    if (refusals_.empty()) return;
    const nlohmann::json body = {{"refused", std::exchange(refusals_, {})}};
    publish_message(
        {topic_prefix_ + "/refusals",
         body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)},
        1);
  }

  // A lost connection is handled when the next batch is received.
  void publish_message(const MqttMessage& message, int qos) {
    const absl::Status status = session_->publish_message(message, qos);
    if (!status.ok()) log_warning(std::string(status.message()));
  }

  void log_warning(const std::string& text) {
    const Time now = clock_.get_monotonic_time();
    if (now < next_log_time_) return;
    next_log_time_ = now + kLogInterval;
    fmt::print(stderr, "mqtt-bridge: {}\n", text);
  }

  void log_counts() {
    const Time now = clock_.get_monotonic_time();
    if (now < next_counts_time_) return;
    next_counts_time_ = now + kCountsInterval;
    fmt::print(stderr, "mqtt-bridge: sent={} refused={} ignored={}\n",
               statistics_.sent_count, statistics_.refused_count,
               statistics_.ignored.get_total_count());
  }

  std::string get_marker_topic() const { return topic_prefix_ + "/marker"; }

  const BridgeOptions& options_;
  WriteStatistics& statistics_;
  std::string topic_prefix_;
  const plant::PlantDefinition& plant_;
  MqttDecoder decoder_;
  ArrivalLog arrivals_;
  absl::StatusOr<bool> delivers_copies_;
  CopyDetector copies_;
  SystemClock clock_;
  boost::asio::io_context io_context_{1};
  boost::asio::signal_set signals_{io_context_, SIGINT, SIGTERM};
  ClusterClient client_;
  RevisionWatcher revisions_;
  ReadingWriter writer_;
  std::unique_ptr<MqttSession> session_;
  // The current batch. A reading's context is an index into it.
  std::vector<ReceivedMessage> messages_;
  std::vector<nlohmann::json> refusals_;
  std::optional<Time> watermark_;
  std::optional<Time> unsent_watermark_;
  Time arrival_time_ = 0;
  Time next_marker_time_ = 0;
  Time next_log_time_ = kMinTime;
  Time next_counts_time_ = clock_.get_monotonic_time() + kCountsInterval;
  bool is_new_session_ = false;
  bool has_lost_broker_ = false;
  bool is_idle_ = true;
  bool is_stopping_ = false;
};

}  // namespace

absl::Status run_mqtt_bridge(const BridgeOptions& options,
                             WriteStatistics& statistics) {
  if (options.source.empty() ||
      options.source.find_first_of("+#/") != std::string::npos) {
    return absl::InvalidArgumentError(fmt::format(
        "--source=\"{}\" must be one level of an MQTT topic", options.source));
  }
  // After a power cut the bridge may start before the cluster.
  absl::StatusOr<std::shared_ptr<plant::PlantDefinition>> plant;
  bool is_first_attempt = true;
  retry_until_done(kReconnectPolicy, std::nullopt, [&] {
    plant = fetch_sensor_catalog(options.cluster);
    if (!absl::IsUnavailable(plant.status())) return true;
    if (std::exchange(is_first_attempt, false)) {
      fmt::print(stderr, "mqtt-bridge: waiting for the cluster: {}\n",
                 std::string(plant.status().message()));
    }
    return false;
  });
  TWINWARP_RETURN_IF_ERROR(plant.status());
  return MqttBridge(options, **plant, statistics).run_until_stopped();
}

}  // namespace twinwarp
