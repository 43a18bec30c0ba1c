#pragma once

#include "plant/model/step.h"

namespace twinwarp::plant {

// A Step whose accessors return constants for what `kProfile` rules out, so the
// compiler removes those cases from rules that take an AnyStep. Functions that
// take a Step accept it too. See journal/plant-handler-speed.md.
//
// Requires: the object has the profile, is not tracked, and has none of
// get_excluded_conditions(kProfile).
template <Profile kProfile>
class SpecializedStep : public Step {
 public:
  static constexpr bool kIsGeneral = false;
  static constexpr bool kHasSpecialRules = kProfile == Profile::kUndisturbed;
  static constexpr bool kIsLinear = kProfile <= Profile::kLinearQueue;

  SpecializedStep(const PlantModel& model, EventContext& context,
                  const ObjectSummary& summary)
      : Step(model, context,
             CurrentObject(model.get_definition(), context.get_object())),
        summary_(summary) {
    assume_layout();
    declare_core_modified();
  }

  static bool is_tracked() { return false; }
  static bool is_running() { return true; }
  bool has_condition(unsigned mask) const {
    return Step::has_condition(mask & ~get_excluded_conditions(kProfile));
  }
  bool has_type(ObjectType type) const {
    return allows_type(kProfile, type) && Step::has_type(type);
  }
  bool is_station() const {
    return kHasSpecialRules ? Step::is_station()
                            : kProfile == Profile::kLinearStation;
  }

  std::uint32_t get_capacity() const {
    return kHasSpecialRules ? Step::get_capacity() : summary_.capacity;
  }
  Distribution get_process_time() const {
    return kHasSpecialRules || has_condition(kHasOverrides)
               ? Step::get_process_time()
               : summary_.get_process_time();
  }

  std::span<const Link> get_input_links() const {
    return kIsLinear ? std::span(&summary_.input, 1) : Step::get_input_links();
  }
  std::span<const Link> get_output_links() const {
    return kIsLinear ? std::span(&summary_.output, 1)
                     : Step::get_output_links();
  }

  std::size_t get_input_count() const {
    return kIsLinear ? 1 : Step::get_input_count();
  }

  InputState& get_input(std::size_t input) {
    assume_layout();
    return Step::get_input(input);
  }
  const Slot& get_slot(std::uint32_t position) const {
    assume_layout();
    return Step::get_slot(position);
  }
  Slot& modify_slot(std::uint32_t position) {
    return get_context().modify_field(get_slot(position));
  }
  Slot& append_slot() {
    assume_layout();
    return Step::append_slot();
  }
  Slot remove_slot(std::uint32_t position) {
    assume_layout();
    return Step::remove_slot(position);
  }

 private:
  void assume_layout() const {
    const Core& core = get_view().get_core();
    if (kIsLinear && core.input_count != 1) __builtin_unreachable();
    if (kIsLinear && core.output_count != 1) __builtin_unreachable();
  }

  const ObjectSummary& summary_;
};

}  // namespace twinwarp::plant
