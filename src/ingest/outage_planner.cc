#include "ingest/outage_planner.h"

#include <algorithm>
#include <set>

#include "sources/source_table.h"

namespace twinwarp {

ReadingSet OutagePlanner::take_due_outages(const pb::Directive::Wave& wave,
                                           Time closed_time,
                                           Time max_watermark) {
  std::set<LossId> announced_ids;
  for (const pb::SourceLoss& loss : wave.losses()) {
    announced_ids.insert(get_loss_id(loss));
    lowest_watermark_ = std::min<Time>(lowest_watermark_, loss.watermark());
  }
  // The source of such a loss holds again, and so covers the time that is not
  // closed.
  const auto is_withdrawn = [&](const Outage& outage) {
    return !announced_ids.contains(outage.loss_id);
  };
  std::erase_if(ended_outages_, is_withdrawn);
  std::erase_if(open_outages_,
                [&](const auto& entry) { return is_withdrawn(entry.second); });

  // One scan of the sensors serves one loss of each source.
  std::map<std::string, const pb::SourceLoss*> new_losses;
  for (const pb::SourceLoss& loss : wave.losses()) {
    const auto [entry, is_new] = losses_.try_emplace(get_loss_id(loss), loss);
    if (!is_new) continue;
    // A wrong clock's watermark would stay recent, and so hide an equal loss.
    if (!loss.is_close() && loss.watermark() > max_watermark)
      entry->second.set_watermark(max_watermark);
    if (new_losses.contains(loss.source()))
      plan_outages(std::exchange(new_losses, {}), closed_time, max_watermark);
    new_losses[loss.source()] = &loss;
  }
  plan_outages(new_losses, closed_time, max_watermark);
  is_first_wave_ = false;
  stored_outages_.clear();

  ReadingSet due;
  const auto take_outage = [&](const Outage& outage) {
    if (outage.reading.time > wave.close_time() &&
        !is_loss_due(losses_.at(outage.loss_id), wave.close_time())) {
      return false;
    }
    Reading reading = outage.reading;
    reading.time = std::max(reading.time, closed_time + 1);
    due.insert(reading);
    return true;
  };
  std::erase_if(ended_outages_, take_outage);
  std::erase_if(open_outages_,
                [&](const auto& entry) { return take_outage(entry.second); });
  std::erase_if(losses_, [&](const auto& entry) {
    return !announced_ids.contains(entry.first) &&
           entry.second.watermark() + kCurrentSourceLag < closed_time;
  });
  return due;
}

void OutagePlanner::plan_outages(
    const std::map<std::string, const pb::SourceLoss*>& losses,
    Time closed_time, Time max_watermark) {
  if (losses.empty()) return;
  std::map<std::string, Time> watermarks;
  const pb::SourceLoss* expiry = nullptr;
  for (const auto& [source, loss] : losses) {
    watermarks[source] = std::min<Time>(loss->watermark(), max_watermark);
    if (!loss->is_close()) expiry = loss;
  }
  for (const Reading& outage : gate_sources_.create_outage_readings(
           watermarks, closed_time, replicas_)) {
    // Only an expired hold marks a sensor whose source is unknown.
    const std::string* const source = gate_sources_.find_source(outage.sensor);
    const pb::SourceLoss* const loss = source ? losses.at(*source) : expiry;
    if (loss == nullptr ||
        (is_first_wave_ && is_outage_stored(outage, loss->watermark()))) {
      continue;
    }
    if (const auto& areas = loss->areas().names();
        !areas.empty() && context_.model.get_sensor_area &&
        !std::ranges::binary_search(
            areas, context_.model.get_sensor_area(outage.sensor))) {
      continue;
    }
    const Outage planned{get_loss_id(*loss), outage};
    // Of two losses without a reading between them, the earlier one counts.
    Outage& open =
        open_outages_.try_emplace(outage.sensor, planned).first->second;
    if (outage.time < open.reading.time) open = planned;
  }
}

bool OutagePlanner::is_outage_stored(const Reading& outage, Time watermark) {
  const auto get_key = [](const Reading& reading) {
    return std::pair(reading.sensor, reading.value.get_provenance().source_id);
  };
  const LpIndex lp = context_.model.get_sensor_lp(outage.sensor);
  const auto [entry, is_new] = stored_outages_.try_emplace(lp);
  StoredOutages& times = entry->second;
  if (is_new) {
    for (const Reading& reading : get_readings_after(
             replicas_.find_replica(lp)->tail.readings, lowest_watermark_)) {
      if (is_outage_reading(reading)) times[get_key(reading)] = reading.time;
    }
  }
  const auto stored = times.find(get_key(outage));
  return stored != times.end() && stored->second > watermark;
}

void OutagePlanner::record_reading(const Reading& reading) {
  const auto entry = open_outages_.find(reading.sensor);
  if (entry == open_outages_.end() || !gate_sources_.is_newest_reading(reading))
    return;
  if (reading.time > entry->second.reading.time)
    ended_outages_.push_back(entry->second);
  open_outages_.erase(entry);
}

std::optional<Time> OutagePlanner::find_outage_time(SensorIndex sensor) const {
  const auto entry = open_outages_.find(sensor);
  if (entry == open_outages_.end()) return std::nullopt;
  return entry->second.reading.time;
}

std::optional<std::uint64_t> OutagePlanner::find_close_version(
    const std::string& source) const {
  const auto end = losses_.upper_bound({source, kMaxTime});
  if (end == losses_.begin()) return std::nullopt;
  const pb::SourceLoss& loss = std::prev(end)->second;
  if (loss.source() != source || !loss.is_close()) return std::nullopt;
  return loss.source_version();
}

}  // namespace twinwarp
