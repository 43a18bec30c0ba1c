#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "flow/quota.h"
#include "history/segment.h"
#include "http/http.h"
#include "model/plant_version.h"
#include "query/history_query.h"

// Reads of the plant at one instant, committed or forecast. A function maps
// each LP where it is stored, the nodes of a tree merge the results, and the
// node that got the request finalizes them.
namespace twinwarp {

struct ApiContext;
class MetricWriter;
class TwinService;

using SharedPlantVersion = std::shared_ptr<const PlantVersion>;

// Returns the reader of the states of `version`, within a history function.
const PlantVersion& get_plant_version(const ApiContext& context,
                                      VersionIndex version);

// Calls `done` with the reader of the state at `time`, at once if that is in
// memory. The result may be used on any thread.
void load_plant_version(const ApiContext& context, Time time,
                        Callback<SharedPlantVersion> done);

// Thread-safe. `snapshot` is one LP, or several in a forecast, and `plant`
// reads its states.
using SnapshotFunction = std::function<std::string(const PlantVersion& plant,
                                                   const Snapshot& snapshot,
                                                   std::string_view argument)>;

struct SnapshotOptions {
  // May be empty.
  MergeFunction merge_results;
  // If false, no readings are scanned and Snapshot::reading_digest may be 0.
  bool has_reading_digest = false;
};

void register_snapshot_function(ApiContext& context, const std::string& name,
                                const SnapshotFunction& function,
                                const SnapshotOptions& options = {});

// A MergeFunction.
std::string select_greatest_result(std::span<const std::string> results);

struct PlantQuery {
  std::string function;
  std::string argument;
  // Empty means all LPs.
  std::vector<LpIndex> lps;
  // Reads the state that the version switch at the query's time produced,
  // instead of the one that it migrated. Requires a later commit point.
  bool reads_migrated_state = false;
  // The commit point of a recent answer, to read the same forecast. If that has
  // been discarded, or for 0, the current forecast answers.
  Time fork_time = 0;
  // The caller's reservation covers the results.
  bool is_memory_reserved = false;
};

// Returns a query of the LP of `object`, with `object` as the argument.
PlantQuery create_object_query(const ApiContext& context, std::string function,
                               ObjectIndex object);

// The query parameters "at" and "consistency".
struct TimeSelection {
  // Absent means the commit point, or wall-clock if speculative.
  std::optional<Time> time;
  bool is_speculative = false;
};

absl::StatusOr<TimeSelection> parse_time_selection(const HttpRequest& request);

struct PlantAnswer {
  Time time = 0;
  // Set if speculative: the commit point on which the answer is based.
  std::optional<Time> commit_point;
  std::vector<std::string> results;
  // The version that produced `results`.
  SharedPlantVersion plant;
  // For `results`. Must be released on the protocol thread.
  Quota::Reservation reservation;
  // See SpeculativeState.
  bool may_omit_other_lps = false;
};

// Calls `done` with `answer`, whose `plant` is then the version at `time`.
void complete_answer(const ApiContext& context, Time time, PlantAnswer answer,
                     Callback<PlantAnswer> done);

// Returns {"consistency", "time"}, and "commit_point" if speculative.
nlohmann::json describe_consistency(const PlantAnswer& answer);

// Returns `time` once it is known to be committed, or the confirmed commit
// point if `time` is absent. Errors call the time `field`.
void confirm_time(ApiContext& context, std::optional<Time> time,
                  std::string_view field, Callback<Time> done);

// `client` is as in HistoryQuery.
void query_plant(ApiContext& context, std::shared_ptr<RequestControl> client,
                 const TimeSelection& selection, PlantQuery query,
                 Callback<PlantAnswer> done);

// Calls `done` with a reservation, or after `timeout` with an overload error.
// The wait also bounds the request rate of clients that ignore Retry-After.
void reserve_query_memory(ApiContext& context, std::size_t bytes,
                          Callback<Quota::Reservation> done,
                          Duration timeout = 2 * kSecond);

// Replaces `reservation` with one for `bytes` that have been read of one object
// or of stored what-ifs. Returns false after it has sent a refusal.
bool reserve_read_memory(ApiContext& context, const Responder& responder,
                         std::size_t bytes, Quota::Reservation& reservation);

void write_query_metrics(ApiContext& context, MetricWriter& writer);

// The further query parameters of a reduction route.
struct ReductionParameters {
  std::vector<std::string> names;
  // Returns the argument of the route's function.
  std::function<absl::StatusOr<std::string>(const HttpRequest& request)>
      parse_argument = [](const HttpRequest&) { return std::string(); };
};

// Adds GET /v1/NAME, which evaluates `function` on all LPs and answers with
// what `render` returns on a worker thread.
void add_whole_plant_route(
    ApiContext& context, const std::string& name,
    const SnapshotFunction& function,
    const std::function<HttpResponse(const PlantAnswer& answer)>& render,
    ReductionParameters parameters = {}, const SnapshotOptions& options = {});

// Likewise, with describe_consistency and the fields that `reduce` returns.
void add_reduction_route(
    ApiContext& context, const std::string& name,
    const SnapshotFunction& function,
    const std::function<nlohmann::json(const PlantAnswer& answer)>& reduce,
    ReductionParameters parameters = {}, const SnapshotOptions& options = {});

// Returns the start of the retained history, with a margin in which a query can
// complete before retention passes that time.
Time get_history_start(const ApiContext& context);

// The query parameters "from" and "to": the committed interval (from, to].
struct Interval {
  Time from = 0;
  Time to = 0;
};

// `to` defaults to the commit point, and `from` to `default_length` before it
// or else to get_history_start; kMaxTime selects all time, retained or not.
// `from` is raised to the start time. Errors are sent to `responder`.
absl::Status confirm_interval(ApiContext& context, const HttpRequest& request,
                              Duration default_length,
                              const Responder& responder,
                              std::function<absl::Status(Interval)> on_success);

// Returns whether the query has "detail=full".
absl::StatusOr<bool> parse_full_detail(const HttpRequest& request);

// Parses the query parameter "area", which may be of any revision.
absl::StatusOr<std::optional<plant::AreaIndex>> parse_area(
    const ApiContext& context, const HttpRequest& request);

// Returns the last object that had `name` in the committed `interval`, with its
// start. Fails as create_unknown_name_error does.
absl::StatusOr<ObjectIndex> resolve_object(const ApiContext& context,
                                           std::string_view name,
                                           Interval interval);

// Returns kNotFound.
absl::Status create_unknown_name_error(const ApiContext& context,
                                       std::string_view field,
                                       std::string_view name);

// Returns a time at which the revision applies that the live timeline runs, as
// far as this node knows.
Time get_live_time(const ApiContext& context);

}  // namespace twinwarp
