#include "twin/participant_machine.h"

#include "base/check.h"

namespace twinwarp {

void ParticipantMachine::start_recovery_step() {
  TWINWARP_CHECK(phase_ == Phase::kRecovering);
  ++pending_step_count_;
}

bool ParticipantMachine::finish_recovery_step(bool has_succeeded) {
  TWINWARP_CHECK(phase_ == Phase::kRecovering && pending_step_count_ > 0);
  has_failed_step_ |= !has_succeeded;
  if (--pending_step_count_ > 0) return false;
  phase_ = has_failed_step_ ? Phase::kFailed : Phase::kRecovered;
  return true;
}

ParticipantMachine::WaveActions ParticipantMachine::receive_wave(
    const pb::Directive& directive, Time now) {
  const pb::Directive::Wave& wave = directive.wave();
  // The activation needs a successful recovery on every primary.
  TWINWARP_CHECK(phase_ == Phase::kRecovered || phase_ == Phase::kActive);
  TWINWARP_CHECK(is_next_wave(wave));
  TWINWARP_CHECK(wave.answered_number() <= reported_number_);
  TWINWARP_CHECK(wave.close_time() >= waves_.back().close_time);
  TWINWARP_CHECK(recovered_time_ <= directive.commit_time() &&
                 directive.commit_time() <= wave.final_time());
  TWINWARP_CHECK(wave.final_time() <= wave.close_time());

  const bool is_first = phase_ == Phase::kRecovered;
  const WaveActions actions{
      .activates_epoch = is_first,
      .confirms_report =
          is_first || waves_.front().number < wave.answered_number()};
  phase_ = Phase::kActive;
  while (waves_.front().number < wave.answered_number()) waves_.pop_front();
  waves_.push_back({wave.number(), now, wave.close_time()});
  return actions;
}

std::optional<ParticipantMachine::Wave>
ParticipantMachine::take_unreported_wave() {
  if (reported_number_ == waves_.back().number) return std::nullopt;
  return get_wave(++reported_number_);
}

}  // namespace twinwarp
