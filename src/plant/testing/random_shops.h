#pragma once

// Seeded plants of three shops in series, whose stations have similar
// capacities, and the gain of each station's speed-up. For tests.

#include <algorithm>
#include <random>

#include "plant/testing/test_plant.h"

namespace twinwarp::plant {

class RandomShops {
 public:
  explicit RandomShops(std::uint64_t seed) : random_(seed) {}

  std::string draw_file() {
    spread_ = draw_choice({0.05, 0.1, 0.2, 0.4});
    const bool has_calendars = draw_choice({false, true});
    add_object({{"type", "source"}});
    for (int shop = 0; shop < 3; ++shop) {
      if (shop > 0) add_buffer(draw_choice({2, 10, 50, 400}));
      add_shop(has_calendars && draw_choice({false, true}));
    }
    add_object({{"type", "sink"}});
    Json file = Json::parse(R"({"format":1,"calendars":[{"name":"days",
        "time_zone":"UTC","shifts":[{"start":"06:00","end":"22:00"}]}]})");
    file["objects"] = objects_;
    return file.dump();
  }

 private:
  using Json = nlohmann::json;

  template <typename Choice>
  Choice draw_choice(std::initializer_list<Choice> choices) {
    return choices.begin()[random_() % choices.size()];
  }

  // Adds `objects` in parallel, after the last ones.
  void add_objects(std::vector<Json> objects) {
    Json names;
    for (Json& object : objects) {
      object["name"] = fmt::format("o{}", objects_.size() + names.size());
      names.push_back(object["name"]);
    }
    for (; last_index_ < objects_.size(); ++last_index_)
      objects_[last_index_]["next"] = names;
    objects_.insert(objects_.end(), objects.begin(), objects.end());
  }
  void add_object(Json object) { add_objects({std::move(object)}); }
  void add_buffer(int capacity) {
    add_object({{"type", "buffer"}, {"capacity", capacity}});
  }

  void add_shop(bool has_two_shifts) {
    const double takt_seconds = has_two_shifts ? draw_choice({40, 50, 60}) : 60;
    const int capacity = draw_choice({0, 0, 1, 3});
    const int stage_count = draw_choice({1, 2, 3, 4, 6});
    for (int stage = 0; stage < stage_count; ++stage) {
      if (stage > 0) add_buffer(capacity);
      std::vector<Json> lanes(draw_choice({1, 1, 1, 1, 1, 1, 1, 2}));
      for (Json& station : lanes) {
        station =
            draw_station(takt_seconds * static_cast<double>(lanes.size()));
        if (has_two_shifts) station["calendar"] = "days";
      }
      add_objects(std::move(lanes));
    }
  }

  Json draw_station(double max_seconds) {
    const double seconds =
        max_seconds *
        (1 - spread_ * static_cast<double>(random_() % 100) / 100);
    const double deviation = draw_choice({0.0, 0.05, 0.2}) * seconds;
    return {
        {"type", "station"},
        {"cycle_time", deviation == 0 ? fmt::format("{:.2f}s", seconds)
                                      : fmt::format("lognormal {:.2f}s {:.2f}s",
                                                    seconds, deviation)},
        {"mtbf", fmt::format("exponential {}h", draw_choice({2, 5, 20}))},
        {"mttr", fmt::format("exponential {}m", draw_choice({2, 5, 15}))}};
  }

  std::mt19937_64 random_;
  // The cycle times differ by up to this share.
  double spread_ = 0;
  std::vector<Json> objects_;
  // The first object without successors.
  std::size_t last_index_ = 0;
};

// The jobs that a 5% shorter cycle gains at each station, from paired runs.
class SpeedUpGains {
 public:
  SpeedUpGains(const std::string& file, Duration duration) {
    const auto count_jobs = [&](const std::string& changes) {
      TestPlant plant(file, Mode::kForecast);
      plant.add_changes(changes);
      return plant.measure_until(duration).plant.job_count;
    };
    const std::int64_t baseline = count_jobs("");
    const TestPlant plant(file);
    for (const ObjectDefinition& object : plant.get_definition().objects) {
      const std::string change = fmt::format(
          R"({{"object":"{}","set":{{"cycle_time":"*0.95"}}}})", object.name);
      gains_.push_back(is_station(object.type) ? count_jobs(change) - baseline
                                               : 0);
    }
  }

  std::int64_t get_best_gain() const { return std::ranges::max(gains_); }
  // Whether one of `stations` has at least 90% of the best gain.
  bool has_best_station(const std::vector<ObjectIndex>& stations) const {
    return std::ranges::any_of(stations, [this](ObjectIndex station) {
      return 10 * gains_[station] >= 9 * get_best_gain();
    });
  }

 private:
  // By object.
  std::vector<std::int64_t> gains_;
};

}  // namespace twinwarp::plant
