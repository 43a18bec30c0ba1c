#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/lifetime.h"
#include "clock/cluster_clock.h"
#include "cluster/control.pb.h"
#include "commit/grant_issuer.h"
#include "commit/tree_relay.h"
#include "flow/admission_pacer.h"
#include "flow/admission_queue.h"
#include "ingest/batch.h"
#include "ingest/gate_sources.h"
#include "ingest/ingest.pb.h"
#include "ingest/outage_planner.h"
#include "ingest/resend_planner.h"
#include "ingest/sequence_assigner.h"
#include "ingest/timestamp_quota.h"
#include "ingest/write_order.h"
#include "replication/log_writer.h"
#include "replication/segment_loader.h"

namespace twinwarp {

// Decides the readings of a primary's LPs during one epoch. No verdict precedes
// the first wave, because the records of an epoch that is never activated may
// be discarded.
class PrimaryAdmission {
 public:
  // view.primaries are the epoch's. `on_admitted` receives new readings
  // once they are in the tails of their replicas.
  PrimaryAdmission(const NodeContext& context, const ClusterView& view,
                   const ClusterClock& clock, const ReplicaStore& replicas,
                   SegmentLoader& loader, LogWriter& writer,
                   GateSources& gate_sources, WriteOrder& write_order,
                   MemoryAccount& memory, TreeRelay& tree, GrantIssuer& grants,
                   std::function<void(const ReadingSet&)> on_admitted);

  void admit_readings(const pb::AdmitRequest& message,
                      Callback<pb::AdmitReply> reply);

  // Admits a bad-quality reading for each sensor of the wave's due losses. No
  // new reading at or before its close_time is admitted for the rest of the
  // epoch.
  void handle_wave(const pb::Directive::Wave& wave);

  // Makes the requests with a reading after `time` fail, until the next call.
  // Returns a time at or after every admitted reading.
  Time set_time_limit(Time time);

  // `time` is committed in this epoch.
  void record_commit(Time time);
  // Decides the readings that waited for it.
  void handle_revocation(const pb::RevocationReply& reply);

  // Answers all requests with is_interrupted, at the end of the epoch.
  void abort_requests();

  void tick();

  // Of the oldest reading that waits for admission; kMaxTime without any.
  Time get_queued_time() const { return queue_.get_oldest_time(); }

  pb::FlowReport create_flow_report(bool is_disk_full) const;

 private:
  using RequestId = std::uint64_t;
  struct Request {
    bool is_outdated() const { return origin && origin->is_outdated; }
    bool has_waiting_readings() const {
      return !deferred_positions.empty() || !early_positions.empty();
    }

    Callback<pb::AdmitReply> reply;
    Time start_time = 0;
    std::vector<Admission> admissions;
    // The unfinished writes and lookups in sealed segments.
    std::size_t awaited_count = 0;
    // A refusal as late is final only once its time is committed; until then a
    // new epoch would admit the reading.
    Time latest_refused_time = kMinTime;
    // The request's readings, until its resends are stored.
    std::vector<Reading> readings;
    ResendOptions resend_options;
    std::string source;
    bool is_holding = false;
    std::optional<Time> watermark;
    // Set until the watermark is published without an undecided reading.
    std::optional<pb::BatchPart> part;
    // The highest that its source had sent to this node before it.
    Time earlier_watermark = kMinTime;
    bool is_watermark_published = false;
    // The latest time for which it has called TreeRelay::await_commit.
    Time awaited_time = kMinTime;
    std::uint64_t source_version = 0;
    // The granted readings. They wait for a revocation, or for their commit.
    std::vector<std::size_t> deferred_positions;
    // Later readings exceed max_ahead. It never rises, so that a request with
    // dense timestamps is decided.
    Time max_time = kMaxTime;
    // The readings between get_max_admissible_time() and max_time. They exceed
    // max_ahead only if this node's monotonic clock has jumped, which the next
    // waves show.
    std::vector<std::size_t> early_positions;
    std::vector<Resend> resends;
    std::uint32_t revision = 0;
    // Set if `readings` do not have the sequences under which they are stored.
    std::optional<WriteOrigin> origin;
  };
  struct Lookup {
    std::size_t position = 0;
    Reading reading;
  };

  void log_outages(const pb::Directive::Wave& wave);
  // For the writers without a hold that have stopped polling.
  void log_poll_outages(Time close_time);
  void store_poll_outages(GateSources::OverduePolls polls);
  void close_time(Time time);
  const Segment& get_tail(SensorIndex sensor) const;
  void store_readings(const ReadingSet& readings);
  // Also binds the sensors of `readings` to the source of `request`.
  void store_source_readings(const Request& request,
                             const ReadingSet& readings);
  // Whether the source of `request` vouches for its values after an outage that
  // starts at `outage_time`.
  bool is_current_after(const Request& request, Time outage_time) const;
  // Returns whether `request` has candidates or resends. Requires: its refusals
  // are final.
  bool store_resends(Request& request);
  // Adds the stored resends of the duplicate and late `readings` to `request`,
  // since the reply to an earlier attempt may have been lost.
  void report_stored_resends(Request& request,
                             std::span<const Reading> readings) const;
  void await_durable(RequestId id);
  // Replies and erases the request, unless it has to wait.
  void finish_if_decided(RequestId id);
  void finish_decided_requests();
  // Fails the requests that started before the running time `start_time`.
  void fail_requests(Time start_time);
  void schedule_admission();
  void decide_request(Request pending);
  void decide_readings(RequestId id, const std::vector<std::size_t>& positions);
  // Gives `readings` of `request` the sequences under which they are stored.
  std::vector<MergedRun> merge_with_tails(const Request& request,
                                          std::vector<Reading>& readings);
  // Adds a resend to `admitted` unless the last write of `run` is its last
  // stored value. `last` is the run's last reading, at `position` of `request`.
  void restore_last_write(Request& request, std::size_t position,
                          const Reading& last, const MergedRun& run,
                          ReadingSet& admitted);
  // Adds `reading` and the results of plan_corrections to `admitted`.
  void add_admitted_reading(Request& request, std::size_t position,
                            const Reading& reading, ReadingSet& admitted);
  bool is_superseded(const Request& request, SensorIndex sensor) const {
    return request.origin &&
           write_order_.is_superseded(sensor, *request.origin);
  }
  // Revokes the grant, or asks for a notice of commit, as the deferred and the
  // late readings of `request` need.
  void request_verdicts(Request& request);
  void publish_watermark(Request& request);
  void decide_deferred_readings();
  void decide_early_readings();
  // The latest time at which no reading can be stored now.
  Time get_frozen_time() const {
    return std::max(closed_time_, grants_.get_granted_time());
  }
  // A jump of this node's monotonic clock does not raise it.
  Time get_max_admissible_time() const {
    return clock_.get_earliest_time() + context_.get_settings().max_ahead();
  }
  absl::Status check_revision(const Request& request) const;
  // Whether the sensor of a resend or an outage exists at its time.
  bool has_sensor(const Reading& generated) const;
  absl::Status check_request(const Request& request) const;
  Admission decide_reading(const Reading& reading, const ReadingSet& stored,
                           const ReadingSet& admitted, Request& request) const;
  void update_full_times(const ReadingSet& admitted);
  void search_segment(RequestId id, SegmentId segment,
                      std::vector<Lookup> lookups);
  void decide_lookups(Request& request, const std::vector<Lookup>& lookups,
                      const ReadingSet& stored);
  void finish_step(RequestId id, const absl::Status& status);
  bool is_decided(const Request& request) const;
  void send_reply(const Request& request) const;

  const NodeContext& context_;
  const ClusterView& view_;
  const ClusterClock& clock_;
  const ReplicaStore& replicas_;
  SegmentLoader& loader_;
  LogWriter& writer_;
  GateSources& gate_sources_;
  WriteOrder& write_order_;
  TreeRelay& tree_;
  GrantIssuer& grants_;
  const std::function<void(const ReadingSet&)> on_admitted_;
  ResendPlanner resend_planner_;
  OutagePlanner outage_planner_{context_, gate_sources_, replicas_};
  AdmissionQueue queue_;
  AdmissionPacer pacer_;
  FullTimestamps full_times_{context_.memory_budget_bytes};
  bool is_admission_scheduled_ = false;
  bool is_activated_ = false;
  bool has_ended_ = false;
  Time closed_time_ = kMinTime;
  Time time_limit_ = kMaxTime;
  Time commit_time_ = kMinTime;
  // A wave's close_time.
  Time next_poll_check_time_ = kMinTime;
  RequestId last_request_id_ = 0;
  std::map<RequestId, Request> requests_;
  Lifetime lifetime_;
};

}  // namespace twinwarp
