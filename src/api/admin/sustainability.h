#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "api/admin/census_limit.h"
#include "api/api_context.h"
#include "kernel/reading.h"
#include "plant/definition/event_rate.h"

// Checks a live change or an edit with the parameters that will be in effect.
namespace twinwarp {

// The changes that came through one node, affect the event rate, and may be
// uncommitted.
class PendingChanges {
 public:
  using Announcement = std::shared_ptr<std::vector<Reading>>;

  // Shows `changes`, whose times are relative to `time`, to other checks until
  // the result is cleared or destroyed. So of two concurrent checks that each
  // begin with this, at least one sees the other's changes.
  Announcement announce_changes(std::span<const Reading> changes, Time time);
  // Adds changes that are being logged.
  void record_changes(std::span<const Reading> changes, Time commit_point);
  // Shows other checks that an edit is in progress, until the result is
  // destroyed.
  Quota::Reservation announce_edit() { return edits_.reserve_amount(1); }
  // `stored_changes` are in this node's tails. The node that they came through
  // may have failed.
  std::string encode_changes(std::vector<Reading> stored_changes) const;
  CensusLimit& get_census_limit() { return census_limit_; }

 private:
  std::vector<Reading> recorded_changes_;
  std::vector<Announcement::weak_type> announcements_;
  Quota edits_{SIZE_MAX};
  CensusLimit census_limit_;
};

void register_parameter_functions(
    ApiContext& context, const std::shared_ptr<const PendingChanges>& pending);

// May be used on any thread.
struct LiveParameters {
  // A commit point, with its plant and its overrides for each LP.
  Time time = 0;
  std::shared_ptr<const plant::PlantDefinition> plant;
  std::vector<std::string> overrides;
  // The PendingChanges of each node that has answered.
  HistoryResult pending_changes;
  std::size_t node_count = 0;
  // A later revision than `plant` if an edit is uncommitted.
  std::shared_ptr<const plant::PlantDefinition> newest_plant;
};

void query_live_parameters(ApiContext& context, Callback<LiveParameters> done);

// The result has only `time`, which is committed, `plant` and `overrides`.
void query_committed_parameters(ApiContext& context,
                                const std::shared_ptr<RequestControl>& client,
                                std::optional<Time> time,
                                Callback<LiveParameters> done);

// Returns the committed overrides that stay in effect in `plant`.
plant::ParameterOverrides convert_overrides(
    const LiveParameters& live, const plant::PlantDefinition& plant);

// Thread-safe. `own_changes` is an Announcement, or empty if `plant` is an
// edit. Fails as plant::check_event_rate does if an instant from their effect
// on is unsustainable, even if a later one undoes it, or if a source would be
// too fast for its planned orders. If that depends on
// another change that is only announced, the code is kUnavailable, as it is
// for a change that makes an object faster while an edit is announced.
absl::Status check_sustainability(const LiveParameters& live,
                                  const plant::PlantDefinition& plant,
                                  std::span<const Reading> own_changes);

}  // namespace twinwarp
