// Compares the bottleneck and its candidates with paired runs of each station's
// speed-up, on the random plants of the seeds [FIRST, END).

#include <fmt/format.h>

#include <array>
#include <cstdio>

#include "absl/strings/numbers.h"
#include "plant/testing/random_shops.h"

namespace twinwarp::plant {
namespace {

constexpr Duration kPairedRunDuration = 40 * kDay;
// A lower best gain is the noise of the paired runs.
constexpr std::int64_t kMinBestGain = 30;
constexpr std::array kIntervalHours = {1, 8, 24, 168, 720};

struct Score {
  int answer_count = 0;
  // Those in which the first, or any candidate, is among the best.
  int right_count = 0;
  int covered_count = 0;
  // Those with a bottleneck, and the right ones of them.
  int certain_count = 0;
  int certain_right_count = 0;
  std::size_t candidate_count = 0;
};

void add_answer(const Kpis& kpis, const SpeedUpGains& gains, Score& score) {
  const std::vector<ObjectIndex>& candidates = kpis.bottleneck_candidates;
  const bool is_right = gains.has_best_station({candidates.at(0)});
  ++score.answer_count;
  score.right_count += is_right ? 1 : 0;
  score.covered_count += gains.has_best_station(candidates) ? 1 : 0;
  score.candidate_count += candidates.size();
  if (!kpis.bottleneck) return;
  ++score.certain_count;
  score.certain_right_count += is_right ? 1 : 0;
}

void run_benchmark(std::uint64_t first_seed, std::uint64_t end_seed) {
  std::array<Score, kIntervalHours.size()> scores;
  for (std::uint64_t seed = first_seed; seed < end_seed; ++seed) {
    const std::string file = RandomShops(seed).draw_file();
    const SpeedUpGains gains(file, kPairedRunDuration);
    if (gains.get_best_gain() <= kMinBestGain) continue;
    TestPlant plant(file, Mode::kForecast, /*seed=*/100);
    const KpiTotals from = plant.run_until(2 * kWeek).get_kpi_totals();
    for (std::size_t index = 0; index < scores.size(); ++index) {
      plant.run_until(2 * kWeek + kIntervalHours[index] * kHour);
      const KpiReport report = derive_kpi_report(plant.get_definition(), from,
                                                 plant.get_kpi_totals());
      add_answer(report.plant, gains, scores[index]);
    }
  }
  fmt::print("hours plants right covered certain certain_right candidates\n");
  for (std::size_t index = 0; index < scores.size(); ++index) {
    const Score& score = scores[index];
    fmt::print("{} {} {} {} {} {} {}\n", kIntervalHours[index],
               score.answer_count, score.right_count, score.covered_count,
               score.certain_count, score.certain_right_count,
               score.candidate_count);
  }
}

}  // namespace
}  // namespace twinwarp::plant

int main(int argument_count, char** arguments) {
  std::uint64_t first_seed = 0;
  std::uint64_t end_seed = 0;
  if (argument_count != 3 || !absl::SimpleAtoi(arguments[1], &first_seed) ||
      !absl::SimpleAtoi(arguments[2], &end_seed)) {
    fmt::print(stderr, "usage: {} FIRST_SEED END_SEED\n", arguments[0]);
    return 2;
  }
  twinwarp::plant::run_benchmark(first_seed, end_seed);
  return 0;
}
