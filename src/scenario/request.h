#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "kernel/reading.h"
#include "plant/definition/definition.h"
#include "scenario/scenario.pb.h"
#include "scenario/window.h"

namespace twinwarp {

// The limits that docs/what-if.md states.
inline constexpr Duration kMaxHorizon = plant::kWeek;
inline constexpr std::uint32_t kMaxReplicationCount = 200;
// These give a first interval. A precision is judged from this many on.
inline constexpr std::uint32_t kFirstReplicationCount = 5;
// A request with a precision starts this many before it knows their variance.
inline constexpr std::uint32_t kInitialReplicationCount = 8;
inline constexpr std::size_t kMaxAlternativeCount = 16;
// The horizon without the extension, times the number of runs.
inline constexpr Duration kMaxSimulatedDuration = 3200 * kHour;
inline constexpr std::int64_t kMaxSampleCount = 500;
// Samples times areas, counting the whole plant as an area.
inline constexpr std::int64_t kMaxSeriesPointCount = 10'000;
// A run stays within one group of this many consecutive nodes at most, which
// bounds each node's number of peers.
inline constexpr std::uint32_t kMaxWorkerCount = 128;
inline constexpr std::size_t kMaxLabelBytes = 200;
// Without its plant file.
inline constexpr std::size_t kMaxRequestBytes = 64 << 10;
inline constexpr std::size_t kMaxRequestWithPlantBytes = 32 << 20;
inline constexpr std::size_t kMaxPlantDeltaBytes = 256 << 10;

// Returns an error that names the field and value unless `request`, whose
// horizon is not extended yet, can run.
// Takes up to a millisecond for each change that selects an area or a type.
absl::Status validate_request(const plant::PlantDefinition& definition,
                              const pb::ScenarioRequest& request);

// Sets selected_objects and change_value_count of a valid request. Takes as
// long as validate_request.
void set_selected_objects(const plant::PlantDefinition& definition,
                          pb::ScenarioRequest& request);

// Does nothing if `request` has a sample interval.
void set_default_sample_interval(const plant::PlantDefinition& definition,
                                 pb::ScenarioRequest& request);

// Sets the optional fields that are absent, except the fork time.
void apply_request_defaults(const plant::PlantDefinition& definition,
                            std::uint64_t seed, pb::ScenarioRequest& request);

// The functions below require a valid request with the defaults applied.

// Returns a request for each alternative, with all of its changes, or else
// `request`.
std::vector<pb::ScenarioRequest> list_alternatives(
    const pb::ScenarioRequest& request);

// Ignores the alternatives.
absl::StatusOr<std::vector<Reading>> convert_request_changes(
    const plant::PlantDefinition& definition,
    const pb::ScenarioRequest& request);

// IDs sort by `time`, and end in "-" and `number`. `attempt` distinguishes the
// submissions of a repeated request, which may have different fork times.
std::string format_scenario_id(
    Time time, std::uint64_t number,
    std::optional<std::uint32_t> attempt = std::nullopt);

bool has_changes(const pb::ScenarioRequest& request);
// Whether `request` edits the plant, or has a change other than "watch".
bool changes_behavior(const pb::ScenarioRequest& request);

// Returns `request` with another fork time, and with "after" extended so that
// no change takes effect earlier. Returns nothing if the result would be
// invalid.
std::optional<pb::ScenarioRequest> move_fork_time(pb::ScenarioRequest request,
                                                  Time fork_time);

// Whether a baseline, which also samples the extension, would have few enough
// samples.
bool is_recordable(const plant::PlantDefinition& definition, Duration horizon,
                   Duration sample_interval);

// Returns the ids of the "watch" changes.
std::set<std::string> list_watched_parts(const pb::ScenarioRequest& request);
std::vector<plant::Threshold> list_thresholds(
    const pb::ScenarioRequest& request);

// Returns the ID that the watched body `id` has in the runs.
std::string get_simulated_id(const pb::ScenarioRequest& request,
                             const std::string& id);

// A replication is one run, followed by its baseline if the request has one,
// and by the later alternatives.
std::uint32_t count_runs_per_replication(const pb::ScenarioRequest& request);
std::uint32_t count_runs(const pb::ScenarioRequest& request);
// Returns how many earlier requests with the same ID this one has replaced.
std::uint32_t count_repetitions(const pb::ScenarioRequest& request);
// Returns the number of replications that start regardless of any result.
std::uint32_t count_initial_replications(const pb::ScenarioRequest& request);

// Leaves the nodes empty.
pb::RunSpecification specify_run(const pb::ScenarioRequest& request,
                                 std::uint32_t run_index);

}  // namespace twinwarp
