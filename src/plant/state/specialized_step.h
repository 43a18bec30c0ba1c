#pragma once

#include <optional>

#include "plant/state/step.h"

namespace twinwarp::plant {

// Like Step, but its accessors return constants for what `kProfile` rules out,
// so the compiler removes those cases from the rules that take an AnyStep. See
// journal/plant-handler-speed.md.
//
// Requires: the object has the profile, and is_applicable holds.
template <Profile kProfile, typename Context>
class SpecializedStep : public BasicStep<kProfile, Context> {
  using Base = BasicStep<kProfile, Context>;

 public:
  using Base::kHasSpecialRules;
  using Base::kIsLinear;

  static bool is_applicable(const Core& core, MessageKind kind) {
    return !core.has_condition(~kPossibleConditions) &&
           (core.tracking_flags & (kIsTracked | kHasThresholds)) == 0 &&
           (!Base::kHasOneSlot || core.slot_count == 1) &&
           (kHasSpecialRules || kind != MessageKind::kPart ||
            core.part_count < core.slot_count);
  }

  // `general_step` is storage for the conversion to Step.
  SpecializedStep(const PlantModel& model, Context& context,
                  const ObjectSummary& summary,
                  std::optional<Step>& general_step)
      : Base(model, context), summary_(summary), general_step_(general_step) {}

  // For the rare cases, which take a Step. A separate object lets this one stay
  // in registers. The result is valid until the next conversion.
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator Step&() const {
    return emplace_step(general_step_, this->get_model(), this->get_context());
  }

  const ObjectDefinition& get_object() const {
    return this->get_plant().objects[this->get_index()];
  }
  const Parameters& get_parameters() const {
    return get_current_parameters(get_object(), this->get_view());
  }

  static bool is_tracked() { return false; }
  static bool is_running() { return true; }
  bool has_condition(unsigned mask) const {
    return this->get_view().get_core().has_condition(mask &
                                                     kPossibleConditions);
  }
  bool has_type(ObjectType type) const {
    return allows_type(kProfile, type) && summary_.type == type;
  }
  bool is_station() const {
    return kHasSpecialRules ? plant::is_station(summary_.type)
                            : kProfile == Profile::kLinearStation;
  }

  std::uint32_t get_capacity() const {
    return kHasSpecialRules ? get_parameters().capacity : summary_.capacity;
  }
  Distribution get_process_time() const {
    return kHasSpecialRules || has_condition(kHasOverrides)
               ? get_parameters().process_time
               : summary_.get_process_time();
  }

  std::span<const Link> get_input_links() const {
    if (kIsLinear) return {&summary_.input, 1};
    return get_object().inputs;
  }
  std::span<const Link> get_output_links() const {
    if (kIsLinear) return {&summary_.output, 1};
    return get_object().outputs;
  }

 private:
  // A station's capacity and batch size cannot be overridden.
  static constexpr unsigned kPossibleConditions =
      kHasSpecialRules || kProfile == Profile::kLinearStation ? kHasOverrides
                                                              : 0;

  const ObjectSummary& summary_;
  std::optional<Step>& general_step_;
};

}  // namespace twinwarp::plant
