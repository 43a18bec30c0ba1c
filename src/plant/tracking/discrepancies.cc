#include "plant/tracking/discrepancies.h"

#include "plant/inventory/inventory_request.h"

namespace twinwarp::plant {
namespace {

// The other kinds are routine: between gates the model only estimates which
// part is where.
bool affects_part_count(Discrepancy discrepancy) {
  switch (discrepancy) {
    case Discrepancy::kAdopted:
    case Discrepancy::kEarlyCompletion:
    case Discrepancy::kShippedId:
    case Discrepancy::kUnaccounted:
    case Discrepancy::kUnconfirmedPassage:
    case Discrepancy::kCounterJump:
    case Discrepancy::kUnexpectedWork:
    case Discrepancy::kExcessReadings:
      return true;
    default:
      return false;
  }
}

}  // namespace

void record_discrepancy(Step& step, Discrepancy discrepancy, PartId id) {
  const Time now = step.get_time();
  auto& record = step.upsert_record<DiscrepancyRecord>();
  // The sender of a request learns of a rejection from the last discrepancy at
  // the request's time.
  if (record.count > 0 && record.discrepancy == Discrepancy::kRejectedChange &&
      now - record.time <= kCorrectionLeadTime &&
      discrepancy != Discrepancy::kRejectedChange) {
    ++record.count;
  } else {
    record = {record.count + 1, now, discrepancy, id};
  }
  if (!affects_part_count(discrepancy)) return;
  auto& series = step.upsert_record<DiscrepancySeriesRecord>();
  if (series.last_time < now - kMaxSeriesGap) series = {.first_time = now};
  series = {series.first_time, now, series.count + 1, discrepancy};
}

}  // namespace twinwarp::plant
