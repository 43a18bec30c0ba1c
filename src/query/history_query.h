#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "flow/request_control.h"
#include "history/segment_scan.h"
#include "transport/network.h"

namespace twinwarp {

// Reads the committed history of several LPs on the nodes that store it.
struct HistoryQuery {
  // The name given to QueryService::register_function.
  std::string function;
  std::string argument;
  // The interval (from, to], or the instant `to` if from == to.
  Time from = 0;
  Time to = 0;
  // Empty means all LPs.
  std::vector<LpIndex> lps;
  // Selects WorkClass::kPointQuery instead of kPlantQuery.
  bool is_point_query = false;
  // Null for the cluster's own queries, which a backlog only delays.
  std::shared_ptr<RequestControl> client;
  // Replaces the interval and `lps` for a function with `map_node`.
  std::vector<NodeIndex> nodes;
};

// For each LP in query order, the results of its segments in time order. An
// instant has exactly one segment. With HistoryFunction::merge_results, one
// result can stand for consecutive ones, which are then omitted.
using HistoryResult = std::vector<std::vector<std::string>>;

// Computes a query's result for one segment, or for consecutive ones with
// HistoryFunction::maps_whole_spans. Each call runs on the protocol
// thread, and should take less than a millisecond.
class SegmentMapper {
 public:
  virtual ~SegmentMapper() = default;

  // It must ignore entries after MapArguments::to, which may be uncommitted.
  virtual SegmentVisitor& get_visitor() = 0;
  // Called after the scan until it returns the result.
  virtual std::optional<std::string> finish_mapping() = 0;
};

struct MapArguments {
  // The query's interval, clipped to the segment.
  Time from = 0;
  Time to = 0;
  // Of the segment.
  Time begin_time = 0;
  VersionIndex version = 0;
  LpIndex lp = 0;
  // Outlives the mapper.
  std::string_view argument;
  // The fraction of the query's interval that the mapped segments cover.
  // Mappers that limit their results to this share of a total bound an LP's
  // result.
  double share = 1;
};

using MapperFactory =
    std::function<std::unique_ptr<SegmentMapper>(const MapArguments&)>;
// Combines the results of consecutive segments into one. Must be associative.
using MergeFunction = std::function<std::string(std::span<const std::string>)>;

struct HistoryFunction {
  MapperFactory create_mapper;
  // May be empty.
  MergeFunction merge_results;
  // Keeps the last result for each LP, for a function that many nodes query
  // with the same arguments.
  bool caches_results = false;
  // Keeps the model of each segment's revision in memory while it is mapped.
  bool needs_model = true;
  // The mapper only encodes the segment. A whole sealed one that is no span is
  // so returned as it is stored.
  bool returns_encoded_segment = false;
  // One mapper and one result cover all queried segments of a stored span,
  // which is so decoded once.
  bool maps_whole_spans = false;
  // If set, it replaces the mapper for a segment of a stored span. It gets the
  // encoded span, and the number of later segments in that.
  std::function<std::string(std::string, std::uint64_t)> map_span;
  // If set, the function reads no history. It has one result for each node,
  // which is empty if the node did not answer.
  std::function<std::string(std::string_view argument)> map_node;
};

using StateFunction =
    std::function<std::string(LpState state, const MapArguments& arguments)>;

// Returns a mapper that applies `function` to the state at arguments.to.
std::unique_ptr<SegmentMapper> create_state_mapper(
    const StateSelection& selection, StateFunction function,
    const MapArguments& arguments);

// Returns a mapper that applies `function` to all readings of the interval.
std::unique_ptr<SegmentMapper> create_readings_mapper(
    std::function<std::string(const ReadingSet&)> function,
    const MapArguments& arguments);

}  // namespace twinwarp
