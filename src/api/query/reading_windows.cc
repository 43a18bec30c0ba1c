#include "api/query/reading_windows.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/record_codec.h"
#include "history/codec.h"

namespace twinwarp {
namespace {

// The LPs of one query share this many readings equally, whatever their rate.
constexpr std::size_t kMaxQueryReadingCount = 500'000;
// The protocol thread serializes the result for a segment in one step.
constexpr std::size_t kMaxLpReadingCount = 20'000;
// Bounds the time for planning a query, unless the plant has more LPs.
constexpr std::size_t kMaxQuerySegmentCount = 2048;
// Leaves room for a rate that varies.
constexpr double kTargetUsage = 0.75;
constexpr double kMaxWindowGrowth = 8;

// Precedes the pb::Readings in the result of a WindowMapper.
struct ResultHeader {
  // The time through which the result is complete, or kMaxTime if that is `to`.
  Time complete_time = kMaxTime;
  std::uint64_t reading_count = 0;
  // That count, as a fraction of the mapper's limit.
  double usage = 0;
};

class WindowMapper : public SegmentMapper, private SegmentVisitor {
 public:
  WindowMapper(std::shared_ptr<const plant::PlantDefinition> plant,
               const ReadingFilter& filter, const MapArguments& arguments)
      : SegmentVisitor(select_readings(arguments.from, arguments.to,
                                       filter.sensor == ReadingFilter::kAny
                                           ? std::nullopt
                                           : std::optional(filter.sensor))),
        plant_(std::move(plant)),
        filter_(filter),
        max_count_(static_cast<std::uint32_t>(
            std::ceil(arguments.share * filter.max_count))) {}

  SegmentVisitor& get_visitor() override { return *this; }
  std::optional<std::string> finish_mapping() override {
    return encode_record(
               ResultHeader{complete_time_, reading_count_,
                            static_cast<double>(reading_count_) / max_count_}) +
           columns_.SerializeAsString();
  }

 private:
  void visit_readings(ReadingRange readings) override {
    for (const Reading& reading : readings) {
      if (reading.time > complete_time_) return;
      if (!filter_.matches_reading(*plant_, reading)) continue;
      append_reading(reading, columns_);
      if (++reading_count_ == max_count_) {
        complete_time_ = reading.time;
        truncate_selection(complete_time_);
      }
    }
  }

  const std::shared_ptr<const plant::PlantDefinition> plant_;
  const ReadingFilter filter_;
  const std::uint32_t max_count_;
  pb::Readings columns_;
  std::uint32_t reading_count_ = 0;
  Time complete_time_ = kMaxTime;
};

bool is_lp_complete(const std::vector<std::string>& segments) {
  return std::ranges::all_of(segments, [](const std::string& segment) {
    return decode_record<ResultHeader>(segment).complete_time == kMaxTime;
  });
}

// A bucket sort by time in several passes, each of which moves the readings to
// few enough positions for the cache. It needs no second array.
void sort_readings(std::span<Reading> readings) {
  constexpr std::size_t kBucketCount = 256;
  constexpr std::size_t kMaxComparedCount = 24;
  Time min_time = kMaxTime;
  Time max_time = kMinTime;
  for (const Reading& reading : readings) {
    min_time = std::min(min_time, reading.time);
    max_time = std::max(max_time, reading.time);
  }
  if (readings.size() <= kMaxComparedCount || min_time == max_time)
    return std::sort(readings.begin(), readings.end(), ReadingOrder());
  const int shift = std::bit_width(
      static_cast<std::uint64_t>(max_time - min_time) / kBucketCount);
  const auto get_bucket = [=](const Reading& reading) {
    return static_cast<std::uint64_t>(reading.time - min_time) >> shift;
  };
  std::array<std::size_t, kBucketCount> ends{};
  for (const Reading& reading : readings) ++ends[get_bucket(reading)];
  std::array<std::size_t, kBucketCount> positions{};
  std::exclusive_scan(ends.begin(), ends.end(), positions.begin(),
                      std::size_t{0});
  std::partial_sum(ends.begin(), ends.end(), ends.begin());
  for (std::size_t bucket = 0, begin = 0; bucket < kBucketCount; ++bucket) {
    // Each swap is final for one reading, and independent of the previous one.
    while (positions[bucket] < ends[bucket]) {
      for (std::size_t index = positions[bucket]; index < ends[bucket]; ++index)
        std::swap(readings[index],
                  readings[positions[get_bucket(readings[index])]++]);
    }
    if (ends[bucket] > begin + 1)
      sort_readings(readings.subspan(begin, ends[bucket] - begin));
    begin = ends[bucket];
  }
}

Duration get_segment_duration(const ApiContext& context) {
  return context.service.get_genesis().settings().segment_duration();
}

}  // namespace

struct ReadingWindows::Window {
  std::vector<Reading> readings;
  Time end_time = 0;
  // The maximum of all results.
  double usage = 0;
};

void ReadingWindows::register_function(ApiContext& context) {
  const auto create_mapper = [&context](const MapArguments& arguments) {
    return std::make_unique<WindowMapper>(
        context.get_plant(), decode_record<ReadingFilter>(arguments.argument),
        arguments);
  };
  context.service.register_history_function("readings",
                                            {.create_mapper = create_mapper,
                                             .needs_model = false,
                                             .maps_whole_spans = true});
}

std::size_t ReadingWindows::get_max_bytes(const ExportSelection& selection) {
  return kBytesPerExportedReading *
         std::min(kMaxQueryReadingCount,
                  selection.lps.size() * kMaxLpReadingCount);
}

ReadingWindows::ReadingWindows(ApiContext& context,
                               const ExportSelection& selection,
                               Interval interval,
                               std::shared_ptr<RequestControl> client)
    : context_(context),
      lps_(selection.lps),
      filter_(selection.filter),
      client_(std::move(client)),
      max_window_length_(
          get_segment_duration(context) *
          std::max<Duration>(1, kMaxQuerySegmentCount / lps_.size())),
      remaining_(interval),
      window_length_(get_segment_duration(context)) {}

void ReadingWindows::read_window(Callback<std::vector<Reading>> done) {
  done_ = std::move(done);
  has_query_ ? deliver_window() : query_lps(lps_);
}

void ReadingWindows::query_lps(const std::vector<LpIndex>& lps) {
  has_query_ = true;
  ReadingFilter filter = filter_;
  filter.max_count = std::clamp<std::size_t>(kMaxQueryReadingCount / lps.size(),
                                             1, kMaxLpReadingCount);
  context_.service.query_history(
      {"readings", encode_record(filter), remaining_.from, get_window_end(),
       lps, /*is_point_query=*/false, client_},
      [self = shared_from_this(), lps](absl::StatusOr<HistoryResult> results) {
        results.ok() ? self->accept_results(lps, *std::move(results))
                     : self->finish_query(results.status());
      });
}

// A few busy LPs would shorten the window of all, so they are read again, each
// with a larger share.
void ReadingWindows::accept_results(const std::vector<LpIndex>& lps,
                                    HistoryResult results) {
  const bool repeats_query =
      lps.size() > kMaxQueryReadingCount / kMaxLpReadingCount &&
      2 * std::ranges::count_if(results, is_lp_complete) > std::ssize(lps);
  std::vector<LpIndex> busy_lps;
  for (std::size_t index = 0; index < lps.size(); ++index) {
    if (repeats_query && !is_lp_complete(results[index])) {
      busy_lps.push_back(lps[index]);
    } else {
      results_.push_back(std::move(results[index]));
    }
  }
  busy_lps.empty() ? finish_query(absl::OkStatus()) : query_lps(busy_lps);
}

void ReadingWindows::finish_query(absl::Status status) {
  query_status_ = std::move(status);
  deliver_window();
}

void ReadingWindows::deliver_window() {
  if (!done_ || !query_status_) return;
  has_query_ = false;
  const auto done = std::exchange(done_, nullptr);
  const absl::Status status = *std::exchange(query_status_, std::nullopt);
  HistoryResult results = std::exchange(results_, {});
  if (!status.ok()) return done(status);
  context_.query_worker.run_task(
      [results = std::move(results), end_time = get_window_end()] {
        return merge_window(results, end_time);
      },
      [self = shared_from_this(), done](Window window) {
        self->advance_window(window);
        if (!self->is_complete()) self->query_lps(self->lps_);
        done(std::move(window.readings));
      });
}

ReadingWindows::Window ReadingWindows::merge_window(const HistoryResult& lps,
                                                    Time end_time) {
  Window window{.end_time = end_time};
  std::size_t reading_count = 0;
  for (const auto& segments : lps) {
    for (const std::string& segment : segments) {
      const auto header = decode_record<ResultHeader>(segment);
      window.end_time = std::min(window.end_time, header.complete_time);
      window.usage = std::max(window.usage, header.usage);
      reading_count += header.reading_count;
    }
  }
  window.readings.reserve(reading_count);
  pb::Readings columns;
  for (const auto& segments : lps) {
    for (const std::string& segment : segments) {
      TWINWARP_CHECK(
          columns.ParseFromArray(segment.data() + sizeof(ResultHeader),
                                 segment.size() - sizeof(ResultHeader)));
      const std::vector<Reading> readings = unpack_readings(columns);
      window.readings.insert(window.readings.end(), readings.begin(),
                             std::ranges::upper_bound(readings, window.end_time,
                                                      {}, &Reading::time));
    }
  }
  // The results of one LP are in order.
  if (lps.size() > 1) sort_readings(window.readings);
  return window;
}

void ReadingWindows::advance_window(const Window& window) {
  const Duration length = window.end_time - remaining_.from;
  const double growth =
      kTargetUsage / std::max(window.usage, kTargetUsage / kMaxWindowGrowth);
  window_length_ = std::clamp(
      window.end_time == get_window_end()
          ? static_cast<Duration>(growth * static_cast<double>(length))
          : std::max(length, window_length_ / 4),
      kMillisecond, max_window_length_);
  remaining_.from = window.end_time;
}

}  // namespace twinwarp
