#pragma once

#include <memory>
#include <vector>

#include "formats/series/context_monitor.h"
#include "formats/series/series_resolver.h"
#include "twin/twin_service.h"

namespace twinwarp {

// The tag of a sensor whose owner is undecided. That of a series has a space.
inline constexpr const char* kContestedTag = "(undecided)";

// Lets a node compare the context of its lines with that of the first node that
// has claimed their sensor.
struct ContextExchange {
  void add_context(pb::SeriesClaim& claim) const;
  void compare_context(const pb::SeriesClaim& owner) const;

  std::shared_ptr<const plant::PlantDefinition> plant;
  ContextMonitor& monitor;
};

// Claims `bindings` in the cluster, and adds the owner of each sensor to
// `confirmed`, which must outlive the call of `done`. That gets `contested`,
// with a binding to kContestedTag added for each sensor without an owner.
void confirm_bindings(TwinService& service, std::vector<SeriesBinding> bindings,
                      std::vector<SeriesBinding> contested,
                      SeriesBindings& confirmed,
                      const ContextExchange& contexts,
                      Callback<std::vector<SeriesBinding>> done);

}  // namespace twinwarp
