#pragma once

// Which object causes the starving and blocking of the stations. See
// journal/losses.md.

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "plant/state/state.h"

namespace twinwarp::plant {

// The status of `object` from `time` on. Trivially copyable, without padding.
struct LossStatus {
  Time time = 0;
  ObjectIndex object = 0;
  // The one neighbor or pool for which it waits; kNoObject for any neighbor.
  ObjectIndex target = kNoObject;
  // Except for a station, only a stop differs from kWorking.
  Activity activity = Activity::kWorking;
  // Whether it is starved although it holds a body.
  bool holds_body = false;
  // Whether it is out of service. Its time then counts in no KPI.
  bool is_removed = false;
  std::array<std::uint8_t, 5> reserved{};
};

LossStatus derive_loss_status(const PlantDefinition& plant, ObjectIndex index,
                              std::string_view state, Time time);

struct Loss {
  Duration down_time = 0;
  // The waits that the object has caused at stations.
  Duration starved_time = 0;
  Duration blocked_time = 0;
  // The part of those for which it was running, and only too slow.
  Duration slow_time = 0;
};

// Charges each instant of a station's wait to exactly one object.
class LossAttributor {
 public:
  // Only the waits of this area, or of this station, count.
  LossAttributor(std::optional<AreaIndex> area,
                 std::optional<ObjectIndex> station)
      : area_(area), station_(station) {}

  // Windows are consecutive, and within one revision. `statuses` has those at
  // window.begin that differ from the default, and then each change. Without
  // `follows_side_links`, as in model version 5, a pool is always running, and
  // an assembly without a body is no cause for its feeders.
  void add_window(const PlantDefinition& plant, Interval window,
                  std::vector<LossStatus> statuses,
                  bool follows_side_links = true);

  // By object.
  const std::vector<Loss>& get_losses() const { return losses_; }

 private:
  struct Cause {
    // A higher rank wins at a merge or a split.
    enum Rank : std::uint8_t { kNone, kRunning, kStopped };
    bool operator==(const Cause&) const = default;

    ObjectIndex object = kNoObject;
    Rank rank = kNone;
  };
  struct Piece {
    Time begin_time = 0;
    Cause cause;
  };
  // Why an object passes on no part, or accepts none, as a function of time.
  struct Signal {
    // The first also covers all earlier times.
    std::vector<Piece> pieces;
    // Through this time.
    Time end_time = kMinTime;
  };
  enum Wait : std::uint8_t { kStarving, kBlocking };

  void update_signal(ObjectIndex index, Wait wait, bool charges_waits);
  // Calls visit(interval, cause) for the parts of `interval`.
  template <typename Visitor>
  void visit_causes(ObjectIndex index, Wait wait, ObjectIndex target,
                    Interval interval, Visitor visit) const;
  void charge_wait(Cause cause, Wait wait, Duration duration);
  void trim_signals();

  const std::optional<AreaIndex> area_;
  const std::optional<ObjectIndex> station_;
  std::vector<Loss> losses_;
  // By Wait and object.
  std::array<std::vector<Signal>, 2> signals_;
  // These are valid within add_window. The statuses are by object.
  const PlantDefinition* plant_ = nullptr;
  Interval window_;
  bool follows_side_links_ = true;
  std::vector<std::span<const LossStatus>> statuses_;
};

}  // namespace twinwarp::plant
