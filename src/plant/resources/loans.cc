#include "plant/resources/loans.h"

#include <algorithm>
#include <bitset>

#include "plant/flow/jobs.h"

namespace twinwarp::plant {
namespace {

const ObjectDefinition& get_pool(const Step& step) {
  return step.get_plant().objects[step.get_object().pool];
}

// Half of the approach time passes on the way to the pool and half on the way
// back, so that neither message has zero delay. The first half counts only as
// far as the vehicle was idle.
void request_loans(Step& step, std::uint64_t needed_count) {
  for (std::uint64_t count = step.get_view().copy_record<LoanRecord>().count;
       count < needed_count; ++count) {
    ++step.upsert_record<LoanRecord>().count;
    step.send_message(step.get_object().pool, get_pool(step).approach_time / 2,
                      LoanMessage{.kind = MessageKind::kBorrow});
  }
}

void return_loan(Step& step, ObjectIndex pool, std::uint16_t vehicle,
                 Duration travel_time) {
  const ObjectDefinition& lender = step.get_plant().objects[pool];
  step.send_message(
      pool, lender.return_time,
      LoanMessage{.kind = MessageKind::kReturn,
                  .vehicle = vehicle,
                  .driving_time =
                      lender.approach_time + travel_time + lender.return_time});
}

void decrement_loan_count(Step& step) {
  std::uint64_t& count = step.upsert_record<LoanRecord>().count;
  if (count > 0) --count;
}

struct PoolScan {
  // The oldest request, or null.
  const BorrowerRecord* request = nullptr;
  // The lowest idle vehicle, which may be beyond the size of the fleet.
  std::uint32_t idle_vehicle = kNoIndex;
  // Null if that vehicle has never been lent.
  const VehicleRecord* idle_record = nullptr;
};

// Vehicles get their records in ascending order, except under speculation.
std::uint32_t find_unrecorded_vehicle(const StateView& state) {
  std::bitset<kMaxVehicleCount + 1> has_record;
  state.visit_records<VehicleRecord>(
      [&](std::uint32_t vehicle, const VehicleRecord&) {
        has_record[vehicle] = true;
      });
  std::uint32_t vehicle = 0;
  while (has_record[vehicle]) ++vehicle;
  return vehicle;
}

PoolScan scan_pool(const StateView& state) {
  PoolScan scan;
  std::uint32_t record_count = 0;
  std::uint32_t end_vehicle = 0;
  scan.request = state.scan_records<VehicleRecord, BorrowerRecord>(
      [&](std::uint32_t vehicle, const VehicleRecord& record) {
        ++record_count;
        end_vehicle = std::max(end_vehicle, vehicle + 1);
        if (vehicle < scan.idle_vehicle && record.route == kNoObject &&
            record.is_charging == 0) {
          scan.idle_vehicle = vehicle;
          scan.idle_record = &record;
        }
      });
  const std::uint32_t unrecorded_vehicle = record_count == end_vehicle
                                               ? end_vehicle
                                               : find_unrecorded_vehicle(state);
  return unrecorded_vehicle < scan.idle_vehicle
             ? PoolScan{scan.request, unrecorded_vehicle}
             : scan;
}

void receive_return(Step& step, const LoanMessage& message) {
  decrement_loan_count(step);
  if (message.vehicle == kNoIndex) return;
  const ObjectDefinition& fleet = step.get_object();
  auto& vehicle = step.upsert_record<VehicleRecord>(message.vehicle);
  vehicle.route = kNoObject;
  vehicle.idle_since = step.get_time();
  if (fleet.battery_time == 0) return;
  vehicle.driving_time += message.driving_time;
  if (vehicle.driving_time < fleet.battery_time) return;
  vehicle = {.is_charging = 1};
  step.send_message(
      step.get_index(), fleet.charge_time,
      LoanMessage{.kind = MessageKind::kCharged, .vehicle = message.vehicle});
}

// A relocation may have taken away the part that the loan was meant for.
void receive_loan(Step& step, const LoanMessage& message) {
  decrement_loan_count(step);
  const bool is_vehicle = message.vehicle != kNoIndex;
  const std::uint16_t pool_index = get_pool(step).pool_index;
  for (std::uint32_t position = 0; position < step.get_core().part_count;
       ++position) {
    if (step.get_slot(position).stage != Stage::kWaiting) continue;
    Slot& slot = step.modify_slot(position);
    if (is_vehicle) {
      slot.vehicle = message.vehicle;
      return start_job(step, slot);
    }
    if (slot.part.carrier_pool != pool_index) {
      return_carrier(step, slot.part);
      slot.part.carrier_pool = pool_index;
      return;
    }
  }
  return_loan(step, step.get_object().pool, message.vehicle, 0);
}

void receive_position(Step& step, const LoanMessage& message) {
  const double remaining_fraction =
      std::clamp(1 - message.position / step.get_object().length, 0.0, 1.0);
  const auto remaining_time = static_cast<Duration>(
      remaining_fraction *
      static_cast<double>(step.get_parameters().process_time.mean));
  for (std::uint32_t position = 0; position < step.get_core().part_count;
       ++position) {
    if (step.get_slot(position).vehicle != message.vehicle) continue;
    Slot& slot = step.modify_slot(position);
    slot.stage = Stage::kInProgress;
    slot.ready_clock = step.get_core().work_clock + remaining_time;
  }
}

}  // namespace

void handle_loan_message(Step& step, const Event& event) {
  const auto message = event.payload.decode<LoanMessage>();
  switch (message.kind) {
    case MessageKind::kBorrow:
      step.append_record(BorrowerRecord{event.sender});
      return;
    case MessageKind::kLend:
      return receive_loan(step, message);
    case MessageKind::kReturn:
      return receive_return(step, message);
    case MessageKind::kPosition:
      return receive_position(step, message);
    default:
      step.upsert_record<VehicleRecord>(message.vehicle) = {
          .idle_since = step.get_time()};
  }
}

void serve_borrowers(Step& step) {
  const ObjectDefinition& pool = step.get_object();
  const bool is_fleet = pool.type == ObjectType::kAgvFleet;
  const std::uint32_t capacity = step.get_parameters().capacity;
  while (step.get_view().copy_record<LoanRecord>().count < capacity) {
    const PoolScan scan =
        is_fleet ? scan_pool(step.get_view())
                 : PoolScan{step.get_view().find_record<BorrowerRecord>()};
    if (scan.request == nullptr ||
        (is_fleet && scan.idle_vehicle >= capacity)) {
      return;
    }
    const auto borrower = static_cast<ObjectIndex>(scan.request->object);
    const auto vehicle = static_cast<std::uint16_t>(scan.idle_vehicle);
    Time idle_since = 0;
    if (scan.idle_record != nullptr) {
      idle_since = scan.idle_record->idle_since;
      step.modify_record(scan.idle_record).route = borrower;
    }
    step.erase_record(scan.request);
    ++step.upsert_record<LoanRecord>().count;
    if (is_fleet && scan.idle_record == nullptr) {
      step.append_record(VehicleRecord{.route = borrower}, vehicle);
    }
    const Duration delay =
        is_fleet ? pool.approach_time - std::min(pool.approach_time / 2,
                                                 step.get_time() - idle_since)
                 : 0;
    step.send_message(
        borrower, delay,
        LoanMessage{.kind = MessageKind::kLend, .vehicle = vehicle});
  }
}

void forward_position(Step& step, std::uint16_t vehicle, double position) {
  const ObjectIndex route =
      step.get_view().copy_record<VehicleRecord>(vehicle).route;
  if (route == kNoObject) return;
  step.send_message(route, 0,
                    LoanMessage{.kind = MessageKind::kPosition,
                                .vehicle = vehicle,
                                .position = position});
}

bool acquire_carrier(Step& step) {
  if (step.get_slot(0).part.carrier_pool == get_pool(step).pool_index) {
    return true;
  }
  request_loans(step, 1);
  return false;
}

void return_carrier(Step& step, Part& part) {
  if (part.carrier_pool == kNoIndex) return;
  return_loan(step, step.get_plant().pools[part.carrier_pool], kNoIndex, 0);
  part.carrier_pool = kNoIndex;
}

void request_vehicles(Step& step) {
  // Vehicles are assigned in order, so the waiting parts are the last ones.
  const std::uint32_t part_count = step.get_core().part_count;
  std::uint32_t position = part_count;
  while (position > 0 && step.get_slot(position - 1).stage == Stage::kWaiting) {
    --position;
  }
  request_loans(step, part_count - position);
}

void return_vehicle(Step& step, Slot& slot) {
  return_loan(step, step.get_object().pool,
              std::exchange(slot.vehicle, kNoIndex),
              step.get_parameters().process_time.mean);
}

}  // namespace twinwarp::plant
