#pragma once

#include <map>
#include <string>

#include "cluster/control.pb.h"
#include "sources/source_table.h"

namespace twinwarp {

// Names each source that lost its hold or was closed in the waves, until the
// primaries' records of that loss are final.
class LossAnnouncer {
 public:
  explicit LossAnnouncer(SourceTable& sources) : sources_(sources) {}

  // Requires: `wave` has its close_time.
  void announce_losses(pb::Directive::Wave& wave) {
    const auto& losses = sources_.get_unlogged_losses();
    std::erase_if(close_times_, [&](const auto& loss) {
      return !losses.contains(loss.first);
    });
    for (const auto& [id, loss] : losses) {
      if (is_loss_due(loss, wave.close_time()))
        close_times_.try_emplace(id, wave.close_time());
      *wave.add_losses() = loss;
    }
    for (std::string& source : sources_.take_released_sources()) {
      wave.add_released_sources(std::move(source));
    }
  }

  void record_final_time(Time time) {
    std::erase_if(close_times_, [&](const auto& loss) {
      if (loss.second >= time) return false;
      sources_.mark_loss_logged(loss.first);
      return true;
    });
  }

 private:
  SourceTable& sources_;
  // Of the first wave in which each loss was due.
  std::map<LossId, Time> close_times_;
};

}  // namespace twinwarp
