#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/control.pb.h"
#include "commit/source_table.h"

namespace twinwarp {

// Names each source that lost its hold in the waves, until the primaries'
// records of that loss are final.
class LossAnnouncer {
 public:
  explicit LossAnnouncer(SourceTable& sources) : sources_(sources) {}

  // Requires: `wave` has its close_time.
  void announce_losses(pb::Directive::Wave& wave) {
    const std::set<std::string>& losses = sources_.get_unlogged_losses();
    std::erase_if(close_times_, [&](const auto& loss) {
      return !losses.contains(loss.first);
    });
    for (const std::string& source : losses) {
      if (!is_admission_limited_)
        close_times_.try_emplace(source, wave.close_time());
      wave.add_lost_sources(source);
    }
    for (std::string& source : sources_.take_released_sources()) {
      wave.add_released_sources(std::move(source));
    }
  }

  // Primaries drop the records after an admission limit, so only a wave that
  // follows its removal counts.
  void set_admission_limited(bool is_limited) {
    is_admission_limited_ = is_limited;
    if (is_limited) close_times_.clear();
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
  bool is_admission_limited_ = false;
  // Of the first wave that named each source.
  std::map<std::string, Time> close_times_;
};

}  // namespace twinwarp
