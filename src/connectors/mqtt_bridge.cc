#include "connectors/mqtt_bridge.h"

#include <fmt/format.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>

#include "base/system_clock.h"
#include "client/blocking_retry.h"
#include "cluster/settings.h"
#include "connectors/bridge_watermark.h"
#include "connectors/cluster_plant.h"
#include "connectors/message_queue.h"
#include "connectors/message_reader.h"
#include "connectors/outbound_publisher.h"
#include "connectors/pending_readings.h"
#include "connectors/publisher_table.h"
#include "connectors/series_claimer.h"
#include "plant/definition/sensors.h"
#include "sources/hold_lease.h"

namespace twinwarp {
namespace {

constexpr Duration kBrokerPollTimeout = 50 * kMillisecond;
constexpr std::chrono::milliseconds kClusterPollTimeout(10);
// How long a batch waits for the cluster before the bridge reads further ones.
constexpr Duration kReadAheadDelay = 100 * kMillisecond;
// The same once the cluster responds again. Messages are acknowledged together,
// which needs a moment at which all are decided.
constexpr Duration kAcknowledgementTimeout = 5 * kSecond;
// How long the bridge waits for the cluster after a signal.
constexpr Duration kBridgeStopTimeout = 3 * kSecond;
// A longer time between two reads from the broker is a pause of the bridge.
constexpr Duration kMaxReadInterval = kSecond;
// A broker that acknowledges this many markers, and delivers nothing with QoS
// 1, has no backlog and so drops them.
constexpr int kMaxUnreturnedMarkerCount = 20;
constexpr std::size_t kMaxDecodeBatchSize = 20000;
// The watermark and the broker's connection wait for a batch.
constexpr Duration kMaxDecodeBatchDuration = 200 * kMillisecond;
constexpr std::size_t kMaxBufferedReadingCount = 5'000'000;
constexpr RetryPolicy kReconnectPolicy{.initial_delay = 50 * kMillisecond,
                                       .max_delay = 200 * kMillisecond};
constexpr Duration kLimitsPollInterval = 5 * kSecond;
constexpr Duration kCountsInterval = kMinute;

// Returns kMaxTime unless `body` is a response to GET /v1/commit.
Time parse_commit_point(const std::string& body) {
  simdjson::dom::parser parser;
  simdjson::dom::element field;
  if (parser.parse(body)["commit_point"].get(field)) return kMaxTime;
  return parse_time_json(field).value_or(kMaxTime);
}

// Receives a batch, makes it durable, and acknowledges it. The broker keeps no
// message with QoS 0, so the bridge goes on reading while the cluster is away.
class MqttBridge {
 public:
  MqttBridge(const BridgeOptions& options, plant::PlantDefinition& plant,
             WriteStatistics& statistics)
      : options_(options),
        statistics_(statistics),
        plant_(plant),
        reader_(options, plant),
        pending_({kMaxBufferedReadingCount,
                  std::bind_front(&MqttBridge::send_reading, this),
                  std::bind_front(&MqttBridge::report_drop, this)}),
        client_(io_context_, options.cluster),
        revisions_(io_context_, client_,
                   {plant.revision, "/v1/sensors?revision={}",
                    [this](const std::string& body) {
                      return update_plant(revisions_.get_switch_time(), body);
                    },
                    /*fetches_switch_times=*/true,
                    std::bind_front(&MqttBridge::reset_plant, this)}),
        writer_(client_, options.source,
                [this](const WriteResult& result) { handle_result(result); }) {
    if (const auto saved = reader_.get_saved_watermark();
        saved && options.is_holding) {
      watermark_.raise_watermark(*saved);
      has_lost_broker_ = true;
    }
    writer_.enable_resending();
    writer_.set_deferral_handler(
        std::bind_front(&MqttBridge::handle_deferral, this));
    client_.start_routing(list_sensor_lps(plant));
    const pb::MqttState state = reader_.take_loaded_state();
    if (state.has_delivers_copies())
      saved_delivers_copies_ = state.delivers_copies();
    // The saved readings wait for the claims of the saved bindings.
    add_result(reader_.get_decoder().take_result(), "", false);
    pending_.import_state(state);
    if (options.is_holding) publishers_.import_state(state);
    signals_.async_wait([this](auto... /*result*/) { is_stopping_ = true; });
  }

  absl::Status run_until_stopped() {
    RetrySchedule schedule(kReconnectPolicy);
    while (is_running()) {
      absl::Status status = run_session();
      if (status.ok()) break;
      if (is_trial_connection_open()) {
        // The broker may have refused the session because of that connection.
        finish_trial(/*allows_second_connection=*/false);
      } else if (!absl::IsUnavailable(status)) {
        return status;
      }
      warnings_.log_warning(std::string(status.message()));
      detect_denied_markers();
      has_lost_broker_ = true;
      session_.reset();
      forward_messages();
      io_context_.run_for(std::chrono::nanoseconds(
          schedule.take_next_delay(clock_.get_monotonic_time()).value_or(0)));
    }
    finish_run();
    return writer_.get_status();
  }

 private:
  absl::Status update_plant(std::optional<Time> switch_time,
                            const std::string& body) {
    absl::Status status = add_sensors(body, switch_time, plant_);
    client_.start_routing(list_sensor_lps(plant_));
    return status;
  }

  absl::Status reset_plant(const std::string& body) {
    const plant::NameTable names = plant_.sensor_names;
    const plant::NameHistory history = plant_.sensor_history;
    const std::size_t sensor_count = plant_.sensors.size();
    const std::uint32_t former_revision = plant_.revision;
    TWINWARP_RETURN_IF_ERROR(update_plant(std::nullopt, body));
    const std::uint32_t revision = std::min(former_revision, plant_.revision);
    for (SensorIndex sensor = 0; sensor < sensor_count; ++sensor) {
      if (!is_same_sensor(plant_, sensor,
                          history.get_name(names, sensor, revision),
                          revision)) {
        reader_.get_decoder().release_sensor(sensor);
      }
    }
    return absl::OkStatus();
  }

  void poll_limits() {
    if (clock_.get_monotonic_time() < next_limits_time_) return;
    next_limits_time_ = kMaxTime;
    limits_request_ = client_.send_until_decided(
        client_.choose_endpoint(), {.target = "/v1/status"},
        [this](const absl::StatusOr<ClientResponse>& response) {
          next_limits_time_ = clock_.get_monotonic_time() + kLimitsPollInterval;
          has_polled_limits_ = true;
          // The writer reports an error that no retry changes.
          if (response.ok()) {
            limits_ = parse_source_limits(response->body, options_.source)
                          .value_or(limits_);
            max_hold_ = limits_.max_hold;
          }
          limits_.max_hold =
              std::min(limits_.max_hold, options_.max_publisher_wait);
          tracker_.set_max_ahead(limits_.max_ahead);
        });
  }

  bool is_running() const { return !is_stopping_ && writer_.get_status().ok(); }

  bool is_idle() const {
    return queue_.is_empty() && pending_.is_empty() && writer_.is_idle();
  }

  bool may_acknowledge() const {
    return !queue_.blocks_acknowledgement() &&
           !pending_.blocks_acknowledgement();
  }

  MqttOptions create_client_options() const {
    MqttOptions broker = options_.broker;
    broker.client_id = "twinwarp-" + options_.source;
    return broker;
  }

  MqttOptions create_session_options() const {
    MqttOptions broker = create_client_options();
    broker.topic_filters.insert(broker.topic_filters.end(),
                                options_.will_filters.begin(),
                                options_.will_filters.end());
    broker.retained_filters = options_.will_filters;
    broker.topic_filters.push_back(marker_topic_);
    for (const std::string& filter : options_.broker.topic_filters) {
      if (const auto wider_filter = widen_sparkplug_filter(filter)) {
        broker.optional_filters.push_back(*wider_filter);
      }
    }
    broker.uses_subscription_ids = delivers_copies_.value_or(false);
    return broker;
  }

  absl::Status run_session() {
    if (!allows_second_connection_) {
      start_trial();
    } else if (*allows_second_connection_) {
      probe_broker();
    }
    const MqttOptions broker = create_session_options();
    TWINWARP_ASSIGN_OR_RETURN(session_, MqttSession::connect_to_broker(broker));
    is_new_session_ = true;
    for (bool was_subscribed = false; is_running();) {
      TWINWARP_RETURN_IF_ERROR(serve_broker());
      forward_messages();
      if (!is_idle()) io_context_.run_one_for(kClusterPollTimeout);
      io_context_.poll();
      log_counts();
      if (!session_->is_subscribed() || std::exchange(was_subscribed, true)) {
        continue;
      }
      fmt::print(stderr, "mqtt-bridge: subscribed at {}:{}\n", broker.host,
                 broker.port);
      if (!delivers_copies_.ok()) {
        fmt::print(stderr,
                   "mqtt-bridge: overlapping filters may repeat messages, "
                   "because the probe of the broker failed: {}\n",
                   std::string(delivers_copies_.status().message()));
      }
    }
    return absl::OkStatus();
  }

  void finish_run() {
    is_stopping_ = true;
    stop_deadline_ = clock_.get_monotonic_time() + kBridgeStopTimeout;
    while (writer_.get_status().ok() &&
           clock_.get_monotonic_time() < stop_deadline_) {
      forward_messages();
      if (is_idle()) break;
      io_context_.run_one_for(kClusterPollTimeout);
    }
    if (!session_ || !may_acknowledge()) return;
    publish_outbound_messages();
    session_->acknowledge_and_disconnect();
  }

  absl::Status serve_broker() {
    const Time now = clock_.get_monotonic_time();
    if (may_acknowledge()) {
      session_->acknowledge_messages();
      if (session_->is_subscribed()) publish_messages();
      read_ahead_time_.reset();
    } else {
      session_->send_keepalive();
      watermark_.record_suspension();
      if (!read_ahead_time_) read_ahead_time_ = now + kReadAheadDelay;
      if (now < *read_ahead_time_ && !is_new_session_) return absl::OkStatus();
    }
    TWINWARP_ASSIGN_OR_RETURN(
        std::vector<ReceivedMessage> messages,
        session_->receive_messages(is_idle() ? kBrokerPollTimeout : 0));
    if (session_->is_connected() && std::exchange(is_new_session_, false)) {
      start_connection();
    }
    if (!messages.empty()) record_reception();
    detect_pause();
    // The broker has sent all that it had when the read began.
    const bool is_drained = messages.size() < MqttSession::kMaxBatchSize &&
                            (messages.empty() || !messages.back().was_queued);
    for (ReceivedMessage& message : messages) queue_message(std::move(message));
    if (auto marker = std::exchange(unpublished_marker_, {});
        marker && is_drained) {
      record_reception();
      queue_message({*std::move(marker)});
    }
    return absl::OkStatus();
  }

  // The hold may have expired in a silence, and no other would follow it.
  void record_reception() {
    if (watermark_.record_reception() && options_.is_holding)
      fetch_commit_point();
  }

  // Call this after each read.
  void detect_pause() {
    const Time now = clock_.get_monotonic_time();
    if (now - std::exchange(last_read_time_, now) > kMaxReadInterval)
      backlog_end_time_ = kMaxTime;
  }

  // The session publishes nothing else, and may be closed after each denial.
  void detect_denied_markers() {
    if (!session_ ||
        !absl::IsPermissionDenied(session_->get_publish_status()) ||
        std::exchange(are_markers_denied_, true)) {
      return;
    }
    fmt::print(stderr,
               "mqtt-bridge: the broker denies topic=\"{}\", so messages that "
               "wait there may be late; allow it, and restart the bridge\n",
               marker_topic_);
  }

  void detect_dropped_markers() {
    if (session_->get_consecutive_puback_count() > kMaxUnreturnedMarkerCount &&
        !std::exchange(are_markers_dropped_, true)) {
      warnings_.log_warning(fmt::format(
          "the broker does not deliver topic=\"{}\", so messages that wait "
          "there may be late; allow the bridge to read it",
          marker_topic_));
    }
  }

  // Deletes the session of the second connection.
  void probe_broker() {
    if (delivers_copies_.ok()) return;
    delivers_copies_ =
        probe_delivers_copies(create_client_options(), marker_topic_);
  }

  // A broker that derives the client ID from the login gives both connections
  // one session. So an existing session stays until the trial has ended.
  void start_trial() {
    const MqttOptions broker = create_client_options();
    trial_connection_ = open_second_connection(broker, /*is_persistent=*/true);
    if (trial_connection_.ok() && !(*trial_connection_)->is_resumed()) {
      (*trial_connection_)->acknowledge_and_disconnect();
      probe_broker();
      trial_connection_ =
          open_second_connection(broker, /*is_persistent=*/false);
    } else if (!delivers_copies_.ok() && saved_delivers_copies_) {
      delivers_copies_ = *saved_delivers_copies_;
    } else if (!delivers_copies_.ok()) {
      delivers_copies_ = trial_connection_.ok()
                             ? absl::FailedPreconditionError(
                                   "it would delete an existing session")
                             : trial_connection_.status();
    }
  }

  bool is_trial_connection_open() {
    return trial_connection_.ok() &&
           (*trial_connection_)->receive_messages(kBrokerPollTimeout).ok();
  }

  void finish_trial(bool allows_second_connection) {
    allows_second_connection_ = allows_second_connection;
    const bool was_resumed =
        trial_connection_.ok() && (*trial_connection_)->is_resumed();
    if (trial_connection_.ok() && !was_resumed)
      (*trial_connection_)->acknowledge_and_disconnect();
    trial_connection_ = absl::CancelledError();
    // A crash in start_trial has left that session, and a clean start ends it.
    if (was_resumed && allows_second_connection) {
      open_second_connection(create_client_options(), /*is_persistent=*/false)
          .IgnoreError();
    }
  }

  void publish_outbound_messages() {
    if (allows_second_connection_.value_or(false))
      return outbound_.flush_messages();
    const absl::Status status = outbound_.publish_in_session(*session_);
    if (!status.ok()) warnings_.log_warning(std::string(status.message()));
  }

  void start_connection() {
    // A broker that derives the client ID from the login has closed the trial
    // connection. There, each second connection would delete the session.
    if (!allows_second_connection_ &&
        (trial_connection_.ok() ||
         absl::IsPermissionDenied(trial_connection_.status()))) {
      // Only the first connection's session has subscriptions.
      finish_trial(is_trial_connection_open() &&
                   !(*trial_connection_)->has_received_message());
    }
    // The broker may have restarted together with the bridge.
    const bool follows_outage = has_lost_broker_ || session_->is_resumed();
    watermark_.start_connection(follows_outage);
    backlog_end_time_ = kMaxTime;
    queue_.push_entry({.is_session_resumed = session_->is_resumed(),
                       .gap_start_time = watermark_.get_earliest_time()});
    if (follows_outage && options_.is_holding) fetch_commit_point();
  }

  // A watermark at the commit point holds it through the reconnect grace.
  void fetch_commit_point() {
    commit_request_ = client_.send_until_decided(
        client_.choose_endpoint(), {.target = "/v1/commit"},
        [this](const absl::StatusOr<ClientResponse>& response) {
          if (response.ok())
            watermark_.raise_watermark(parse_commit_point(response->body));
        });
  }

  // Returns the monotonic time up to which queued messages may be decoded.
  Time get_decodable_time() const {
    // The report then counts their readings, even if the cluster is away.
    if (clock_.get_monotonic_time() > stop_deadline_ - kBridgeStopTimeout / 2)
      return kMaxTime;
    // Further claims would keep the watermark waiting.
    return !has_polled_limits_ || claimer_.has_deferred_readings()
               ? kMinTime
               : revisions_.get_covered_time();
  }

  void queue_message(ReceivedMessage message) {
    MessageQueue::Entry entry{.message = std::move(message)};
    entry.is_marker = entry.message.topic == marker_topic_;
    if (entry.is_marker && entry.message.packet_id != 0)
      are_markers_dropped_ = false;
    entry.is_backlog = backlog_end_time_ || entry.message.was_queued;
    if (const auto time = parse_marker_time(options_, entry.message)) {
      if (time >= backlog_end_time_) backlog_end_time_.reset();
      if (options_.is_holding && watermark_.is_valid_marker(*time))
        entry.marker_time = time;
    }
    queue_.push_entry(std::move(entry));
  }

  void publish_messages() {
    publish_outbound_messages();
    if (!options_.is_holding && !options_.format.uses_arrival_time) return;
    const std::optional<Time> time = watermark_.take_due_marker();
    if (!time) return;
    if (backlog_end_time_ == kMaxTime) backlog_end_time_ = time;
    MqttMessage marker{marker_topic_, std::to_string(*time)};
    detect_denied_markers();
    detect_dropped_markers();
    if (are_markers_denied_ || are_markers_dropped_)
      unpublished_marker_ = marker;
    if (are_markers_denied_) return;
    // A lost connection is handled when the next batch is received.
    const absl::Status status = session_->publish_message(marker, 1).status();
    if (!status.ok()) warnings_.log_warning(std::string(status.message()));
  }

  // After a lost hold, the KPI sensors have bad quality until their next
  // values.
  void detect_lost_hold() {
    const Time wall_time = clock_.get_wall_time();
    if (writer_.get_decided_watermark() < wall_time - kCurrentSourceLag) return;
    const Time now = clock_.get_monotonic_time();
    // The cluster measures this duration on its own clock.
    if (now - std::exchange(current_time_, now).value_or(now) >
        max_hold_ - max_hold_ / 10)
      reader_.get_decoder().request_rebirths(wall_time);
  }

  void forward_messages() {
    poll_limits();
    detect_lost_hold();
    const Time last_monotonic_time = get_decodable_time();
    bool has_qos_1 = false;
    const Time deadline = clock_.get_monotonic_time() + kMaxDecodeBatchDuration;
    for (std::size_t count = 0;
         count < kMaxDecodeBatchSize && clock_.get_monotonic_time() < deadline;
         ++count) {
      const auto entry = queue_.pop_entry(last_monotonic_time);
      if (!entry) break;
      has_qos_1 |= entry->message.packet_id != 0 && !entry->is_marker;
      decode_entry(*entry);
    }
    const Time time = queue_.take_front_time();
    add_result(reader_.finish_batch(is_stopping_ ? kMaxTime : time,
                                    get_decoder_times(time)),
               "", has_qos_1);
    save_state();
    claimer_.send_claims();
    flush_readings();
  }

  void flush_readings() {
    std::optional<Time> watermark;
    if (pending_.send_kept_readings() && !claimer_.has_deferred_readings() &&
        !is_stopping_ && session_ && session_->is_delivering()) {
      watermark = watermark_.take_watermark(
          reader_.get_decoder().get_earliest_waiting_time());
    }
    writer_.flush_readings(watermark);
  }

  void decode_entry(const MessageQueue::Entry& entry) {
    MqttDecoder::Times times = get_decoder_times(entry.arrival_time);
    times.is_backlog = entry.is_backlog;
    if (entry.is_session_resumed) {
      // fetch_commit_point may have raised the watermark since.
      times.earliest_time = entry.gap_start_time.value_or(times.earliest_time);
      // After a crash the cluster may have a newer watermark than the state
      // file. The arrival of its marker was saved before it was sent.
      if (const auto saved = reader_.get_saved_arrival_time();
          saved && *saved < entry.arrival_time) {
        times.earliest_time =
            std::max(times.earliest_time, *saved - options_.max_disorder);
      }
      gap_start_time_ = times.earliest_time;
      return add_result(
          reader_.start_connection(*entry.is_session_resumed, times,
                                   queue_.list_renumbered_hashes()),
          "", false);
    }
    if (!entry.is_backlog) gap_start_time_.reset();
    // A will in the backlog may be as old as the gap.
    MqttDecoder::Times message_times = times;
    if (gap_start_time_ && !is_sparkplug_topic(entry.message.topic))
      message_times.earliest_time = *gap_start_time_;
    const MqttDecoder::Result result =
        reader_.read_message(entry.message, message_times);
    const bool has_qos_1 = entry.message.packet_id != 0;
    add_result(result, entry.message.topic, has_qos_1);
    if (options_.is_holding) {
      publishers_.record_message(entry.message.topic, result.batch.entries,
                                 entry.arrival_time, times.earliest_time);
    }
    if (entry.marker_time) watermark_.apply_marker(*entry.marker_time);
    Time newest_time = kMinTime;
    for (const ReadingBatch::Entry& added : result.batch.entries) {
      newest_time = std::max(newest_time, added.reading.time);
    }
    if (has_qos_1) watermark_.add_timestamp(newest_time, entry.arrival_time);
  }

  MqttDecoder::Times get_decoder_times(Time arrival_time) const {
    return {watermark_.get_earliest_time().value_or(arrival_time -
                                                    options_.max_disorder),
            arrival_time};
  }

  void save_state() {
    const Time now = clock_.get_monotonic_time();
    if (now < next_save_time_) return;
    pb::MqttState state;
    pending_.export_state(reader_.needs_snapshot(), state);
    publishers_.export_state(reader_.needs_snapshot(), state);
    const std::optional<bool> former = saved_delivers_copies_;
    if (delivers_copies_.ok()) saved_delivers_copies_ = *delivers_copies_;
    if (saved_delivers_copies_ &&
        (reader_.needs_snapshot() || saved_delivers_copies_ != former)) {
      state.set_delivers_copies(*saved_delivers_copies_);
    }
    const absl::Status status =
        reader_.save_state(writer_.get_decided_watermark(), std::move(state));
    if (status.ok()) return pending_.confirm_save();
    next_save_time_ = now + WarningLog::kInterval;
    fmt::print(stderr, "mqtt-bridge: --state-file: {}\n",
               std::string(status.message()));
  }

  void add_result(const MqttDecoder::Result& result, const std::string& topic,
                  bool blocks_acknowledgement) {
    for (const SeriesBinding& binding : result.bindings)
      claimer_.add_binding(binding);
    for (const std::string& warning : result.warnings)
      fmt::print(stderr, "mqtt-bridge: warning: {}\n", warning);
    const ReadingBatch& batch = result.batch;
    statistics_.sent_count += batch.refusals.size();
    statistics_.ignored.add_counts(batch.ignored);
    std::vector<NamedReading> readings;
    readings.reserve(batch.entries.size());
    for (const ReadingBatch::Entry& entry : batch.entries) {
      const Reading& reading = entry.reading;
      readings.push_back(
          {plant::get_sensor_name(plant_, reading.sensor, reading.time),
           reading.time, reading.sequence, reading.value});
    }
    pending_.add_readings(topic, blocks_acknowledgement, std::move(readings));
    for (const ReadingBatch::Refusal& refusal : batch.refusals) {
      const std::string code =
          refusal.is_unknown_sensor ? "unknown_sensor" : "invalid";
      statistics_.add_refusal(code, refusal.message);
      add_refusal(topic, code, refusal.message);
    }
    if (result.conflict) {
      ++statistics_.sent_count;
      statistics_.add_refusal("conflict", *result.conflict);
      add_refusal(topic, "conflict", *result.conflict);
    }
    for (const MqttMessage& command : result.commands)
      outbound_.add_command(command);
  }

  void record_decision(const NamedReading& reading) {
    if (const auto sensor = plant::find_sensor(
            plant_, reading.sensor, plant_.find_revision(reading.time))) {
      tracker_.record_decision(
          {reading.time, *sensor, reading.sequence, reading.value});
    }
  }

  void remove_readings(std::span<const OutgoingReading> decided_readings) {
    for (const OutgoingReading& decided : decided_readings)
      record_decision(decided.reading);
    pending_.remove_readings(decided_readings);
  }

  void send_reading(OutgoingReading reading) {
    ++statistics_.sent_count;
    claimer_.add_reading(std::move(reading));
  }

  void refuse_series(const SeriesBinding& binding, const std::string& owner,
                     const std::vector<OutgoingReading>& readings) {
    reader_.get_decoder().replace_binding(
        {binding.sensor, binding.scope, owner});
    const std::string message =
        create_conflict_resolution({.tag = binding.tag}, binding.sensor,
                                   owner.empty() ? "(undecided)" : owner)
            .reason;
    for (const OutgoingReading& reading : readings) {
      statistics_.add_refusal("unknown_sensor", message);
      add_refusal(pending_.get_topic(reading), "unknown_sensor", message);
    }
    remove_readings(readings);
  }

  void report_drop(const std::string& topic, const NamedReading& reading,
                   bool is_first) {
    const std::string text = fmt::format(
        "sensor=\"{}\" loses its readings from time={}, because {} readings "
        "wait for the cluster",
        reading.sensor, format_time(reading.time), kMaxBufferedReadingCount);
    ++statistics_.sent_count;
    statistics_.add_refusal("buffer_full", text);
    if (is_first) add_refusal(topic, "buffer_full", text);
    record_decision(reading);
  }

  // An unacknowledged message would stop the markers and all later messages.
  void handle_deferral(OutgoingReading& reading, const WriteRefusal& refusal) {
    if (pending_.detach_reading(reading)) {
      add_refusal(pending_.get_topic(reading), refusal.code,
                  refusal.message + "; it is not archived yet");
    }
  }

  void handle_result(const WriteResult& result) {
    statistics_.add_result(result);
    for (const WriteRefusal& refusal : result.refusals) {
      const OutgoingReading& refused = result.readings[refusal.index];
      if (pending_.is_detached(refused)) continue;
      add_refusal(pending_.get_topic(refused), refusal.code, refusal.message);
      if (refusal.code != "too_far_ahead") continue;
      if (const auto sensor =
              plant::find_sensor(plant_, refused.reading.sensor)) {
        tracker_.discard_future_time(*sensor, refused.reading.time);
      }
    }
    remove_readings(result.readings);
    const Time now = clock_.get_monotonic_time();
    if (read_ahead_time_ && *read_ahead_time_ <= now) {
      read_ahead_time_ = now + kAcknowledgementTimeout;
    }
  }

  void add_refusal(const std::string& topic, const std::string& code,
                   const std::string& text) {
    warnings_.log_warning(fmt::format("{} refused so far; topic={}: {}: {}",
                                      statistics_.refused_count, topic, code,
                                      text));
    outbound_.add_refusal(topic, code, text);
  }

  void log_counts() {
    const Time now = clock_.get_monotonic_time();
    if (now < next_counts_time_) return;
    next_counts_time_ = now + kCountsInterval;
    fmt::print(stderr, "mqtt-bridge: sent={} refused={} ignored={}\n",
               statistics_.sent_count, statistics_.refused_count,
               statistics_.ignored.get_total_count());
  }

  const BridgeOptions& options_;
  WriteStatistics& statistics_;
  const std::string marker_topic_ = get_marker_topic(options_);
  plant::PlantDefinition& plant_;
  absl::StatusOr<bool> delivers_copies_;
  // For a start at which the probe would delete the session.
  std::optional<bool> saved_delivers_copies_;
  SystemClock clock_;
  MessageReader reader_;
  SensorTracker& tracker_ = reader_.get_decoder().get_tracker();
  MessageQueue queue_{clock_};
  PendingReadings pending_;
  SourceLimits limits_{get_default_settings().max_hold(),
                       get_default_settings().max_ahead()};
  // Unlike that of limits_, --max-publisher-wait does not limit it.
  Duration max_hold_ = limits_.max_hold;
  // The last monotonic time at which the decided watermark was current.
  std::optional<Time> current_time_;
  PublisherTable publishers_{
      plant_, limits_, options_.max_disorder,
      std::bind_front(&SensorTracker::is_dead, &tracker_)};
  BridgeWatermark watermark_{
      clock_, options_.max_disorder, options_.reconnect_grace,
      std::bind_front(&PublisherTable::limit_watermark, &publishers_)};
  OutboundPublisher outbound_{create_client_options(),
                              "twinwarp/" + options_.source + "/refusals"};
  WarningLog warnings_;
  boost::asio::io_context io_context_{1};
  boost::asio::signal_set signals_{io_context_, SIGINT, SIGTERM};
  ClusterClient client_;
  RevisionWatcher revisions_;
  ReadingWriter writer_;
  SeriesClaimer claimer_{
      client_,
      plant_,
      {options_.source, reader_.get_options_hash(),
       std::bind_front(&ReadingWriter::add_reading, &writer_),
       std::bind_front(&MqttBridge::refuse_series, this),
       std::bind_front(&MqttBridge::flush_readings, this)}};
  std::unique_ptr<MqttSession> session_;
  // Open while the first session connects, to decide the next field.
  absl::StatusOr<std::unique_ptr<MqttSession>> trial_connection_;
  std::optional<bool> allows_second_connection_;
  std::unique_ptr<PendingRequest> commit_request_;
  std::unique_ptr<PendingRequest> limits_request_;
  // If markers do not return, this one follows the messages of the next read.
  std::optional<MqttMessage> unpublished_marker_;
  // Set while a received message may not be acknowledged.
  std::optional<Time> read_ahead_time_;
  Time last_read_time_ = 0;
  // The time of the first marker after a pause or a reconnect, until it
  // returns; kMaxTime until it is published.
  std::optional<Time> backlog_end_time_;
  // Of the connection whose backlog is being decoded.
  std::optional<Time> gap_start_time_;
  Time next_limits_time_ = kMinTime;
  Time next_save_time_ = kMinTime;
  Time stop_deadline_ = kMaxTime;
  Time next_counts_time_ = clock_.get_monotonic_time() + kCountsInterval;
  bool has_polled_limits_ = false;
  bool are_markers_denied_ = false;
  bool are_markers_dropped_ = false;
  bool is_new_session_ = false;
  bool has_lost_broker_ = false;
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
