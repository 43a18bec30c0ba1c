#pragma once

#include <span>
#include <vector>

#include "kernel/event.h"
#include "kernel/tiling.h"

namespace twinwarp {

// A label is the fields of a payload that most objects only store and forward,
// such as a part's ID and color. At any time, one state or event has it.
//
// In a differential run, an input that differs only in its label activates a
// tile only if that reads a changed field; see Tiling::read_label_fields.
// Inactive tiles keep the recorded labels, and this class maps those to the
// simulated ones. See journal/relabeling.md.
class Relabeling {
 public:
  virtual ~Relabeling() = default;

  // If the payloads differ at most in their labels, maps the label of
  // `recorded` to that of `simulated` and returns true.
  virtual bool try_map_label(const Payload& recorded,
                             const Payload& simulated) = 0;
  virtual LabelFields get_changed_fields(const Payload& recorded) const = 0;

  // These replace recorded labels, and remove them from the map.
  virtual void relabel_payload(Payload& payload) = 0;
  virtual void relabel_state(std::span<char> state) = 0;

  // Returns the objects that a label can reach from `first`, without those that
  // an earlier call has returned.
  virtual std::vector<ObjectIndex> list_newly_reachable(ObjectIndex first) = 0;
};

}  // namespace twinwarp
