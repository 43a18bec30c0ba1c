#pragma once

#include <cstdint>
#include <memory>

#include "kernel/model.h"
#include "plant/definition/definition.h"

namespace twinwarp::plant {

// Increases whenever equal inputs can give different states.
inline constexpr std::uint32_t kModelVersion = 6;

enum class Mode : std::uint8_t {
  // Readings drive instrumented equipment, which has no sampled failures.
  kLive,
  // Everything is sampled. A run that continues a live snapshot also needs
  // the readings of create_fork_readings.
  kForecast,
};

// The behavior of a plant. Construction takes constant time.
class PlantModel : public Model {
 public:
  PlantModel(std::shared_ptr<const PlantDefinition> definition,
             std::uint64_t seed, Mode mode);

  const PlantDefinition& get_definition() const { return *definition_; }
  const std::shared_ptr<const PlantDefinition>& share_definition() const {
    return definition_;
  }
  std::uint64_t get_seed() const { return seed_; }
  Mode get_mode() const { return mode_; }

  ObjectIndex get_object_count() const override;
  ObjectIndex get_reading_receiver(SensorIndex sensor) const override;
  void initialize_object(EventContext& context) const override;
  void handle_event(const Event& event, EventContext& context) const override;
  // Does not call an override of handle_event.
  void handle_events(EventLoop& loop) const override;
  bool has_sensor(SensorIndex sensor) const override;
  bool is_counter_sensor(SensorIndex sensor) const override;
  bool is_state_sensor(SensorIndex sensor) const override;
  bool is_outage_logged(SensorIndex sensor) const override;
  bool is_silence_significant(SensorIndex sensor) const override;
  std::optional<Disagreement> find_disagreement(
      std::string_view state) const override;
  std::optional<AccessHint> get_access_hint(ObjectIndex object) const override;

 private:
  std::shared_ptr<const PlantDefinition> definition_;
  std::uint64_t seed_;
  Mode mode_;
};

}  // namespace twinwarp::plant
