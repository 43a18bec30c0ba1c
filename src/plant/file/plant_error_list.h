#pragma once

#include <cstddef>
#include <cstdint>
#include <exception>
#include <utility>
#include <vector>

#include "plant/file/plant_file.h"

namespace twinwarp::plant {

// The mistakes that have been found in a plant file.
class PlantErrorList {
 public:
  // Ends the reading of a file.
  struct LimitReached : std::exception {
    explicit LimitReached(std::vector<PlantError> found)
        : errors(std::move(found)) {}

    std::vector<PlantError> errors;
  };

  PlantErrorList() = default;
  explicit PlantErrorList(std::size_t max_count) : max_count_(max_count) {}

  // Throws LimitReached once there are max_count errors.
  void add_error(PlantError error) {
    errors_.push_back(std::move(error));
    if (errors_.size() == max_count_) throw LimitReached(take_errors());
  }

  std::vector<PlantError> take_errors() { return std::exchange(errors_, {}); }
  std::size_t size() const { return errors_.size(); }
  bool empty() const { return errors_.empty(); }

 private:
  std::size_t max_count_ = SIZE_MAX;
  std::vector<PlantError> errors_;
};

}  // namespace twinwarp::plant
