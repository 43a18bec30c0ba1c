#include "cluster/settings.h"
#include "node/wire_version.h"

std::uint32_t twinwarp::get_wire_version() { return kWireVersion + 1; }
