#pragma once

#include <cstdint>

#include "kernel/event.h"
#include "plant/state/state.h"

namespace twinwarp::plant {

enum class MessageKind : std::uint8_t {
  // To the object itself.
  kTimer,
  kShiftTimer,
  // `number` is the sensor.
  kDebounceTimer,
  // Ends the faults and alarms that a forecast inherited.
  kSensorsClear,
  // A LoanMessage.
  kCharged,

  // Downstream. `link` is the receiver's input.
  // `number` is the Slot::packed_history of `part`.
  kPart,
  // Asks for a credit. With `flag`, the receiver replies kCredit or kBusy.
  kRequest,
  // Gives back `number` credits. `flag` marks the reply to kRevoke.
  kRelease,

  // Upstream. `link` is the receiver's output.
  // Grants `number` credits.
  kCredit,
  kBusy,
  // Asks for all unused credits back.
  kRevoke,
  // A sensor has seen a part that the receiver has not sent yet.
  kExpedite,

  // From a robot to its station. `flag` is whether the robot is stopped.
  kDeviceStatus,

  // Between a pool and its borrowers; see LoanMessage.
  kBorrow,
  kLend,
  kReturn,
  kPosition,

  // To the home object of the ID of `part`; see plant/tracking/directory.h.
  // It is at `number`. If that is kNoObject, `link` is its DepartureReason.
  kLocationUpdate,
  // The sender has sighted it. With `flag`, a body that has shipped returns.
  kLookup,

  // The values 20 to 22 are those of earlier model versions.
  // See plant/changes/retired_changes.h.
  kDivert = 23,
  kAttach,
  kRelink,
  // `flag` is whether the receiver of the output `link` has been removed.
  kOutputStatus = 26,

  // The reply to kLookup: `link` is a SightingStage, and `number` the holder.
  kLookupReply,
  // Precedes a kClaim: the identity that the claimed part gets in exchange.
  // `number` is as for kPart.
  kOffer,
  // To the holder of `part`: send its identity, or with `flag` the whole part.
  kClaim,
  // The reply. With `flag`, it has the part and its previous object. `link` is
  // a ClaimOutcome.
  kClaimReply,
  // To a transfer, without delay: `part` has entered it.
  kAnnouncement,

  // To the object itself: a gate's timeout or a retry may be due.
  kTrackingTimer,
  // `flag` is whether the sender's gate is closed; see GateDependent.
  kGateStatus,
  // See SearchMessage.
  kUpstreamSearch,
  kDownstreamSearch,
  kSearchReply,
  // See PacingMessage.
  kPacing,
  // To a sink; see RecallRecord. With `flag`, `part` has shipped, if it has an
  // ID, and `number` jobs are added.
  kRecall,

  // From a transfer, without delay: `flag` is whether it is stopped or out of
  // service, and `number` is WithheldCreditsRecord::count. `link` is the
  // receiver's output.
  kTransferStatus = 56,
  // See plant/flow/exit_reservation.h.
  kExitCapacity,
  // From a device to its station. `number` is DeviceAlarmRecord::conditions.
  kDeviceAlarm,
  // See plant/flow/credit_mode.h. `link` is the receiver's output.
  kRequestMode,
  // See TransitMessage.
  kTransit,
  // See TransferTimeMessage.
  kTransferTime,
  // Like kCredit, for one part with the variant and color of `part`.
  kPartCredit,

  // See plant/orders/orders.cc.
  kOrder = 63,
  // To the object itself; see ResumptionMessage.
  kResumption = 64,
  // From a station to its robots. `number` is its Activity.
  kStationActivity,
  // See SilenceProbe.
  kSilenceProbe,
  // See plant/tracking/outages.h.
  kWithdrawal,
  kReferenceCount,
  // Asks the gates around the level of the object `number` whether they are
  // settled. `flag` is whether it goes upstream, and `link` limits its hops.
  kLevelProbe,
  // See plant/tracking/splits.h.
  kReaderVacancy,
  // `link` is the output of the receiver that leads to the sender.
  kIdleBranch,
  // A gate has reported `number` parts; see plant/tracking/sink_output.h.
  kSinkSupply,
  // See plant/tracking/saturation.h.
  kSaturationProbe,
  // To the next reader: the sender presumes that `part` has passed it unread.
  kUnreadBody,
  // See plant/estimation/observations.h. The first is described in
  // plant/estimation/neighbor_queries.h.
  kSupplyQuery = 80,
  kSurvey,
  kSurveyReply,
  kLineStatus,
  kNeighborStatus,
  kPlannedStop,
  // Asks a gate for the inspection `number` whether it is closed. `flag` is
  // whether the query goes upstream, and `link` how many more gates it may ask.
  kFlowGateQuery,
  // The reply of a closed gate.
  kFlowGateReply,
  kNeighborDownShare,
  // See plant/estimation/gap_leaders.h.
  kTransitSurvey,
  // See plant/estimation/common_factors.h.
  kCommonFactors,
  // See plant/inventory/inventory_records.h.
  kInventory = 100,
  // See AreaJobsMessage.
  kAreaJobs,
  // Changes the FormerExitRecord of `part`; see plant/flow/area_exits.cc.
  kFormerExit,
  // See plant/orders/due_orders.h.
  kExitLogRequest = 110,
  // See plant/resources/crews.cc.
  kRepair,
};

struct Message {
  MessageKind kind = MessageKind::kTimer;
  bool flag : 1 = false;
  // The Slot::high_exit_marks of `part`.
  std::uint8_t high_exit_marks : 7 = 0;
  std::uint16_t link = 0;
  std::uint32_t number = 0;
  Part part = {.carrier_pool = 0};
};

struct LoanMessage {
  MessageKind kind = MessageKind::kBorrow;
  std::uint8_t reserved = 0;
  std::uint16_t vehicle = kNoIndex;
  std::uint32_t more_reserved = 0;
  // For kReturn.
  Duration driving_time = 0;
  // For kPosition, in meters from the start of the route.
  double position = 0;
};

static_assert(sizeof(Message) == sizeof(Payload) && sizeof(LoanMessage) == 24);

}  // namespace twinwarp::plant
