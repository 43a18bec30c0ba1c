#include "loadgen/feed_runner.h"

#include <fmt/format.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/system_clock.h"
#include "client/cluster_fetch.h"
#include "cluster/version_history.h"
#include "connectors/cluster_plant.h"
#include "loadgen/commit_lag_sampler.h"
#include "model/revision/plant_source.h"
#include "plant/definition/sensors.h"
#include "plant/file/plant_file.h"
#include "plant/kpi/kpi.h"

namespace twinwarp {
namespace {

using std::chrono::nanoseconds;
using Definition = std::shared_ptr<const plant::PlantDefinition>;

constexpr const char* kRevisionsTarget = "/v1/plant/revisions";
constexpr Duration kProgressInterval = 5 * kSecond;
// The plant's loading needs most of the lead of a switch.
constexpr Duration kRevisionPollInterval = 50 * kMillisecond;
// A poll for revisions that is less overdue does not delay the readings.
constexpr Duration kMaxRevisionPollDelay = kSecond;
// The lead of a revision over the next poll covers a shorter suspension.
constexpr Duration kMinSuspension = 100 * kMillisecond;

absl::StatusOr<GatewayShard> create_shard(
    const FeedOptions& options, const plant::PlantDefinition& definition) {
  const std::uint64_t count = options.gateway_count.value_or(
      std::max(get_default_gateway_count(definition), options.shard_count));
  if (options.shard_index >= options.shard_count ||
      options.shard_count > count) {
    return absl::InvalidArgumentError(fmt::format(
        "--shard={} must be less than --shards={}, which must not exceed "
        "--gateways={}",
        options.shard_index, options.shard_count, count));
  }
  const auto get_first_gateway = [&](std::uint32_t shard) {
    return static_cast<std::uint32_t>(count * shard / options.shard_count);
  };
  return GatewayShard{assign_gateways(definition, count),
                      get_first_gateway(options.shard_index),
                      get_first_gateway(options.shard_index + 1)};
}

// A replay needs only the sensors, and a synthetic feed the whole plant.
absl::StatusOr<Definition> load_definition(const FeedOptions& options) {
  if (!options.replay_path.empty())
    return fetch_sensor_catalog(options.cluster);
  const absl::StatusOr<std::string> text =
      options.plant_path.empty()
          ? fetch_from_random_node(options.cluster, "/v1/plant?revision=0")
          : read_file(options.plant_path);
  if (absl::IsPermissionDenied(text.status())) {
    return absl::PermissionDeniedError(fmt::format(
        "cannot fetch the plant to simulate; pass its file as --plant: {}",
        std::string(text.status().message())));
  }
  TWINWARP_RETURN_IF_ERROR(text.status());
  return plant::parse_revision(*text, nullptr);
}

// The synthetic plant, which is rebuilt with each revision of the cluster's.
class SyntheticPlant {
 public:
  using RevisionObserver =
      std::function<void(const plant::PlantDefinition&, const GatewayShard&)>;

  SyntheticPlant(Definition definition, GatewayShard shard,
                 RevisionObserver on_revision)
      : definition_(std::move(definition)),
        shard_(std::move(shard)),
        on_revision_(std::move(on_revision)) {}

  // The result is at the cluster's start time, and must not outlive this
  // object.
  absl::StatusOr<std::unique_ptr<SyntheticSensors>> create_sensors(
      const FeedOptions& options) {
    TWINWARP_ASSIGN_OR_RETURN(
        std::string body, fetch_from_any_node(options.cluster, "/v1/status"));
    const nlohmann::json status = nlohmann::json::parse(body);
    TWINWARP_ASSIGN_OR_RETURN(
        const Time start_time,
        parse_time(status.at("start_time").get<std::string>()));
    SyntheticOptions synthetic = options.synthetic;
    synthetic.seed =
        options.seed.value_or(status.at("seed").get<std::uint64_t>() + 1);
    auto sensors = std::make_unique<SyntheticSensors>(describe_revision(),
                                                      synthetic, start_time);
    if (options.slowdown > 0) {
      TWINWARP_RETURN_IF_ERROR(sensors->slow_down_stations(options.slowdown));
    }
    if (options.plant_path.empty() &&
        status.at("versions").back().contains("revision")) {
      TWINWARP_ASSIGN_OR_RETURN(
          body, fetch_from_random_node(options.cluster, kRevisionsTarget));
      TWINWARP_RETURN_IF_ERROR(add_switches(*sensors, body));
    }
    fmt::print(stderr, "feed: simulating the plant since {}\n",
               format_time(start_time));
    return sensors;
  }

  // `body` is a response to kRevisionsTarget.
  absl::Status add_switches(SyntheticSensors& sensors,
                            const std::string& body) {
    const auto genesis = std::make_shared<pb::Genesis>();
    if (!genesis->ParseFromString(body))
      return absl::InternalError(
          fmt::format("invalid response to GET {}", kRevisionsTarget));
    for (const pb::VersionSwitch& entry : genesis->switches()) {
      if (entry.revision() <= newest_revision_) continue;
      newest_revision_ = entry.revision();
      newest_switch_time_ = entry.time();
      // The gateways hold the commit point while they wait for the plant.
      const bool is_last = &entry == &*genesis->switches().rbegin();
      const auto definition =
          std::async(is_last ? std::launch::async : std::launch::deferred,
                     [genesis, id = entry.revision_id()] {
                       return twinwarp::load_definition(
                                  create_model_source(*genesis, id))
                           .value();
                     })
              .share();
      const auto is_loading = [definition] {
        return definition.wait_for(nanoseconds(0)) ==
               std::future_status::timeout;
      };
      sensors.add_switch(
          {entry.time(), is_loading, [this, definition, time = entry.time()] {
             return begin_revision(definition.get(), time);
           }});
    }
    return absl::OkStatus();
  }

  // Whether `body`, a response to kRevisionsTarget, has every added switch.
  bool contains_switches(const std::string& body) const {
    const auto is_newest = [this](const pb::VersionSwitch& entry) {
      return entry.revision() == newest_revision_ &&
             entry.time() == newest_switch_time_;
    };
    pb::Genesis genesis;
    return newest_revision_ == 0 ||
           (genesis.ParseFromString(body) &&
            std::ranges::any_of(genesis.switches(), is_newest));
  }

  std::uint32_t get_newest_revision() const { return newest_revision_; }

 private:
  SyntheticSensors::Revision describe_revision() const {
    SyntheticSensors::Revision revision{definition_};
    for (const plant::SensorDefinition& sensor : definition_->sensors)
      revision.is_in_shard.push_back(shard_.contains_object(sensor.object));
    return revision;
  }

  SyntheticSensors::Revision begin_revision(
      const std::shared_ptr<plant::PlantDefinition>& next, Time switch_time) {
    next->revision_end_times = definition_->revision_end_times;
    next->revision_end_times.push_back(switch_time);
    // A new object gets a gateway of its LP.
    std::vector<std::uint32_t> lp_gateways(next->lp_count);
    std::vector<std::uint32_t>& gateways = shard_.object_gateways;
    for (ObjectIndex object = 0; object < next->objects.size(); ++object) {
      std::uint32_t& gateway = lp_gateways[next->objects[object].lp];
      if (object == gateways.size()) gateways.push_back(gateway);
      gateway = gateways[object];
    }
    on_revision_(*next, shard_);
    definition_ = next;
    return describe_revision();
  }

  Definition definition_;
  GatewayShard shard_;
  const RevisionObserver on_revision_;
  std::uint32_t newest_revision_ = 0;
  Time newest_switch_time_ = 0;
};

// One run of a feed, on its own event loop.
class Feed {
 public:
  Feed(const FeedOptions& options, Definition definition, GatewayShard shard)
      : options_(options),
        definition_(std::move(definition)),
        shard_(std::move(shard)),
        client_(io_context_, options.cluster),
        gateways_(io_context_, client_, clock_, *definition_, options.gateways,
                  shard_) {}

  absl::Status prepare_feed() {
    TWINWARP_RETURN_IF_ERROR(options_.replay_path.empty() ? create_sensors()
                                                          : load_recording());
    if (!options_.record_path.empty()) {
      record_file_.open(options_.record_path);
      if (!record_file_) return create_record_error();
    }
    // The last values of an old file are not the plant's current state.
    if (!recording_ || options_.is_shifted_to_now) {
      gateways_.enable_resending();
    }
    // Each reading names its LP.
    client_.start_routing({});
    return absl::OkStatus();
  }

  absl::Status send_readings(nlohmann::json& report) {
    boost::asio::signal_set signals(io_context_, SIGINT, SIGTERM);
    signals.async_wait([&](boost::system::error_code error, int /*signal*/) {
      if (error) return;
      // A second signal gets its default action.
      signals.clear();
      stop_feed();
    });
    start_time_ = clock_.get_wall_time();
    const Time max_time = recording_ && !options_.is_shifted_to_now
                              ? recording_->get_next_time() - 1
                              : kMaxTime;
    start_drain_timer();
    // Otherwise all gateways would connect to the one node of --url.
    client_.await_routing([this, max_time] {
      gateways_.register_sources(max_time, [this](const absl::Status& status) {
        if (status.ok() && !is_stopping_) return start_sending();
        finish_feed(status);
      });
    });
    io_context_.run();

    report = create_report();
    if (record_file_.is_open() && !record_file_.flush()) {
      status_.Update(create_record_error());
    }
    const std::uint64_t lost_count =
        gateways_.get_statistics().refused_count + invalid_row_count_;
    if (recording_ && lost_count > 0) {
      status_.Update(absl::DataLossError(fmt::format(
          "{}: {} readings were invalid or refused; all others are durable",
          options_.replay_path, lost_count)));
    }
    return status_;
  }

 private:
  absl::Status create_record_error() const {
    return absl::InvalidArgumentError(
        fmt::format("cannot write --record={}", options_.record_path));
  }

  absl::Status create_sensors() {
    TWINWARP_ASSIGN_OR_RETURN(sensors_, plant_.create_sensors(options_));
    sensors_->skip_until(clock_.get_wall_time());
    // The time that the first call took.
    sensors_->skip_until(clock_.get_wall_time());
    if (options_.plant_path.empty()) watch_revisions();
    return absl::OkStatus();
  }

  void watch_revisions() {
    revisions_.emplace(
        io_context_, client_,
        RevisionWatcher::Options{
            .revision = plant_.get_newest_revision(),
            .target = kRevisionsTarget,
            .add_revision = std::bind_front(&SyntheticPlant::add_switches,
                                            &plant_, std::ref(*sensors_)),
            .reset_revisions = std::bind_front(&Feed::handle_restore, this),
            .poll_interval = kRevisionPollInterval});
    gateways_.set_pause_condition([this] { return check_poll_overdue(); });
  }

  // Called at each tick. A suspended process has sent no poll, so no delay is
  // tolerated after it resumes.
  bool check_poll_overdue() {
    const Time now = clock_.get_monotonic_time();
    const Duration tick_interval =
        options_.gateways.flush_interval / (shard_.end - shard_.begin);
    if (now - std::exchange(tick_time_, now) > tick_interval + kMinSuspension)
      resume_time_ = now;
    const bool has_resumed = now - resume_time_ < kMaxRevisionPollDelay;
    return revisions_->get_covered_time() <
           now - (has_resumed ? 0 : kMaxRevisionPollDelay);
  }

  absl::Status handle_restore(const std::string& body) {
    if (plant_.contains_switches(body))
      return plant_.add_switches(*sensors_, body);
    status_ = absl::FailedPreconditionError(
        fmt::format("the cluster was restored without revision={} of the "
                    "simulated plant; start the feed again",
                    plant_.get_newest_revision()));
    gateways_.request_stop();
    stop_feed();
    return status_;
  }

  absl::Status load_recording() {
    ReadingsFileOptions format = options_.replay_format;
    std::uint64_t error_count = 0;
    format.handle_invalid_row = [&](const std::string& message) {
      constexpr std::uint64_t kMaxPrintedCount = 100;
      if (++error_count <= kMaxPrintedCount) {
        fmt::print(stderr, "feed: {}: {}\n", options_.replay_path, message);
      }
    };
    TWINWARP_ASSIGN_OR_RETURN(
        ReadingsFile file,
        load_plant_readings(options_.replay_path, *definition_, format));
    for (const std::string& warning : file.warnings)
      fmt::print(stderr, "feed: warning: {}: {}\n", options_.replay_path,
                 warning);
    invalid_row_count_ = std::max(file.invalid_count, error_count);
    ignored_ = file.ignored;
    ignored_.add_count("repeated reading", file.duplicate_count);
    std::vector<Reading>& readings = file.readings;
    const Time first_time = readings.empty() ? 0 : readings.front().time;
    const std::size_t other_count =
        std::erase_if(readings, [&](const Reading& reading) {
          return !shard_.contains_object(
              plant::get_sensor_object(*definition_, reading.sensor));
        });
    ignored_.add_count("sensor of another --shard", other_count);
    recording_.emplace(std::move(readings));
    recording_start_time_ = first_time;
    return absl::OkStatus();
  }

  void start_sending() {
    is_sending_ = true;
    drain_timer_.cancel();
    // Every source now holds the commit point before this time.
    start_time_ = clock_.get_wall_time();
    if (sensors_) sensors_->skip_until(start_time_);
    if (recording_ && options_.is_shifted_to_now) {
      recording_->shift_times(recording_start_time_, start_time_ + 1);
    }
    if (options_.duration > 0) {
      if (sensors_) sensors_->stop_at(start_time_ + options_.duration);
      duration_timer_.expires_after(nanoseconds(options_.duration));
      duration_timer_.async_wait([this](boost::system::error_code error) {
        if (!error) stop_feed();
      });
    }
    if (options_.lag_interval > 0 && options_.shard_index == 0) {
      sampler_.emplace(io_context_, client_, clock_, options_.lag_interval);
    }
    fmt::print(stderr, "feed: sending through {} gateways\n",
               shard_.end - shard_.begin);
    schedule_progress();
    gateways_.send_stream(
        sensors_ ? static_cast<ReadingStream&>(*sensors_) : *recording_,
        [this](const NamedReading& reading) { record_reading(reading); },
        [this](const absl::Status& status) { finish_feed(status); });
  }

  void record_reading(const NamedReading& reading) {
    if (!record_file_.is_open()) return;
    std::string line;
    append_reading_json(line, reading);
    record_file_ << line << '\n';
  }

  void stop_feed() {
    if (std::exchange(is_stopping_, true)) return;
    if (sensors_) sensors_->stop_at(clock_.get_wall_time());
    if (recording_ || !is_sending_) gateways_.request_stop();
    start_drain_timer();
  }

  void start_drain_timer() {
    drain_timer_.expires_after(nanoseconds(options_.drain_timeout));
    drain_timer_.async_wait([this](boost::system::error_code error) {
      if (error) return;
      finish_feed(absl::UnavailableError(fmt::format(
          "requests are undecided after --drain-timeout={}; last error: {}",
          format_duration(options_.drain_timeout),
          std::string(client_.get_last_error().message()))));
    });
  }

  void finish_feed(const absl::Status& status) {
    status_.Update(status);
    io_context_.stop();
  }

  void schedule_progress() {
    progress_timer_.expires_after(nanoseconds(kProgressInterval));
    progress_timer_.async_wait([this](boost::system::error_code error) {
      if (error) return;
      const WriteStatistics& statistics = gateways_.get_statistics();
      fmt::print(stderr, "feed: sent={} refused={} undecided={} retries={}\n",
                 statistics.sent_count, statistics.refused_count,
                 statistics.get_undecided_count(), client_.get_retry_count());
      schedule_progress();
    });
  }

  nlohmann::json create_report() const {
    WriteStatistics statistics = gateways_.get_statistics();
    statistics.ignored = ignored_;
    if (recording_) {
      statistics.ignored.add_count("after the end of the feed",
                                   recording_->get_remaining_count());
    }
    nlohmann::json report = statistics.convert_to_json();
    report["acknowledged"] = gateways_.get_acknowledged_count();
    report["refused_share"] =
        static_cast<double>(statistics.refused_count) /
        static_cast<double>(std::max<std::uint64_t>(statistics.sent_count, 1));
    report["invalid_rows"] = invalid_row_count_;
    report["retries"] = client_.get_retry_count();
    report["gateways"] = shard_.end - shard_.begin;
    report["start_time"] = format_time(start_time_);
    report["wall_seconds"] =
        static_cast<double>(clock_.get_wall_time() - start_time_) / kSecond;
    if (sampler_) report["commit_lag_ms"] = sampler_->convert_to_json();
    return report;
  }

  const FeedOptions& options_;
  Definition definition_;
  GatewayShard shard_;
  SystemClock clock_;
  boost::asio::io_context io_context_{1};
  ClusterClient client_;
  FeedGateways gateways_;
  SyntheticPlant plant_{definition_, shard_,
                        std::bind_front(&FeedGateways::set_plant, &gateways_)};
  std::optional<RevisionWatcher> revisions_;
  std::unique_ptr<SyntheticSensors> sensors_;
  std::optional<RecordedStream> recording_;
  std::optional<CommitLagSampler> sampler_;
  boost::asio::steady_timer duration_timer_{io_context_};
  boost::asio::steady_timer drain_timer_{io_context_};
  boost::asio::steady_timer progress_timer_{io_context_};
  std::ofstream record_file_;
  Time start_time_ = 0;
  Time recording_start_time_ = 0;
  // Monotonic times of the last tick, and of the last one after a suspension.
  Time tick_time_ = 0;
  Time resume_time_ = 0;
  std::uint64_t invalid_row_count_ = 0;
  IgnoredCounts ignored_;
  bool is_sending_ = false;
  bool is_stopping_ = false;
  absl::Status status_;
};

}  // namespace

absl::Status run_feed(const FeedOptions& options, nlohmann::json& report) {
  TWINWARP_ASSIGN_OR_RETURN(Definition definition, load_definition(options));
  TWINWARP_ASSIGN_OR_RETURN(GatewayShard shard,
                            create_shard(options, *definition));
  Feed feed(options, std::move(definition), std::move(shard));
  TWINWARP_RETURN_IF_ERROR(feed.prepare_feed());
  return feed.send_readings(report);
}

absl::StatusOr<nlohmann::json> compute_true_kpis(const FeedOptions& options,
                                                 Time from, Time to) {
  TWINWARP_ASSIGN_OR_RETURN(const Definition definition,
                            load_definition(options));
  SyntheticPlant truth(definition, {assign_gateways(*definition, 1)},
                       [](const auto&...) {});
  TWINWARP_ASSIGN_OR_RETURN(const auto sensors, truth.create_sensors(options));
  const auto count_kpis_at = [&](Time time) {
    sensors->skip_until(time);
    return plant::count_kpis(sensors->get_definition(),
                             sensors->take_snapshot());
  };
  const Time now = SystemClock().get_wall_time();
  if (from < sensors->get_time() || to <= from || to > now) {
    return absl::InvalidArgumentError(fmt::format(
        "--true-kpis {} {} must be an interval between the cluster's "
        "start_time={} and now={}",
        format_time(from), format_time(to), format_time(sensors->get_time()),
        format_time(now)));
  }
  const plant::KpiTotals first = count_kpis_at(from);
  const std::uint32_t first_revision = sensors->get_definition().revision;
  const plant::KpiTotals last = count_kpis_at(to);
  const plant::PlantDefinition& revised = sensors->get_definition();
  if (revised.revision != first_revision) {
    return absl::InvalidArgumentError(
        "--true-kpis must lie within one revision of the plant");
  }
  return convert_to_json(revised, derive_kpi_report(revised, first, last));
}

}  // namespace twinwarp
