#include "api/ingest/reading_slices.h"

#include <algorithm>

#include "cluster/version_history.h"
#include "placement/placement.h"

namespace twinwarp {

PartitionedReadings partition_readings(const TwinService& service,
                                       std::span<const Reading> readings) {
  const pb::Genesis& genesis = service.get_genesis();
  const Time sealed_time =
      std::max(service.get_statistics().commit_point, genesis.start_time()) -
      genesis.settings().segment_duration();
  const auto is_sealed = [&](const Reading& reading) {
    return reading.time <= sealed_time && reading.time > genesis.start_time();
  };
  const pb::Configuration& configuration = service.get_configuration();
  const bool separates_sealed =
      configuration.epoch() > 0 && std::ranges::count_if(readings, is_sealed) >
                                       std::ptrdiff_t{kSliceSegmentCount};
  const PartitionedModel& model = service.get_model();
  const SegmentLayout layout = create_segment_layout(genesis, model.lp_count);
  PartitionedReadings result;
  result.recent.reserve(readings.size());
  for (std::uint32_t position = 0; position < readings.size(); ++position) {
    const Reading& reading = readings[position];
    if (!separates_sealed || !is_sealed(reading)) {
      result.recent.push_back(position);
      continue;
    }
    const LpIndex lp = model.get_sensor_lp(reading.sensor);
    result.sealed.push_back({get_primary(configuration, lp),
                             layout.find_segment(lp, reading.time), position});
  }
  return result;
}

std::vector<SliceSequence> slice_positions(const ReadingSlice& positions,
                                           std::span<const Reading> readings) {
  const auto get_run_key = [&](std::uint32_t position) {
    return std::pair(readings[position].time, readings[position].sensor);
  };
  std::vector<SliceSequence> sequences;
  auto begin = positions.begin();
  do {
    auto end = std::ranges::next(begin, kSliceReadingCount, positions.end());
    const auto limit =
        std::ranges::next(end, kSliceReadingCount, positions.end());
    while (end != limit && get_run_key(*end) == get_run_key(*(end - 1))) ++end;
    if (sequences.empty() || get_run_key(*begin) != get_run_key(*(begin - 1)))
      sequences.emplace_back();
    sequences.back().emplace_back(begin, end);
    begin = end;
  } while (begin != positions.end());
  return sequences;
}

std::vector<SliceSequence> slice_sealed_readings(
    std::vector<SealedReading> readings) {
  std::ranges::sort(readings);
  std::vector<SliceSequence> sequences;
  const SealedReading* previous = nullptr;
  std::size_t segment_count = 0;
  for (const SealedReading& reading : readings) {
    if (previous == nullptr || previous->primary != reading.primary) {
      sequences.emplace_back();
    } else if (previous->segment != reading.segment) {
      ++segment_count;
    }
    SliceSequence& slices = sequences.back();
    if (slices.empty() || slices.back().size() == kSliceReadingCount ||
        segment_count > kSliceSegmentCount) {
      slices.emplace_back();
      segment_count = 1;
    }
    slices.back().push_back(reading.position);
    previous = &reading;
  }
  return sequences;
}

}  // namespace twinwarp
