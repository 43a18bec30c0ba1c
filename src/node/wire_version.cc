#include "node/wire_version.h"

#include "cluster/settings.h"

namespace twinwarp {

std::uint32_t get_wire_version() { return kWireVersion; }

}  // namespace twinwarp
