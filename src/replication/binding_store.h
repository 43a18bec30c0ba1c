#pragma once

#include <string>
#include <string_view>

#include "history/segment.h"

namespace twinwarp {

// The bindings of sensors to sources, which a copy of a tail includes. They are
// opaque in this layer; see GateSources.
class BindingStore {
 public:
  virtual ~BindingStore() = default;

  // Returns those of the sensors of `lp`.
  virtual std::string encode_bindings(LpIndex lp) const = 0;
  // Stores those of a result of encode_bindings that are newer.
  virtual void merge_bindings(std::string_view encoded) = 0;
};

}  // namespace twinwarp
