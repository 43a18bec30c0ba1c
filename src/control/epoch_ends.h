#pragma once

#include <cstdint>

#include "consensus/register.pb.h"

namespace twinwarp {

// The number of epoch ends that are kept although history has since been
// complete, for the case that more than two disks are lost afterwards.
inline constexpr int kSpareEpochEndCount = 64;

// Sets next.epoch_ends, given that `previous` ended with `value`. An end is
// omitted only if it precedes `complete_epoch`, in which every replica had all
// its history, so that no older tail is needed.
void set_epoch_ends(const pb::Configuration& previous,
                    const pb::RegisterValue& value,
                    std::uint64_t complete_epoch, pb::Configuration& next);

}  // namespace twinwarp
